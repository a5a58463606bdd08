// Moves the borders between the teams of an ensemble, so that all members end together.
//
// A job ends with its last member. One falls behind when its team loses a node, stands on a slow machine, or
// has more to do. Bricks are loaded afresh for every snapshot, so it costs little to give them other owners.
// Homes and readers of files stay where they are. journal/sharing-nodes.md has the numbers.
#pragma once

#include <span>

#include "control/coordinator/census.hpp"
#include "placement/teams.hpp"

namespace tidewright::control {

class TeamSizer {
 public:
  explicit TeamSizer(std::uint32_t members) : members_(members) {}

  // `progress` is the share of its run that each member has behind it.
  void review(std::span<const double> progress, const membership::View& view, Duration now, Duration settling);
  const job::TeamBorders& borders() const { return borders_; }

 private:
  // Costs are in seconds of the threads that a member was allotted, whether it used them or not.
  struct Member {
    double progress = 0;
    double cost_since = 0;  // it got there
    double recent_cost = 0, recent_progress = 0;

    void advance(double to, double cost);
    double cost_left(double usual_cost) const;
  };

  std::vector<Member> members_;
  job::TeamBorders borders_;
  std::size_t nodes_ = 0;
  Duration reviewed_at_{}, moved_at_{};
  double threads_when_moved_ = 0;
};

}  // namespace tidewright::control
