// When to ask a server again, and when to give up.
#pragma once

#include <chrono>
#include <map>
#include <mutex>
#include <optional>

#include "base/result.hpp"

namespace tidewright::platform {

std::string server_of(const std::string& url);  // or its bucket

// Which servers and buckets have asked us to slow down. All threads heed what one of them was told.
class Throttles {
 public:
  using Clock = std::chrono::steady_clock;
  struct Spell {
    Clock::time_point began, last_seen, rest_ends;
  };

  explicit Throttles(std::chrono::seconds patience) : patience_(patience) {}

  std::chrono::seconds patience() const { return patience_; }
  void note(const std::string& url, std::chrono::seconds rest);
  void note_served(const std::string& url);
  std::optional<Spell> spell_of(const std::string& url) const;

 private:
  const std::chrono::seconds patience_;
  mutable std::mutex mutex_;
  std::map<std::string, Spell> spells_;
};

// The tries of one call. It waits a little longer each time.
class Tries {
 public:
  Tries(const std::string& path, Throttles& throttles) : path_(path), throttles_(throttles) {}

  // A server that is merely slow is given longer each time.
  std::chrono::seconds silence_max() const { return std::chrono::seconds(4 << 2 * timeouts_); }
  // Waits out the rest that the server has asked for. False if that is too long.
  bool wait_for_turn();
  void note(std::string reason, bool may_pass, bool timed_out = false);
  // Such failures are limited by their time, and not by their number.
  void note_throttled(std::string reason, std::chrono::seconds rest);
  void note_progress();
  // False if it is time to give up.
  bool rest();
  tl::unexpected<Error> error() const;
  const std::string& reason() const { return reason_; }

 private:
  using Clock = Throttles::Clock;

  Clock::time_point end_of_patience() const;

  const std::string& path_;
  Throttles& throttles_;
  std::string reason_;
  bool may_pass_ = true, has_progressed_ = false, is_throttled_ = false;
  int failures_ = 0, timeouts_ = 0, throttlings_ = 0;
  Clock::time_point progressed_at_ = Clock::now();
};

}  // namespace tidewright::platform
