// Who holds which legs of one job, as inventories have reported, and how well the living cover it.
// The work is in proportion to what changes, not to the size of the job.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <set>

#include "control/coordinator/sparse.hpp"
#include "control/status.hpp"

namespace tidewright::control {

class Catalog {
 public:
  // A run of legs with the same living holders, who may be none.
  struct Stretch {
    std::uint32_t first_leg = 0, end_leg = 0;
    std::vector<NodeId> holders;
    std::uint32_t copies = 0;     // as store::count_copies() has it of the synced, but 1 for any holder
    std::vector<NodeId> keepers;  // the holders that have it synced, and are not draining
    std::uint32_t lasting = 0;    // the copies that those count for
  };
  // Each `first_` is the number of legs if there is no such leg.
  struct Cover {
    std::uint32_t first_missing = 0;  // with no copy
    std::uint32_t first_single = 0;   // with exactly one
    std::uint32_t first_double = 0;   // with exactly two
    std::uint32_t first_thin = 0;
    std::uint32_t legs_traced = 0;
    std::uint32_t legs_short = 0;  // of those, with fewer copies than are wanted
    std::uint32_t reached = 0;     // the end of the furthest leg that has a copy
    store::Tally tally;            // up to there
  };
  // How many shards have a leg with no copy, with fewer than two, and with fewer than three.
  using Shortfall = std::array<std::uint32_t, 3>;

  // Sums of all the shards' covers, so that a client's question costs no walk over them.
  struct Totals {
    struct Reach {
      std::uint64_t shards = 0, finished = 0;
    };
    std::uint64_t legs_traced = 0, legs_short = 0, steps = 0, bytes = 0;
    __uint128_t digest = 0;
    job::Endings endings{};
    std::map<std::uint32_t, Reach> by_reached;
    std::map<std::uint32_t, std::uint32_t> shards_by_legs_stored;  // twice, from the first leg on
  };

  // The job asks for `wanted` copies.
  Catalog(std::uint32_t shards, std::uint32_t legs, std::uint32_t wanted = 2);

  // All that `node` now holds of `shard`.
  void replace(NodeId node, std::uint32_t shard, std::span<const store::Holding> holdings);
  void forget(NodeId node);
  void on_standing_change(NodeId node);
  void on_hosts_change();
  // The job has been done. From now on a copy that another contradicts is neither counted nor located.
  void set_done();
  // What outcomes() were when it was done. They say which of two runs is the true one.
  void confirm(ByteView outcomes);
  // Brings cover(), shortfall() and totals() up to date. Returns whether there was anything to do.
  bool refresh(const membership::View& view, store::Spread spread);

  const Cover& cover(std::uint32_t shard) const { return shards_[shard].cover; }
  const Shortfall& shortfall() const { return shortfall_; }
  bool has_single_copies() const { return shards_with_single_ > 0; }
  std::uint32_t wanted() const { return wanted_; }
  // It has two copies, but fewer than are wanted on nodes that stay.
  bool is_thin(const Stretch& stretch) const { return stretch.copies >= 2 && stretch.lasting < wanted_; }
  bool has_thin_legs() const { return shards_with_thin_ > 0; }
  // The shards of which these draining nodes hold a leg that has too few copies elsewhere.
  std::size_t count_relying_on(const std::set<NodeId>& nodes, const membership::View& view,
                               store::Spread spread) const;
  // Whether every leg would have its copies, if they had to lie so far apart. It walks all the shards.
  bool is_spread(const membership::View& view, store::Spread spread) const;
  const Totals& totals() const { return totals_; }
  const HighWaterMark& mark() const { return mark_; }  // of all that refresh() has seen before it was done
  job::Digest digest_before(std::uint32_t end_shard) const;  // it walks only the other shards
  // Together they make up the whole run.
  std::vector<Stretch> stretches(std::uint32_t shard, const membership::View& view,
                                 store::Spread spread) const;
  std::uint32_t reach_of(NodeId node, std::uint32_t shard) const;
  bool has_holdings(NodeId node) const { return shards_of_.contains(node); }
  // Whether it has a copy that does not count, and yet may be the true one.
  bool has_disputed_copy(NodeId node) const;
  std::vector<NodeId> holders() const;  // living or not
  std::uint64_t holder_changes() const { return holder_changes_; }
  bool is_empty() const { return shards_of_.empty(); }
  Locations locate(std::uint32_t first_shard, std::uint32_t end_shard, const membership::View& view) const;

  // Once no leg is missing: its store::Outcomes, encoded.
  Bytes outcomes() const;
  bool is_done() const { return done_; }
  bool is_confirmed() const { return !confirmed_.empty(); }
  // What a done job's shard must come to if it is traced again. Nothing if that cannot be told.
  std::optional<std::uint64_t> outcome(std::uint32_t shard) const;
  // Whether that node's copy of the leg is known to lead to it.
  bool is_proven(NodeId node, std::uint32_t shard, std::uint32_t leg) const;

  // Of a done job: a copy that stops short may be left from a run that differed, and only a copy that
  // begins just where it ends can tell. Gives each once, as far as a true copy overlaps it.
  struct Leftover {
    std::uint32_t shard = 0, first_leg = 0, end_leg = 0;
    NodeId node = no_node, source = no_node;
  };
  std::vector<Leftover> take_leftovers(const membership::View& view);
  void compare_again(std::uint32_t shard);

  // A shard and a leg for which two nodes, living or not, have given different tallies.
  std::optional<std::pair<std::uint32_t, std::uint32_t>> conflict() const { return conflict_; }

 private:
  struct Copy {
    NodeId node;
    std::uint32_t first_leg, end_leg;
    bool synced, is_contradicted;  // the latter by one that is not known to be false
    std::optional<bool> is_true;   // whether it leads to what was confirmed, if that can be told
    store::Tally tally;
    std::uint64_t before;
  };
  struct Shard {
    std::vector<Copy> copies;
    Cover cover;
    std::uint32_t most_stored = 0;  // its longest prefix with two copies
    bool stale = false;
  };
  // Of a shard's copies that count, as a walk over its legs meets them. Damage may leave thousands.
  struct Sweep {
    std::vector<const Copy*> ahead, met;  // the former with the nearest last
  };
  // Makes `stretch` the one that begins at its end. It allocates nothing once the lists have room.
  void advance(Stretch& stretch, Sweep& sweep, std::uint32_t shard, const membership::View& view,
               store::Spread spread) const;
  bool counts(const Copy& copy, const membership::View& view) const;
  static bool contradicts(std::uint32_t shard, const Copy& one, const Copy& other);
  void find_contradictions(std::uint32_t shard, NodeId reporter);
  void judge(std::uint32_t shard);
  void touch(std::uint32_t shard);
  void count(const Cover& cover, int sign);

  std::uint32_t legs_, wanted_;
  Sparse<Shard> shards_;
  std::map<NodeId, boost::unordered_flat_set<std::uint32_t>> shards_of_;
  std::set<std::pair<std::uint32_t, NodeId>> compared_;  // shards, and nodes whose leftovers have been given
  std::vector<std::uint32_t> stale_;
  std::set<std::uint32_t> uneven_;  // shards that may have leftovers
  Shortfall shortfall_;
  Totals totals_;
  HighWaterMark mark_;
  std::uint32_t shards_with_single_ = 0, shards_with_thin_ = 0;
  std::uint64_t holder_changes_ = 0;
  bool done_ = false;
  store::Outcomes confirmed_;
  std::optional<std::pair<std::uint32_t, std::uint32_t>> conflict_;
};

}  // namespace tidewright::control
