// Runs each stepper in a child process, which can read the node's bricks and write nothing of the node's.
// A visit is one round trip over a socket, and one more for each further brick that it reads.
#pragma once

#include "physics/stepper.hpp"

namespace tidewright::physics {

constexpr const char* child_command = "step-for-parent";

std::shared_ptr<const Program> program_in_children(job::SharedJob job);
// What this executable does when it is given child_command. The socket is its standard input.
int step_for_parent();

}  // namespace tidewright::physics
