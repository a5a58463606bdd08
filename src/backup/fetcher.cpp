#include "backup/fetcher.hpp"

#include <fmt/format.h>

#include <ranges>

#include "platform/backoff.hpp"

namespace tidewright::backup {
namespace {

using namespace std::chrono_literals;
using platform::Duration;

constexpr std::size_t asked_bytes_max = 8 * MiB, asked_min = 3, asked_max = 128, held_bytes_max = 32 * MiB;
constexpr platform::Backoff silence_borne{1s, 16s};
constexpr Duration busy_for = 2ms, located_every = 1s, patience = 1min;

}  // namespace

Fetcher::Fetcher(client::Client& client, Shards shards, std::stop_token stop)
    : StoreChannel(client.connection().clock(), client.connection().network()),
      client_(client),
      shards_(std::move(shards)),
      stop_(std::move(stop)) {
  locate();
}

void Fetcher::locate() {
  Result<control::Locations> found =
      client_.locate(shards_.job, shards_.first, shards_.end, shards_.of_seeds);
  if (found) locations_ = std::move(*found);
  for (auto& [number, wanted] : wanted_) wanted.lacking.clear();
}

std::vector<platform::Peer> Fetcher::holders_of(std::uint64_t number, const Wanted& wanted) const {
  const store::ChunkKey key = shards_.key_of(number);
  std::vector<platform::Peer> holders;
  for (const auto& copy :
       std::ranges::equal_range(locations_.copies, key.shard, {}, &control::Locations::Copy::shard)) {
    if (key.leg < copy.first_leg || key.leg >= copy.end_leg) continue;
    const platform::Peer holder = network_.peer(locations_.nodes.at(copy.node).address);
    if (!wanted.lacking.contains(holder)) holders.push_back(holder);
  }
  return holders;
}

// A shard is read from one holder, where its legs lie near each other, unless that one is busy or silent.
void Fetcher::ask(std::uint64_t number, Wanted& wanted) {
  // Chunks queue behind each other on a slow link, and to ask another holder would only lengthen that queue.
  if (wanted.holder && client_.connection().network().is_receiving(*wanted.holder)) {
    wanted.due = waited_ + silence_borne.first;
    return;
  }
  if (const auto silent = std::exchange(wanted.holder, std::nullopt)) {
    ++silences_[*silent];
    ++wanted.silences;
  }
  std::vector<platform::Peer> holders = holders_of(number, wanted);
  if (holders.empty()) return;
  const store::ChunkKey key = shards_.key_of(number);
  const auto turn =
      static_cast<std::ptrdiff_t>((store::turn_of(key.shard) + wanted.tries++) % holders.size());
  std::ranges::rotate(holders, holders.begin() + turn);
  wanted.holder = std::ranges::min(holders, {}, [this](platform::Peer peer) { return silences_[peer]; });
  const bool is_sent = store::send(network_, *wanted.holder, store::Fetch{key, number + 1});
  wanted.due = waited_ + (is_sent ? silence_borne.after(wanted.silences / 2, number) : 20ms);
}

void Fetcher::on_message(platform::Peer from, store::Message message) {
  const auto* busy = std::get_if<store::Busy>(&message);
  const auto* fetched = std::get_if<store::Fetched>(&message);
  if (busy == nullptr && fetched == nullptr) return;
  const auto found =
      wanted_.find(busy ? busy->id - 1 : shards_.number_of(fetched->key.shard, fetched->key.leg));
  if (found == wanted_.end() || found->second.chunk) return;
  if (fetched != nullptr && fetched->key != shards_.key_of(found->first)) return;
  Wanted& wanted = found->second;
  has_news_ = true;
  silences_.erase(from);
  const bool has_room = held_bytes_ < held_bytes_max || std::next(found) == wanted_.end();
  if (fetched != nullptr && !fetched->chunk.empty() && has_room) {
    held_bytes_ += chunk_bytes_ = fetched->chunk.size();
    wanted.chunk = network_.keep(fetched->chunk);
    wanted.holder = from;
    return;
  }
  if (fetched != nullptr && fetched->chunk.empty()) wanted.lacking.insert(from);
  if (wanted.holder != from) return;
  wanted.holder.reset();
  wanted.due = waited_ + busy_for;
}

void Fetcher::on_broken(platform::Peer peer) {
  for (auto& [number, wanted] : wanted_)
    if (wanted.holder == peer) wanted.due = std::min(wanted.due, waited_ + 20ms);
}

Result<SharedView> Fetcher::take(std::uint64_t number, const Proof& proof) {
  platform::Clock& clock = client_.connection().clock();
  Wanted& next = wanted_[number];
  const std::size_t ahead = std::clamp(asked_bytes_max / chunk_bytes_, asked_min, asked_max);
  while (wanted_.size() < ahead && wanted_.begin()->first > shards_.number_of(shards_.first)) {
    const std::uint64_t later = wanted_.begin()->first - 1;
    ask(later, wanted_[later]);
  }
  const platform::Instant began = clock.now();
  for (platform::Instant located = began; !stop_.stop_requested();) {
    if (std::optional<SharedView> chunk = std::exchange(next.chunk, std::nullopt)) {
      held_bytes_ -= chunk->size();
      if (proof(chunk->view())) {
        wanted_.erase(number);
        return std::move(*chunk);
      }
      next.lacking.insert(*std::exchange(next.holder, std::nullopt));
      next.due = waited_;
    }
    if (clock.now() - began > patience) {
      const std::string what = shards_.of_seeds ? "seeds" : "results";
      if (!holders_of(number, next).empty() || locations_.is_hearsay)
        return unavailable(fmt::format("the nodes that hold some of its {} do not answer", what));
      return bad_input(fmt::format("no living node has some of its {}: start the nodes that are away", what));
    }
    if (clock.now() - located > located_every) {
      locate();
      located = clock.now();
    }
    for (auto& [other, wanted] : wanted_ | std::views::reverse)
      if (!wanted.chunk && wanted.due <= waited_ && (other == number || held_bytes_ < held_bytes_max))
        ask(other, wanted);
    const platform::Instant before = clock.now();
    client_.connection().run_until([this] { return std::exchange(has_news_, false); }, 2 * busy_for);
    waited_ += clock.now() - before;
  }
  return unavailable("it is stopping");
}

}  // namespace tidewright::backup
