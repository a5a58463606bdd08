#include "supply/former_readers.hpp"

#include <algorithm>
#include <boost/container/static_vector.hpp>

namespace tidewright::supply {
namespace {

constexpr std::size_t eras_max = 128, eras_tried_max = 32, nodes_asked_max = 3;
// By then this node has the particles that the change brought it. Others are seldom further ahead of those.
constexpr platform::Duration settling = std::chrono::seconds(1);
constexpr std::int64_t snapshots_ahead = 16;
constexpr platform::Duration era_life = std::chrono::minutes(1);

bool are_same(const job::Ownership& one, const job::Ownership& other) {
  return one.seats == other.seats && one.span == other.span && one.dealt == other.dealt;
}

}  // namespace

void FormerReaders::note(const membership::View& view, const Spans& spans, platform::Instant now) {
  if (view.members.empty()) return;
  members_.resize(job_.field.members);
  for (std::uint32_t member = 0; member < members_.size(); ++member) {
    auto& [eras, settled, furthest] = members_[member];
    const job::Ownership& owners = readers_.owners_of(member, view, spans);
    std::vector<NodeId> away;
    std::ranges::copy_if(owners.seats.holders, std::back_inserter(away),
                         [&](NodeId node) { return !view.present(node); });
    std::ranges::sort(away);
    if (!eras.empty() && eras.back().away == away && are_same(eras.back().owners, owners)) continue;
    if (!eras.empty()) eras.back().ended_at = now;
    eras.push_back({owners, std::move(away)});
    // Of a member that this node has no part in, it needs only the readers that it may take over from.
    for (const std::size_t most = furthest ? eras_max : 4; eras.size() > most; eras.pop_front())
      settled -= settled > 0 ? 1 : 0;
  }
}

NodeId FormerReaders::of(field::SlabKey slab, std::size_t skipped, const placement::NodeFilter& counts,
                         platform::Instant now) {
  if (members_.empty()) return no_node;
  auto& [eras, settled, furthest] = members_[slab.member];
  const std::int64_t at = std::int64_t{slab.snapshot} * (job_.timeline.dt < 0 ? -1 : 1);
  furthest = std::max(furthest.value_or(at), at);
  for (; settled + 1 < eras.size() && now - eras[settled].ended_at > settling; ++settled)
    eras[settled].horizon = *furthest + snapshots_ahead;
  for (; settled > 0 && now - eras.front().ended_at > era_life; --settled) eras.pop_front();

  // Most likely it was read in the first eras that reach it.
  auto era = std::partition_point(eras.begin(), eras.end(),
                                  [&](const Era& its) { return its.horizon.value_or(at) < at; });
  if (era + 1 == eras.end() || skipped >= nodes_asked_max) return no_node;
  const field::Slabs slabs(job_.field, slab);
  if (slabs.layout().slab_members > 1) return no_node;
  boost::container::static_vector<NodeId, nodes_asked_max> found;
  for (std::size_t tried = 0; era + 1 != eras.end() && tried < eras_tried_max; ++era, ++tried) {
    const NodeId node = readers_.among(slabs, era->owners, [&away = era->away](NodeId its) {
      return its != no_node && !std::ranges::binary_search(away, its);
    });
    if (!counts(node) || std::ranges::count(found, node) > 0) continue;
    if (found.size() == skipped) return node;
    found.push_back(node);
  }
  return no_node;
}

}  // namespace tidewright::supply
