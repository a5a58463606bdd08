// A node's store: the chunks on its disk, and the copies that it sends to others. It speaks on
// Channel::store, where it also serves readers. docs/storage.md describes the formats.
#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "membership/view.hpp"
#include "platform/platform.hpp"
#include "store/disk_list.hpp"
#include "store/drain_notes.hpp"
#include "store/holding.hpp"
#include "store/keeper.hpp"
#include "store/paper.hpp"

namespace tidewright::store {

// Of which jobs' results or seeds a disk may hold more than its inventory says: in files that are gone, cut
// short or unreadable.
struct Unseen {
  static constexpr std::size_t ids_max = 64;
  std::vector<JobId> ids;
  bool is_any = false;  // they are too many, or it cannot tell

  bool includes(JobId id) const { return is_any || std::ranges::count(ids, id) > 0; }
  bool operator==(const Unseen&) const = default;
  void serialize(auto& archive) { archive(ids, is_any); }
};

struct DiskHealth {
  std::uint64_t free_bytes = 0;
  std::uint64_t held_bytes = 0;
  // Until the files found at start have been read, the inventory lacks some of what is there.
  bool checked = false;
  std::string fault;                // why it takes no chunks just now; empty if it does. It clears by itself.
  std::uint64_t reserve_bytes = 0;  // of those that are free; chunks never take them
  platform::Disk::Volume volume;
  Drains unheeded;                   // its notes that are later than the view
  bool noting = false;               // a drain that the view has is on its way to the disk
  std::uint64_t services_noted = 0;  // the sum_of_serials() of the last view whose drains are all synced
  Unseen unseen;
  ListState list;

  bool operator==(const DiskHealth&) const = default;
  void serialize(auto& archive) {
    archive(free_bytes, held_bytes, checked, fault, reserve_bytes, volume.id, volume.cache_bytes, unheeded,
            noting, services_noted, unseen, list);
  }
};

// Asks a holder to give another node the legs of a shard that it lacks.
struct CopyOrder {
  JobId job = 0;
  std::uint32_t shard = 0;
  std::uint32_t first_leg = 0, end_leg = 0;
  NodeId to = no_node;
  bool spare = false;      // a third copy: it goes slowly, and gives way to everything else
  bool confirmed = false;  // these are a done job's results, and take the place of chunks that differ
  bool standing = false;   // it is repeated while a copy is lacking, and any one target will do
  bool top_up = false;     // two copies exist, but the job asks for three, or a holder is draining

  auto operator<=>(const CopyOrder&) const = default;
  void serialize(auto& archive) {
    archive(job, shard, first_leg, end_leg, to, spare, confirmed, standing, top_up);
  }
};

class Store final : public Keeper {
 public:
  explicit Store(platform::Platform platform, ClusterId cluster = 0, std::size_t particle_memory_bytes = 0,
                 Opening opening = 0);
  ~Store() override;

  // Nothing until the data folder has been listed, which takes a moment. Then it never changes.
  std::optional<DiskId> disk() const;
  // Called from the event loop soon after disk(), holdings(), jobs(), deeds(), troubles(), or the
  // health's `checked` or `fault` have changed. One call may stand for many changes.
  void on_change(std::function<void()> changed);
  std::uint64_t changes() const;  // rises at once with each
  // Comes before any keep, fetch or copy.
  void set_view(std::shared_ptr<const membership::View> view, NodeId self);

  void keep(ChunkKey key, SharedBytes chunk, std::function<void()> done) override;
  void fetch_checkpoint(ChunkKey key, std::vector<NodeId> holders,
                        std::function<void(Result<Checkpoint>)> done) override;
  // The job was done, and a shard is to be traced again as far as `last`. Until the job is stopped, the
  // shard's chunks are stored only once they have led to this outcome_of().
  void expect(ChunkKey last, std::uint64_t outcome);
  // The job is no longer traced: its keeps and fetches are dropped, and never call back.
  // Nothing need be said when a job starts. Any job's chunks are taken unless it was just erased.
  void stop(JobId job);
  // The job is deleted: stops it and removes its files. A straggling chunk may bring it back into
  // jobs() later, so erase whatever is there and is known not to exist.
  void erase(JobId job);
  // Best effort, and paced. Repeating an order is harmless and cheap; one that fails, or finds the
  // queue full, is forgotten. It has worked when the other node's holdings say so.
  void copy(const CopyOrder& order);

  // As keep(), on disks that the piece's number chooses. fetch_checkpoint() gives the rows back, as its
  // particles. See store/seeds.hpp.
  void keep_seeds(JobId job, std::uint32_t piece, const Bytes& rows, std::function<void()> done);
  // Erases them, unless the job's deed is here, or they are another cluster's.
  void drop_seeds(JobId job);

  // Best effort: it has worked when deeds() says so.
  void file(JobId job, Deed deed);
  // Gives whatever is intact. It may never call back.
  void read_deed(JobId job, std::function<void(Deed)> done);
  // Keeps a note for good that the job was deleted, and then removes its deed. The note has the greater
  // of `affirmed` and the deed's Stamp::affirmed, so the deeds must have been read.
  void bury(JobId job, std::uint64_t affirmed = 0);
  bool has_read_deeds() const;
  const std::map<JobId, Filed>& deeds() const;
  const std::set<JobId>& buried() const;
  bool has_noted_burials() const;  // all of those are synced

  // Best effort: it has worked when health() says so.
  void keep_list(DiskList list);
  const DiskList& list() const;
  ListState list_state() const;

  // All that have files of chunks here, in order.
  std::vector<JobId> jobs() const;
  // In order. A copy that is found damaged or missing leaves them.
  std::vector<Holding> holdings() const;
  // Those, and after them the ones that are not `synced`.
  std::vector<Holding> readable() const;
  // All that is readable of each shard that has changed since the last call, which may be nothing.
  std::map<ShardKey, std::vector<Holding>> take_changed();
  DiskHealth health() const;
  bool is_checked() const;  // as in that
  // `unavailable` while one of a job's chunks can find no two disks; `failure`, for good, once two
  // different chunks were seen under one key; and until it is stopped, once a shard was not as expected.
  std::map<JobId, Error> troubles() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tidewright::store
