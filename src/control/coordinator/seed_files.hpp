// Who holds each piece of each job's seeds. Seeds cannot be computed again, so they get more copies than
// results do.
#pragma once

#include "control/coordinator/homes.hpp"
#include "control/coordinator/safety.hpp"

namespace tidewright::control {

class SeedFiles {
 public:
  explicit SeedFiles(const Sites& sites) : sites_(sites) {}

  // Returns false if these are no seeds.
  bool report(NodeId node, store::ShardKey key, std::span<const store::Holding> holdings, Duration now);
  void forget(NodeId node);

  std::uint32_t needed(const job::Job& outline) const;  // copies
  // These three are for a job that is about to be acknowledged. It must have the copies that it needs, on
  // living nodes that stay. The further ones are awaited only while some are being made, since a node that is
  // to take one may be paused or cut off.
  bool confirm_copies(JobId id, const job::Job& outline, const Census& census);
  bool awaits_copies(JobId id, const job::Job& outline, const Census& census);
  bool is_advancing(JobId id, const Census& census) const;
  // The fewest copies that a piece had when they were last counted, if that was not safe.
  std::optional<std::uint32_t> shortfall(JobId id, const job::Job& outline, Duration now) const;
  // For a job that is about to be taken. False unless a living node has each piece, and will go on having it.
  bool claim(JobId id, const job::Job& outline, const Census& census);
  std::vector<NodeId> living_holders(JobId id, const membership::View& view) const;
  Locations locate(JobId id, std::uint32_t first_piece, std::uint32_t end_piece, const Census& census) const;
  std::uint64_t holder_changes(JobId id) const {
    return files_.contains(id) ? files_.at(id).holder_changes : 0;
  }
  // Whether a node that drains has a piece that lacks copies on those that stay.
  bool relies_on_leavers(JobId id, const job::Job& outline, const Census& census) const;

  // The living holders of each piece that the shard needs. Nothing, if one has none.
  std::optional<ledger::SeedHolders> holders(JobId id, const job::Job& outline, std::uint32_t shard,
                                             const Census& census);
  // Whether that has lately been so.
  bool has_lacked(JobId id, Duration now) const;

  // Once a pulse, for each job that is not deleted.
  void recount(JobId id, const Census& census);
  // Likewise. One that `can_wait` gets no copies for now.
  void spread(JobId id, const job::Job& outline, bool can_wait, const Census& census, OrdersByNode& orders);
  // Likewise. Has the pieces that no living node has taken from the vault, if there is one.
  void recall(JobId id, const job::Job& outline, const Census& census, OrdersByNode& orders);
  // Its client has given up.
  void abandon(JobId id);
  // Once a pulse: has uploads removed that no job came of.
  void sweep(const std::function<bool(JobId)>& is_known, const Census& census, OrdersByNode& orders);

 private:
  struct Copy {
    NodeId node = no_node;
    bool synced = false;
  };
  using Piece = std::vector<Copy>;
  struct File {
    std::map<std::uint32_t, Piece> pieces;
    std::map<NodeId, std::uint32_t> held;  // how many of them
    std::uint64_t holder_changes = 0;
    Duration grown_at{};
    std::optional<Duration> awaited_since;
    bool is_awaited = false, is_abandoned = false;
    Duration due{};             // for the next orders
    std::uint32_t rounds = 0;   // of orders, since a copy was last made
    std::uint32_t next = 0;     // the piece with which the next round begins
    std::uint32_t awaited = 0;  // the pieces before this are no longer waited for
    // Of the pieces, in the last count of them all, and so far in this one.
    Safety least{store::copies_max, true}, least_so_far = least;
    std::uint32_t next_counted = 0;
    std::uint64_t changes = 0;
    std::array<std::uint64_t, 3> counted_as_of{};  // the view's version, the sites' changes and those
  };

  static std::vector<NodeId> living(const Piece& piece, const membership::View& view);
  static std::vector<NodeId> counted(const Piece& piece, const membership::View& view,
                                     Counted on = &membership::View::stays);
  Safety safety_of(const Piece& piece, const Census& census, Counted on = &membership::View::stays) const;
  // The nodes that should get the piece yet, with those of etcd's `members` that lack it.
  std::vector<NodeId> targets(const File& file, const Piece& piece, std::uint32_t copies,
                              std::span<const NodeId> members, const Census& census) const;
  bool has_all(JobId id, const job::Job& outline, const std::function<bool(const Piece&)>& will_do) const;

  const Sites& sites_;
  std::map<JobId, File> files_;
  std::map<JobId, Duration> lacked_at_, recalled_at_;
};

}  // namespace tidewright::control
