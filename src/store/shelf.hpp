// The chunks on this node's disk. One is in the inventory only once it is synced, or has been checked
// since the process began; and it leaves as soon as any read finds it damaged.
#pragma once

#include <deque>

#include "store/later.hpp"
#include "store/log.hpp"
#include "store/messages.hpp"
#include "store/scan.hpp"

namespace tidewright::store {

// It never calls back from inside the call that asked.
class Shelf {
 public:
  Shelf(platform::Platform platform, std::function<void()> changed);

  const Log& log() const { return log_; }
  const Inventory& inventory() const { return inventory_; }
  bool checked() const { return checked_; }
  // A disk that the store has filled still has some room, though not for the chunk that it last refused.
  std::string fault() const { return log_.fault(refused_bytes_); }

  // `suspect` is called when a read or a write has failed, and so other chunks may be lost too.
  void on_suspicion(std::function<void()> suspect) { suspect_ = std::move(suspect); }

  // What a `put` of this chunk would meet with.
  Verdict ask(const Ticket& ticket);
  // For a checked chunk. The verdict is never `wanted`.
  void put(SharedBytes chunk, std::function<void(Verdict)> done);
  void erase(JobId job);

  // A checked chunk, or nothing.
  void read(ChunkKey key, std::function<void(std::optional<Bytes>)> done);
  // Makes the chunk's next read come from the device, and not from a cache.
  void uncache(ChunkKey key);
  // Checked slices of a chunk that is in the inventory and has them, or nothing.
  void read_slices(ChunkKey key, std::uint32_t first, std::uint32_t end,
                   std::function<void(std::optional<Slices::Leg>)> done);
  // Drops the chunks of files that have been removed or cut short, which an open file may hide from a
  // read. `done` is told how many of each job.
  void audit(std::function<void(std::map<JobId, std::uint32_t>)> done);

 private:
  struct Arrival {
    std::uint64_t fingerprint = 0;
    std::vector<std::function<void(Verdict)>> waiters;
  };

  void recover_next();
  void rewrite(ChunkKey key, const Entry& entry);
  void write(ChunkKey key, const SharedBytes& chunk);
  void drop(ChunkKey key, const Place& place, std::string_view why);

  platform::Platform platform_;
  std::function<void()> changed_, suspect_ = [] {};
  Later later_;
  Log log_;
  Inventory inventory_;
  std::map<ChunkKey, Arrival> arriving_;
  std::map<JobId, platform::Instant> erased_;
  std::string last_bad_file_;
  std::size_t refused_bytes_ = 0;

  bool checked_ = false;
  std::vector<std::string> unscanned_;
  Findings::Chunks unmarked_;
  Findings::Chunks unwritten_;  // unmarked, and the disk would not take them again
  std::unique_ptr<platform::Alarm> retry_;
};

}  // namespace tidewright::store
