// Chooses which of one job's waiting particles a node steps next.
//
// The oldest window comes first, and in it the longest queue, because a brick costs the same to bring
// into the processor's cache for ten particles as for a thousand. Work ahead of the frontier waits if
// its bricks would crowd out those that the frontier still needs.
#pragma once

#include <set>

#include "exchange/exchange.hpp"
#include "job/activity.hpp"
#include "traversal/work.hpp"

namespace tidewright::traversal {

class Scheduler {
 public:
  Scheduler(const Kit& kit, supply::JobSupply& wind, const exchange::Exchange& exchange);

  void add(QueueKey key, ByteView particles) { queues_.add(key, particles); }
  void adopt(QueueKey key, Bytes particles) { queues_.adopt(key, std::move(particles)); }
  // With this many nodes, a node's share of so many windows fits in its memory.
  void set_nodes(std::size_t nodes) {
    const std::size_t share = divide_up(std::size_t{kit_.bricks.count()} * kit_.job->teams(), nodes);
    lead_max_ = std::max<std::size_t>(wind_.bricks_max() / share, 2) - 2;
  }
  void drop(std::uint32_t member) { queues_.drop(member); }
  // Finds what can be stepped now. What follows speaks of the last survey.
  void survey();
  // A task's worth of visits, or none. They count as held here until `finish`.
  std::vector<Work::Visit> take_visits(double task_ns_min, double visit_ns_max);
  // Up to half of the queue that would take longest, to be placed anew. Survey again afterwards.
  Work::Visit take_excess();
  // All that waits, likewise.
  std::vector<Work::Visit> take_all();
  // Learns what the visits cost, or puts them back if they are to be made again.
  void finish(Work& work, platform::Duration took);

  // What one particle's visit to the brick takes; or to the average brick, if this node has not been there.
  double visit_ns(field::BrickIndex brick) const {
    return brick_ns_[brick] > 0 ? brick_ns_[brick] : typical_ns_;
  }
  float measured_visit_ns(field::BrickIndex brick) const { return brick_ns_[brick]; }
  void hear_visit_ns(field::BrickIndex brick, float ns) {
    if (ns > 2 * visit_ns(brick) && ns < 1e12F) brick_ns_[brick] = ns;
  }
  // A geometric mean, which a few costly particles hardly move.
  double typical_visit_ns() const { return typical_ns_; }
  double backlog_ns() const { return backlog_ns_; }  // also counts what was added since
  void add_backlog(double ns) { backlog_ns_ += ns; }
  // Some particles wait for the frontier or for the files, which may move without an event here.
  bool is_holding_back() const { return holding_back_; }
  std::size_t waiting_bytes() const { return queues_.bytes(); }

  // For each member, the oldest window of what waits or is being stepped here.
  std::map<std::uint32_t, std::uint32_t> oldest_windows() const;
  std::uint32_t tag_of(std::uint32_t member) const {
    return static_cast<std::uint32_t>(kit_.id + 2 * member) | 1;
  }

 private:
  bool prepare(QueueKey key, Queue& queue);
  void read_ahead(QueueKey key);

  const Kit& kit_;
  supply::JobSupply& wind_;
  const exchange::Exchange& exchange_;
  Queues queues_;
  std::map<std::uint32_t, std::uint32_t> frontier_;  // a window for each member
  std::multiset<QueueKey> being_stepped_;
  std::vector<Queues::Map::iterator> candidates_;
  std::optional<QueueKey> unfinished_;  // the last visit took only part of it, and its bricks are warm
  std::vector<float> brick_ns_;
  std::vector<bool> strayed_from_;  // by brick: a step has read beyond its halo, so none can be spared
  double typical_ns_ = 1000, particles_timed_ = 0;
  std::size_t lead_max_ = 0;
  double backlog_ns_ = 0;
  bool holding_back_ = false;
};

}  // namespace tidewright::traversal
