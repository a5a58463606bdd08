// Numbered pieces of work that wait for a store, whose results are taken in order. Threads work ahead of the
// taker with no barrier, so one late piece holds up no other, until the results that wait fill their room.
#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <utility>
#include <variant>
#include <vector>

#include "base/bytes.hpp"
#include "base/threads.hpp"

namespace tidewright::dataset {

template <class T>
class Ahead {
 public:
  struct Work {
    std::function<T(std::size_t)> make;
    std::function<std::size_t(const T&)> bytes_of;
    std::function<std::size_t(std::size_t)> threads_wanted;  // for that piece. Their number only grows
  };

  Ahead(std::size_t count, Work work) : count_(count), work_(std::move(work)) {}
  Ahead(const Ahead&) = delete;
  // It waits for the pieces that have been begun.
  ~Ahead() {
    std::unique_lock lock(mutex_);
    count_ = 0;
    has_room_.notify_all();
    const std::vector<std::jthread> ending = std::move(threads_);
    lock.unlock();
  }

  // At most `count` times, from one thread. It throws what making the piece threw.
  T next() {
    std::unique_lock lock(mutex_);
    if (taken_ == 0 && count_ > 1) hire();
    if (threads_.empty()) make_one(lock);
    is_next_made_.wait(lock, [&] { return made_.contains(taken_); });
    Made made = std::move(made_.extract(taken_++).mapped());
    if (std::exchange(bytes_, bytes_ - made.bytes) >= bytes_max) has_room_.notify_all();
    lock.unlock();
    if (const auto* thrown = std::get_if<std::exception_ptr>(&made.outcome)) std::rethrow_exception(*thrown);
    return std::get<T>(std::move(made.outcome));
  }

 private:
  static constexpr std::size_t bytes_max = 64 * MiB;

  struct Made {
    std::variant<std::exception_ptr, T> outcome;
    std::size_t bytes = 0;
  };

  // The mutex is held.
  void hire() {
    std::jthread thread = try_thread([this] {
      for (std::unique_lock lock(mutex_);; make_one(lock)) {
        has_room_.wait(lock, [&] { return bytes_ < bytes_max || begun_ >= count_; });
        if (begun_ >= count_) return;
      }
    });
    if (thread.joinable()) threads_.push_back(std::move(thread));
  }

  void make_one(std::unique_lock<std::mutex>& lock) {
    const std::size_t piece = begun_++;
    Made made;
    try {
      lock.unlock();
      const std::size_t wanted = work_.threads_wanted(piece);
      lock.lock();
      // Two, so that each new thread brings more than one.
      for (int n = 0; n < 2 && threads_.size() < wanted && threads_.size() < count_ && begun_ < count_; ++n)
        hire();
      lock.unlock();
      made.bytes = work_.bytes_of(made.outcome.template emplace<T>(work_.make(piece)));
    } catch (...) {
      made.outcome = std::current_exception();
    }
    if (!lock) lock.lock();
    bytes_ += made.bytes;
    made_.emplace(piece, std::move(made));
    if (piece == taken_) is_next_made_.notify_one();
  }

  std::size_t count_;
  const Work work_;
  std::mutex mutex_;
  std::condition_variable is_next_made_, has_room_;
  std::size_t begun_ = 0, taken_ = 0, bytes_ = 0;
  std::map<std::size_t, Made> made_;
  std::vector<std::jthread> threads_;
};

}  // namespace tidewright::dataset
