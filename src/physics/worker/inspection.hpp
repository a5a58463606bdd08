// Checks what a worker gave back against what it was given, so that no nonsense can reach the rest of a node.
// Positions, States and recorded values are the physics' own affair.
#pragma once

#include "physics/visits/visitor.hpp"

namespace tidewright::physics::worker {

class Inspection {
 public:
  explicit Inspection(const Stage& stage) : stage_(stage), job_(*stage.job) {}

  // Of all the task's sums so far, the last `count` are new.
  bool are_sums(const Task& task, std::span<const sums::Entry> entries, std::size_t count) const;
  // Whether they are the trajectories from `first` on, at their release, or else still to be seeded.
  bool are_seeds(Trajectory first, ByteView particles) const;
  std::uint64_t records_max(const Task& task) const;
  // The steps taken in each visit. Nothing, unless these could be the task's outcomes.
  std::optional<std::vector<std::uint64_t>> steps_of(const Task& task, ByteView particles,
                                                     std::span<const Destination> destinations,
                                                     const Records& records);

 private:
  struct Span {
    Step first, last;  // at which a particle may still be recorded
  };

  const Stage& stage_;
  const job::Job& job_;
  std::vector<Span> spans_;
};

}  // namespace tidewright::physics::worker
