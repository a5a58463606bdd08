// The real stores. They need no event loop, and hold no thread or socket until they are used.
#pragma once

#include <chrono>
#include <memory>

#include "platform/objects.hpp"

namespace tidewright::platform {

// A file, also behind a web server, that differs from its pin may be on its way back, by `cp -p`. It is
// `unavailable`, and not changed, until it has been left alone for this long.
struct RestorePatience {
  std::chrono::milliseconds while_short{}, for_its_time{};
};

constexpr std::chrono::seconds usual_wait_while_throttled = std::chrono::minutes(5);

// Files and URLs, each by its path. A call that a server throttles is `unavailable` after that long.
std::unique_ptr<Objects> make_objects(RestorePatience patience = {},
                                      std::chrono::seconds while_throttled = usual_wait_while_throttled);

// For a client that looks into many files. It sets its own pace with each server: see pace.hpp.
std::unique_ptr<Objects> make_paced_objects();

}  // namespace tidewright::platform
