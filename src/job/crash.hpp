// A node died by its own fault or abort while it worked for a job. Nothing done to it from outside is one.
#pragma once

#include <string>

#include "base/ids.hpp"

namespace tidewright::job {

struct Crash {
  JobId job = 0;
  std::string address;  // of the node
  std::string signal;   // such as "SIGSEGV"
  double at = 0;        // seconds since 1970

  void serialize(auto& archive) { archive(job, address, signal, at); }
};

}  // namespace tidewright::job
