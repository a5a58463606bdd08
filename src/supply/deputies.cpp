#include "supply/deputies.hpp"

namespace tidewright::supply {
namespace {

// One asker wants less than twice a slab, even with its bricks' halos.
constexpr float hot_slabs_min = 2;
// On average a node is asked for as much as it receives, so this tells one that is asked for more than most.
constexpr std::uint64_t asked_over_received_min = 2;
constexpr NodeId deputies_for_a_snapshot = 3;
constexpr std::size_t askers_min = 6;
constexpr std::uint32_t snapshots_foreseen = 8, snapshots_remembered = 16;

std::uint32_t apart(std::uint32_t a, std::uint32_t b) { return std::max(a, b) - std::min(a, b); }

}  // namespace

bool Deputies::Demand::add(std::uint32_t snapshot, float share) {
  auto& [its_snapshot, slabs] = by_snapshot[snapshot % by_snapshot.size()];
  slabs = std::exchange(its_snapshot, snapshot) == snapshot ? slabs + share : share;
  return std::ranges::any_of(by_snapshot, [&](const auto& other) {
    return other.second >= hot_slabs_min && apart(other.first, snapshot) <= snapshots_foreseen;
  });
}

NodeId Deputies::Member::name(const membership::View& view, const Ask& ask) {
  const std::pair key{ask.snapshot, ask.asker % deputies_for_a_snapshot};
  if (const auto found = named.find(key); found != named.end() && view.present(found->second))
    return found->second;
  std::erase_if(askers, [&](const auto& asker) {
    return !view.present(asker.first) || apart(asker.second, ask.snapshot) > snapshots_remembered;
  });
  if (askers.size() < askers_min) return no_node;
  std::erase_if(named,
                [&](const auto& entry) { return apart(entry.first.first, ask.snapshot) > snapshots_remembered; });
  // They take turns. Each owner begins elsewhere, since tickets are random.
  auto next = askers.upper_bound(last_named);
  if (last_named == no_node)
    next = std::next(askers.begin(), static_cast<std::ptrdiff_t>(ask.first % askers.size()));
  return named[key] = last_named = (next == askers.end() ? askers.begin() : next)->first;
}

void Deputies::note(const Ask& ask) {
  for (const Want& want : ask.wants) bytes_asked_ += want.box.points() * sizeof(float);
}

Referral Deputies::refer(const Shelf& shelf, const membership::View& view, const Ask& ask) {
  // A slab of rings is no box of floats.
  if (ask.kind == Ask::Kind::by_a_deputy || shelf.field().rings) return {};
  note(ask);
  Member& member = members_[ask.member];
  if (view.present(ask.asker)) member.askers[ask.asker] = ask.snapshot;
  if (member.askers.size() < askers_min || bytes_asked_ < asked_over_received_min * shelf.bytes_received)
    return {};
  Referral referral{ask.first};
  for (std::uint32_t nth = 0; nth < ask.wants.size(); ++nth) {
    const Want& want = ask.wants[nth];
    const field::Box slab = field::Slabs(shelf.field(), ask.slab_of(want)).box(want.slab);
    const float share = static_cast<float>(want.box.points()) / static_cast<float>(slab.points());
    if (member.demands[{want.variable, want.slab}].add(ask.snapshot, share)) referral.wants.push_back(nth);
  }
  if (referral.wants.empty() || ask.kind != Ask::Kind::usual) return {};
  referral.deputy = member.name(view, ask);
  return referral.deputy == no_node ? Referral() : referral;
}

}  // namespace tidewright::supply
