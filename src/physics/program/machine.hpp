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

 private:
  template <int width>
  void interpret(Context& context, int lanes);
  void run_plain(Context& context, int lanes);
  void run_avx2(Context& context, int lanes);
  void run_avx512(Context& context, int lanes);

  const Program& program_;
  const double dt_;
  const field::InstructionSet set_;
  std::vector<Register> registers_;
  std::vector<LaneMask> waiting_;  // by depth: the lanes that have left for that block's end
  Register work_{};                // spent in loops, during this call
};

}  // namespace tidewright::physics::program
