#include "platform/reachability.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

#include "platform/backoff.hpp"

namespace tidewright::platform {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t patience_ticks = 8, ticks_to_ping = 5;
constexpr std::size_t slow_link_bytes_each_tick = MiB / 4;
constexpr Duration handshake_for_each_node = 5ms;  // when a job begins, all nodes dial at once

constexpr std::uint32_t search_ticks_min = 2;
constexpr Duration between_searches_max = 5s;
// So many searches may fail before all of them are slowed down. One is forgiven for each quiet second.
constexpr std::uint32_t vain_searches_borne = 12, vain_searches_max = vain_searches_borne + 12;
constexpr Duration travel_max = 20s;
constexpr std::uint32_t quick_searches = 6;  // by then a dead node is absent, and is forgotten
constexpr std::size_t links_asked = 4, strangers_asked = 3;  // in each search
// So many links nearly always include a way round, and their owner has no sockets to spare.
constexpr std::size_t links_enough = 48;

constexpr std::size_t dialled_max = 32;
constexpr Duration dialled_for = 45s;  // as long as an idle connection lasts

constexpr Duration linked_for = 30s, wanted_for = 10s, try_direct_every = 2s;
// Two breaks further apart than this are two accidents. It exceeds the network's longest wait to redial.
constexpr Duration one_outage = 3s;
constexpr Duration in_use = 2s;

// Every node in turn, far from the last, since a cut mostly takes a whole machine or rack. All who seek one
// address ask the same nodes, or it would wake from a pause to a connection from every node.
std::size_t in_turn(const std::string& sought, std::size_t turn, std::size_t nodes) {
  std::size_t stride = nodes * 3 / 8 + 1;
  while (std::gcd(stride, nodes) != 1) ++stride;
  return (std::hash<std::string>()(sought) % nodes + turn * stride) % nodes;
}

}  // namespace

Reachability::Reachability(Clock& clock, Owner& owner, std::uint64_t seed)
    : clock_(clock),
      owner_(owner),
      random_(seed),
      ticker_(clock.alarm([this] { tick(); })),
      teller_(clock.alarm([this] {
        if (tell_) tell_();
      })) {}

Reachability::Entry* Reachability::find(Peer peer) {
  const auto found = entries_.find(peer);
  return found == entries_.end() ? nullptr : &found->second;
}

const Reachability::Entry* Reachability::find(Peer peer) const {
  const auto found = entries_.find(peer);
  return found == entries_.end() ? nullptr : &found->second;
}

void Reachability::name(Peer peer, std::string_view address) {
  const auto [entry, is_new] = entries_.try_emplace(peer);
  if (!is_new) return;
  entry->second.address = address;
  named_.push_back(peer);
}

void Reachability::forget(std::string_view address) {
  for (const Peer peer : watched_)
    if (Entry& entry = entries_.at(peer); entry.address == address) settle(entry);
}

bool Reachability::reaches(Peer peer) const {
  const Entry* entry = find(peer);
  return entry == nullptr || !entry->lost;
}

bool Reachability::has_given_up(Peer peer) const {
  const Entry* entry = find(peer);
  return entry != nullptr && (entry->refuses || entry->searches > quick_searches);
}

std::vector<Reachability::Unreached> Reachability::unreached() const {
  std::vector<Unreached> unreached;
  for (const Peer peer : watched_) {
    const Entry& entry = entries_.at(peer);
    if (entry.refuses || entry.searches > 1) unreached.push_back({entry.address, entry.refuses});
  }
  return unreached;
}

const Reachability::Way* Reachability::detour_to(Peer peer) const {
  const Entry* entry = find(peer);
  return entry == nullptr || entry->way.relays.empty() ? nullptr : &entry->way;
}

bool Reachability::is_linked(Peer peer) const {
  const Entry* entry = find(peer);
  return entry != nullptr && is_linked(*entry, clock_.now());
}

bool Reachability::is_linked(const Entry& entry, Instant now) {
  return !entry.lost && entry.way.relays.empty() && entry.heard_at && now - *entry.heard_at < linked_for;
}

bool Reachability::may_dial(const std::string& address) {
  const Instant now = clock_.now();
  std::erase_if(dialled_, [&](const auto& entry) { return now - entry.second > dialled_for; });
  if (dialled_.size() < dialled_max) dialled_.try_emplace(address, now);
  return dialled_.contains(address);
}

void Reachability::on_sent(Peer to, Channel channel, std::size_t bytes) {
  Entry* entry = find(to);
  if (entry == nullptr) return;
  entry->sent_at = clock_.now();
  wait_for(to, *entry, channel == Channel::exchange ? echo_delay_ : 0s);
  entry->allowed_ticks = std::max<std::size_t>(entry->allowed_ticks, bytes / slow_link_bytes_each_tick);
  if (entry->way.relays.empty() || entry->sent_at - entry->tried_direct_at < try_direct_every) return;
  entry->tried_direct_at = entry->sent_at;
  owner_.probe(entry->address, {}, Probe::ping);
}

