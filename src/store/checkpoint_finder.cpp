#include "store/checkpoint_finder.hpp"

#include <fmt/format.h>

#include "store/seeds.hpp"

namespace tidewright::store {
namespace {

constexpr std::uint32_t ticks_between_holders = 2;
constexpr std::uint32_t ticks_max = 25;
constexpr std::size_t questions_each_holder_max = 3;

auto not_found(ChunkKey key) {
  return unavailable(fmt::format("no holder could serve leg {} of shard {}", key.leg, key.shard));
}

Result<Checkpoint> read_seeds(ByteView chunk) {
  const std::optional<ChunkHeader> header = check_chunk(chunk);
  if (!header || header->slices != 1) return unavailable("the chunk is damaged");
  const std::vector<std::uint32_t> offsets = slice_offsets(chunk);
  const ByteView rows = sums_in(chunk.first(offsets[1]).subspan(offsets[0]));
  return Checkpoint{header->tally, Bytes(rows.begin(), rows.end())};
}

}  // namespace

CheckpointFinder::CheckpointFinder(platform::Platform platform, Shelf& shelf)
    : network_(platform.network), shelf_(shelf), alarm_(platform.clock.alarm([this] { tick(); })) {}

void CheckpointFinder::fetch(ChunkKey key, std::vector<platform::Peer> holders, Done done) {
  Search& search = searches_[key];
  search.holders = std::move(holders);
  search.waiters.push_back(std::move(done));
  if (search.waiters.size() > 1) return;
  shelf_.read(key, [this, key](std::optional<Bytes> chunk) {
    on_fetched({key, std::move(chunk).value_or(Bytes{})});
  });
  if (!alarm_->is_set()) alarm_->set(tick_interval);
}

void CheckpointFinder::stop(JobId job) {
  std::erase_if(searches_, [job](const auto& search) { return search.first.job == job; });
}

void CheckpointFinder::on_fetched(const Fetched& fetched) {
  const auto found = searches_.find(fetched.key);
  if (found == searches_.end()) return;
  const std::optional<ChunkHeader> header = read_header(fetched.chunk);
  if (header && header->key == fetched.key) {
    const auto read = holds_seeds(header->tally) ? read_seeds : read_checkpoint;
    if (const Result<Checkpoint> checkpoint = read(fetched.chunk)) return finish(fetched.key, checkpoint);
  }
  // The shelf is one of those that must deny it.
  Search& search = found->second;
  if (++search.denials > std::max(search.holders.size(), search.asked))
    return finish(fetched.key, not_found(fetched.key));
  if (search.asked < search.holders.size()) ask_next(fetched.key, search);
}

void CheckpointFinder::ask_next(ChunkKey key, Search& search) {
  while (search.asked < search.holders.size() * questions_each_holder_max) {
    if (send(network_, search.holders[search.asked++ % search.holders.size()], Fetch{key})) return;
    ++search.denials;
  }
}

void CheckpointFinder::finish(ChunkKey key, const Result<Checkpoint>& result) {
  const auto search = searches_.extract(key);
  if (!search) return;
  for (const Done& waiter : search.mapped().waiters) waiter(result);
}

void CheckpointFinder::tick() {
  std::vector<ChunkKey> expired;
  for (auto& [key, search] : searches_) {
    if (++search.ticks > ticks_max) {
      expired.push_back(key);
    } else if (search.ticks % ticks_between_holders == 0) {
      ask_next(key, search);
    }
  }
  if (!searches_.empty()) alarm_->set(tick_interval);
  for (const ChunkKey key : expired) finish(key, not_found(key));
}

}  // namespace tidewright::store
