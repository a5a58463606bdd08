// How many requests a client keeps open at each server.
// The number doubles while replies take no longer than they did, and halves when the server is in trouble.
// Safe on any thread.
#pragma once

#include <chrono>
#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

namespace tidewright::platform {

class Pace {
  struct Server;

 public:
  using Duration = std::chrono::microseconds;

  // One open request. Making it waits until the server has room.
  class Turn {
   public:
    Turn(Pace& pace, const std::string& url, bool is_secure);
    Turn(const Turn&) = delete;
    ~Turn();

    void note_served(Duration took) { took_ = took; }  // only of a small reply
    void note_trouble() { is_troubled_ = true; }

   private:
    Pace& pace_;
    Server* server_;
    std::uint64_t halvings_;  // of the server's limit, when it began
    std::optional<Duration> took_;
    bool is_troubled_ = false;
  };

  explicit Pace(std::size_t open_max) : open_max_(std::max(open_max, open_min)) {}

  // 0 while requests are waiting for their turn.
  std::size_t callers_wanted(const std::string& url);

 private:
  static constexpr std::size_t open_min = 32;

  struct Server {
    std::size_t limit = open_min, open = 0, waiting = 0;
    std::size_t open_most = 0;         // in this round
    std::vector<Duration> round;       // it ends after `limit` replies
    std::optional<Duration> quickest;  // the least median of any round
    std::uint64_t halvings = 0, requests = 0;
    bool is_secure = false;
    std::condition_variable has_room;
  };

  void end_round(Server& server) const;

  const std::size_t open_max_;
  std::mutex mutex_;
  std::map<std::string, Server> servers_;
};

}  // namespace tidewright::platform
