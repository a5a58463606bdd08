// Jobs and their cuts are the bulk of a pulse, and grow with the cluster. So each node is sent only the jobs
// in which it has a part, and the cuts that it lacks.
#pragma once

#include <span>

#include "control/messages.hpp"

namespace tidewright::control {

class CutFilter {
 public:
  explicit CutFilter(Beat beat) : beat_(std::move(beat)), traced_(std::exchange(beat_.traced, {})) {
    for (Traced& traced : traced_) cuts_.push_back(std::exchange(traced.pulse.pools.cuts, {}));
  }

  const std::vector<Traced>& without_cuts() const { return traced_; }

  // With every job that one of these directives names, and every cut that such a directive's node lacks.
  Beat beat_for(std::span<const Directive> directives) const {
    std::map<JobId, std::uint32_t> held;
    for (const Directive& directive : directives)
      for (const auto& [job, version] : directive.jobs)
        held[job] = std::min(held.emplace(job, version).first->second, version);
    Beat beat = beat_;
    for (std::size_t nth = 0; nth < traced_.size(); ++nth) {
      const auto least = held.find(traced_[nth].status.id);
      if (least == held.end()) continue;
      job::PoolNews& news = beat.traced.emplace_back(traced_[nth]).pulse.pools;
      news.since = std::max(news.since, std::min(least->second, news.version));
      for (const job::Cut& cut : cuts_[nth])
        if (cut.version > news.since) news.cuts.push_back(cut);
    }
    return beat;
  }

 private:
  Beat beat_;  // without its jobs
  std::vector<Traced> traced_;
  std::vector<std::vector<job::Cut>> cuts_;  // like traced_
};

}  // namespace tidewright::control
