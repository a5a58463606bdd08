// Answers those who read from this node's shelf. What it has in hand for them is bounded.
#pragma once

#include "store/shelf.hpp"

namespace tidewright::store {

class Server {
 public:
  Server(platform::Network& network, Shelf& shelf) : network_(network), shelf_(shelf) {}

  void serve(platform::Peer from, const Fetch& request);
  void serve(platform::Peer from, const ReadSlices& request);
  void serve(platform::Peer from, const Verify& request);

 private:
  bool swamped(platform::Peer peer) const;
  void verify_next(platform::Peer to, JobId job, std::deque<ChunkKey> keys, Verified report);

  platform::Network& network_;
  Shelf& shelf_;
  std::size_t reading_bytes_ = 0;
  bool verifying_ = false;
  std::pair<platform::Peer, JobId> put_off_;  // the verification that waits for a scan
};

}  // namespace tidewright::store
