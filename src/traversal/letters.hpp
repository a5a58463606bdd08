// A letter of records or arrivals begins with its JobId, and one of particles with this. Whole items follow:
// particles, or bundles of records.
#pragma once

#include "base/ids.hpp"
#include "traversal/queues.hpp"

namespace tidewright::traversal {

struct [[gnu::packed]] ParticlesHead {
  JobId job;
  std::uint32_t window, member;
  field::BrickIndex brick;
  float visit_ns;  // what the sender found one particle's visit there to take; 0 if it has made none
  // Versions of the view: that in which the member was last rolled back, as far as the sender knows, and
  // its own. A sender that no particle reaches never hears of a rollback, but does get the view.
  std::uint64_t rolled_back_at, sent_in;
};

}  // namespace tidewright::traversal
