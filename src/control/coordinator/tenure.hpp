// A coordinator's hold on the registry. Every write is fenced by its epoch, so one that has been
// replaced can change nothing. No callback is made once this is destroyed.
#pragma once

#include "control/bulletin.hpp"
#include "control/keys.hpp"
#include "platform/platform.hpp"

namespace tidewright::control {

class Tenure {
 public:
  using Entries = std::vector<platform::Registry::Entry>;
  using Revision = platform::Registry::Revision;

  Tenure(platform::Platform platform, Watch& watch, Epoch epoch, std::uint64_t incarnation);

  void get(const std::string& prefix, std::function<void(const Result<Entries>&)> done);
  // An unmet expectation is an error too. After any error the commit may or may not have happened.
  void commit(platform::Registry::Transaction transaction, std::function<void(Result<Revision>)> done);
  // Rewrites the vigil if it is due, and adds its `write_time`.
  void keep_vigil(Vigil vigil);

  // Asks each member of the registry for a sign of life, if that is due.
  void call_roll();
  bool has_called_roll() const { return has_called_roll_; }
  const std::vector<std::string>& members_lacking() const { return members_lacking_; }

  // Reads who leads, unless it is doing so already, and then calls `done` if that was answered.
  // If the last check was only a moment ago, it waits first.
  void check(std::function<void()> done);

  bool deposed() const { return deposed_; }
  // The registry is not the one that made this coordinator, or has lost some of its writes.
  bool went_back() const { return went_back_; }
  // How long the registry has gone without taking a write.
  Duration unanswered_for() { return watch_.now() - answered_at_; }
  // Its large writes keep failing while later ones go through, as behind a wrong MTU.
  bool cannot_write() const { return overtaken_ >= 3; }
  // It was still the coordinator at this moment, or later.
  platform::Instant held_at() const { return held_at_; }
  // The same, by a write or by a check.
  platform::Instant checked_at() const { return std::max(held_at_, checked_at_); }

 private:
  void read_lead(std::function<void()> done);

  platform::Platform platform_;
  Watch& watch_;
  Epoch epoch_;
  std::uint64_t incarnation_;
  Revision latest_;
  std::shared_ptr<Tenure*> self_ = std::make_shared<Tenure*>(this);

  bool deposed_ = false, went_back_ = false, writing_vigil_ = false, checking_ = false,
       has_called_roll_ = false;
  unsigned overtaken_ = 0;           // large writes that failed so, in a row
  std::size_t overtaken_bytes_ = 0;  // of the least of them. A smaller one's success proves nothing
  Duration answered_at_;
  std::array<Duration, 8> write_times_{};  // of the last vigils
  std::size_t vigils_ = 0;
  platform::Instant held_at_, checked_at_ = held_at_, vigil_due_, check_due_ = vigil_due_;
  std::optional<Duration> roll_due_ = Duration();  // nothing while one is being called
  std::vector<std::string> members_lacking_;
  std::unique_ptr<platform::Alarm> check_alarm_;
};

}  // namespace tidewright::control
