#include "client/verifier.hpp"

#include "control/inventory_feed.hpp"

namespace tidewright::client {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t calls_max = 32;
// A holder that is still at work on a request says Busy to its repetition, which shows that it lives.
constexpr auto tick_interval = 500ms;
constexpr std::uint32_t silent_ticks_max = 10;
constexpr std::uint32_t busy_ticks_max = 600;
// A disk that hangs is awaited for as long as the cluster counts it, but only if its copies are needed. So is
// a node that keeps restarting.
constexpr auto needed_stall_max = 60s, needless_stall_max = 10s;

}  // namespace

Verifier::Verifier(platform::Clock& clock, platform::Network& network, Subject subject,
                   const std::map<NodeId, membership::Member>& holders, store::Spread spread)
    : StoreChannel(clock, network),
      subject_(std::move(subject)),
      spread_(spread),
      chunks_(std::size_t{subject_.shards} * subject_.legs),
      alarm_(clock.alarm([this] { tick(); })) {
  for (const auto& [node, member] : holders) ask_again(node, member);
  alarm_->set(tick_interval);
}

void Verifier::ask_again(NodeId node, const membership::Member& holder) {
  unasked_[node] = holder.address;
  if (places_.try_emplace(holder.disk, holders_.members.size()).second) holders_.members.push_back(holder);
  ask_more();
}

Verification Verifier::result() const {
  Verification result = counts_;
  result.chunks = chunks_.size();
  for (const Chunk& chunk : chunks_) {
    const std::uint32_t copies = store::count_copies(holders_, chunk.holders(), spread_);
    result.chunks_missing += copies == 0;
    result.chunks_on_one_disk += copies == 1;
    result.chunks_without_third += copies == 2 && subject_.wanted > 2;
    result.chunks_that_differ += chunk.differs;
  }
  return result;
}

std::uint32_t Verifier::copies(std::uint32_t shard, std::uint32_t leg) const {
  return store::count_copies(holders_, chunks_.at(std::size_t{shard} * subject_.legs + leg).holders(),
                             spread_);
}

void Verifier::on_message(platform::Peer, store::Message message) {
  if (const auto* busy = std::get_if<store::Busy>(&message); busy != nullptr && calls_.contains(busy->id)) {
    calls_[busy->id].silent_ticks = 0;
    calls_[busy->id].stalled_s = busy->stalled_s;
  }
  const auto* report = std::get_if<store::Verified>(&message);
  if (report == nullptr) return;
  const auto call = calls_.extract(report->id);
  if (!call) return;
  count(*report);
  if (report->next && *report->next > call.mapped().from) begin({call.mapped().address, *report->next});
  ask_more();
}

void Verifier::count(store::Verified report) {
  if (subject_.deed) {
    report.intact.assign(control::counts_as(report.deed, *subject_.deed) ? 1 : 0, {});
    report.damaged = report.deed.defined ? 0 : 1;
  }
  counts_.damaged_copies += report.damaged;
  const auto [place, is_unknown] = places_.try_emplace(report.disk, holders_.members.size());
  if (is_unknown) holders_.members.push_back({.disk = report.disk});
  for (const store::Verified::Copy& copy : report.intact) {
    if (copy.shard >= subject_.shards || copy.leg >= subject_.legs) continue;
    ++counts_.intact_copies;
    Chunk& chunk = chunks_[std::size_t{copy.shard} * subject_.legs + copy.leg];
    if (!std::exchange(chunk.is_seen, true)) chunk.fingerprint = copy.fingerprint;
    const bool is_of_another_run = copy.leg + 1 == subject_.legs && !subject_.ends.empty() &&
                                   !store::Outcomes::match(subject_.ends[copy.shard], copy.outcome);
    if (!is_of_another_run &&
        store::adds_to(holders_, chunk.holders(), place->second, spread_, store::copies_max))
      chunk.places.at(chunk.disks++) = place->second;
    if (copy.fingerprint != chunk.fingerprint) chunk.differs = true;
  }
}

void Verifier::on_broken(platform::Peer peer) {
  for (auto& [id, call] : calls_)
    if (network_.peer(call.address) == peer) call.last_words.insert(call.ticks - call.silent_ticks);
}

void Verifier::begin(Call call) {
  const std::uint64_t id = next_id_++;
  ask(id, calls_[id] = std::move(call));
}

void Verifier::ask(std::uint64_t id, const Call& call) {
  store::send(network_, network_.peer(call.address), store::Verify{id, call.from, subject_.deed.has_value()});
}

void Verifier::ask_more() {
  for (auto next = unasked_.begin(); next != unasked_.end() && calls_.size() < calls_max;) {
    const auto holder = next++;
    if (std::ranges::none_of(calls_, [&](const auto& call) { return call.second.address == holder->second; }))
      begin({unasked_.extract(holder).mapped(), {subject_.id}});
  }
}

bool Verifier::hangs(const Call& call, platform::Duration limit) const {
  const bool is_one_read = subject_.deed.has_value();
  return call.ticks > silent_ticks_max &&
         (call.stalled_s >= limit / 1s || (is_one_read && call.ticks * tick_interval >= limit));
}

void Verifier::tick() {
  // A holder that keeps restarting says Busy in each life, and begins its work anew. But resets look the
  // same.
  const auto may_restart = [](const Call& call) {
    return call.last_words.size() >= 3 && call.ticks >= 2 * silent_ticks_max;
  };
  const auto lags = [&](const auto& call) {
    return hangs(call.second, needless_stall_max) || may_restart(call.second);
  };
  const bool can_do_without = std::ranges::any_of(calls_, lags) && result().sound();
  for (auto entry = calls_.begin(); entry != calls_.end();) {
    Call& call = entry->second;
    if (++call.silent_ticks > silent_ticks_max || ++call.ticks > busy_ticks_max ||
        hangs(call, needed_stall_max) ||
        (may_restart(call) && call.ticks * tick_interval >= needed_stall_max) ||
        (can_do_without && lags(*entry))) {
      counts_.silent.push_back(call.address);
      entry = calls_.erase(entry);
    } else {
      ask((entry++)->first, call);
    }
  }
  ask_more();
  alarm_->set(tick_interval);
}

}  // namespace tidewright::client
