#include "control/coordinator/roster.hpp"

#include <string.h>

#include <algorithm>

#include "base/wire.hpp"

namespace tidewright::control {
namespace {

constexpr std::size_t nodes_max = 16384;
constexpr std::size_t left_disks_max = 8;  // of one node
const std::string disks_key = keys::roster + "/disks";
const std::string left_disks_key = keys::roster + "/left";
const std::string starts_key = keys::roster + "/starts";
const std::string seats_key = keys::roster + "/seats";

}  // namespace

bool address_before(std::string_view one, std::string_view other) {
  return strverscmp(std::string(one).c_str(), std::string(other).c_str()) < 0;
}

Roster::Roster(platform::Clock& clock, Tenure& tenure, Watch& watch, membership::Member self,
               std::function<void(Joined)> on_join)
    : clock_(clock), tenure_(tenure), watch_(watch), self_(std::move(self)), on_join_(std::move(on_join)) {}

void Roster::tick() {
  write_disks();
  if (waiting_) return;
  if (!revision_) {
    load();
  } else if (!changes_.empty()) {
    write_services();
  } else if (watch_.now() >= poll_at_) {
    poll();
  }
}

NodeId Roster::id_of(const std::string& address) const {
  return ids_.contains(address) ? ids_.at(address) : no_node;
}

membership::Service Roster::service(NodeId node) const {
  const auto found = services_.find(addresses_.at(node));
  return found == services_.end() ? membership::Service::serving : found->second;
}

membership::Service Roster::coming_service(NodeId node) const {
  const auto found = changes_.find(addresses_.at(node));
  return found == changes_.end() ? service(node) : found->second.service;
}

std::uint64_t Roster::service_serial(NodeId node) const {
  const auto found = serials_.find(addresses_.at(node));
  return found == serials_.end() ? 0 : found->second;
}

std::uint64_t Roster::coming_serial(const std::string& address) const {
  return changes_.contains(address) ? changes_.at(address).serial : service_serial(ids_.at(address));
}

// By the calendar too, so that it outranks the notes of nodes that have not come since the registry began.
void Roster::set_service(NodeId node, membership::Service service, std::uint64_t above_serial) {
  const auto now_ms = static_cast<std::uint64_t>(std::clamp(clock_.calendar_seconds(), 0.0, 1e12) * 1000);
  const std::uint64_t serial = std::max({coming_serial(addresses_.at(node)) + 1, above_serial + 1, now_ms});
  changes_[addresses_.at(node)] = {service, serial};
}

void Roster::recall(const store::Drains& drains) {
  using enum membership::Service;
  for (const auto& [address, drain] : drains) {
    if (ids_.contains(address) && drain.serial > coming_serial(address))
      changes_[address] = {drain.is_on ? draining : serving, drain.serial};
  }
}

void Roster::note_disk(NodeId node, DiskId disk, const std::function<std::uint64_t()>& end_of_places) {
  if (node >= disks_.size()) disks_.resize(node + 1);
  Disks& known = disks_[node];
  if (known.last == disk) return;
  if (disk == 0) {
    left_disks_.erase(node);
  } else if (known.last != 0) {
    auto& left = left_disks_[node];
    left.erase(disk);
    if (left.size() >= left_disks_max)
      left.erase(std::ranges::min_element(left, {}, [](const auto& each) { return each.second; }));
    left[known.last] = end_of_places();
  }
  known = {disk, known.last == 0 || disk == 0 ? 0 : end_of_places()};
  have_disks_changed_ = true;
}

bool Roster::had_another_disk(NodeId node, std::uint64_t place) const {
  return node < disks_.size() && place < disks_[node].first_place;
}

std::vector<DiskId> Roster::disks_since(NodeId node, std::uint64_t place) const {
  std::vector<DiskId> disks;
  if (node < disks_.size() && disks_[node].last != 0) disks.push_back(disks_[node].last);
  if (!left_disks_.contains(node)) return disks;
  for (const auto& [disk, first_place] : left_disks_.at(node))
    if (place < first_place) disks.push_back(disk);
  return disks;
}

void Roster::note_process(NodeId node, std::uint64_t incarnation,
                          const std::function<std::uint64_t()>& end_of_places) {
  if (node >= starts_.size()) starts_.resize(node + 1);
  if (starts_[node].incarnation == incarnation) return;
  starts_[node] = {incarnation, end_of_places()};
  have_disks_changed_ = true;
}

bool Roster::has_run_since_before(NodeId node, std::uint64_t incarnation, std::uint64_t place) const {
  return node < starts_.size() && starts_[node].incarnation == incarnation &&
         place >= starts_[node].first_place;
}

void Roster::set_seating(Seating seating) {
  have_disks_changed_ |= seating != seating_;
  seating_ = std::move(seating);
}

void Roster::write_disks() {
  if (!have_disks_changed_ || std::exchange(writing_disks_, true)) return;
  have_disks_changed_ = false;
  tenure_.commit({.put = {{disks_key, wire::encode(disks_)},
                          {starts_key, wire::encode(starts_)},
                          {seats_key, wire::encode(seating_)},
                          {left_disks_key, wire::encode(left_disks_)}}},
                 [this](const Result<Tenure::Revision>& revision) {
                   writing_disks_ = false;
                   have_disks_changed_ |= !revision;
                 });
}

store::DiskAddresses Roster::disks() const {
  store::DiskAddresses all;
  for (NodeId node = 0; node < std::min(disks_.size(), addresses_.size()); ++node)
    if (disks_[node].last != 0) all[disks_[node].last] = addresses_[node];
  return all;
}

void Roster::write_services() {
  Services services = services_;
  Serials serials = serials_;
  for (const auto& [address, change] : changes_) {
    services[address] = change.service;
    serials[address] = change.serial;
  }
  std::erase_if(services, [](const auto& each) { return each.second == membership::Service::serving; });
  waiting_ = true;
  tenure_.commit({.expect = {{keys::services, services_revision_}},
                  .put = {{keys::services, wire::encode(services)}, {serials_key, wire::encode(serials)}}},
                 [this, services, serials, written = changes_](const Result<Tenure::Revision>& revision) {
                   if (!revision) {
                     revision_.reset();
                     return load();
                   }
                   services_ = services;
                   serials_ = serials;
                   services_revision_ = *revision;
                   for (const auto& [address, change] : written)
                     if (changes_.at(address).serial == change.serial) changes_.erase(address);
                   poll();
                 });
}

void Roster::load() {
  waiting_ = true;
  tenure_.get(keys::roster, [this](const Result<Tenure::Entries>& entries) {
    waiting_ = false;
    if (!entries) return;
    revision_ = services_revision_ = 0;
    passing_.clear();
    const std::vector<std::string> before = addresses_;
    for (const auto& entry : *entries) {
      if (entry.key == keys::roster) {
        revision_ = entry.revision;
        // A damaged list is made again, as nodes ask to join.
        addresses_ = wire::decode<std::vector<std::string>>(entry.value).value_or(addresses_);
      } else if (entry.key == keys::services) {
        services_revision_ = entry.revision;
        services_ = wire::decode<Services>(entry.value).value_or(services_);
      } else if (entry.key == keys::disks) {
        has_list_ = true;
      } else if (entry.key == serials_key) {
        serials_ = wire::decode<Serials>(entry.value).value_or(serials_);
      } else if (entry.key == disks_key && disks_.empty()) {
        disks_ = wire::decode<std::vector<Disks>>(entry.value).value_or(disks_);
      } else if (entry.key == left_disks_key && left_disks_.empty()) {
        left_disks_ = wire::decode<decltype(left_disks_)>(entry.value).value_or(left_disks_);
      } else if (entry.key == starts_key && starts_.empty()) {
        starts_ = wire::decode<std::vector<Start>>(entry.value).value_or(starts_);
      } else if (entry.key == seats_key && seating_.seats.holders.empty()) {
        seating_ = wire::decode<Seating>(entry.value).value_or(seating_);
      }
    }
    for (const auto& [address, service] : services_) serials_.try_emplace(address, 1);  // 0.11.0 wrote none
    ids_.clear();
    for (NodeId node = 0; node < addresses_.size(); ++node) ids_[addresses_[node]] = node;
    std::erase_if(changes_, [this](const auto& change) { return !ids_.contains(change.first); });
    if (!self_ && std::ranges::mismatch(before, addresses_).in1 != before.end()) on_join_({});
    poll();
  });
}

void Roster::poll() {
  waiting_ = true;
  tenure_.get(keys::joins, [this](const Result<Tenure::Entries>& joins) {
    waiting_ = false;
    poll_at_ = watch_.now() + (addresses_.empty() ? 50ms : 150ms);
    if (joins) admit(*joins);
  });
}

void Roster::admit(const Tenure::Entries& joins) {
  std::map<std::string, membership::Member> asking;
  for (const auto& entry : joins) {
    const std::string address =
        entry.key.substr(keys::joins.size(), entry.key.size() - keys::joins.size() - 1);
    if (auto member = wire::decode<membership::Member>(entry.value)) {
      asking[member->address] = *member;
    } else if (!entry.damaged && !ids_.contains(address) && entry.key == keys::join(address)) {
      // It is of another version. Once it is listed it is called, and both sides log why it stays absent.
      asking[address] = {};
    }
  }
  if (self_) asking[self_->address] = *self_;

  Joined joined;
  std::vector<std::string> newcomers, keys;
  for (const auto& [address, member] : asking) {
    if (const auto known = ids_.find(address); known != ids_.end()) {
      joined[known->second] = member;
      keys.push_back(keys::join(address));
    } else if (addresses_.size() + newcomers.size() < nodes_max + free_ids_.size()) {
      newcomers.push_back(address);
    }
  }
  if (!joined.empty() && (!self_ || ids_.contains(self_->address))) {
    self_.reset();
    on_join_(std::move(joined));
    erase_joins(std::move(keys));
  } else if (newcomers_have_gathered(newcomers.size())) {
    extend(std::move(newcomers));
  }
}

// Nodes that start together are numbered together, so that consecutive ids share a machine. A trickle
// does not keep a crowd waiting: running nodes find a new registry one at a time.
bool Roster::newcomers_have_gathered(std::size_t newcomers) {
  const Duration now = watch_.now();
  if (newcomers_ == 0) first_came_at_ = now;
  if (newcomers < newcomers_ || newcomers > newcomers_ + newcomers_ / 16) {
    last_came_at_ = now;
    newcomers_ = newcomers;
  }
  const Duration lull = 250ms + 2ms * static_cast<int>(std::min<std::size_t>(newcomers, 500));
  return newcomers > 0 && (now - last_came_at_ > lull || now - first_came_at_ > 15s);
}

void Roster::extend(std::vector<std::string> newcomers) {
  std::ranges::sort(newcomers, address_before);
  std::vector<std::string> addresses = addresses_;
  Services services = services_;
  Serials serials = serials_;
  auto newcomer = newcomers.begin();
  for (const NodeId node : std::exchange(free_ids_, {})) {
    if (newcomer == newcomers.end() || coming_service(node) != membership::Service::forgotten) continue;
    // The newcomer's serial is above any that a view has had for the old address. So the sum of those in a
    // view never falls, and no node takes the change for the sign of a new registry.
    serials[*newcomer] = service_serial(node) + 1;
    passing_.insert(node);
    serials.erase(addresses[node]);
    services.erase(addresses[node]);
    addresses[node] = *newcomer++;
  }
  platform::Registry::Transaction transaction{.expect = {{keys::roster, *revision_}}};
  if (newcomer != newcomers.begin()) {
    transaction.expect.push_back({keys::services, services_revision_});
    transaction.put = {{keys::services, wire::encode(services)}, {serials_key, wire::encode(serials)}};
  }
  while (newcomer != newcomers.end() && addresses.size() < nodes_max) addresses.push_back(*newcomer++);
  transaction.put.push_back({keys::roster, wire::encode(addresses)});
  newcomers_ = 0;
  waiting_ = true;
  if (*revision_ == 0 && !has_list_) transaction.put.push_back({keys::disks, wire::encode(DiskRecord())});
  tenure_.commit(std::move(transaction), [this](Result<Tenure::Revision>) {
    revision_.reset();
    load();
  });
}

// A request that is replaced just before it is erased is not lost: the node asks again.
void Roster::erase_joins(std::vector<std::string> keys) {
  waiting_ = !keys.empty();
  if (keys.empty()) return;
  const std::size_t count = std::min(keys.size(), platform::Registry::transaction_operations_max - 1);
  std::vector<std::string> batch(keys.end() - static_cast<std::ptrdiff_t>(count), keys.end());
  keys.resize(keys.size() - count);
  tenure_.commit({.erase_prefixes = std::move(batch)}, [this, keys](Result<Tenure::Revision> revision) {
    erase_joins(revision ? keys : std::vector<std::string>{});
  });
}

}  // namespace tidewright::control
