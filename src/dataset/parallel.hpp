// Numbered pieces of work that mostly wait for a store, so they are not held to the number of cores.
#pragma once

#include <algorithm>
#include <atomic>
#include <vector>

#include "base/threads.hpp"

namespace tidewright::dataset {

// Calls work(0) to work(count - 1) in any order, on this thread and others, and returns when all are done.
// A thread is started only for `each_min` pieces.
void in_parallel(std::size_t count, std::size_t threads_max, const auto& work, std::size_t each_min = 4) {
  std::atomic<std::size_t> next = 0;
  const auto take_turns = [&] {
    for (std::size_t piece = next++; piece < count; piece = next++) work(piece);
  };
  std::vector<std::jthread> threads;
  for (std::size_t t = 1; t < std::min(threads_max, count / each_min); ++t)
    threads.push_back(try_thread(take_turns));
  take_turns();
}

}  // namespace tidewright::dataset
