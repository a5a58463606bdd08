#include "traversal/sum_outbox.hpp"

#include <xxhash.h>

namespace tidewright::traversal {
namespace {

constexpr std::size_t held_max = 400'000;  // cells, which take some 40 MB
constexpr std::size_t fresh_worth_adding = 32768, ends_per_cell = 8;
constexpr std::size_t entries_per_message = 16384, openings_per_message = 16384, ends_per_message = 8192;

auto take_some(auto& rest, std::size_t most) {
  const auto some = rest.first(std::min(rest.size(), most));
  rest = rest.subspan(some.size());
  return some;
}

}  // namespace

void SumOutbox::hear(const job::Pulse& pulse) {
  summing_ = pulse.summing;
  for (const auto& [member, summing] : summing_) {
    const Key first{member, 0}, end{member, summing.stored_until};
    serials_.erase(serials_.lower_bound(first), serials_.lower_bound(end));
    for (auto lot = kept_.lower_bound(first); lot != kept_.end() && lot->first < end; lot = kept_.erase(lot))
      kept_bytes_ -= lot->second.bytes();
    if (summing.recount.serial != 0 && std::exchange(recounts_[member], summing.recount) != summing.recount)
      recall(member, summing.recount);
  }
}

// The homes empty these legs, so all that is to count in them must be sent again.
void SumOutbox::recall(std::uint32_t member, const job::Recount& recount) {
  for (std::uint32_t nth = 0; nth < std::min(recount.legs, job::Recount::legs_max); ++nth) {
    const Key key{member, recount.leg + nth};
    serials_[key] = recount.serial;
    while (auto lot = kept_.extract(key)) {
      kept_bytes_ -= lot.mapped().bytes();
      recalled_.insert(std::move(lot));
    }
    if (!recount.is_afresh) continue;
    recalled_.erase(key);
    held_.erase(key);
  }
}

void SumOutbox::forget_steps() {
  kept_.clear();
  recalled_.clear();
  kept_bytes_ = 0;
  for (auto& [key, held] : held_) held = {.openings = std::move(held.openings)};
}

void SumOutbox::add(std::uint32_t member, std::uint32_t leg, Counted counted) {
  Held& held = held_[{member, leg}];
  held.fresh_size += counted.entries.size() + counted.ends.size() / ends_per_cell + 1;
  held.fresh.push_back(std::move(counted));
}

void SumOutbox::add(std::uint32_t member, std::uint32_t leg, ledger::Opening opening) {
  held_[{member, leg}].openings.push_back(opening);
}

const std::vector<NodeId>* SumOutbox::homes_of(std::uint32_t member) const {
  const auto found = summing_.find(member);
  if (found == summing_.end()) return nullptr;
  const std::vector<NodeId>& homes = found->second.homes;
  return homes.size() == job_->plan.sum_parts && std::ranges::count(homes, no_node) == 0 ? &homes : nullptr;
}

void SumOutbox::lower(std::map<std::uint32_t, std::uint32_t>& oldest_legs) const {
  const auto lower_to = [&](Key key) {
    if (homes_of(key.first)) job::lower(oldest_legs, key.first, key.second);
  };
  for (const auto& [key, held] : held_) lower_to(key);
  for (const auto& [key, lot] : recalled_) job::lower(oldest_legs, key.first, key.second);
  std::ranges::for_each(away_, lower_to);
}

std::optional<Errand> SumOutbox::next_errand(const std::map<std::uint32_t, std::uint32_t>& oldest_legs) {
  if (!recalled_.empty()) return sending_again(recalled_.begin());
  const auto due = std::ranges::find_if(held_, [&](const auto& entry) {
    const auto [member, leg] = entry.first;
    const auto oldest = oldest_legs.find(member);
    return (oldest == oldest_legs.end() || oldest->second > leg) && homes_of(member);
  });
  if (due != held_.end()) return sending(due);
  while (!held_.empty()) {
    const auto freshest =
        std::ranges::max_element(held_, {}, [](const auto& entry) { return entry.second.fresh_size; });
    if (!is_adding_up_ && freshest->second.fresh_size >= fresh_worth_adding) return adding_up(freshest);
    std::size_t size = 0;
    for (const auto& [key, held] : held_) size += held.size();
    if (size <= held_max) break;
    const auto largest =
        std::ranges::max_element(held_, {}, [](const auto& entry) { return entry.second.size(); });
    if (homes_of(largest->first.first)) return sending(largest);
    held_.erase(largest);
  }
  return std::nullopt;
}

// What comes meanwhile begins a new lot, which stays fresh, since only one is added up at a time.
Errand SumOutbox::adding_up(Lots::iterator chosen) {
  const Key key = *away_.insert(chosen->first);
  const auto lot = std::make_shared<Held>(std::move(held_.extract(chosen).mapped()));
  is_adding_up_ = true;
  std::size_t room = room_bytes_ / 2;
  for (const auto& [other, held] : held_) room -= std::min(room, held.ends.bytes());
  const auto run = [lot, room, first = key.first * job_->seeding.count](physics::Stepper&,
                                                                        field::BrickProvider&) {
    lot->add_up(first, room);
    return Result<>();
  };
  const auto finish = [this, key, lot](bool) {
    away_.erase(away_.find(key));
    is_adding_up_ = false;
    Held& held = held_[key];
    held.table = std::move(lot->table);
    held.ends = std::move(lot->ends);
    held.marks = lot->marks;
    held.openings.insert(held.openings.end(), lot->openings.begin(), lot->openings.end());
  };
  return {run, finish};
}

Errand SumOutbox::sending(Lots::iterator chosen) {
  const Key key = *away_.insert(chosen->first);
  const auto lot = std::make_shared<Held>(std::move(held_.extract(chosen).mapped()));
  const bool is_kept = !lot->marks;
  const auto encoded = std::make_shared<Kept>();
  const auto run = [lot, encoded, key, job = job_](physics::Stepper&, field::BrickProvider&) {
    *encoded = std::exchange(*lot, {}).encode(job->plan.sum_parts, key.first * job->seeding.count);
    return Result<>();
  };
  const auto finish = [this, key, encoded, is_kept, then = *homes_of(key.first)](bool) {
    away_.erase(away_.find(key));
    const std::vector<NodeId>* const now = homes_of(key.first);
    send(key, now ? *now : then, *encoded);
    if (is_kept) keep(key, std::move(*encoded));
  };
  return {run, finish};
}

// The sums go to their homes, and the ends to the nodes that release the copies of their shards.
Errand SumOutbox::sending_again(std::multimap<Key, Kept>::iterator chosen) {
  const Key key = *away_.insert(chosen->first);
  const auto lot = std::make_shared<Kept>(std::move(recalled_.extract(chosen).mapped()));
  const job::Summing summing = summing_.contains(key.first) ? summing_.at(key.first) : job::Summing();
  const auto by_counter = std::make_shared<std::vector<ledger::Ends>>(summing.counters.size());
  const auto run = [lot, by_counter, job = job_](physics::Stepper&, field::BrickProvider&) {
    if (by_counter->empty()) return Result<>();
    for (const ledger::End end : lot->ends)
      (*by_counter)[end.id() / job->plan.shard_size % by_counter->size()].push_back(end);
    return Result<>();
  };
  // `summing` may have no recount, if the coordinator has changed. Only a later one calls the lot back.
  const auto finish = [this, key, lot, by_counter, summing, then = recounts_[key.first]](bool) {
    away_.erase(away_.find(key));
    if (const job::Recount& latest = recounts_[key.first]; latest != then && latest.covers(key.second)) {
      if (!latest.is_afresh) recalled_.emplace(key, std::move(*lot));
      return;
    }
    const ledger::BundleHead head{key.first, key.second, summing.recount.serial, ledger::ResultKind::ends};
    for (std::size_t nth = 0; nth < by_counter->size(); ++nth)
      for (std::span<const ledger::End> rest = (*by_counter)[nth]; !rest.empty();)
        send_ends_(summing.counters[nth], head, take_some(rest, ends_per_message));
    send(key, summing.homes, *lot);
    keep(key, std::move(*lot));
  };
  return {run, finish};
}

void SumOutbox::send(Key key, const std::vector<NodeId>& homes, Kept& lot) {
  const auto serial = serials_.find(key);
  for (ledger::SumMessage& message : lot.messages) {
    message.serial = serial == serials_.end() ? 0 : serial->second;
    if (message.part < homes.size()) send_sums_(homes[message.part], key.first, key.second, message);
  }
}

// The oldest legs are the likeliest to have balanced already.
void SumOutbox::keep(Key key, Kept lot) {
  kept_bytes_ += lot.bytes();
  kept_.emplace(key, std::move(lot));
  while (kept_bytes_ > room_bytes_ / 2) {
    const auto oldest =
        std::ranges::min_element(kept_, {}, [](const auto& entry) { return entry.first.second; });
    kept_bytes_ -= kept_.extract(oldest).mapped().bytes();
  }
}

std::size_t SumOutbox::Kept::bytes() const {
  std::size_t bytes = sizeof(Kept) + ends.size() * sizeof(ledger::End);
  for (const ledger::SumMessage& message : messages)
    bytes += sizeof message + message.entries.size() + message.openings.size() * sizeof(ledger::Opening);
  return bytes;
}

void SumOutbox::Held::add_up(Trajectory first_of_member, std::size_t room_bytes) {
  for (const Counted& counted : std::exchange(fresh, {})) {
    table.add(counted.entries);
    if (marks)
      *marks += ledger::marks_of(counted.ends, first_of_member);
    else
      ends.add(counted.ends);
    if (ends.bytes() > room_bytes) marks = ledger::marks_of(ends.take(), first_of_member);
  }
  fresh_size = 0;
}

SumOutbox::Kept SumOutbox::Held::encode(std::uint32_t parts, Trajectory first_of_member) && {
  add_up(first_of_member, std::numeric_limits<std::size_t>::max());
  Kept lot{.ends = ends.take()};
  const ledger::Marks all_marks = marks.value_or(0) + ledger::marks_of(lot.ends, first_of_member);
  std::vector<sums::Entries> by_part(parts);
  for (sums::Entries& some : by_part) some.reserve(table.size() / parts * 5 / 4);
  for (const sums::Entry& entry : table.take_sorted())
    by_part[sums::part_of(entry.cell, parts)].push_back(entry);
  for (std::uint32_t part = 0; part < parts; ++part) {
    std::span<const sums::Entry> entries = by_part[part];
    std::span<const ledger::Opening> untold = openings;
    for (ledger::Marks owed = all_marks; !entries.empty() || !untold.empty() || owed != 0;) {
      const auto some = take_some(untold, openings_per_message);
      ledger::SumMessage message{part, {some.begin(), some.end()}};
      if (!entries.empty())
        message.entries = sums::encode(take_some(entries, entries_per_message), /*hastily=*/true);
      // Each piece has a share of the marks, so that it too is missed if it is lost.
      message.marks = entries.empty() ? owed : XXH3_64bits(message.entries.data(), message.entries.size());
      owed -= message.marks;
      lot.messages.push_back(std::move(message));
    }
  }
  return lot;
}

}  // namespace tidewright::traversal
