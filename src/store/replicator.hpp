// Gets each new chunk onto two disks, choosing again whenever a node fails to take it.
#pragma once

#include "store/courier.hpp"
#include "store/holders.hpp"

namespace tidewright::store {

class Replicator {
 public:
  // `changed` follows a change of blocked().
  Replicator(platform::Clock& clock, Courier& courier, std::function<void()> changed);

  void set_view(std::shared_ptr<const membership::View> view, NodeId self);
  // Any chunk that is pending under its key must be the same. `confirmed` is as in a CopyOrder.
  void keep(SharedBytes chunk, std::function<void()> done, bool confirmed = false);
  void stop(JobId job);
  void on_verdict(const Ticket& ticket, const Verdict& verdict);

  // The chunk that is on its way under this key, if any.
  SharedBytes pending(ChunkKey key) const;
  // Jobs with a chunk that has found no two disks for some time, and what a person could do about it.
  const std::map<JobId, std::string>& blocked() const { return blocked_; }

 private:
  struct Pending {
    SharedBytes chunk;
    Ticket ticket;
    std::vector<std::function<void()>> waiters;
    std::vector<NodeId> holders, trying;
    std::uint32_t blocked_ticks = 0;
  };

  Spread spread_for(const Pending& pending) const;
  NodeId next_holder(const Pending& pending, std::span<const NodeId> planned);
  bool advance(Pending& pending);
  void settle(ChunkKey key);
  void tick();
  std::string reason() const;

  Courier& courier_;
  std::function<void()> changed_;
  std::unique_ptr<platform::Alarm> alarm_;
  std::shared_ptr<const membership::View> view_;
  Ring ring_;
  NodeId self_ = no_node;
  std::map<ChunkKey, Pending> pending_;
  std::map<ShardKey, std::uint32_t> turns_;  // of the shards that have left their first partner
  std::map<JobId, std::string> blocked_;
  std::size_t ticks_blocked_ = 0;  // in all
};

}  // namespace tidewright::store
