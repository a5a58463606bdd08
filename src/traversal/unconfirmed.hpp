// Particles that this node has sent, until the link confirms them. Nodes go on sending to a silent one until
// it is called absent, and those particles need not start their leg again.
#pragma once

#include <deque>

#include "exchange/exchange.hpp"
#include "traversal/queues.hpp"

namespace tidewright::traversal {

// The exchange must outlive it.
class Unconfirmed {
 public:
  Unconfirmed(const exchange::Exchange& exchange, std::size_t particle_bytes)
      : exchange_(exchange), particle_bytes_(particle_bytes) {}

  // Beyond a bound they are not kept.
  void add(NodeId to, QueueKey key, ByteView particles, platform::Instant sent_at);
  void forget_confirmed();
  // Gives back those that were sent to a node which has been given up since the last view.
  void set_view(std::shared_ptr<const membership::View> view, NodeId self, Queues& into);

 private:
  struct Letter {
    NodeId to;
    QueueKey key;
    Bytes particles;
    platform::Instant sent_at;
  };

  const exchange::Exchange& exchange_;
  const std::size_t particle_bytes_;
  std::shared_ptr<const membership::View> view_;
  std::deque<Letter> letters_;
  std::size_t bytes_ = 0;
};

}  // namespace tidewright::traversal
