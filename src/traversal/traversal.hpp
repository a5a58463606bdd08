// One job on one node. Particles come from homes and from other nodes, wait by brick, are stepped,
// and go on to wherever placement says; their results go home. All of it is soft state.
#pragma once

#include "traversal/answerer.hpp"
#include "traversal/dispatcher.hpp"
#include "traversal/fitness.hpp"
#include "traversal/recounter.hpp"
#include "traversal/sum_homes.hpp"

namespace tidewright::traversal {

// The parts of a node that all its jobs share.
struct Surroundings {
  platform::Platform platform;
  exchange::Exchange& exchange;
  supply::Supply& supply;
  store::Keeper& keeper;
  std::uint16_t threads;
  platform::Duration visit_time_max;
  bool shares_core = false;  // with several other nodes
};

class Traversal {
 public:
  Traversal(Surroundings around, std::shared_ptr<const Kit> kit, NodeId self);
  ~Traversal();
  Traversal(const Traversal&) = delete;
  Traversal& operator=(const Traversal&) = delete;

  void set_view(std::shared_ptr<const membership::View> view);
  void hear(const job::Pulse& pulse);
  void trace(ledger::TraceOrder order);
  void abandon(std::uint32_t shard);
  const physics::Program& program() const { return *kit_->program; }
  const Scheduler& scheduler() const { return scheduler_; }
  const placement::Pool& pool() const { return dispatcher_.own_pool(); }

  // Its use of the particle memory.
  std::size_t reserved_bytes() const { return ledger_.reserved_bytes(); }
  std::size_t home_bytes() const { return ledger_.held_bytes() + dispatcher_.undealt_bytes(); }
  std::size_t waiting_bytes() const { return dispatcher_.waiting_bytes(); }
  void shed(std::size_t bytes) { dispatcher_.shed(bytes); }

  // Messages of this job. Malformed ones are dropped.
  void take_particles(ByteView message) { dispatcher_.take_message(message); }
  void take_steal(NodeId from, ByteView message) { dispatcher_.take_steal(from, message); }
  void take_results(ByteView message);

  // Sends out what has no node yet, and finds what can be stepped. Then ask for the work.
  void prepare(std::size_t particle_memory_bytes, double availability);
  bool advance_roll() { return answerer_.advance(); }  // returns whether the coordinator should hear at once
  std::unique_ptr<Work> next_work();
  // There may be something to do in a moment, even if nothing happens.
  // Stepping will soon stand still until results have reached their homes.
  bool awaits_results() const { return is_homeward_ || scheduler_.waits_for_homes(); }
  bool is_holding_back() const {
    return scheduler_.is_holding_back() || !dispatcher_.is_empty() || answerer_.is_busy();
  }
  job::Use wait() const;  // if next_work() has none
  bool owns(const Work& work) const { return work.kit == kit_; }
  void finish(Work& work, platform::Duration took);

  job::Counts counts() const;  // without its traffic and time
  job::Activity activity() const;
  // For a node with nothing to step: whether, since the last call, that has changed in a way that others may
  // be waiting for.
  bool has_news();

 private:
  std::unique_ptr<Work> choose_work();
  void give_up_work();
  void relieve_ledger();
  std::unique_ptr<Work> next_ledger_work(bool is_idle);
  void finish_ledger_work(Work& work);
  bool may_release() const;
  bool is_stepping() const;
  void finish_seeding(Work& work, const Workbench& bench);
  void put_seeding_back(Work& work);
  void note_fitness(const std::optional<Error>& error);
  std::map<std::uint32_t, std::uint32_t> oldest_legs() const;
  void send_sums(NodeId home, std::uint32_t member, std::uint32_t leg, const ledger::SumMessage& message);
  void send_ends(NodeId counter, const ledger::BundleHead& head, std::span<const ledger::End> ends);
  void drop_orphans(const job::LegLimits& limits);

  Surroundings around_;
  std::shared_ptr<const Kit> kit_;
  NodeId self_;
  std::shared_ptr<const membership::View> view_;
  std::unique_ptr<supply::JobSupply> supply_;
  ledger::Ledger ledger_;
  ledger::Outbox outbox_;
  std::vector<Released> released_;  // until they may leave
  Costs costs_;
  Scheduler scheduler_;
  Dispatcher dispatcher_;
  Answerer answerer_{{*kit_, around_.platform, around_.exchange, dispatcher_, ledger_, outbox_, released_},
                     self_};
  SumHomes sum_homes_{around_.keeper, kit_->id, kit_->job};
  SumOutbox sum_outbox_{kit_->job, std::bind_front(&Traversal::send_sums, this),
                        std::bind_front(&Traversal::send_ends, this)};
  Recounter recounter_{around_.keeper, sum_outbox_, kit_->job};
  std::vector<std::unique_ptr<Workbench>> idle_benches_;
  std::uint64_t steps_ = 0;
  std::uint64_t seeds_at_once_ = 16;  // of a user's physics
  std::uint32_t survey_ = 0;
  std::map<std::uint32_t, std::uint32_t> surveys_homeless_;  // by member, in a row
  bool is_homeward_ = false;  // the last visit was in a stage after which all particles return
  bool homes_changed_ = false;
  std::tuple<bool, job::LegLimits, job::LegLimits> news_;
  platform::Instant resting_until_{}, recounting_from_{}, visits_began_at_{};
  Fitness fitness_;
  std::optional<Error> failure_;
};

}  // namespace tidewright::traversal
