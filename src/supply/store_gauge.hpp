// What a store charges for a request and for a byte, as one node sees it in one job.
#pragma once

#include <optional>

#include "platform/broker.hpp"

namespace tidewright::supply {

class StoreGauge {
 public:
  void note(const platform::Toll& toll, platform::Instant now);

  // Its replies take so long to begin that a read's ranges should be asked for side by side.
  bool is_far() const;
  // It has lately refused many requests, or has made all of them queue.
  bool limits_requests(platform::Instant now) const { return limited_until_ && now < *limited_until_; }

  // How much to ask for at once. It falls as streams slow each other down, so it settles where the store is
  // as short of bytes as of requests.
  std::uint64_t request_bytes() const;
  // How many joined requests to keep open. Refusals and queues lower it.
  std::size_t window() const { return static_cast<std::size_t>(window_); }
  // How many small ones to keep open. It begins low, or the first requests would fill a limited store's queue
  // for many seconds before any node could see that.
  std::size_t first_window() const { return static_cast<std::size_t>(first_window_); }
  void widen_first_window(double by);

 private:
  bool is_late(const platform::Toll& toll) const;

  std::optional<platform::Duration> quickest_;
  double refused_ = 0, bytes_ = 0, wait_s_ = 0, transfer_s_ = 0;  // means of the latest requests
  double window_ = 4, first_window_ = 8;
  int late_replies_ = 0;  // in a row
  platform::Instant late_since_;
  std::optional<platform::Instant> limited_until_;
};

}  // namespace tidewright::supply
