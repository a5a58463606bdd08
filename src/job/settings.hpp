// --set: changes to a job file from the command line.
#pragma once

#include <string>
#include <vector>

#include "base/toml.hpp"

namespace tidewright::job {

// Each is "section.key=VALUE". Throws a Mistake.
void apply_settings(const std::vector<std::string>& settings, toml::table& job);

}  // namespace tidewright::job
