// Follows the coordinator's cuts and the nodes' tasks, and marks the rare paths of the traversal that ran.
#pragma once

#include "sim/cluster/cluster.hpp"
#include "sim/trial/findings.hpp"

namespace tidewright::sim {

class CutWatcher {
 public:
  explicit CutWatcher(Findings& findings) : findings_(findings) {}

  // Returns whether the pulse brings a new cut that moves particles which had blocks before.
  bool on_pulse(JobId id, const job::Pulse& pulse);
  void on_work(const traversal::Work& work);
  // Some node has yet to say that it has such a cut.
  bool is_moving() const { return !moving_.empty(); }

 private:
  void note(const std::string& what) { findings_.marks["seeds in which " + what] = 1; }
  bool on_cut(JobId id, const job::Cut& cut);
  void compare(const job::Cut& before, const job::Cut& after);

  Findings& findings_;
  std::map<std::pair<JobId, std::uint32_t>, job::Cut> cuts_;  // by pool too
  std::set<JobId> moving_;
  std::map<JobId, job::LegLimits> limits_;
};

}  // namespace tidewright::sim
