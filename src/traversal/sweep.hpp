// Where very many nodes share cores and make their own wind, a letter costs more than a brick. So particles
// stay on their node for a stage of a few windows, wherever they go, and only then hop to their block.
// Meanwhile they drift as a cloud. It is swept from its rear, so that those behind join those ahead, and each
// brick is visited once. journal/a-thousand-local-nodes.md has the numbers.
#pragma once

#include "traversal/kit.hpp"
#include "traversal/queues.hpp"

namespace tidewright::traversal {

// The windows in a stage. 0 if the job's bricks are too dear, or one window would scatter a cloud.
std::uint32_t stage_windows(const Kit& kit);

class Sweep {
 public:
  explicit Sweep(const field::Bricks& bricks) : bricks_(bricks) {}

  // The particles that a task took from a brick, and those that it left in one. They show the drift.
  void note_taken(field::BrickIndex brick, std::size_t bytes);
  void note_left(field::BrickIndex brick, std::size_t bytes);

  // Finds the rear of the oldest cloud, which is the first window and member.
  void survey(const Queues& queues);
  // Whether the queue is of that member, and ahead of its rear.
  bool defers(QueueKey key) const;

 private:
  struct Centre {
    field::Vec sum{};
    double weight = 0;

    void add(const field::Vec& offset, std::size_t bytes);
  };

  field::Vec offset_of(field::BrickIndex brick) const;  // from the middle, the short way round
  double advance_of(field::BrickIndex brick) const;     // along that axis, in bricks
  void learn_drift();

  const field::Bricks& bricks_;
  field::Index middle_{};  // the cloud's fullest brick
  Centre taken_, left_;
  field::Vec drift_{};
  int axis_ = 0;  // along which it drifts most
  QueueKey oldest_;
  double rear_ = 0;
};

}  // namespace tidewright::traversal
