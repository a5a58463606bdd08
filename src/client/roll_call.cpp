#include "client/roll_call.hpp"

#include <algorithm>
#include <ranges>
#include <set>

#include "store/holders.hpp"

namespace tidewright::client {
namespace {

using Copy = control::Locations::Copy;

// In which those that did not answer are absent.
membership::View view_of(const control::Locations& locations) {
  membership::View view;
  for (const auto& [node, member] : locations.nodes) {
    view.members.resize(node + 1);
    view.members[node] = member;
    view.members[node].standing = membership::Standing::present;
  }
  return view;
}

// Holders grow fewer only where a copy ends, so those legs and the first are the only ones to look at.
bool covers(std::span<const Copy> copies, const job::Job& job, const membership::View& view,
            store::Spread spread) {
  const auto is_covered = [&](std::uint32_t leg) {
    std::vector<NodeId> holders;
    for (const Copy& copy : copies) {
      if (copy.synced && copy.first_leg <= leg && leg < copy.end_leg && view.alive(copy.node))
        holders.push_back(copy.node);
    }
    return leg >= job.legs() || store::count_copies(view, holders, spread) >= job.copies;
  };
  return is_covered(0) && std::ranges::all_of(copies, is_covered, &Copy::end_leg);
}

}  // namespace

control::Locations RollCall::locate(JobId id, std::uint32_t first_shard, std::uint32_t end_shard,
                                    bool seeds) {
  control::Locations all{.is_hearsay = true};
  end_shard = std::max(end_shard, first_shard + 1);
  for (std::uint32_t first = first_shard, end = 0; first < end_shard; first = end) {
    end = end_shard;
    all.nodes.clear();  // a node counts only if it has told of every page
    for (auto& answer :
         enquirer_.ask_each(addresses_, control::ask::Locate{id, first, end_shard, true, seeds})) {
      auto* own = std::get_if<control::Locations>(&answer);
      if (own == nullptr) continue;
      all.copies.insert(all.copies.end(), own->copies.begin(), own->copies.end());
      all.nodes.merge(own->nodes);
      all.deeds.merge(own->deeds);
      all.checking.merge(own->checking);
      all.may_be_done |= own->may_be_done;
      end = std::min(end, own->more_from.value_or(end));
    }
    std::erase_if(all.copies,
                  [&](const Copy& copy) { return copy.shard >= end || !all.nodes.contains(copy.node); });
    addresses_.clear();
    for (const auto& [node, member] : all.nodes) addresses_.push_back(member.address);
  }
  all.spread = store::Spread::of(view_of(all));
  return all;
}

// One at a time, since it may be megabytes.
template <class T>
std::optional<T> RollCall::ask_holders_first(const control::Question& question,
                                             const control::Locations& held) {
  constexpr std::size_t asked_max = 16;
  std::vector<std::string> addresses = addresses_;
  std::ranges::stable_partition(addresses, [&](const std::string& address) {
    return std::ranges::any_of(held.copies, [&](const Copy& copy) {
      return held.nodes.contains(copy.node) && held.nodes.at(copy.node).address == address;
    });
  });
  for (const std::string& address : addresses | std::views::take(asked_max)) {
    for (control::Answer& answer : enquirer_.ask_each({address}, question)) {
      if (auto* wanted = std::get_if<T>(&answer)) return std::move(*wanted);
    }
  }
  return std::nullopt;
}

std::optional<job::Job> RollCall::definition(JobId id, const control::Locations& held) {
  return ask_holders_first<job::Job>(control::ask::Definition{id}, held);
}

std::optional<control::Confirmed> RollCall::outcomes(const control::ask::Outcomes& question) {
  return ask_holders_first<control::Confirmed>(question,
                                               locate(question.job, 0, control::ask::Locate::shards_max));
}

// A done job is on two nodes, so one of all the nodes but one has each shard's last leg. It may have lost
// that, but two deeds have the job's end as well.
bool RollCall::finds_unfinished(JobId id, const job::Job& job) {
  const std::size_t nodes = addresses_.size();
  std::set<std::uint32_t> finished_shards;
  for (std::uint32_t first = 0; first < job.shards(); first += control::ask::Locate::shards_max) {
    const control::Locations held = locate(id, first, first + control::ask::Locate::shards_max);
    if (held.may_be_done || held.nodes.size() + 1 < nodes) return false;
    for (const Copy& copy : held.copies)
      if (copy.end_leg == job.legs()) finished_shards.insert(copy.shard);
  }
  return finished_shards.size() < job.shards();
}

std::optional<bool> RollCall::has_its_copies(JobId id) {
  constexpr std::uint32_t at_once = control::ask::Locate::shards_max;
  control::Locations held = locate(id, 0, at_once);
  const std::optional<job::Job> job = definition(id, held);
  if (!job) return std::nullopt;
  membership::View view = view_of(held);
  std::vector<NodeId> deeds;
  for (const auto& [node, member] : held.deeds) deeds.push_back(node);
  if (store::count_copies(view, deeds, held.spread) < job->copies) return false;
  for (std::uint32_t shard = 0; shard < job->shards(); ++shard) {
    if (shard % at_once == 0) {
      if (shard > 0) held = locate(id, shard, shard + at_once);
      view = view_of(held);
      std::ranges::sort(held.copies, {}, &Copy::shard);
    }
    const std::span<const Copy> copies = std::ranges::equal_range(held.copies, shard, {}, &Copy::shard);
    if (!covers(copies, *job, view, held.spread)) return false;
  }
  return true;
}

}  // namespace tidewright::client
