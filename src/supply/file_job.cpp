#include "supply/file_job.hpp"

#include <cmath>

#include "job/windows.hpp"
#include "placement/owners.hpp"

namespace tidewright::supply {

FileJob::FileJob(job::SharedJob job)
    : job_(std::move(job)),
      bricks_(job_->field, job_->plan.bricks),
      direction_(job_->timeline.dt < 0 ? -1 : 1) {
  const job::Windows windows(*job_);
  last_snapshot_ = windows.snapshots(windows.count() - 1)[1];
  const std::int64_t spanned = progress(last_snapshot_) - progress(windows.snapshots(0)[0]);
  snapshots_per_window_ = std::max<std::int64_t>(divide_up(spanned, windows.count()), 1);
}

std::optional<std::uint32_t> FileJob::after(std::uint32_t snapshot) const {
  if (progress(snapshot) >= progress(last_snapshot_)) return std::nullopt;
  return static_cast<std::uint32_t>(snapshot + direction_);
}

bool FileJob::has(field::SlabKey slab) const {
  return slab.member < field().files.members.size() && slab.snapshot < field().times.size() &&
         slab.variable < field().variables.size() && slab.slab < field::Slabs(field(), slab).count();
}

bool FileJob::has(field::SlabKey slab, const field::Box& box) const {
  if (!has(slab)) return false;
  const field::Box whole = field::Slabs(field(), slab).box(slab.slab);
  for (int a = 0; a < 3; ++a) {
    const std::int64_t before = std::int64_t{box.first[a]} - whole.first[a];
    if (before < 0 || box.size[a] < 1 || before + box.size[a] > whole.size[a]) return false;
  }
  return box.points() * sizeof(float) <= field::part_bytes_max;
}

NodeId FileJob::reader_of(field::SlabKey slab, std::size_t nodes, std::size_t hand_bytes_max,
                          const std::function<bool(NodeId)>& usable) const {
  const placement::Allotment allotment = placement::allotment_of(slab.member, job_->teams(), nodes);
  const placement::Team team = allotment.team();
  const field::Slabs slabs(field(), slab);
  const std::uint64_t per_snapshot = field().variables.size() * slabs.count();
  const std::size_t slab_bytes = slabs.box(0).points() * sizeof(float) * slabs.layout().slab_snapshots;
  // A hand is at most a node's share of two snapshots, so that all the readers' memory is still used.
  const std::uint64_t hand =
      std::max<std::uint64_t>(std::min(hand_bytes_max / slab_bytes, 2 * per_snapshot / team.size), 1);
  const std::uint64_t hands = divide_up(per_snapshot, hand);
  // If a snapshot goes round a whole number of times, skip a node, or the same ones get the small slabs.
  const std::uint64_t stride = hands + (hands % team.size == 0);
  const std::uint64_t turn =
      slabs.generation() * stride +
      (std::uint64_t{slab.variable} * slabs.count() + slab.slab) * hands / per_snapshot;
  // Multiples of the golden ratio spread any run of turns evenly over unequal parts.
  const auto spread = static_cast<std::uint32_t>(turn * 0x9e3779b9);
  const NodeId dealt =
      allotment.is_whole() ? team[turn % team.size] : allotment.node_at(std::ldexp(spread, -32));
  if (usable(dealt)) return dealt;

  std::vector<NodeId> rest;
  for (NodeId node = team.first; team.includes(node); ++node)
    if (usable(node)) rest.push_back(node);
  if (placement::is_depleted(team, rest.size())) {
    rest.clear();
    for (NodeId node = 0; node < nodes; ++node)
      if (usable(node)) rest.push_back(node);
  }
  return rest.empty() ? no_node : rest[placement::scatter(slab.member, turn) % rest.size()];
}

}  // namespace tidewright::supply
