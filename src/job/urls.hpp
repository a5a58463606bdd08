// The URLs in a job, whose logins and parameters may be secrets.
#pragma once

#include <functional>

#include "base/result.hpp"
#include "job/job.hpp"

namespace tidewright::job {

// Every text that the job stores loses its URLs' secrets, whichever member holds it, and the job file loses
// its comments. The path of each object that nodes read becomes what `hidden` makes of it.
void hide_parameters(Job& job, const std::function<std::string(const std::string&)>& hidden);

// Nodes need a C++ physics' code and parameters unchanged, so a secret there cannot be hidden. Bad input
// then.
Result<> check_secrets_can_be_hidden(const Job& job);

}  // namespace tidewright::job