void Reachability::wait_for(Peer peer, Entry& entry, Duration grace) {
  const auto grace_ticks = static_cast<std::uint32_t>(patience_ticks * grace / patience_);
  entry.grace_ticks = entry.waiting ? std::min(entry.grace_ticks, grace_ticks) : grace_ticks;
  if (std::exchange(entry.waiting, true)) return;
  entry.silent_ticks = entry.travel_ticks = 0;
  const bool dials = !entry.heard_at && entry.way.relays.empty();
  entry.allowed_ticks = dials ? patience_ticks * nodes_.size() * handshake_for_each_node / patience_ : 0;
  if (!std::exchange(entry.watched, true)) watched_.push_back(peer);
  if (!ticker_->is_set()) ticker_->set(patience_ / patience_ticks);
}

void Reachability::on_heard(Peer from, bool directly) {
  Entry* entry = find(from);
  if (entry == nullptr) return;
  if (directly) entry->heard_at = clock_.now();
  entry->broke_at.reset();
  entry->refuses = false;
  if (!entry->lost && !entry->doubted) entry->waiting = false;
  if (!entry->lost) return;
  entry->has_called = true;
  entry->ticks_to_search = std::min(entry->ticks_to_search, search_ticks_min);
}

void Reachability::on_sought(Peer by) {
  Entry* entry = find(by);
  if (entry == nullptr) return;
  on_heard(by, false);
  entry->doubted = entry->has_called = true;
  wait_for(by, *entry);
}

void Reachability::settle(Entry& entry) {
  entry.waiting = entry.doubted = entry.lost = entry.refuses = false;
  entry.awaits_search = entry.has_called = false;
  entry.searches = entry.relayed_searches = 0;
  entry.broke_at.reset();
}

bool Reachability::on_answer(Peer from, Way way) {
  Entry* entry = find(from);
  if (entry == nullptr) return false;
  const bool direct = way.relays.empty(), same = way.relays == entry->way.relays;
  if (!direct && !same && !entry->lost) return false;  // another was quicker
  if (direct) entry->heard_at = clock_.now();
  if (entry->lost && !direct) {
    vain_searches_ = 0;
    search_due_ = {};
  }
  settle(*entry);
  if (same) return false;
  entry->way = std::move(way);
  entry->tried_direct_at = clock_.now();
  owner_.probe(entry->address, entry->way.relays, Probe::ping);
  return !direct;
}

bool Reachability::adopt(Peer peer, Way way) {
  Entry* entry = find(peer);
  if (entry == nullptr || way.relays == entry->way.relays) return false;
  settle(*entry);
  entry->way = std::move(way);
  return true;
}

// A killed process breaks its connections, and then refuses new ones.
std::vector<Peer> Reachability::on_broken(Peer peer) {
  const Instant now = clock_.now();
  std::vector<Peer> losers;
  if (detour_to(peer) == nullptr) losers.push_back(peer);
  for (const Peer other : std::vector(named_)) {
    Entry& entry = entries_.at(other);
    const bool relayed = !entry.way.relays.empty();
    if ((relayed ? entry.way.first : other) != peer) continue;
    if (relayed) losers.push_back(other);
    if (entry.lost ? entry.refuses : now - entry.sent_at > in_use) continue;
    const bool again = entry.broke_at && now - *entry.broke_at < one_outage;
    entry.broke_at = now;
    wait_for(other, entry);
    if (!again && owner_.probe(entry.address, entry.way.relays, Probe::ping)) continue;
    !relayed&& owner_.refuses(other) ? on_refused(other) : lose(other, entry);
  }
  return losers;
}

void Reachability::on_refused(Peer peer) {
  Entry* entry = find(peer);
  if (entry == nullptr || !entry->way.relays.empty() || std::exchange(entry->refuses, true)) return;
  lose(peer, *entry);
  teller_->set({});
}

void Reachability::lose(Peer peer, Entry& entry) {
  wait_for(peer, entry);
  if (!std::exchange(entry.lost, true)) entry.ticks_to_search = 0;
}

void Reachability::tick() {
  for (const Peer peer : std::vector(watched_)) look_at(peer, entries_.at(peer));
  search_within_budget();
  std::erase_if(watched_, [&](Peer peer) {
    Entry& entry = entries_.at(peer);
    return !(entry.watched = entry.waiting);
  });
  if (!watched_.empty()) ticker_->set(patience_ / patience_ticks);
}

