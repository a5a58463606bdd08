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

  // How long a range should wait for its neighbours. That grows with the store's own queue, so the ranges of
  // a store that is short of requests wait where they can be joined.
  platform::Duration gathering() const;
  // How many bytes a stream brings in the time of one request. A smaller gap is cheaper to read than to skip.
  std::uint64_t request_bytes() const;
  // How many joined requests to keep open. Refusals lower it.
  std::size_t window() const { return static_cast<std::size_t>(window_); }

 private:
  void note_wait(platform::Duration wait, platform::Instant now);

  std::optional<platform::Duration> quickest_;
  platform::Duration wait_{};
  double refused_ = 0, bytes_ = 0, transfer_s_ = 0;  // means of the latest requests
  double window_ = 8;
  int late_replies_ = 0;  // in a row
  platform::Instant late_since_;
  std::optional<platform::Instant> limited_until_;
};

}  // namespace tidewright::supply
