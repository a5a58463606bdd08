// Marks how lost work was found and made good: by roll calls or without, and by which kind of recount.
#pragma once

#include "job/activity.hpp"
#include "sim/cluster/cluster.hpp"
#include "sim/trial/findings.hpp"

namespace tidewright::sim {

class LossWatcher {
 public:
  explicit LossWatcher(Findings& findings) : findings_(findings) {}

  void on_pulse(const job::Pulse& pulse);
  void on_worked(const traversal::Work& work);
  void on_strike();

 private:
  void note(const std::string& what) { findings_.marks["seeds in which " + what] = 1; }

  Findings& findings_;
  bool is_calling_ = false, is_recounting_ = false;  // by the last pulse
};

}  // namespace tidewright::sim
