// The particles that wait on a node, by window and brick.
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

  auto operator<=>(const QueueKey&) const = default;
};

// Bricks that are kept in the cache for a visit.
using Pins = std::vector<supply::Lease>;

struct Queue {
  Pile particles;
  Pins pins;
};

class Queues {
 public:
  using Map = std::map<QueueKey, Queue>;

  Queue& add(QueueKey key, ByteView particles) {
    Queue& queue = queues_[key];
    bytes_ += particles.size();
    queue.particles.add(particles);
    return queue;
  }

  void adopt(QueueKey key, Bytes particles) {
    bytes_ += particles.size();
    queues_[key].particles.adopt(std::move(particles));
  }

  // As Pile::take. An empty queue is removed.
  Pile take(Map::iterator queue, std::size_t bytes) {
    Pile taken = queue->second.particles.take(bytes);
    if (queue->second.particles.bytes() == 0) queues_.erase(queue);
    bytes_ -= taken.bytes();
    return taken;
  }

  void drop(std::uint32_t member) {
    for (auto queue = queues_.begin(); queue != queues_.end();) {
      const auto next = std::next(queue);
      if (queue->first.member == member) take(queue, bytes_);
      queue = next;
    }
  }

  std::size_t bytes() const { return bytes_; }
  Map::iterator begin() { return queues_.begin(); }
  Map::iterator end() { return queues_.end(); }
  Map::const_iterator begin() const { return queues_.begin(); }
  Map::const_iterator end() const { return queues_.end(); }

 private:
  Map queues_;
  std::size_t bytes_ = 0;
};

}  // namespace tidewright::traversal
