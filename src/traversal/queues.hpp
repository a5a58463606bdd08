// Particles that wait on a node, by window and brick.
#pragma once

#include <map>

#include "supply/supply.hpp"
#include "traversal/pile.hpp"

namespace tidewright::traversal {

// Oldest first.
struct QueueKey {
  std::uint32_t window = 0;
  std::uint32_t member = 0;
  field::BrickIndex brick = 0;
  bool stays_home = false;  // the particles' flag: they go to no other node
  bool is_copy = false;     // as in job::Occupancy

  auto operator<=>(const QueueKey&) const = default;
};

using Leases = std::array<std::optional<supply::Lease>, 2>;  // on a window's two snapshots of a brick

struct Queue {
  Pile particles;
  bool admitted = false;  // there is room for its bricks
  bool ready = false;     // both are here
  float visit_ns = 0;     // of one particle, as last looked up
  Leases leases;
};

class Queues {
 public:
  using Map = std::map<QueueKey, Queue>;
  using WindowBytes = std::map<std::pair<std::uint32_t, std::uint32_t>, std::size_t>;  // by member and window

  void add(QueueKey key, ByteView particles) { pile_for(key, particles.size()).add(particles); }
  void adopt(QueueKey key, Bytes particles) {
    Pile& pile = pile_for(key, particles.size());
    pile.adopt(std::move(particles));
  }
  void adopt(QueueKey key, Pile particles) {
    Pile& pile = pile_for(key, particles.bytes());
    pile.adopt(std::move(particles));
  }

  // As Pile::take. An empty queue is removed.
  Pile take(Map::iterator queue, std::size_t bytes) {
    Pile taken = queue->second.particles.take(bytes);
    const auto window = windows_.try_emplace({queue->first.member, queue->first.window}).first;
    if ((window->second -= taken.bytes()) == 0) windows_.erase(window);
    if (queue->second.particles.bytes() == 0) queues_.erase(queue);
    bytes_ -= taken.bytes();
    return taken;
  }

  // Calls take(key, particles) with each whole queue whose key is wanted.
  void take_if(auto&& is_wanted, auto&& take_one) {
    for (auto queue = queues_.begin(); queue != queues_.end();) {
      const auto here = queue++;
      if (const QueueKey key = here->first; is_wanted(key)) take_one(key, take(here, bytes_));
    }
  }

  // Likewise with each member's queues up to the window `last_of(member, its oldest window)`.
  // It takes no time for the later ones.
  void take_until(auto&& last_of, auto&& take_one) {
    for (auto oldest = windows_.begin(); oldest != windows_.end();) {
      const std::uint32_t member = oldest->first.first, last = last_of(member, oldest->first.second);
      for (; oldest != windows_.end() && oldest->first <= std::pair(member, last);) {
        const std::uint32_t window = oldest->first.second;
        for (auto queue = queues_.lower_bound({window, member});
             queue != queues_.end() && queue->first < QueueKey{window, member + 1};) {
          const QueueKey key = queue->first;
          take_one(key, take(queue++, bytes_));
        }
        oldest = windows_.upper_bound({member, window});
      }
      oldest = windows_.lower_bound({member + 1, 0});
    }
  }

  // Forgets up to `bytes` of the latest particles, but none that stay home. Returns how much that was.
  std::size_t shed(std::size_t bytes) {
    std::size_t gone = 0;
    for (auto after = queues_.end(); gone < bytes && after != queues_.begin();) {
      if (const auto queue = std::prev(after); queue->first.stays_home)
        after = queue;
      else
        gone += take(queue, bytes - gone).bytes();
    }
    return gone;
  }

  // Whether the condition holds for the first key of any window and member. They are tried oldest first.
  bool any_window(auto&& condition) const {
    for (auto queue = queues_.begin(); queue != queues_.end();
         queue = queues_.lower_bound({queue->first.window, queue->first.member + 1}))
      if (condition(queue->first)) return true;
    return false;
  }

  Map::iterator find(QueueKey key) { return queues_.find(key); }
  Map::iterator lower_bound(QueueKey key) { return queues_.lower_bound(key); }
  std::size_t size() const { return queues_.size(); }
  std::uint64_t made() const { return made_; }  // ever
  bool empty() const { return queues_.empty(); }
  std::size_t bytes() const { return bytes_; }
  const WindowBytes& window_bytes() const { return windows_; }
  Map::iterator begin() { return queues_.begin(); }
  Map::iterator end() { return queues_.end(); }
  Map::const_iterator begin() const { return queues_.begin(); }
  Map::const_iterator end() const { return queues_.end(); }

 private:
  Pile& pile_for(QueueKey key, std::size_t bytes) {
    bytes_ += bytes;
    windows_[{key.member, key.window}] += bytes;
    const auto [queue, is_new] = queues_.try_emplace(key);
    if (is_new) ++made_;
    return queue->second.particles;
  }

  std::uint64_t made_ = 0;
  Map queues_;
  WindowBytes windows_;
  std::size_t bytes_ = 0;
};

}  // namespace tidewright::traversal
