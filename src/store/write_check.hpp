// Finds out whether a disk keeps what it is given. A sync does not tell, so once any damage has been found, a
// sample of the new chunks is read back from the device. If one of those is damaged the disk is on probation:
// every chunk is read back before it counts, and each that fails gives the disk a fault for a while.
#pragma once

#include <deque>

#include "store/inventory.hpp"
#include "store/log.hpp"

namespace tidewright::store {

class WriteCheck {
 public:
  enum class Finding : std::uint8_t { intact, damaged, unknown };

  // `on_probation` is called as that begins.
  WriteCheck(platform::Platform platform, const Log& log, std::function<void()> on_probation);

  void note_damage() { has_seen_damage_ = true; }
  bool is_on_probation() const { return passes_owed_ > 0; }
  bool wants_sample() const { return has_seen_damage_ && checks_.empty(); }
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
  void read_first();
  void finish_first(Finding finding);

  platform::Platform platform_;
  const Log& log_;
  std::function<void()> on_probation_;
  std::unique_ptr<platform::Alarm> alarm_;
  std::deque<Check> checks_;  // the first is being read, or awaits the alarm
  bool has_seen_damage_ = false;
  std::uint32_t passes_owed_ = 0;
  std::optional<platform::Instant> failed_at_;  // on probation
};

}  // namespace tidewright::store
