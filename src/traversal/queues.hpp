// The particles that wait on a node, by window and brick.
#pragma once

#include <map>

#include "base/bytes.hpp"
#include "supply/brick_cache.hpp"

namespace tidewright::traversal {

// Oldest first.
struct QueueKey {
  std::uint32_t window = 0;
  std::uint32_t member = 0;
  field::BrickIndex brick = 0;

  auto operator<=>(const QueueKey&) const = default;
};

// Bricks that are kept in the cache for a visit.
using Pins = std::map<field::BrickKey, std::shared_ptr<supply::Slot>>;

struct Queue {
  Bytes particles;
  Pins pins;              // for wind files, whose bricks must be fetched before the visit
  bool resident = false;  // its bricks were seen in the cache
};

class Queues {
 public:
  using Map = std::map<QueueKey, Queue>;

  Queue& add(QueueKey key, ByteView particles) {
    Queue& queue = queues_[key];
    append(queue.particles, particles);
    bytes_ += particles.size();
    return queue;
  }

  // Takes the last `bytes` of a queue, or all of it if it has no more. An empty queue is removed.
  Bytes take(Map::iterator queue, std::size_t bytes) {
    Bytes& particles = queue->second.particles;
    Bytes taken;
    if (bytes >= particles.size()) {
      taken = std::move(particles);
      queues_.erase(queue);
    } else {
      taken.assign(particles.end() - static_cast<std::ptrdiff_t>(bytes), particles.end());
      particles.resize(particles.size() - bytes);
    }
    bytes_ -= taken.size();
    return taken;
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
