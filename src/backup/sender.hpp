// The sink of a walk that gives a cluster proven chunks. Each is synced on two disks, as far apart as a home
// would put it. That is only a start: the coordinator counts the copies, and makes those that are lacking.
//
// It has only as much under way as was lately stored in a second or two, and bytes that are leaving count as
// an answer. So a slow link is neither flooded, nor taken for silent nodes.
#pragma once

#include <deque>
#include <set>
#include <stop_token>

#include "client/client.hpp"
#include "client/store_channel.hpp"
#include "store/holders.hpp"

namespace tidewright::backup {

class Sender final : private client::StoreChannel {
 public:
  // The chunks become those of `job`.
  Sender(client::Client& client, JobId job, std::stop_token stop);

  // Both fail if nothing has moved for half a minute. That is bad input if disks refuse them.
  Result<> add(SharedView chunk);
  Result<> finish() { return wait_until_below(1, 1); }

 private:
  struct Delivery {
    platform::Duration began{}, due{};
    std::uint32_t attempt = 0, questions = 0;
  };
  struct Pending {
    SharedView chunk;
    store::Ticket ticket;
    std::vector<NodeId> holders;
    std::map<NodeId, Delivery> deliveries;
  };

  void on_message(platform::Peer from, store::Message message) override;
  void on_broken(platform::Peer peer) override;
  Result<> look_around();
  platform::Peer peer_of(NodeId node) const { return network_.peer(view_.members[node].address); }
  void put(Pending& pending, NodeId node);
  std::size_t window_bytes();
  bool advance(Pending& pending);
  Result<> wait_until_below(std::size_t chunks, std::size_t bytes);

  client::Client& client_;
  const JobId job_;
  const std::stop_token stop_;
  membership::View view_;
  store::Ring ring_;
  std::set<NodeId> shunned_;
  std::map<NodeId, platform::Duration> heard_at_, moved_at_;              // the latter: it was taking bytes
  std::deque<std::pair<platform::Duration, std::size_t>> lately_stored_;  // when, and the bytes
  std::size_t lately_stored_bytes_ = 0;
  unsigned silences_ = 0;  // nodes that were found silent, since a chunk was last stored
  std::string complaint_;  // of the last disk that refused
  std::map<store::ChunkKey, Pending> pending_;
  std::size_t pending_bytes_ = 0;
  // Its clock stands still while its caller reads, since nothing is sent or heard then.
  platform::Duration waited_{}, stored_at_{}, looked_at_{}, swept_at_{};
};

}  // namespace tidewright::backup
