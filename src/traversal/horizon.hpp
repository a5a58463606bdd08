// How late a node is, where wind is read and so nodes must keep together. Its backlog is the work of bringing
// its particles to a horizon, which lies a few windows beyond the mean of its neighbours' particles. Nodes
// with equal backlogs arrive there together, so stealing that evens backlogs also makes up for lost time.
#pragma once

#include <map>

#include "traversal/queues.hpp"

namespace tidewright::traversal {

class Horizon {
 public:
  explicit Horizon(std::uint32_t windows) : windows_(windows) {}

  // A weighing is clear(), add() for all of the node's particles, and place() for each of their members.
  void clear() { members_.clear(); }
  void add(QueueKey key, double visit_ns) { members_[key.member].visits_ns[key.window] += visit_ns; }
  void place(std::uint32_t member, std::optional<double> mean_window_nearby);

  // Weighted by work. 0 for a member that was not weighed.
  double mean_window(std::uint32_t member) const;
  // What a visit of these particles counts for: 1 at the neighbours' mean, and 0 from the horizon on.
  double weight(QueueKey key) const;
  double backlog_ns() const;

 private:
  struct Member {
    std::map<std::uint32_t, double> visits_ns;  // by window
    double horizon = 0;
  };

  std::uint32_t windows_;
  std::map<std::uint32_t, Member> members_;
};

}  // namespace tidewright::traversal
