// Tells an object that is being copied back from one that has changed, by how long it stays as it is.
#pragma once

#include <map>
#include <mutex>

#include "platform/real/objects/objects.hpp"

namespace tidewright::platform {

class Restorations {
 public:
  explicit Restorations(RestorePatience patience) : patience_(patience) {}

  // `found` differs from its pin. `unavailable` while it may yet come to match. Safe on any thread.
  Result<> wait_for(const Object& pinned, const Object& found);
  // The same for what a server says. It is given the longer time if it `may_be_excuse`.
  Result<> wait_for_server(const Object& pinned, Object found, bool may_be_excuse);
  // It has been read as it was pinned, so whatever was seen before has passed.
  void note_whole(const Object& pinned);

 private:
  struct Sighting {
    Object object;
    std::chrono::steady_clock::time_point since, last;
  };

  std::chrono::nanoseconds time_left_alone(const Object& found);

  const RestorePatience patience_;
  std::mutex mutex_;
  std::map<std::string, Sighting> differing_;
};

}  // namespace tidewright::platform
