// The client's way to our Python package. Nodes never need it.
#pragma once

#include "job/job.hpp"

namespace tidewright::physics::program {

// The words that begin a command to run one of the package's modules, with an interpreter that has `needs`,
// which is names with spaces between. It sets this process's environment so that the package is found.
Result<std::vector<std::string>> python_command(std::string_view module, std::string_view needs);

// Runs one of the package's compilers on a user's file. `given` is JSON for it.
Result<std::string> compiled_by(std::string_view module, const std::string& path, const std::string& given);

// Whether its file is Python, or a program that Python compiled earlier.
bool is_python(const job::Physics& physics);

// Gives such a physics its checked program and its keywords. This runs the user's file.
Result<> compile_python(job::Physics& physics);

}  // namespace tidewright::physics::program
