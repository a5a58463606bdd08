// Where in their pool the members of an ensemble on files begin: the seats of their tiles and homes.
//
// Nobody knows beforehand which members will be dear or end early. So several members share a span of nodes,
// and each lies on all of it. Its nodes then have even work whatever those members do, and nothing has to
// move. But a member with fewer than two nodes keeps to itself, since its wind and records then cross no
// link.
#pragma once

#include "job/cut.hpp"

namespace tidewright::job {

class FirstSpans {
 public:
  // `places` is the number of members that are traced at once. There is one at least.
  FirstSpans(std::uint32_t places, std::size_t nodes);

  std::uint32_t places() const { return places_; }
  // A member that waits its turn has the place of an earlier one.
  NodeSpan span_of(std::uint32_t member) const { return span_of(member, 1); }
  NodeSpan span_of(std::uint32_t first, std::uint32_t members) const;  // which covers all of theirs
  // How many nodes each member's tiles should be enough for.
  std::uint64_t tiled_nodes() const;
  // How far along all the nodes that shard of the member's `shards` has its home, in [0, 1).
  double home_of(std::uint32_t member, std::uint32_t shard, std::uint32_t shards) const;

 private:
  struct Group {
    std::uint64_t first, end;  // places
  };
  Group group_of(std::uint32_t member) const;

  std::uint32_t places_;
  std::size_t nodes_;
  std::uint64_t count_;
};

}  // namespace tidewright::job
