// The chunks on this node's disk. One is in the inventory only once it is synced, or has been checked
// since the process began; and it leaves as soon as any read of it fails. The rest of its file is then
// doubted: still served, but not counted until it has been read again. shelf_doubts.cpp has that part.
#pragma once

#include <deque>

#include "store/index_files.hpp"
#include "store/later.hpp"
#include "store/log.hpp"
#include "store/messages.hpp"
#include "store/scan.hpp"
#include "store/write_check.hpp"

namespace tidewright::store {

// It never calls back from inside the call that asked.
class Shelf {
 public:
  // It takes no more chunks while `unsynced_bytes_max` wait for the disk.
  Shelf(platform::Platform platform, std::size_t unsynced_bytes_max, std::function<void()> changed);

  const Log& log() const { return log_; }
  const Inventory& inventory() const { return inventory_; }
  // Chunks that can be read but do not count: those that may never have been synced, and that the disk has
  // not yet taken again; those that an index lists, until their file has been scanned; and the doubted.
  const Inventory& unsynced() const { return unsynced_; }
  std::set<ShardKey> take_changed();  // in either
  // The first chunk of either kind from this key on, or null.
  const std::pair<const ChunkKey, Entry>* readable_from(ChunkKey key) const;
  const Entry* readable(ChunkKey key) const;
  // The first that counts or is doubted, from this key on, or null.
  const std::pair<const ChunkKey, Entry>* synced_from(ChunkKey key) const;
  bool is_synced(ChunkKey key) const { return inventory_.find(key) != nullptr || doubted_.contains(key); }
  // Whether a file of the job has come or been changed, and is yet to be scanned.
  bool has_unseen_file(JobId job) const;
  // The ids of the files that may hold chunks which could not be read. Damage too may be only in the reading.
  std::set<JobId> unread() const;
  // How many of the job's chunks have been dropped since the last call.
  std::uint32_t take_losses(JobId job);
  bool checked() const { return checked_; }
  // A disk that the store has filled still has some room, though not for the chunk that it last refused.
  std::string fault() const { return fault_for(refused_bytes_); }

  // `suspect` is called when a read or a write has failed, and so other chunks may be lost too.
  void on_suspicion(std::function<void()> suspect) { suspect_ = std::move(suspect); }

  // `listed` is given each listing of the folder.
  void on_listing(std::function<void(const Log::Listing&)> listed) { listed_ = std::move(listed); }
  void on_new_file(std::function<void(JobId)> begun) { log_.on_new_file(std::move(begun)); }
  void note_failed_write(const Error& error) { log_.fail(error); }

  // What a `put` of this chunk would meet with.
  Verdict ask(const Ticket& ticket);
  // For a checked chunk. The verdict is never `wanted`.
  void put(SharedView chunk, std::function<void(Verdict)> done);
  // The same, but one that is confirmed takes the place of one that differs. That stays in its file.
  void put(const Ticket& ticket, SharedView chunk, std::function<void(Verdict)> done);
  void erase(JobId job);
  // Until this is called with no reason, it takes no chunks. Then it doubts all that it has.
  void set_dead(std::string why);

  // A checked chunk, or nothing.
  void read(ChunkKey key, std::function<void(std::optional<Bytes>)> done);
  // Makes the chunk's next read come from the device, and not from a cache.
  void uncache(ChunkKey key);
  // Checked slices of a chunk that is readable and has them, or nothing.
  void read_slices(ChunkKey key, std::uint32_t first, std::uint32_t end,
                   std::function<void(std::optional<Slices::Leg>)> done);
  // Drops the chunks of files that have been removed or cut short, which an open file may hide from a
  // read. Then it scans the files that are new, changed or in doubt.
  void audit(std::function<void()> done);

 private:
  static constexpr std::chrono::seconds rest_min{2};  // between two scans of a file

  struct Arrival {
    std::uint64_t fingerprint = 0;
    std::vector<std::function<void(Verdict)>> waiters;
  };

  // A file that did not give all that it might hold.
  struct Doubt {
    platform::Instant due;
    std::uint32_t scans = 0;
    bool is_unseen = false;
  };

  void offer(Findings::Chunks listed);
  void withdraw_offers(const std::string& name);
  void begin_scans();
  void recover();
  void recover_next();
  void take(const std::string& name, Findings findings, platform::Duration took);
  void compare(const std::map<std::string, Log::File>& expected, const Log::Listing& listing);
  bool was_just_erased(JobId job) const;
  void rewrite(ChunkKey key, const Entry& entry);
  std::string fault_for(std::size_t bytes) const;
  void write(ChunkKey key, const SharedView& chunk);
  void admit(ChunkKey key, Entry entry);
  void answer_waiters(ChunkKey key, const Verdict& verdict);
  void drop(ChunkKey key, const Place& place, std::string_view why);
  void lose(ChunkKey key, const Place& place, std::string_view why);
  void doubt(JobId job, const std::function<bool(const Entry&)>& is_suspect);
  void doubt_all();
  void doubt_missed(const std::string& name, std::uint64_t scanned_bytes, const Findings& findings);
  void reread_next();
  void count_reread();
  void note_twin(ChunkKey key, const std::string& file);
  void seek_twins(ChunkKey key);
  void note_editions(const Log::Listing& listing);

  platform::Platform platform_;
  const std::size_t unsynced_bytes_max_;
  std::function<void()> changed_, suspect_ = [] {};
  std::function<void(const Log::Listing&)> listed_ = [](const Log::Listing&) {};
  Later later_;
  Log log_;
  WriteCheck write_check_{platform_, log_, [this] { doubt_all(); }};
  Inventory inventory_, unsynced_;
  IndexFiles indexes_{platform_.disk, log_, inventory_};
  std::set<std::string> offered_;  // files whose chunks are in unsynced_ on the word of an index
  std::map<ChunkKey, Arrival> arriving_;
  std::map<JobId, platform::Instant> erased_;
  std::string last_bad_file_, death_;
  std::size_t refused_bytes_ = 0;

  bool checked_ = false, recovering_ = true;
  std::vector<std::string> unscanned_;
  std::map<std::string, Doubt> doubts_;
  std::map<std::string, std::uint64_t> editions_;  // of those files, as last listed
  std::set<ChunkKey> doubted_;                     // of unsynced_: those that counted
  std::vector<ChunkKey> reread_;                   // of those: sound, and about to count again together
  ChunkKey reread_from_;
  bool rereading_ = false;
  std::map<ChunkKey, std::set<std::string>> twins_;  // for a chunk that is in several files, those
  std::map<JobId, std::uint32_t> losses_;
  std::vector<ChunkKey> unwritten_;  // of unsynced_: those still to be tried in this round
  std::unique_ptr<platform::Alarm> retry_;
};

}  // namespace tidewright::store
