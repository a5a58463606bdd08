#include "field/air_lanes.hpp"

#include <bit>
#include <utility>

#include "base/vectors.hpp"
#include "field/heights.hpp"

namespace tidewright::field {
namespace {

#define TW_VECTOR_LOOPS "field/air_loops.hpp"
#include "base/vectors/for_each_set.hpp"

}  // namespace

LaneMask beyond(InstructionSet set, const Lanes<double>& values, double most) {
  return TW_IN_VECTORS(set, lanes_beyond(values, most));
}

std::unique_ptr<AirLanes> AirLanes::of(const Description& field, Sampler& sampler) {
  return TW_IN_VECTORS(sampler.set(), make_air_lanes(field, sampler));
}

}  // namespace tidewright::field
