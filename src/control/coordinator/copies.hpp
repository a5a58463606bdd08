// Has the legs of one job that are down to one living copy copied again, tops up those that are thin, and
// later adds a third copy to the rest.
#pragma once

#include "control/coordinator/homes.hpp"

namespace tidewright::control {

class Copies {
 public:
  Copies(JobId id, std::uint32_t shards, std::uint32_t legs)
      : id_(id), legs_(legs), shards_(shards, {.leg = legs}), thin_(shards, {.leg = legs}) {}

  // With `hurry`, nothing else keeps the job from being done, and there is no grace.
  void mend(const Catalog& catalog, const Homes& homes, const Census& census, bool hurry,
            OrdersByNode& orders);
  // No leg has only one copy any more.
  void note_mended() { shards_ = Sparse<Shard>(shards_.size(), {.leg = legs_}); }
  // For the legs that Catalog::is_thin() names.
  void top_up(const Catalog& catalog, const Census& census, OrdersByNode& orders);
  // Whether some are, and none has been topped up for a while.
  bool is_top_up_stalled(const Census& census) const;
  // Whether some second copy has not come about at the first try.
  bool is_overdue(const Census& census) const;
  // The shards that still await a copy when none has been made for a long time. Then that time starts again.
  // Other jobs' copies count too, since this one's may be waiting behind them.
  std::vector<std::uint32_t> take_stuck(const Census& census, Duration repaired_at);
  // For a done job whose last legs have its digest.
  void compare_leftovers(Catalog& catalog, const Census& census, OrdersByNode& orders);
  // Asks each node for one shard at a time.
  void add_spares(const Catalog& catalog, const Census& census, OrdersByNode& orders);

 private:
  struct Shard {
    std::uint32_t leg = 0;  // its first with one copy, or its first thin one
    Duration since{};
    std::optional<Duration> first_ordered_at;
    Duration ordered_at{};
  };

  JobId id_;
  std::uint32_t legs_;
  Sparse<Shard> shards_, thin_;
  std::optional<Duration> topped_up_at_;  // when some shard's first thin leg last changed, if there are any
  Duration moved_at_{};                   // when some shard's first leg with one copy last changed
  Duration spares_at_{};
};

}  // namespace tidewright::control
