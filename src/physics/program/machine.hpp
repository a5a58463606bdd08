// Interprets a program. Each instruction works on all lanes, so that choosing it costs little.
#pragma once

#include "field/kernels/kernels.hpp"
#include "physics/program/program.hpp"

namespace tidewright::physics::program {

// For one thread at a time. The program must have passed check(), and outlive it.
class Machine {
 public:
  Machine(const Program& program, double dt, field::InstructionSet set);

  // Runs the context's routine for this many lanes. Throws Complaint::Misuse, or NoBrick once the job has
  // stopped.
  void run(Context& context, int lanes);

  struct Memory {
    double dt;
    std::vector<Register> registers;
    std::vector<LaneMask> waiting;  // by depth: the lanes that have left for that block's end
    Register spent{};               // in loops, during this call
  };

 private:
  const Program& program_;
  const field::InstructionSet set_;
  Memory memory_;
};

}  // namespace tidewright::physics::program
