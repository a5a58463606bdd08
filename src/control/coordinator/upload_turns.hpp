// Admission for large definitions. A client asks before it sends one, and only a few are on their way or
// being written at a time, so that each of those gets the coordinator's link, its loop and etcd, and ends
// soon.
#pragma once

#include <map>

#include "control/coordinator/job_book.hpp"

namespace tidewright::control {

class UploadTurns {
 public:
  // Whether the job's client may send its definition now. A turn lasts until the book has that job.
  bool grant(JobId job, Duration now, const JobBook& book) {
    std::erase_if(granted_at_, [&](const auto& turn) {
      const auto [other, since] = turn;
      if (book.find(other) != nullptr) return true;
      return now - since > unused_max && !(book.has(other) && book.is_busy(other));
    });
    if (granted_at_.size() < at_once_max) granted_at_.try_emplace(job, now);
    return granted_at_.contains(job);
  }

 private:
  static constexpr std::size_t at_once_max = 3;
  // A client that has died, or has a slow link, holds up the others for no longer. Its definition is still
  // taken.
  static constexpr Duration unused_max = 5s;

  std::map<JobId, Duration> granted_at_;
};

}  // namespace tidewright::control
