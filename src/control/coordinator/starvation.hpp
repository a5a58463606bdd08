// Some machines get much less of their processors than the others, as on a host that is oversold. One such
// home falls behind with its chunks, and the job's end waits for it.
#pragma once

#include "control/coordinator/census.hpp"

namespace tidewright::control {

// By NodeId: how much of its share of homes each should have. It is 1 for all but a few.
std::vector<double> home_weights(const membership::View& view, std::span<const NodeFacts> nodes);

}  // namespace tidewright::control
