// A roll call finds, in one wave, whatever a fault has taken from one pool of a job: particles, letters and
// results. The coordinator leads it through its stages, and begins each when every living node of the pool
// has finished the one before. A wrong answer costs time, and never a result.
#pragma once

#include <vector>

#include "base/ids.hpp"

namespace tidewright::job {

struct Roll {
  enum class Stage : std::uint8_t {
    none,
    note,    // nodes note the particles that they send from now on, and wait until all earlier ones have come
    answer,  // they tell the homes of those, and of all that they hold, and wait until that and their results
             // have come
    close    // homes release again whatever they are owed and nobody will bring
  };
  // A node that is home to a shard no longer. Its particles of that shard are dropped.
  struct FormerHome {
    std::uint32_t shard = 0;
    NodeId node = no_node;

    auto operator<=>(const FormerHome&) const = default;
    void serialize(auto& archive) { archive(shard, node); }
  };

  std::uint32_t number = 0;  // 0 before the first
  Stage stage = Stage::none;
  std::vector<FormerHome> former_homes;  // in order
  bool are_absent_replaced = false;      // so absent nodes are former homes too

  void serialize(auto& archive) { archive(number, stage, former_homes, are_absent_replaced); }
};

// What a node reports.
struct RollReport {
  std::uint32_t number = 0;
  Roll::Stage finished = Roll::Stage::none;
  bool wants_another = false;           // it knows of a loss in its pool since that one began
  std::vector<std::uint32_t> given_up;  // shards, whose particles no roll call has dropped yet

  void serialize(auto& archive) { archive(number, finished, wants_another, given_up); }
};

}  // namespace tidewright::job
