// A node's side of placement, for one job: which node steps a batch of particles. Any answer gives the same
// bits. journal/blocks-follow-the-work.md has the numbers.
//
// A new cut moves every particle to its brick's owner, once. Between cuts a particle that enters another's
// brick hops only if that is cheaper than fetching the wind, and the owner is not far busier. A node with
// a short backlog steals in its pool.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <random>

#include "exchange/exchange.hpp"
#include "placement/blocks.hpp"
#include "placement/pools.hpp"

namespace tidewright::placement {

// The job, the exchange and the random numbers must outlive it.
class Router {
 public:
  // Particles whose next steps begin in one brick and window.
  struct Batch {
    std::uint32_t member = 0, window = 0;
    field::BrickIndex brick = 0;
    std::size_t particles = 0;
    double work_us = 0;  // of their next visit
  };
  // How things stand on this node.
  struct Here {
    double backlog_us = 0;  // for each thread
    bool has_room = true;   // for one more brick
  };
  struct Part {
    NodeId node = no_node;
    std::size_t particles = 0;
  };

  // `load_us` is what it costs a node to get a brick.
  Router(const job::Job& job, const exchange::Exchange& exchange, std::mt19937_64& random, double load_us);

  void set_view(std::shared_ptr<const membership::View> view, NodeId self);
  void set_load_us(double load_us) { load_us_ = load_us; }
  void set_pools(const std::vector<std::uint32_t>& joined, job::Sector sector);  // as Pools takes them
  const Pools& pools() const { return pools_; }
  std::uint32_t own_pool() const { return pools_.of_node(self_); }
  // It takes the place of its pool's last one.
  void set_cut(job::Cut cut);
  // Of the cut that has the member, or 0.
  std::uint32_t cut_version(std::uint32_t member) const;
  bool has_blocks(std::uint32_t member) const { return cuts_.contains(member); }
  std::map<std::uint32_t, job::Ownership> ownerships() const;  // by member

  // Whether the member has blocks, and this node is to step none of them.
  bool is_left_out(std::uint32_t member) const;

  // Divides a batch among its brick's owners. The answer lasts until the next call.
  // `is_displaced` if it was waiting here when the cut came.
  std::span<const Part> deal(const Batch& batch, bool is_displaced = false);
  // For a batch that has just been stepped here.
  NodeId choose(const Batch& batch, const Here& here);
  // Other nodes have sent these.
  void note_arrival(const Batch& batch);
  // A node with work to spare, if this one has much less. Backlogs are for each thread.
  NodeId find_victim(double backlog_us, unsigned threads);
  // How much of this node's backlog a thief should get.
  double spare_us(double backlog_us, double thiefs_us, unsigned threads) const;

  // Loads since its pool's cut, of bricks outside this node's block.
  double strays() const { return strays_; }
  double load_us() const { return load_us_; }

 private:
  bool may_steal() const { return view_->present(self_) && !is_passed_over_; }
  // The work that this node has lately had for a brick.
  struct Stream {
    std::uint32_t window = 0;
    double work_us = 0, work_before_us = 0;  // in that window, and in the one before
    bool kept = false, kept_before = false;
  };

  // The member must have blocks.
  const job::Cut::Tree& tree_of(std::uint32_t member) const { return cuts_.at(member)->trees.at(member); }
  bool can_step(NodeId node) const;
  bool is_shed(const Batch& batch) const {
    return std::ranges::binary_search(tree_of(batch.member).shed, batch.brick);
  }
  bool is_unforeseen_crowd(const Batch& batch) const;
  Stream& count(const Batch& batch);
  std::span<const Share> owners_of(const Batch& batch);
  NodeId stand_in_for(NodeId lost, std::uint32_t member);
  NodeId draw(std::span<const Share> owners);
  exchange::Exchange::Backlog backlog_of(NodeId node) const;
  double round_us() const;
  bool can_spare(double victims_us, double thiefs_us, unsigned threads) const;

  const job::Job& job_;
  const exchange::Exchange& exchange_;
  std::mt19937_64& random_;
  double load_us_;
  std::shared_ptr<const membership::View> view_;
  NodeId self_ = no_node;
  Pools pools_;
  std::vector<std::uint32_t> joined_;
  job::Sector sector_;
  std::map<std::uint32_t, std::shared_ptr<const job::Cut>> cuts_;  // by member
  bool is_passed_over_ = false;
  boost::unordered_flat_map<std::uint64_t, Stream> streams_;  // by member and brick
  double strays_ = 0;
  std::vector<Share> owners_;
  std::vector<Part> parts_;
};

}  // namespace tidewright::placement
