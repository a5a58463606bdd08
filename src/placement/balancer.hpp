// The coordinator's side of placement, for one pool of a job: it learns where the work is and how fast each
// node is, and cuts anew when that would save more than moving the particles costs. There is no barrier. A
// node takes up a cut whenever it hears of it.
#pragma once

#include "placement/members.hpp"
#include "placement/pools.hpp"

namespace tidewright::placement {

class Balancer {
 public:
  explicit Balancer(const job::Plan& plan) : plan_(plan) {}

  void set_pool(Pool pool);
  // Of the pool's members alone. A node from outside the pool may have some, but is given none.
  void report(NodeId node, job::Workload workload) { nodes_[node].workload = std::move(workload); }
  // An earlier coordinator has made a later cut.
  void outdate() { is_outdated_ = true; }
  void forget(NodeId node) { nodes_.erase(node); }

  // Whether some member has work and no blocks, and the nodes have said enough to cut it.
  bool owes_first_cut(const membership::View& view) const;
  // Call it once for each survey of the nodes, and when a first cut is owed. Returns why it cut, if it did,
  // and that cut has `version`. With `only_present`, slow nodes lose their blocks whatever that costs.
  const char* review(const membership::View& view, std::uint32_t version, bool only_present = false);

  const job::Cut& cut() const { return cut_; }
  // The particles that the cut moved have arrived, or should have.
  bool has_settled() const { return has_settled_; }
  // Of all its members, in seconds of the threads that have them.
  double work_left_s(const membership::View& view) const;

 private:
  struct Node {
    job::Workload workload;
    double speed = 1;  // of one thread, against the mean
    std::uint32_t timings = 0;
    double lag = 0;  // how much longer than the mean it will need, as a part of the mean
  };
  // In seconds of a mean thread.
  struct Demand {
    std::map<std::uint32_t, std::vector<WeightedBrick>> bricks;  // by member
    std::map<std::uint32_t, MemberDemand> members;
    std::map<NodeId, double> by_node;
  };
  struct Totals {
    double left_s = 0, spent_s = 0, particles = 0, steps = 0, hops = 0;
    double timed_s = 0;  // of `spent_s`, on nodes that report their steps
  };

  std::map<std::uint32_t, Totals> totals(const membership::View& view) const;
  void learn_speeds(const membership::View& view);
  std::vector<Share> shares(const membership::View& view) const;
  bool lacks_a_member(const membership::View& view) const;
  bool everyone_has_cut(const membership::View& view) const;
  bool have_only_slowed(const membership::View& view, std::span<const Share> shares) const;
  bool is_settled(const membership::View& view) const;
  Demand demand(const membership::View& view) const;
  static double mean_left_s(std::span<const Share> shares, const Demand& wanted);
  void learn_lags(const membership::View& view, double mean_s, const Demand& wanted);
  const char* reason_to_cut(const membership::View& view, std::span<const Share> shares,
                            const Demand& wanted) const;
  // Each makes the cut's trees anew if there is reason to, and returns the reason. `reason` may be one
  // already.
  const char* bisect(const membership::View& view, std::span<const Share> shares, const char* reason);
  const char* shed(const membership::View& view, std::span<const Share> shares, const char* reason);

  job::Plan plan_;
  Pool pool_;
  std::map<NodeId, Node> nodes_;
  job::Cut cut_;
  std::vector<NodeId> cut_among_;
  std::map<std::uint32_t, double> given_;  // to each member by the cut, in mean threads
  std::uint32_t reviews_since_cut_ = 0, reviews_uncut_ = 0, reviews_since_move_ = 0;
  double excess_ = 0;  // of the busiest node over what a new cut would give it, lately
  bool has_settled_ = false, is_outdated_ = false;
};

}  // namespace tidewright::placement