// Enough for a handshake and an answer.
std::uint32_t Reachability::ticks_to_travel(Peer peer) {
  return patience_ticks * std::min<Duration>(3 * owner_.round_trip(peer), travel_max) / patience_;
}

void Reachability::look_at(Peer peer, Entry& entry) {
  if (!entry.waiting) return;
  if (!entry.lost) {
    if (entry.grace_ticks > 0 && --entry.grace_ticks > 0) return;
    const Peer first = entry.way.relays.empty() ? peer : entry.way.first;
    if (entry.silent_ticks + 1 >= ticks_to_ping &&
        (owner_.is_arriving(first) || (first == peer && owner_.is_leaving(peer))))
      return;
    // Before the first ping, and again before it is lost, so that the ping's answer can come.
    const bool is_pinged = entry.silent_ticks >= ticks_to_ping;
    if (entry.silent_ticks + 1 == (is_pinged ? patience_ticks + entry.allowed_ticks : ticks_to_ping) &&
        entry.travel_ticks < ticks_to_travel(peer) * (is_pinged ? 2 : 1))
      return void(++entry.travel_ticks);
    // After the first few pings it waits, since more would only join the same queue.
    if (++entry.silent_ticks >= ticks_to_ping && entry.silent_ticks < patience_ticks)
      owner_.probe(entry.address, entry.way.relays, Probe::ping);
    if (entry.silent_ticks < patience_ticks + entry.allowed_ticks) return;
    lose(peer, entry);
  }
  if (clock_.now() - entry.sent_at > wanted_for) return settle(entry);
  if (entry.ticks_to_search > 0 && --entry.ticks_to_search > 0) return;
  owner_.probe(entry.address, {}, Probe::seek);
  if (!entry.way.relays.empty()) owner_.probe(entry.address, entry.way.relays, Probe::seek);
  entry.awaits_search = entry.has_called || !absent_.contains(entry.address);
  if (++entry.searches == 2) teller_->set({});
  const Duration tick = patience_ / patience_ticks;
  const Backoff searches{search_ticks_min * tick, std::min(6 * patience_, between_searches_max),
                         quick_searches};
  entry.ticks_to_search = searches.after(entry.searches, random_()) / tick + ticks_to_travel(peer);
}

// The peer that has had the fewest goes first, so that those which are gone for good starve no other.
void Reachability::search_within_budget() {
  const Instant now = clock_.now();
  // All the nodes of a cluster then search about thirty times a second, so a small one soon finds a new way.
  const Duration slowest = std::clamp<Duration>(32ms * nodes_.size(), 250ms, between_searches_max);
  const Backoff budget{patience_ / patience_ticks, slowest, vain_searches_borne};
  while (now >= search_due_) {
    Entry* next = nullptr;
    for (const Peer peer : watched_) {
      Entry& entry = entries_.at(peer);
      if (entry.awaits_search && (next == nullptr || entry.relayed_searches < next->relayed_searches))
        next = &entry;
    }
    if (next == nullptr) return;
    const std::int64_t forgiven = (now - std::max(searched_at_, search_due_)) / 1s;
    vain_searches_ -= std::min<std::int64_t>(vain_searches_, forgiven);
    searched_at_ = now;
    search(*next);
    vain_searches_ = std::min(vain_searches_ + 1, vain_searches_max);
    if (vain_searches_ > vain_searches_borne) search_due_ = now + budget.after(vain_searches_, random_());
  }
}

void Reachability::search(Entry& entry) {
  const Instant now = clock_.now();
  const std::size_t nth = entry.relayed_searches++;
  entry.awaits_search = false;
  std::vector<const std::string*> linked;
  for (const Peer peer : named_)
    if (const Entry& other = entries_.at(peer); is_linked(other, now)) linked.push_back(&other.address);
  const bool widely = linked.size() < links_enough || nth >= quick_searches;
  const std::size_t asked = vain_searches_ > vain_searches_borne ? links_asked / 2 : links_asked;
  for (std::size_t i = 0; i < std::min(asked, linked.size()); ++i) {
    const std::string& relay = *linked[in_turn(entry.address, nth * asked + i, linked.size())];
    owner_.probe(entry.address, {relay}, widely ? Probe::seek_widely : Probe::seek);
  }
  for (std::size_t i = 0; widely && i < std::min(strangers_asked, nodes_.size()); ++i) {
    const std::size_t turn = nth * strangers_asked + i;
    std::string relay = nodes_[in_turn(entry.address, turn, nodes_.size())];
    if (!may_dial(relay))
      relay =
          std::next(dialled_.begin(), std::ptrdiff_t(in_turn(entry.address, turn, dialled_.size())))->first;
    if (relay != entry.address) owner_.probe(entry.address, {relay}, Probe::seek_widely);
  }
}

}  // namespace tidewright::platform
