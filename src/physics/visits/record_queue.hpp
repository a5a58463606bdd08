// Gathers particles that are due for a record, so that the physics is called for many at once.
#pragma once

#include <bit>

#include "physics/calls/runner.hpp"
#include "physics/visits/outcomes.hpp"

namespace tidewright::physics {

// For one thread at a time. The runner must outlive it, and keep its focus from begin() to the last flush().
class RecordQueue {
 public:
  explicit RecordQueue(Runner& runner) : runner_(runner), waiting_(runner.state_size(), batch_size_max) {}

  // Forgets any that are waiting.
  void begin(Records& into) { into_ = &into, waiting_.size = 0; }
  // These lanes are recorded as they are now. number_of(lane) is a particle's among the outcomes.
  Result<> add(const Bunch& bunch, LaneMask lanes, auto number_of) {
    const int count = std::popcount(lanes);
    const bool are_many = 3 * count > batch_size_max;
    if (are_many || waiting_.size + count > batch_size_max) TW_TRY(flush());
    into_->places.resize(into_->places.size() + count);
    Records::Place* place = &into_->places.back() + 1 - count;
    for (LaneMask rest = lanes; rest != 0; rest &= rest - 1) {
      const int lane = std::countr_zero(rest);
      *place++ = {number_of(lane), bunch.step[lane]};
      if (are_many) continue;
      waiting_.copy_identity(bunch, lane, waiting_.size);
      waiting_.copy_outcome(bunch, lane, waiting_.size++);
    }
    return are_many ? record(bunch, lanes) : Result<>();
  }
  Result<> flush() {
    if (waiting_.size > 0) TW_TRY(record(waiting_, field::first_lanes(waiting_.size)));
    waiting_.size = 0;
    return {};
  }

 private:
  Result<> record(const Bunch& bunch, LaneMask lanes) {
    return runner_.record(bunch, lanes).map([&](ByteView values) { append(into_->values, values); });
  }

  Runner& runner_;
  Bunch waiting_;
  Records* into_ = nullptr;
};

}  // namespace tidewright::physics
