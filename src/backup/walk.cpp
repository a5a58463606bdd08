#include "backup/walk.hpp"

#include "store/seeds.hpp"

namespace tidewright::backup {

store::ChunkKey Shards::key_of(std::uint64_t number) const {
  return {of_seeds ? store::seeds_id(job) : job, static_cast<std::uint32_t>(number / legs),
          static_cast<std::uint32_t>(number % legs)};
}

Shards Shards::part(std::uint32_t from, std::uint32_t to) const {
  Shards some{job, of_seeds, from, to, legs};
  if (!outcomes.empty())
    some.outcomes.assign(outcomes.begin() + (from - first), outcomes.begin() + (to - first));
  return some;
}

Result<> walk(const Shards& shards, const ChunkSource& source, const ChunkSink& sink) {
  for (std::uint32_t shard = shards.end; shard-- > shards.first;) {
    std::uint64_t outcome = shards.outcomes.empty() ? 0 : shards.outcomes.at(shard - shards.first);
    for (std::uint64_t number = shards.number_of(shard + 1); number-- > shards.number_of(shard);) {
      Result<SharedView> chunk = source(number, [&](ByteView bytes) {
        const std::optional<store::ChunkHeader> header = store::check_chunk(bytes);
        return header && header->key == shards.key_of(number) &&
               (outcome == 0 || store::Outcomes::match(outcome, store::outcome_of(shard, header->tally)));
      });
      TW_TRY(chunk);
      outcome = store::outcome_before(chunk->view());
      TW_TRY(sink(number, std::move(*chunk)));
    }
  }
  return {};
}

}  // namespace tidewright::backup
