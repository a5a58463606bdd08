// When to ask a server a second time for a reply that has not begun. Safe on any thread.
#pragma once

#include <chrono>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

namespace tidewright::platform {

class Repeats {
 public:
  using Duration = std::chrono::microseconds;

  // Counts a request, and says after how long it is late.
  Duration note_request(const std::string& url);
  // Whether a late request may be sent again. Few may, so that a server which stalls gets little more.
  bool may_repeat(const std::string& url);
  void note_served(const std::string& url, Duration wait);  // until the reply began
  bool has_served_lately(const std::string& url);

 private:
  struct Server {
    std::vector<Duration> round;
    std::optional<Duration> usual;  // the median of the last round
    std::uint64_t requests = 0, repeats = 0;
    std::optional<std::chrono::steady_clock::time_point> served_at;
  };

  std::mutex mutex_;
  std::map<std::string, Server> servers_;
};

}  // namespace tidewright::platform
