// Answers those who read from this node's shelf. What it has in hand for them is bounded.
#pragma once

#include "store/shelf.hpp"

namespace tidewright::store {

class Server {
 public:
  Server(platform::Clock& clock, platform::Network& network, Shelf& shelf)
      : clock_(clock), network_(network), shelf_(shelf), retry_(clock.alarm([this] { serve_held(); })) {}

  void serve(platform::Peer from, const Fetch& request);
  void serve(platform::Peer from, const ReadSlices& request);
  void serve(platform::Peer from, const Verify& request, platform::Duration stalled_for);  // its disk

 private:
  struct Reading {
    platform::Peer from{};
    ReadSlices request;
    Slices reply;
    platform::Instant began_at;
    std::size_t bytes = 0, legs_left = 0;
  };

  void hold(platform::Peer from, ChunkKey key);
  void serve_held();
  void read_more(const std::shared_ptr<Reading>& reading);
  void answer(Reading& reading);
  bool swamped(platform::Peer peer) const;
  void verify_next(platform::Peer to, JobId job, std::deque<ChunkKey> keys, Verified report);

  platform::Clock& clock_;
  platform::Network& network_;
  Shelf& shelf_;
  std::size_t reading_bytes_ = 0;
  platform::Instant verified_at_;  // when a verification last got on
  bool verifying_ = false;
  std::pair<platform::Peer, JobId> put_off_;  // the verification that waits for a scan
  std::map<std::pair<platform::Peer, ChunkKey>, platform::Instant>
      held_;  // fetches, and when each was last asked
  std::unique_ptr<platform::Alarm> retry_;
};

}  // namespace tidewright::store
