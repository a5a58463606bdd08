// Where a shard's particles were found by a roll call, and where their home has released them since it began.
#pragma once

#include <map>
#include <vector>

#include "job/job.hpp"

namespace tidewright::ledger {

class Presence {
 public:
  // The job must outlive it.
  Presence(const job::Job& job, std::size_t particles) : job_(&job), going_on_(particles, nowhere) {}

  // A copy goes no further than the end of its leg.
  void note(std::size_t i, Step step, bool is_copy) {
    auto& steps = is_copy ? copies_.try_emplace(job_->leg_of(step), going_on_.size(), nowhere).first->second
                          : going_on_;
    steps[i] = std::min(steps[i], step);
  }
  void forget(std::size_t i) { going_on_[i] = nowhere; }

  bool goes_on(std::size_t i) const { return going_on_[i] != nowhere; }
  // Whether one of them will pass through that leg, and was not yet at the step `before`.
  bool will_pass(std::size_t i, std::uint32_t leg, Step before) const {
    if (going_on_[i] < before) return true;
    const auto copies = copies_.find(leg);
    return copies != copies_.end() && copies->second[i] < before;
  }

 private:
  static constexpr Step nowhere = ~Step{0};

  const job::Job* job_;
  std::vector<Step> going_on_;                         // by particle: the least step
  std::map<std::uint32_t, std::vector<Step>> copies_;  // likewise, for each leg that has any
};

}  // namespace tidewright::ledger
