// Numbered pieces of work that mostly wait for a store, so they are not held to the number of cores.
#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <mutex>
#include <vector>

#include "base/result.hpp"
#include "base/threads.hpp"

namespace tidewright::dataset {

// Runs `work` at once on another thread, which then waits a moment for more: to start one costs as much as a
// request. If no thread can be had, the work is dropped and the future is not valid.
std::future<void> on_helper(std::function<void()> work);

// Calls work(0) to work(count - 1) in any order, on this thread and others, and returns when all are done.
// A thread is added only for `each_min` pieces.
void in_parallel(std::size_t count, std::size_t threads_max, const auto& work, std::size_t each_min = 4) {
  std::atomic<std::size_t> next = 0;
  const auto take_turns = [&] {
    for (std::size_t piece = next++; piece < count; piece = next++) work(piece);
  };
  // They hand on a lack of memory, and must have ended before this frame does.
  struct Others : std::vector<std::future<void>> {
    ~Others() {
      for (const std::future<void>& other : *this)
        if (other.valid()) other.wait();
    }
  } others;
  const std::size_t threads = std::min(threads_max, count / each_min);
  if (threads > 1) others.resize(threads - 1);
  for (std::future<void>& other : others)
    if (next < count) other = on_helper(take_turns);
  take_turns();
  for (std::future<void>& other : others)
    if (other.valid()) other.get();
}

// The same for work that may fail. It gives the error of the first piece that did, and leaves out later ones.
Result<> try_in_parallel(std::size_t count, std::size_t threads_max, const auto& work,
                         std::size_t each_min = 4) {
  std::mutex mutex;
  std::atomic<std::size_t> failed = count;
  Result<> outcome;
  const auto attempt = [&](std::size_t piece) {
    if (piece > failed) return;
    Result<> done = work(piece);
    if (done) return;
    const std::scoped_lock lock(mutex);
    if (piece < failed) failed = piece, outcome = std::move(done);
  };
  in_parallel(count, threads_max, attempt, each_min);
  return outcome;
}

}  // namespace tidewright::dataset
