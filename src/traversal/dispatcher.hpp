// Acts on placement: it holds the particles that have no node yet, and sends particles and results on their
// way. It remembers what it has sent until that is delivered, so that no home takes it for lost.
#pragma once

#include "ledger/outbox.hpp"
#include "placement/router.hpp"
#include "traversal/scheduler.hpp"
#include "traversal/unconfirmed.hpp"

namespace tidewright::traversal {

// All that it is given must outlive it.
class Dispatcher {
 public:
  using Source = ledger::Gathering::Source;

  Dispatcher(const Kit& kit, platform::Platform platform, exchange::Exchange& exchange, Scheduler& scheduler,
             Costs& costs, unsigned threads);

  void set_view(std::shared_ptr<const membership::View> view, NodeId self);
  void hear(const job::Pulse& pulse);

  void take_released(std::vector<Released> released);  // from this node's homes
  void take_message(ByteView message);                 // of particles; a malformed one is dropped
  void take_steal(NodeId from, ByteView message);
  // Those that a task has stepped, from the visit of `from`, under that version of the cut.
  void take_departures(Bins& bins, QueueKey from, std::uint32_t cut);
  void send_results(NodeId home, const ledger::BundleHead& head, exchange::Body items);
  // Call it after sending. The window counts as occupied until all that was sent before is delivered.
  void note_sent(Source source) { sent_[source] = clock_.now(); }

  // Sends particles that have no node to their blocks, as far as the exchange has room.
  void place();
  // Follows a survey.
  void steal();
  // For a node that cannot step: gives up the particles of members whose blocks are all elsewhere. Those that
  // may not leave are forgotten, unless it `is_home` to any.
  void pass_on(bool is_home);
  // Forgets the particles of every member that is wanted, wherever they wait.
  void drop(const std::function<bool(std::uint32_t member)>& is_wanted, const char* why);
  // Forgets at least this many bytes of the particles that have run furthest ahead, if it has them.
  void shed(std::size_t bytes);

  std::function<void(ByteView particles)> on_send = [](ByteView) {};
  // Wherever particles wait on this node.
  std::array<Queues*, 5> all_queues() {
    return {&unborn_, &released_, &displaced_, &early_, &scheduler_.queues()};
  }
  placement::Router& router() { return router_; }
  const placement::Pools& pools() const { return router_.pools(); }
  const placement::Pool& own_pool() const { return pools()[router_.own_pool()]; }
  std::uint32_t survey() const { return survey_; }            // of that pool
  std::uint32_t cut_version() const { return cut_version_; }  // it has all cuts up to this
  bool is_empty() const {
    return unborn_.empty() && released_.empty() && displaced_.empty() && early_.empty();
  }
  std::size_t waiting_bytes() const {
    return displaced_.bytes() + early_.bytes() + scheduler_.queues().bytes();
  }
  std::size_t undealt_bytes() const { return unborn_.bytes() + released_.bytes(); }
  const job::Counts& counts() const { return counts_; }  // of hops alone
  // These include the scheduler's particles.
  job::Occupancy occupancy(const std::multiset<Source>& unsent) const;
  job::Workload workload() const;

 private:
  placement::Router::Batch batch_of(QueueKey key, std::size_t bytes) const;
  void send(NodeId to, QueueKey key, ByteView particles);
  void note_dropped(std::size_t bytes, const char* why);
  std::size_t nodes() const { return pools().all().nodes.size(); }  // in the sector
  void take_cut(const job::Cut& cut);
  void bring_forth();
  void place_from(Queues& pool, bool are_hops);

  const Kit& kit_;
  const platform::Clock& clock_;
  spdlog::logger& log_;
  exchange::Exchange& exchange_;
  Scheduler& scheduler_;
  Costs& costs_;
  const unsigned threads_;
  placement::Router router_;
  NodeId self_ = no_node;
  std::optional<job::Sector> sector_;

  Queues unborn_;     // their release is still far off
  Queues released_;   // by their homes
  Queues displaced_;  // by a new cut
  Queues early_;      // sent here under a cut that this node has yet to hear of
  Unconfirmed unconfirmed_{exchange_, kit_.particle_bytes};
  Bytes packing_room_;
  job::Frontier cluster_frontier_;
  std::map<Source, platform::Instant> sent_;
  std::uint32_t cut_version_ = 0, survey_ = 0;
  platform::Instant delivered_until_{};  // as of that survey
  platform::Instant next_theft_{}, busy_at_{}, displaced_at_{};
  job::Counts counts_;
  exchange::DropCount dropped_;
  double stepped_s_at_cut_ = 0;
  bool is_present_ = false;
  bool dealing_ = false;    // what had been released when the cut came
  bool may_steal_ = false;  // while a cut moves particles, their new nodes only seem to be running out
};

}  // namespace tidewright::traversal
