// A message is one of these heads, and then whole items: particles, or results as in ledger/results.hpp.
#pragma once

#include "ledger/results.hpp"

namespace tidewright::traversal {

struct [[gnu::packed]] ParticlesHead {
  JobId job;
  std::uint32_t window, member;
  field::BrickIndex brick;
  std::uint32_t cut;        // the version that the sender had
  float visit_ns, step_ns;  // what it found a particle to take there; 0 if it has stepped none
  std::uint8_t is_copy;
  std::uint32_t unpacked_bytes = 0;  // unless 0, the particles are as pack_deltas left them
};

// A node that is running out of work asks another for some. The answer follows the particles, if there are
// any.
struct [[gnu::packed]] Steal {
  JobId job;
  float backlog_us;  // the thief's, for each thread
  std::uint8_t is_answer;
};

struct [[gnu::packed]] ResultsHead {
  JobId job;
  ledger::BundleHead bundle;
};

}  // namespace tidewright::traversal
