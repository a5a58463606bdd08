// A node died by its own fault or abort while it worked for a job. Nothing done to it from outside is one.
#pragma once

#include <string>

#include "base/ids.hpp"

namespace tidewright::job {

struct Crash {
  JobId job = 0;
  std::string address;     // of the node
  std::string signal;      // such as "SIGSEGV"
  double at = 0;           // in seconds from when it is told, since two machines' clocks need not agree
  bool in_repair = false;  // of a job that was done

  void serialize(auto& archive) { archive(job, address, signal, at, in_repair); }
};

}  // namespace tidewright::job
