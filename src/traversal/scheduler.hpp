// The particles that this node is to step, and which of them it steps next: the oldest whose bricks are here.
// It gets those bricks early. Where they come from files, it runs ahead of its neighbours only as far as the
// field memory allows.
#pragma once

#include <deque>

#include "exchange/exchange.hpp"
#include "job/bricks.hpp"
#include "traversal/brick_set.hpp"
#include "traversal/costs.hpp"
#include "traversal/horizon.hpp"
#include "traversal/sweep.hpp"
#include "traversal/work.hpp"

namespace tidewright::traversal {

// All that it is given must outlive it.
class Scheduler {
 public:
  Scheduler(const Kit& kit, supply::JobSupply& supply, const exchange::Exchange& exchange, Costs& costs,
            bool shares_core, unsigned threads);

  Queues& queues() { return queues_; }
  const Queues& queues() const { return queues_; }
  // A member is stepped only within its limit.
  void set_leg_limits(job::LegLimits limits) {
    leg_limits_ = std::move(limits);
    surveyed_changes_.reset();
  }
  void set_nodes(std::size_t nodes) { nodes_ = nodes; }
  void set_sector(job::Sector sector) { supply_.set_sector(sector); }
  void set_spans(supply::Spans spans, std::span<const NodeId> passed_over) {
    supply_.set_spans(std::move(spans), passed_over);
  }
  // Where the members were at the last cut.
  void set_starting_line(job::Frontier frontier) { starting_line_ = std::move(frontier); }

  // Finds what can be stepped, and asks for bricks. Where queues are many, one survey serves several tasks.
  void survey(platform::Instant now);
  // These follow a survey. The visits are as Work wants them, and take about `task_ns_min` or more.
  std::vector<Work::Visit> take_visits(double task_ns_min, double visit_ns_max);
  // For another node: about that much of the backlog, from the queue that has most of it. Nothing, if a visit
  // to that queue is less than `work_ns_min`.
  std::optional<Work::Visit> take_spare(double wanted_ns, double work_ns_min);
  // After an error the particles go back to their queues.
  void finish(Work& work, platform::Duration took);

  // Of one visit to all that there is room to step. With wind from files it is as in horizon.hpp, and longer
  // on a node that is less available.
  double backlog_ns() const { return kit_.from_files() ? due_ns_ : backlog_ns_; }
  double left_ns() const { return left_ns_; }  // to take what there is room to step to the end of the run
  void add_backlog(double ns) { backlog_ns_ += ns; }
  void set_availability(double share) { availability_ = share; }  // as in node::Availability
  const Horizon& horizon() const { return horizon_; }
  // A brick that it could do without.
  bool may_load_more() const { return may_load_twice() || has_room(); }
  // The bricks that this node makes take time from other nodes.
  bool generates_on_shared_core() const { return shares_core_ && !kit_.from_files(); }
  // Particles hop only between stages: see sweep.hpp.
  bool sweeps() const {
    return shares_core_ && stage_windows_ > 0 && job::has_dear_hops(exchange_.routes().nodes());
  }
  bool are_in_one_stage(std::uint32_t window, std::uint32_t other) const {
    return sweeps() && window / stage_windows_ == other / stage_windows_;
  }
  // Some queue waits for something that may end with no event on this node.
  bool is_holding_back() const { return holding_back_; }
  bool waits_for_homes() const;
  job::Use wait() const { return wait_; }  // of the oldest queue that cannot be stepped
  // Particles that must be stepped here are free to be, and have not been yet.
  bool owes_own_steps() const;
  const job::LegLimits& leg_limits() const { return leg_limits_; }
  bool is_empty() const { return queues_.empty() && being_stepped_.empty(); }

  // By member, of the particles that wait or are being stepped.
  std::map<std::uint32_t, std::uint32_t> oldest_windows() const;
  // The same without a few stragglers, as of the last survey. Other nodes keep within a lead of these.
  const std::map<std::uint32_t, std::uint32_t>& rear_windows() const { return own_rear_; }
  const std::multimap<QueueKey, std::size_t>& being_stepped() const { return being_stepped_; }  // particles
  // Tells this job's members from others' in exchange::Load.
  std::uint32_t tag_of(std::uint32_t member) const {
    return (static_cast<std::uint32_t>(kit_.id) + member * 0x9e3779b9U) | 1;
  }

 private:
  std::array<field::BrickKey, 2> bricks_of(QueueKey key) const;
  bool needs_survey(platform::Instant now);
  void advance_frontier();
  void find_rear();
  void weigh_backlog(platform::Instant now);
  double weight(QueueKey key) const;  // of a visit, in the backlog
  bool has_room() const;
  std::uint32_t lead_max() const;
  std::size_t live_wind_bytes() const;  // from files
  // To make a brick twice costs nothing on an idle core, whereas to fetch it twice would cost the source.
  bool may_load_twice() const { return !kit_.from_files() && !shares_core_; }
  bool is_within_limit(QueueKey key) const;
  bool admit(QueueKey key, bool even_without_room);
  bool hold(QueueKey key, Queue& queue);
  bool fetch_early(field::BrickKey brick, std::uint32_t windows_ahead);
  void read_ahead(QueueKey key);
  void read_ahead_for_strays(const Work& work);
  float progress_at(std::uint32_t member, std::uint32_t window) const;
  std::optional<std::uint32_t> passed_over_member() const;
  double work_ns(Queues::Map::const_iterator queue) const;

  const Kit& kit_;
  supply::JobSupply& supply_;
  const exchange::Exchange& exchange_;
  Costs& costs_;
  const bool shares_core_;
  const unsigned threads_;
  const std::uint32_t stage_windows_ = stage_windows(kit_);
  Sweep sweep_{kit_.bricks};
  Queues queues_;
  std::multimap<QueueKey, std::size_t> being_stepped_;
  job::LegLimits leg_limits_;
  job::Frontier starting_line_;
  // By member: the oldest window here or on a node that was heard from just now.
  std::map<std::uint32_t, std::uint32_t> frontier_;
  BrickSet live_{kit_.job->timeline.dt < 0};  // asked for, and not behind the frontier
  std::deque<supply::Lease> fetching_;        // ahead of their particles
  std::uint32_t windows_ahead_, starved_in_ = 0;
  std::map<std::uint32_t, std::uint32_t> surveyed_oldest_, own_rear_, furthest_rear_;
  std::size_t nodes_ = 1;
  std::map<std::uint32_t, std::uint32_t> rear_;  // like `frontier_`, but without the stragglers that are here
  std::vector<QueueKey> candidates_;             // the next is last
  QueueKey last_held_;                           // no later queue has a lease
  std::size_t tasks_until_survey_ = 0;
  std::optional<std::pair<std::uint64_t, std::uint64_t>> surveyed_changes_;
  platform::Instant surveyed_at_{};
  std::optional<QueueKey> unfinished_;  // its bricks are still in the processor's cache
  std::vector<bool> strayed_from_;      // by brick: steps there reach too far to linger in its halo
  double backlog_ns_ = 0, left_ns_ = 0;
  Horizon horizon_{kit_.windows.count()};
  double due_ns_ = 0, availability_ = 1;
  platform::Instant weighed_at_{};
  bool holding_back_ = false;
  job::Use wait_ = job::Use::waiting_for_particles;
};

}  // namespace tidewright::traversal
