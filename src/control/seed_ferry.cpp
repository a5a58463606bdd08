#include "control/seed_ferry.hpp"

#include "base/wire.hpp"
#include "control/keys.hpp"
#include "store/seeds.hpp"

namespace tidewright::control {
namespace {

using platform::Registry;

constexpr Duration lasting_after = 5s;  // most absences end sooner
constexpr Duration interval = 2s;
constexpr Duration interval_each_node = 50ms;  // so a cluster of any size looks twenty times a second at most
constexpr std::size_t listed_max = 1 << 15;    // so the list is smaller than a piece

}  // namespace

void SeedFerry::ask_for(const Pieces& lacking) {
  const Duration now = watch_.now();
  const bool has_lapsed = now - lacked_at_ > lasting_after;
  std::erase_if(lacks_, [&](const auto& each) { return now - each.second.named_at > lasting_after; });
  for (const auto& [job, piece] : lacking) {
    Lack& lack = lacks_[job];
    if (std::exchange(lack.named_at, now) != now) lack.pieces.clear();
    lack.pieces.insert(piece);
  }
  if (lacking.empty()) {
    if (has_lapsed && std::exchange(has_asked_, false))
      platform_.registry.commit({.erase_prefixes = {keys::ferry}}, [](const Result<Registry::Revision>&) {});
    return;
  }
  if (has_lapsed) lacking_since_ = now;
  lacked_at_ = now;
  if (now - lacking_since_ < lasting_after || now - asked_at_ < interval) return;
  asked_at_ = now;
  has_asked_ = true;
  platform_.registry.get(keys::ferry, [this](const Result<std::vector<Registry::Entry>>& entries) {
    if (entries) collect(*entries);
  });
}

Bytes SeedFerry::list() const {
  Pieces pieces;
  for (const auto& [job, lack] : lacks_)
    for (const std::uint32_t piece : lack.pieces) pieces.emplace_back(job, piece);
  pieces.resize(std::min(pieces.size(), listed_max));
  return wire::encode(pieces);
}

void SeedFerry::collect(const std::vector<Registry::Entry>& entries) {
  Registry::Revision sent = 0;
  for (const Registry::Entry& entry : entries) {
    if (entry.key == keys::seeds_wanted && entry.value == list()) return;
    if (entry.key != keys::seeds_sent) continue;
    sent = entry.revision;
    const auto piece = wire::decode<ask::UploadSeeds>(entry.value);
    if (piece && lacks_.contains(piece->job) && lacks_.at(piece->job).pieces.erase(piece->piece) > 0)
      intake_.restore(*piece);
  }
  platform_.registry.commit({.expect = {{keys::seeds_sent, sent}},
                             .put = {{keys::seeds_wanted, list()}},
                             .erase_prefixes = {keys::seeds_sent}},
                            [](const Result<Registry::Revision>&) {});
}

void SeedFerry::offer(Duration unheard_for, std::size_t nodes) {
  const Duration now = watch_.now();
  if (unheard_for < lasting_after ||
      now - looked_at_ < std::max(interval, interval_each_node * static_cast<int>(nodes)))
    return;
  looked_at_ = now;
  if (std::ranges::none_of(store_.holdings(), store::holds_seeds, &store::Holding::tally)) return;
  platform_.registry.get(keys::seeds_wanted, [this](const Result<std::vector<Registry::Entry>>& entries) {
    if (entries && !entries->empty()) send_one_of(entries->front());
  });
}

void SeedFerry::send_one_of(const Registry::Entry& wanted) {
  const Pieces pieces = wire::decode<Pieces>(wanted.value).value_or(Pieces());
  for (const store::Holding& held : store_.holdings()) {
    const JobId job = store::seeds_id(held.job);
    if (!store::holds_seeds(held.tally) || std::ranges::count(pieces, std::pair(job, held.shard)) == 0)
      continue;
    const auto send = [this, job, piece = held.shard,
                       revision = wanted.revision](const Result<store::Checkpoint>& read) {
      if (!read) return;
      platform_.registry.commit(
          {.expect = {{keys::seeds_wanted, revision}},
           .put = {{keys::seeds_sent, wire::encode(ask::UploadSeeds{job, piece, read->particles})}},
           .erase_prefixes = {keys::seeds_wanted}},
          [](const Result<Registry::Revision>&) {});
    };
    return store_.fetch_checkpoint({held.job, held.shard, 0}, {}, send);
  }
}

}  // namespace tidewright::control
