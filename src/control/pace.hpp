// Control's sense of time: how often it beats, how long it waits, and how far it trusts its own clock.
#pragma once

#include <algorithm>
#include <array>
#include <cereal/types/chrono.hpp>

#include "platform/clock.hpp"

namespace tidewright::control {

using platform::Duration;
using namespace std::chrono_literals;

// Set by the coordinator, and the same on every node that hears it.
struct Pace {
  std::uint32_t nodes = 0;
  bool busy = false;  // some job needs attention
  Duration slack{};   // added to timeouts while the whole cluster runs late
  Duration strain{};  // that which many nodes feel. It is in the slack, and lengthens the beat too
  // By how much the median node's answers to pulses are late. Pulses are spaced by a multiple of that, so
  // they leave most of a full link, or of a busy coordinator's time, to everything else.
  Duration lag{};

  // Grows with sqrt(N), as the coordinator's fan-out does: 0.1 s at 32 nodes, 0.5 s at 1,000.
  Duration beat() const;
  Duration usual_beat() const;  // with no strain or lag
  // The least time between two messages that do not wait for the beat.
  Duration gap() const;
  // A node that has not been acknowledged for this long tries another route...
  Duration detour() const;
  // ...which leaves it time to be heard before it is declared absent.
  Duration silence() const;
  // Long enough for the effects of an event to have been reported by everyone.
  Duration patience() const { return 3 * beat() + slack / 2; }

  // Received times are bounded, so that no multiple of one overflows.
  template <class Archive>
  void serialize(Archive& archive) {
    archive(nodes, busy, slack, strain, lag);
    if constexpr (Archive::is_loading::value)
      for (Duration* time : {&slack, &strain, &lag}) *time = std::clamp<Duration>(*time, 0s, 1h);
  }
};

// Time that this node was awake to see. A pause or a leap of the clock counts as one stride, so a node
// that wakes up does not think that everyone else has been silent. No two readings are equal.
class Watch {
 public:
  explicit Watch(const platform::Clock& clock) : clock_(clock), last_(clock.now()) {}

  Duration now();
  // The owner reads the watch at least this often when all is well.
  void set_stride(Duration stride) { stride_ = stride; }

 private:
  const platform::Clock& clock_;
  platform::Instant last_;
  Duration stride_ = 200ms;
  Duration seen_ = 24h;  // so that 0 means "long ago"
};

constexpr Duration stalled_max = 30ms;  // in a healthy node
constexpr Duration slack_max = 10s;     // but for strain

// How late a node's last few alarms rang.
struct Lateness {
  Duration usual{};  // the mean without the worst or naps
  Duration worst{};
  // The least of the last three, beyond the node's own work. A busy node is late too, but only one that is
  // kept from its processors is slow.
  Duration stalled{};
  Duration strain{};  // see Strain

  void serialize(auto& archive) { archive(usual, worst, stalled, strain); }
};

class LatenessMeter {
 public:
  // `worked` is the processor time that the node has had since the alarm was set. Returns whether it stalled.
  bool add(Duration late, Duration nap, Duration worked);
  Lateness read() const;
  // The third worst, beyond naps. One or two pauses do not move it.
  Duration recurring() const;
  Duration recurring_stall() const;  // the same, beyond the node's own work too

 private:
  std::array<Duration, 8> rings_{}, beyond_naps_{}, stalls_{};
  std::size_t next_ = 0;
};

// How much longer a node waits for others because its own machine or its links are crowded; 0 unless its
// alarms keep ringing late, or frames are long in coming. Every node has its own, so it needs no message to
// begin, and outlives any coordinator.
class Strain {
 public:
  static constexpr Duration most = 5min;

  static Duration faded(Duration strain, Duration after);

  void note_lateness(Duration recurring, platform::Instant now, std::size_t nodes);
  // A frame from a node took this long to come in. Pulses and reports wait behind such frames.
  void note_frame(Duration took, platform::Instant now);
  // The node was called absent, or a coordinator replaced. Under strain, that was probably for lack of
  // patience.
  void note_verdict() { value_ = std::min(2 * value_, limit_); }
  Duration value() const { return std::max(value_, of_links_); }

 private:
  Duration value_{}, limit_{}, of_links_{};
  platform::Instant noted_at_{}, frame_noted_at_{};
};

}  // namespace tidewright::control
