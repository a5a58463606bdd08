// What the built-in physics "atmosphere" needs of the field. For any other physics these do nothing.
#pragma once

#include "job/job.hpp"
#include "job/section.hpp"

namespace tidewright::job {

// Those that its parameters name.
void add_variables_of(const Physics& physics, std::vector<std::string>& scalars);
void check_atmosphere(const Section& physics, const Job& job);

}  // namespace tidewright::job
