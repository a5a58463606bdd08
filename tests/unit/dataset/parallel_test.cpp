#include "dataset/parallel.hpp"

#include <gtest/gtest.h>

#include <latch>

namespace tidewright::dataset {
namespace {

TEST(Parallel, PiecesWithinPiecesAllRunAtOnce) {
  std::latch all(16);
  const auto inner = [&](std::size_t) { all.arrive_and_wait(); };
  in_parallel(
      4, 4, [&](std::size_t) { in_parallel(4, 4, inner, 1); }, 1);
  EXPECT_TRUE(all.try_wait());
}

TEST(Parallel, ALackOfMemoryIsHandedOnOnceEveryPieceHasEnded) {
  const std::thread::id caller = std::this_thread::get_id();
  for (const bool is_the_callers : {true, false}) {
    std::latch both(2);
    std::atomic<bool> has_ended = false;
    const auto work = [&](std::size_t) {
      both.arrive_and_wait();
      if ((std::this_thread::get_id() == caller) == is_the_callers) throw std::bad_alloc();
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
      has_ended = true;
    };
    EXPECT_THROW(in_parallel(2, 2, work, 1), std::bad_alloc);
    EXPECT_TRUE(has_ended);
  }
}

TEST(Parallel, AForksChildDoesNotWaitForItsParentsThreads) {
  const auto meet = [] {
    std::latch both(2);
    in_parallel(
        2, 2, [&](std::size_t) { both.arrive_and_wait(); }, 1);
  };
  meet();
  std::this_thread::sleep_for(std::chrono::milliseconds(20));  // until its helper is idle
  EXPECT_EXIT((meet(), _exit(0)), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace tidewright::dataset
