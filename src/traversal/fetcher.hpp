// Gets the bricks of one job's wind files into the cache before they are stepped in.
#pragma once

#include <deque>

#include "supply/file_supply.hpp"
#include "traversal/kit.hpp"
#include "traversal/queues.hpp"

namespace tidewright::traversal {

class Fetcher {
 public:
  Fetcher(const Kit& kit, supply::BrickCache& cache, supply::FileSupply& files, const platform::Clock& clock);

  // Whether a queue's bricks are here. If not they are pinned and asked for, as far as `pins_left`
  // allows, which is lowered by what the queue holds.
  bool prepare(QueueKey key, Queue& queue, std::ptrdiff_t& pins_left);
  // How many bricks all the queues together may pin.
  std::ptrdiff_t pins_max() const;
  // Particles are in this brick now, so some will probably be in it in the next windows.
  void read_ahead(QueueKey key, std::uint32_t frontier);
  // How far ahead of the frontier to fetch. Beyond it, readers would evict slabs that the frontier still
  // needs.
  std::uint32_t lead_max() const { return files_.lead_max(kit_.id); }

  // A `failure` stays. A file that is `unavailable` is tried again, and forgotten once that works.
  std::optional<Error> trouble() const;
  void note_trouble(Error error);
  bool resting() const { return clock_.now() < rest_until_; }

 private:
  void fetch(field::BrickKey key, const std::shared_ptr<supply::Slot>& slot);

  const Kit& kit_;
  supply::BrickCache& cache_;
  supply::FileSupply& files_;
  const platform::Clock& clock_;
  std::ptrdiff_t outstanding_ = 0;
  std::optional<Error> trouble_;
  platform::Instant rest_until_{};
};

}  // namespace tidewright::traversal
