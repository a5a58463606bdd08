// Who read a job's slabs before a cut or a view gave them to others. Those nodes have read several snapshots
// ahead, and keep those that stragglers need, so they are asked first for what they have.
#pragma once

#include <deque>

#include "platform/clock.hpp"
#include "supply/readers.hpp"

namespace tidewright::supply {

class FormerReaders {
 public:
  // It refers to the job.
  explicit FormerReaders(const job::Job& job, const job::Sector& sector = job::whole_cluster)
      : job_(job), readers_(job, sector) {}

  // Call it whenever either may have changed.
  void note(const membership::View& view, const Spans& spans, platform::Instant now);
  void clear() { members_.clear(); }
  // Of the nodes that may have read the slab and that pass the filter, the first after `skipped` others.
  // no_node if there is none.
  NodeId of(field::SlabKey slab, std::size_t skipped, const placement::NodeFilter& counts,
            platform::Instant now);

 private:
  // Snapshots are multiplied by the job's direction.
  struct Era {
    job::Ownership owners;
    std::vector<NodeId> away;  // those of its seats that were not present, in order
    platform::Instant ended_at;
    std::optional<std::int64_t> horizon;  // nothing was read beyond it, as this node guesses
  };
  struct Member {
    std::deque<Era> eras;                  // the last has not ended
    std::size_t settled = 0;               // so many have horizons, which never fall
    std::optional<std::int64_t> furthest;  // that was asked for
  };

  const job::Job& job_;
  Readers readers_;
  std::vector<Member> members_;  // none until the first note
};

}  // namespace tidewright::supply
