// A disk that is known to have hung once its calls have got no answer for a minute. After any error it is
// put on trial, and is known to be dead while it can no longer be listed, or nothing can be read from it.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "platform/clock.hpp"
#include "platform/disk.hpp"

namespace tidewright::store {

class WatchedDisk final : public platform::Disk {
 public:
  WatchedDisk(platform::Disk& disk, platform::Clock& clock, std::function<void()> changed)
      : disk_(disk),
        clock_(clock),
        changed_(std::move(changed)),
        alarm_(clock.alarm([this] { look(); })),
        trial_(clock.alarm([this] { begin_trial(); })) {}

  // At the least.
  platform::Duration stalled_for() const {
    return (std::max({reads_.looks, changes_.looks, 1U}) - 1) * between_looks;
  }
  bool is_dead() const { return !death_.empty(); }
  bool counts() const { return !has_hung_ && !is_dead(); }
  std::string fault() const;  // why it does not; empty if it does

  void list(Done<std::vector<File>> done) override { disk_.list(watched(changes_, std::move(done))); }
  void read(const std::string& name, std::uint64_t offset, std::size_t size, Done<Bytes> done) override {
    disk_.read(name, offset, size, watched(reads_, std::move(done)));
  }
  void uncache(const std::string& name, std::uint64_t offset, std::size_t size) override {
    disk_.uncache(name, offset, size);
  }
  void inspect(const std::string& name, std::uint64_t offset, std::size_t size,
               std::function<void(ByteView)> look, Done<> done) override {
    disk_.inspect(name, offset, size, std::move(look), watched(reads_, std::move(done)));
  }
  void append(const std::string& name, SharedView bytes, Done<> done) override {
    disk_.append(name, std::move(bytes), watched(changes_, std::move(done)));
  }
  void sync(const std::string& name, Done<> done) override {
    disk_.sync(name, watched(changes_, std::move(done)));
  }
  void remove(const std::string& name, Done<> done) override {
    disk_.remove(name, watched(changes_, std::move(done)));
  }
  Volume volume() const override { return disk_.volume(); }
  std::uint64_t free_bytes() const override { return disk_.free_bytes(); }
  std::uint64_t all_free_bytes() const override { return disk_.all_free_bytes(); }

 private:
  // Looks are counted, and not seconds, so that a process that was paused does not blame its disk.
  static constexpr std::chrono::seconds between_looks{5};
  static constexpr unsigned looks_max = 12;

  struct Queue {
    std::size_t calls = 0;
    unsigned looks = 0;  // since the last answer
  };

  template <class T>
  Done<T> watched(Queue& queue, Done<T> done) {
    ++queue.calls;
    if (!alarm_->is_set()) alarm_->set(between_looks);
    return [this, &queue, done = std::move(done)](Result<T> result) {
      queue = {queue.calls - 1};
      judge();
      if (!result && !failing_since_) failing_since_ = clock_.now();
      if (!result) begin_trial();
      done(std::move(result));
    };
  }

  void look() {
    for (Queue* queue : {&reads_, &changes_}) queue->looks += queue->calls > 0 ? 1 : 0;
    if (reads_.calls + changes_.calls > 0) alarm_->set(between_looks);
    judge();
  }

  void judge() {
    const bool has_hung = std::max(reads_.looks, changes_.looks) > looks_max;
    if (std::exchange(has_hung_, has_hung) != has_hung) changed_();
  }

  void begin_trial();
  void try_reading(std::vector<std::string> names);
  void end_trial(const Result<>& outcome);

  platform::Disk& disk_;
  platform::Clock& clock_;
  std::function<void()> changed_;
  std::unique_ptr<platform::Alarm> alarm_, trial_;
  Queue reads_, changes_;
  bool has_hung_ = false, on_trial_ = false;
  std::optional<platform::Instant> failing_since_;
  std::string death_;
};

}  // namespace tidewright::store
