// Who coordinates, told apart even across a registry that is new or has gone back, whose epochs come again.
#pragma once

#include <cstdint>
#include <functional>

namespace tidewright::control {

// The revision of the registry commit that made a coordinator. A later coordinator has a higher one.
using Epoch = std::uint64_t;

struct Reign {
  Epoch epoch = 0;
  std::uint64_t incarnation = 0;  // of the coordinator; 0 if that is not known

  bool operator==(const Reign&) const = default;
  // One registry cannot have given both.
  bool clashes_with(const Reign& other) const {
    return epoch == other.epoch && incarnation != other.incarnation && incarnation != 0 &&
           other.incarnation != 0;
  }
};

// If the registry turns out to be a new one, or to have gone back in time, the epochs and ids that a node
// knows are void. Its owner should then replace it, with its store and tracer.
struct Renewal {
  std::function<void(Reign)> start_anew;
  // As that was last given. A coordinator that cannot reach the registry does not know, and goes on calling.
  Reign lapsed;
  // After a move of data folders that have no list of disks: how many are to come.
  std::uint32_t nodes_expected = 0;
  // Another living process has this node's address, and the cluster works with that one.
  std::function<void()> give_way;
};

}  // namespace tidewright::control
