// A user's physics as a Program. Its steppers borrow a worker for each call, and check all that it gives
// back.
#pragma once

#include "physics/stepper.hpp"

namespace tidewright::physics::worker {

std::shared_ptr<const Program> make_program(job::SharedJob job, Manner manner);

}  // namespace tidewright::physics::worker
