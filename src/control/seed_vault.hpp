// Where no node runs a member of etcd, seeds are also kept beside the members, and so last as long as their
// job.
#pragma once

#include <functional>

#include "base/bytes.hpp"
#include "base/ids.hpp"
#include "base/result.hpp"

namespace tidewright::control {

// All nodes share it. Callers bound what they have outstanding.
class SeedVault {
 public:
  virtual ~SeedVault() = default;
  // Calls back once the piece is durable.
  virtual void keep(JobId job, std::uint32_t piece, Bytes rows, std::function<void(Result<>)> done) = 0;
  // Gives no rows unless they are intact.
  virtual void fetch(JobId job, std::uint32_t piece, std::function<void(Bytes)> done) = 0;
  virtual void erase(std::vector<JobId> jobs) = 0;
};

}  // namespace tidewright::control
