// Shrinks the blocks of nodes that stay busier than their team, and grows the others'.
//
// Replicas answer a crowd within a moment, but a node that always has half as much again as its share never
// builds the backlog that opens one. Moving a border cures that, and loads no brick twice.
// journal/moving-borders.md has the numbers.
#pragma once

#include "job/activity.hpp"
#include "membership/view.hpp"
#include "placement/teams.hpp"

namespace tidewright::control {

class BlockSizer {
 public:
  explicit BlockSizer(std::uint32_t teams) : teams_(teams) {}

  // Two reports of the node, and the seconds of its threads that passed between them.
  void add(NodeId node, job::Effort before, job::Effort after, double passed_s);
  // Ends a period. Only what it has in common with the one before is acted on.
  void review(const membership::View& view);
  const job::BlockSizes& sizes() const { return sizes_; }

 private:
  struct Node {
    double working_s = 0, as_replica_s = 0, passed_s = 0;
    double excess = 0;  // in the last period: the logarithm of its work over its team's mean
  };
  void review(placement::Team team, const membership::View& view);
  void even_out(placement::Team team);

  std::uint32_t teams_;
  std::vector<Node> nodes_;
  job::BlockSizes sizes_;
};

}  // namespace tidewright::control
