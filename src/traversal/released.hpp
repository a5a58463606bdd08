// Particles that homes have released, sorted by the queue in which each is to wait.
#pragma once

#include "traversal/kit.hpp"
#include "traversal/queues.hpp"

namespace tidewright::traversal {

struct Released {
  QueueKey key;
  bool unborn = false;  // they have taken no step yet
  Bytes particles;
};

// On any thread.
std::vector<Released> sort_released(const Kit& kit, ByteView particles);

}  // namespace tidewright::traversal
