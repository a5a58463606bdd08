// Finds out whether a disk keeps what it is given. A sync does not tell, so every new chunk is read back from
// the device before it counts: at once, or after a delay if damage has been found on this disk. Each that
// fails gives the disk a fault for a while. Old damage is found again at each start; a failed chunk leaves a
// mark.
#pragma once

#include <deque>

#include "store/inventory.hpp"
#include "store/log.hpp"

namespace tidewright::store {

class WriteCheck {
 public:
  enum class Finding : std::uint8_t { intact, damaged, unknown };

  // `on_garbling` is called when a new chunk first fails.
  WriteCheck(platform::Platform platform, const Log& log, std::function<void()> on_garbling);

  void note_damage() { has_seen_damage_ = true; }
  void note_listing(const Log::Listing& listing);
  bool is_full() const;
  std::string fault() const;  // empty if there is none

  // For a chunk that has just been synced.
  void check(ChunkKey key, const Entry& entry, std::function<void(Finding)> done);

 private:
  struct Check {
    platform::Instant due;
    ChunkKey key;
    Place place;
    std::uint64_t bytes = 0, fingerprint = 0;
    std::function<void(Finding)> done;
  };
  void schedule();
  void read_first();
  void finish_first(Finding finding);

  platform::Platform platform_;
  const Log& log_;
  std::function<void()> on_garbling_;
  std::unique_ptr<platform::Alarm> alarm_;
  std::deque<Check> checks_;  // the first is being read, or awaits the alarm
  bool has_seen_damage_ = false, is_reading_ = false;
  std::optional<platform::Instant> failed_at_;
};

}  // namespace tidewright::store
