// How safe a deed or a piece of seeds is on the nodes that have a sound copy. It needs the copies that a
// chunk does, as far apart. And since it stands in for etcd, it must not be lost together with etcd's disks.
#pragma once

#include <set>

#include "control/coordinator/census.hpp"

namespace tidewright::control {

// Nodes that have taken nothing for this long are as good as down, though their disks may seem sound.
constexpr Duration distant_copy_awaited_for = 30s;

// The nodes whose copies count: those that are alive, or only those that stay.
using Counted = bool (membership::View::*)(NodeId) const;

struct Safety {
  std::uint32_t copies = 0;       // as store::count_copies() has it
  bool is_distant = false;        // no node that could take one lies further from etcd's disks than they do
  bool is_off_sole_disk = false;  // of etcd; or etcd has several
  bool outlasts_etcd = false;     // like is_distant, but nodes that are absent or take nothing count too

  bool suffices(std::uint32_t wanted) const { return copies >= wanted && is_distant; }
  // Whether an operator's word that is in etcd may be confirmed with fewer notes than it should have, since
  // it must be possible in a cluster that is in trouble. One disk is never enough.
  bool will_do() const { return copies > 1 || is_off_sole_disk; }
};

// Where etcd's disks are, as of the last pulse.
class Sites {
 public:
  void survey(const Census& census);
  std::uint64_t changes() const { return changes_; }

  Safety safety_of(std::span<const NodeId> sound_holders, const Census& census) const;
  bool is_distant(NodeId node, const Census& census) const { return distance_of(node, census) >= furthest_; }
  // One more than the disks that etcd may lose, as far as there are nodes.
  std::uint32_t copies_like_etcd() const { return copies_like_etcd_; }

 private:
  enum class Distance : std::uint8_t { same_disk, same_host, other_host };
  Distance distance_of(NodeId node, const Census& census) const;
  Distance furthest_of_all(std::uint32_t members, std::uint32_t heard, const Census& census) const;

  std::set<std::string> hosts_;                      // of its members
  Distance furthest_ = Distance::other_host;         // of the nodes that can take a copy
  Distance furthest_of_all_ = Distance::other_host;  // of those that are serving
  std::uint32_t copies_like_etcd_ = 0;
  std::uint64_t changes_ = 0;
};

}  // namespace tidewright::control
