// The heads of the letters that carry particles and results. Whole items follow them.
#pragma once

#include "base/ids.hpp"
#include "traversal/queues.hpp"

namespace tidewright::traversal {

struct [[gnu::packed]] ParticlesHead {
  JobId job;
  std::uint32_t window, member;
  field::BrickIndex brick;
};

struct [[gnu::packed]] ResultsHead {
  enum class Kind : std::uint8_t { records, arrivals };
  JobId job;
  Kind kind;
};

}  // namespace tidewright::traversal
