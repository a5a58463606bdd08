// Particles that homes have released, sorted by the queue in which each is to wait.
#pragma once

#include <limits>

#include "traversal/kit.hpp"
#include "traversal/queues.hpp"

namespace tidewright::traversal {

// The brick of a queue of unborn particles that have only been sorted by their window.
constexpr field::BrickIndex any_brick = std::numeric_limits<field::BrickIndex>::max();

struct Released {
  QueueKey key;
  bool unborn = false;  // they have taken no step yet
  Bytes particles;
};

// On any thread.
std::vector<Released> sort_released(const Kit& kit, ByteView particles);
// Adds the particles of a queue of `any_brick` to the queues of their bricks.
void sort_by_brick(const Kit& kit, QueueKey key, Pile particles, Queues& into);

}  // namespace tidewright::traversal
