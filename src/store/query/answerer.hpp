// Answers queries from this node's shelf, away from the event loop. It has a bounded number in hand, and room
// of its own for them, so no query keeps a plain read or a job's checkpoint waiting for room.
#pragma once

#include "store/shelf.hpp"

namespace tidewright::store::query {

// Of a node with so many stepping threads: how many queries it works on at once.
constexpr std::size_t workers_of(std::size_t threads) { return std::max<std::size_t>(threads / 4, 1); }

class Answerer {
 public:
  Answerer(platform::Platform platform, Shelf& shelf) : platform_(platform), shelf_(shelf) {}

  void serve(platform::Peer from, const Query& query, std::size_t threads);

 private:
  struct Task {
    platform::Peer from = 0;
    Query query;
    std::vector<Slices::Leg> legs;
    std::size_t intact = 0;  // the first so many of those
    std::size_t reads_left = 0, bytes = 0;
    Bytes reply;
  };

  void begin();
  void read(const std::shared_ptr<Task>& task);
  void work();

  platform::Platform platform_;
  Shelf& shelf_;
  std::deque<std::shared_ptr<Task>> waiting_, ready_;  // to be read, and to be worked on
  std::size_t workers_ = 1, working_ = 0, begun_ = 0;
};

}  // namespace tidewright::store::query
