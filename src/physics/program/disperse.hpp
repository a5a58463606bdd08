// tw::Dispersion for a program. The call's text is its parameters, as JSON. Its arguments are x, y and z, the
// three eddies, the mass, the deposit, the diameter, the time at the step's end, and dt. Its results are
// the first eight of those, and the dry and the wet rate.
#pragma once

#include "physics/program/program.hpp"

namespace tidewright::physics::program {

void disperse(Context& context, const Call& call, Register* registers, LaneMask lanes);
Word work_of_dispersing(const Context& context, const Call& call, const Register* registers, int lane);

// Refuses what the built-in physics would.
Result<> check_dispersions(const Program& program, const job::Job& job);

}  // namespace tidewright::physics::program
