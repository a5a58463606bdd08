// Has the user's own Python process run the physics, so that it can be debugged there. This is
// `reference --converse`, and python/tidewright/language/plain.py is the other side.
//
// Each line on standard output or input is JSON, with doubles as the integers that have their bits.
//   We:      {"routine": "step", "place": [x, y, z, time], "id": 7, "member": 0, "dt": ..., "state": 3,
//             "goes_on": false, "starting": {"mass": ...}}
//   Python:  {"function": "wind", "arguments": [...], "text": ""}        as often as it likes
//   We:      {"results": [...], "missing": false} or {"failure": "..."}
//   Python:  {"place": [...], "state": 4} or {"columns": [[name, type, units, value], ...]}
// The State is one number, whose meaning Python keeps.
#pragma once

#include "field/kernels/kernels.hpp"
#include "physics/program/program.hpp"

namespace tidewright::physics::program {

// It has a Machine's shape, but takes one particle at a time, and uses only the program's keywords.
class Conversation {
 public:
  static constexpr std::size_t state_words = 1;

  Conversation(const Program&, double dt, field::InstructionSet) : dt_(dt) {}

  void run(Context& context, int lanes) const;

 private:
  double dt_;
};

}  // namespace tidewright::physics::program
