// One job on one node. Particles come from homes and from other nodes, wait by brick, are stepped,
// and go on to wherever placement says; their results go home. All of it is soft state.
#pragma once

#include "placement/placement.hpp"
#include "traversal/letters.hpp"
#include "traversal/scheduler.hpp"

namespace tidewright::traversal {

// The parts of a node that all its jobs share.
struct Surroundings {
  platform::Platform platform;
  exchange::Exchange& exchange;
  supply::Supply& supply;
  store::Keeper& keeper;
  std::uint16_t threads;
  platform::Duration visit_time_max;
  bool homes_are_large = false;  // so the ledger is short of memory
};

class Traversal {
 public:
  Traversal(Surroundings around, std::shared_ptr<const Kit> kit, NodeId self);
  ~Traversal();
  Traversal(const Traversal&) = delete;
  Traversal& operator=(const Traversal&) = delete;

  // A node that turns slow hands on the particles that wait here, and those still on their way.
  void set_view(std::shared_ptr<const membership::View> view);
  // `node` is lost in the view that was just set. If legs are short the crew goes back to the start of those
  // in hand. Otherwise homes wait to see which particles survive. journal/recovering-from-a-failure.md
  // compares them.
  void note_failure(NodeId node);
  void hear(const job::Pulse& pulse);
  ledger::Ledger& ledger() { return ledger_; }
  placement::Team crew() const { return placement_.crew(); }
  const Scheduler& scheduler() const { return scheduler_; }

  // Letters of this job. Malformed ones are dropped.
  void take_particles(ByteView letter);
  void take_results(exchange::Topic topic, ByteView items);

  // Sends out what the homes have released, and finds what can be stepped. Then ask for the work.
  void prepare(std::size_t home_memory_bytes);
  std::unique_ptr<Work> next_work();
  // There may be something to do in a moment, even if nothing happens.
  bool is_holding_back() { return scheduler_.is_holding_back() || !ledger_.released().empty(); }
  bool owns(const Work& work) const { return work.kit == kit_; }
  void finish(Work& work, platform::Duration took);

  job::Activity activity() const;
  std::uint32_t field_loads_percent() const;  // as in exchange::Load

 private:
  bool is_slow() const;
  void count_effort(const Work& work, platform::Duration took);
  void roll_back(std::uint32_t member, std::uint64_t version);
  void mark_crowds(std::span<std::byte> particles);
  void send_out_released();
  void place_anew(QueueKey queue, ByteView particles);
  void dispatch(std::uint32_t member, Bins::Bin& bin, std::optional<field::BrickIndex> from);
  void send_home(NodeId home, exchange::Topic topic, ByteView items);

  Surroundings around_;
  std::shared_ptr<const Kit> kit_;
  NodeId self_;
  std::shared_ptr<const membership::View> view_;
  ledger::Ledger ledger_;
  placement::Placement placement_;
  std::unique_ptr<supply::JobSupply> wind_;
  Scheduler scheduler_;
  std::vector<std::unique_ptr<Workbench>> idle_benches_;
  std::map<std::uint32_t, std::uint64_t> rolled_back_at_;  // by member
  job::Counts counts_;
  job::Effort effort_;
  std::uint32_t furthest_window_ = 0;
  platform::Instant next_release_{}, next_shedding_{};
  std::optional<Error> failure_;

  // Where each member was last stepped. A particle spends part of its time between nodes, so a node
  // goes on reporting it for a moment, lest its home take it for lost.
  struct Sighting {
    std::uint32_t window;
    platform::Instant at;
  };
  std::map<std::uint32_t, Sighting> sightings_;
};

}  // namespace tidewright::traversal
