// Flow control for the pulses to one node, from end to end. Only a few may be unanswered, wherever they wait:
// in the coordinator's queue, in a socket, or at a relay. While the window is full, pulses are left out,
// since the next one carries a newer state. They may have been lost too, so one is still sent now and then.
#pragma once

#include <vector>

#include "control/pace.hpp"
#include "platform/backoff.hpp"

namespace tidewright::control {

class PulseWindow {
 public:
  bool is_open(Duration now, const Pace& pace, std::uint64_t random) const {
    if (unanswered_.size() < size) return true;
    // A little under a beat, or the pulse that is due then would just miss it.
    const platform::Backoff repeats{pace.beat() * 7 / 8, std::max<Duration>(pace.silence(), 2s), grace};
    return now - unanswered_.back() >= repeats.after(repeats_, random);
  }

  void on_sent(Duration round) {
    if (unanswered_.size() == size) {
      unanswered_.erase(unanswered_.begin());
      ++repeats_;
    }
    unanswered_.push_back(round);
  }

  // The node has obeyed the pulse of that round, so no earlier one is still on its way.
  void on_answer(Duration round) {
    repeats_ = 0;
    std::erase_if(unanswered_, [round](Duration sent) { return sent <= round; });
  }

 private:
  static constexpr std::size_t size = 3;
  static constexpr unsigned grace = 2;

  std::vector<Duration> unanswered_;  // the latest rounds, oldest first
  unsigned repeats_ = 0;              // sent into a full window since the last answer
};

}  // namespace tidewright::control
