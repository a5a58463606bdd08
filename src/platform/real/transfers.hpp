// Blocking writes that run side by side, each on a thread of its own, within a bound.
#pragma once

#include <deque>
#include <functional>

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "base/threads.hpp"

namespace tidewright::platform {

// For one thread. Its destructor waits for those under way.
class Transfers {
 public:
  Transfers(std::size_t count_max, std::size_t bytes_max) : count_max_(count_max), bytes_max_(bytes_max) {}

  // Waits until there is room for one that holds so many bytes. Fails if an earlier one has.
  Result<> add(std::size_t bytes, const std::function<Result<>()>& transfer) {
    while (!open_.empty() && (open_.size() >= count_max_ || bytes_ + bytes > bytes_max_))
      TW_TRY(finish_oldest());
    bytes_ += bytes;
    open_.emplace_back(bytes, try_async(transfer));
    return {};
  }

  Result<> finish() {
    while (!open_.empty()) TW_TRY(finish_oldest());
    return {};
  }

 private:
  Result<> finish_oldest() {
    auto [bytes, outcome] = std::move(open_.front());
    open_.pop_front();
    bytes_ -= bytes;
    return outcome.get();
  }

  const std::size_t count_max_, bytes_max_;
  std::deque<std::pair<std::size_t, std::future<Result<>>>> open_;
  std::size_t bytes_ = 0;
};

// Calls `transfer` with each index below `count`, so many at once. Begins no more once one has failed.
inline Result<> transfer_each(std::size_t count, std::size_t at_once,
                              const std::function<Result<>(std::size_t)>& transfer) {
  Transfers transfers(at_once, 0);
  for (std::size_t i = 0; i < count; ++i) TW_TRY(transfers.add(0, [&transfer, i] { return transfer(i); }));
  return transfers.finish();
}

}  // namespace tidewright::platform
