// A program as a physics that the engine can call, like any other in the batch form.
#pragma once

#include "field/kernels/kernels.hpp"
#include "physics/program/program.hpp"

namespace tidewright::physics::program {

// Checks the job's program, and that the field has what it reads. The job must outlive the entry.
Result<std::shared_ptr<const detail::Entry>> entry_for(const job::Job& job, field::InstructionSet set,
                                                       const std::stop_token& stop);

}  // namespace tidewright::physics::program
