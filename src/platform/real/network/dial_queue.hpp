// Bounds the connections that a node is opening, so that handshakes cannot fill the link that they wait for.
//
// A dial holds its place until it ends, or for two ticks, so that dead peers keep no living one waiting.
// Peers whose last dial went unanswered have a few places of their own, and never take those of a job's first
// dials.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <optional>

#include "platform/network.hpp"

namespace tidewright::platform {

class DialQueue {
 public:
  static constexpr std::size_t first_dials_max = 64, redials_max = 4;

  // A peer may wait only once at a time, which bounds the queue.
  void add(Peer peer, bool is_redial) { lanes_[is_redial ? 1 : 0].waiting.push_back(peer); }

  // The next peer that may be dialled. It then holds a place.
  std::optional<Peer> next() {
    for (Lane& lane : lanes_) {
      if (lane.waiting.empty() || lane.ticks_held.size() >= lane.places) continue;
      const Peer peer = lane.waiting.front();
      lane.waiting.pop_front();
      lane.ticks_held[peer] = 0;
      return peer;
    }
    return std::nullopt;
  }

  void release(Peer peer) {
    for (Lane& lane : lanes_) lane.ticks_held.erase(peer);
  }

  void tick() {
    for (Lane& lane : lanes_) {
      for (auto& [peer, ticks] : lane.ticks_held) ++ticks;
      std::erase_if(lane.ticks_held, [](const auto& held) { return held.second >= ticks_held_max; });
    }
  }

 private:
  static constexpr unsigned ticks_held_max = 2;
  struct Lane {
    std::size_t places;
    std::deque<Peer> waiting;
    std::map<Peer, unsigned> ticks_held;
  };
  std::array<Lane, 2> lanes_{{{first_dials_max}, {redials_max}}};
};

}  // namespace tidewright::platform
