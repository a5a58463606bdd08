// The URLs in a job, whose parameters may be secrets.
#pragma once

#include <functional>

#include "job/job.hpp"

namespace tidewright::job {

// Its texts lose them and any comments, and the path of each of its files becomes what `hidden` makes of it.
void hide_parameters(Job& job, const std::function<std::string(const std::string&)>& hidden);

}  // namespace tidewright::job
