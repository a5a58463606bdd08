// Judges "done" by the bytes that the drives would keep through a power loss, and not by any claim.
//
// A disk can be destroyed just after its node last spoke, and no protocol can know. So when a
// coordinator records a job as done, there must have been one instant in that coordinator's own tenure
// at which every chunk was durable on two drives. A power loss or a crash takes nothing that was
// durable, so it excuses nothing. A copy that is damaged under a running process still counts until
// that process ends, since only reading it again would tell.
#pragma once

#include <set>

#include "sim/cluster/cluster.hpp"
#include "store/chunk.hpp"

namespace tidewright::sim {

class Durability {
 public:
  // The least that any chunk of a job has.
  struct Cover {
    std::size_t drives = 0, hosts = 0, zones = 0;

    void raise_to(const Cover& other);
    void lower_to(const Cover& other);
  };

  explicit Durability(const Cluster& cluster)
      : cluster_(cluster), unnoticed_(cluster.size()), seeds_held_(cluster.size()) {}

  void track(JobId id, const job::Job& outline);
  void on_new_coordinator();
  // All harm to what is on a node's drive, other than a power loss, must be done through this.
  void damage(std::size_t index, const std::function<void(Drive&)>& harm);
  // Just after a node's process has ended.
  void on_death(std::size_t index);

  // By the rule above.
  Cover best_cover(JobId id);
  // Of the first `legs`, at this instant and with no excuses.
  Cover cover(JobId id, std::uint32_t legs = ~0U) const;
  std::size_t copies_wanted(JobId id) const { return jobs_.at(id).copies; }
  // Of its deed and the pieces of its seeds: the fewest drives on which any is durable, now and at its best.
  // By the rule above, though in any coordinator's tenure.
  std::size_t input_copies(JobId id) const;
  Cover best_input_cover(JobId id);
  std::set<store::ChunkKey> inputs_of(JobId id) const;
  std::set<store::ChunkKey> results_of(JobId id) const;
  // Once for each drive on which it is durable, or was destroyed under the running process.
  std::multiset<store::ChunkKey> copies_as_far_as_known() const;
  std::set<store::ChunkKey> all_on(std::size_t index) const;  // chunks, and a key for each deed
  // Seeds are input, which nothing can compute again. So a piece that none of these nodes has any more is put
  // back on the first, as from a back-up. Not one that a node removed by itself.
  // Returns whether there was any.
  bool put_seeds_back(const std::vector<std::size_t>& nodes, const std::vector<JobId>& deleted);
  bool any_damage() const { return any_damage_; }
  bool is_harmed_unnoticed(std::size_t index) const { return harmed_unnoticed_.contains(index); }
  enum class Kept { durably, once_synced };
  std::set<store::ChunkKey> chunks_on(std::size_t index, Kept kept = Kept::durably) const;

 private:
  struct Job {
    std::uint32_t shards = 0, legs = 0, copies = 0, seed_pieces = 0;
    Cover best;
  };
  using Shelves = std::vector<std::set<store::ChunkKey>>;  // by node

  // Of a deed. One may be destroyed before the other is written.
  enum class Page { definition, record };
  using Pages = std::set<std::pair<JobId, Page>>;

  void take_stock();
  Pages pages_on(std::size_t index, Kept kept) const;
  std::set<store::ChunkKey> deeds_on(std::size_t index, Kept kept,
                                     Pages pages = {}) const;  // if it had these too
  // With the pages that were destroyed under the running process.
  std::set<store::ChunkKey> deeds_as_far_as_known(std::size_t index) const;
  void each_chunk(std::size_t index, Kept kept,
                  const std::function<void(const store::ChunkHeader&, ByteView)>& visit) const;
  Cover cover_of(JobId id, const Shelves& shelves, std::uint32_t legs) const;
  Cover cover_of(store::ChunkKey key, const Shelves& shelves) const;

  const Cluster& cluster_;
  std::map<JobId, Job> jobs_;
  std::map<store::ChunkKey, Bytes> seeds_;           // all that were ever seen
  std::map<store::ChunkKey, Cover> best_of_inputs_;  // that each deed and piece of seeds has had at once
  bool any_damage_ = false;
  std::map<std::size_t, Pages> harmed_unnoticed_;  // drives, under the running process; and what they lost
  Shelves unnoticed_;                              // destroyed under the running process
  Shelves seeds_held_;                             // durably, when stock was last taken, and not harmed since
  std::set<store::ChunkKey> seeds_removed_;        // by a node
};

}  // namespace tidewright::sim
