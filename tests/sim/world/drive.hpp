// What is on a machine's disk, and what of it would survive a power loss. It outlives processes.
#pragma once

#include <map>
#include <string>

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "sim/world/dice.hpp"

namespace tidewright::sim {

class Drive {
 public:
  struct File {
    Bytes bytes;  // as a reader sees them
    std::size_t synced_bytes = 0;
    bool name_synced = false;
    // Ranges that a failed sync left in memory only: a power loss turns them to zeros.
    std::vector<std::pair<std::size_t, std::size_t>> unwritten;

    Bytes once_synced() const;  // what a power loss would leave after a sync that works
    Bytes durable() const;      // what the worst power loss leaves now
  };
  using Files = std::map<std::string, File>;

  explicit Drive(Dice dice) : dice_(dice) {}

  const Files& files() const { return files_; }
  std::uint64_t used_bytes() const;
  std::uint64_t free_bytes() const;

  Result<> append(const std::string& name, ByteView bytes);
  Result<> sync(const std::string& name);
  void remove(const std::string& name);
  // What a failed sync left in memory only is gone from this range.
  void uncache(const std::string& name, std::size_t first, std::size_t end);

  // Unsynced appends are dropped, cut short or left with holes. Unsynced files may vanish, and
  // files removed since the last sync may come back.
  void lose_power();
  // False if there is nothing on the disk to damage.
  bool flip_a_bit();
  bool tear_a_file();
  // An empty disk, or an old copy of files().
  void replace_with(Files files);

  std::uint64_t capacity_bytes = 1024 * GiB;
  bool hides_fullness = false;  // as when another user of the filesystem takes the room at the last moment
  bool spares_all = false;      // what is free is kept for etcd
  double sync_failure_chance = 0;
  bool keeps_cache = true;  // in spite of uncache(), so that a failed sync leaves no sign
  bool unreadable = false;  // every read fails, as when a process is out of descriptors
  // Files with a bad sector, and its number: every read that touches those 4 KiB fails.
  std::map<std::string, std::uint64_t> bad_sectors;
  bool sync_lies = false;  // says that it synced, and does not: for showing that a checker can fail

 private:
  File* any_file_with_bytes();
  void lose_unsynced(File& file);

  Dice dice_;
  Files files_;
  Files removed_;
};

}  // namespace tidewright::sim
