#include "field/altitudes.hpp"

#include <cmath>
#include <limits>
#include <utility>

#include "base/vectors.hpp"
#include "field/kernels/kernels.hpp"

namespace tidewright::field {
namespace {

#define TW_VECTOR_LOOPS "field/altitude_loops.hpp"
#include "base/vectors/for_each_set.hpp"

}  // namespace

void add_altitudes(const Bricks& bricks, BrickIndex brick, float* values, std::optional<InstructionSet> set) {
  if (!bricks.field().vertical.has_altitudes()) return;
  const InstructionSet chosen = set.value_or(best_instruction_set());
  TW_IN_VECTORS(chosen, integrate(bricks, bricks.box(brick), values));
}

}  // namespace tidewright::field
