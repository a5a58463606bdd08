// The kernels for a field that has Heights, on axes or on positions that are counted in cells.
#pragma once

#include "field/kernels/kernels.hpp"

namespace tidewright::field {

const Kernels& kernels_by_heights(InstructionSet set);
void prepare_heights(Focus& focus, InstructionSet set);  // for those, each time that the focus has changed

// The levels round each lane, and its cells of each variable. These return the lanes that they could do.
class KeptHeights {
 public:
  virtual ~KeptHeights() = default;

  virtual void begin(const Focus& focus) = 0;
  virtual LaneMask wind(int count, const Vecs& at, const Lanes<double>& times, Vecs& winds) = 0;
  virtual LaneMask scalar(std::size_t variable, int count, const Vecs& at, const Lanes<double>& times,
                          Lanes<double>& values) = 0;
  // A lane left undone has a `low` of NaN. It returns only the lanes that are between their walls.
  virtual LaneMask walls(int count, const Vecs& at, const Lanes<double>& times, Lanes<double>& lows) = 0;

  InstructionSet set = InstructionSet::plain;
  alignas(64) Lanes<double> tops{};  // the walls above those that were found last
};

}  // namespace tidewright::field
