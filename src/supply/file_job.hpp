// What the supply of files knows about a job: which snapshots it passes through, in which order, and
// who reads what.
#pragma once

#include <functional>

#include "field/slab.hpp"
#include "job/job.hpp"
#include "membership/view.hpp"

namespace tidewright::supply {

class FileJob {
 public:
  explicit FileJob(job::SharedJob job);

  const job::SharedJob& job() const { return job_; }
  const field::Description& field() const { return job_->field; }
  const field::Bricks& bricks() const { return bricks_; }

  // Grows by one with each snapshot, in the order traced.
  std::int64_t progress(std::uint32_t snapshot) const { return direction_ * snapshot; }
  // The snapshot traced after this one, unless the run ends first.
  std::optional<std::uint32_t> after(std::uint32_t snapshot) const;

  // For what comes from the wire.
  bool has(field::SlabKey slab) const;
  bool has(field::SlabKey slab, const field::Box& box) const;

  // The slabs of a member are dealt round its team, carrying on from one snapshot to the next. Opening a file
  // costs as much as reading a slab, so they go in hands of a few, up to `hand_bytes_max`. Those of a node
  // that is not `usable` are dealt to the rest of the team. no_node if none is left.
  NodeId reader_of(field::SlabKey slab, std::size_t nodes, std::size_t hand_bytes_max,
                   const std::function<bool(NodeId)>& usable) const;
  // More than 1 only if steps are longer than the time between snapshots.
  std::int64_t snapshots_per_window() const { return snapshots_per_window_; }

 private:
  job::SharedJob job_;
  field::Bricks bricks_;
  std::int64_t direction_;
  std::int64_t snapshots_per_window_ = 1;
  std::uint32_t last_snapshot_;  // in the order traced
};

}  // namespace tidewright::supply
