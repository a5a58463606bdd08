// Cuts are the bulk of a pulse, and grow with the cluster. So each node is sent only those that it lacks.
#pragma once

#include <span>

#include "control/messages.hpp"

namespace tidewright::control {

class CutFilter {
 public:
  explicit CutFilter(Beat beat) : beat_(std::move(beat)) {
    for (Traced& traced : beat_.traced) cuts_.push_back(std::exchange(traced.pulse.pools.cuts, {}));
  }

  const Beat& without_cuts() const { return beat_; }

  // With every cut that one of these directives' nodes lacks.
  Beat beat_for(std::span<const Directive> directives) const {
    Beat beat = beat_;
    for (std::size_t nth = 0; nth < cuts_.size(); ++nth) {
      job::PoolNews& news = beat.traced[nth].pulse.pools;
      std::uint32_t held = news.version;
      for (const Directive& directive : directives)
        held = std::min(held, nth < directive.cuts_held.size() ? directive.cuts_held[nth] : 0);
      news.since = std::max(news.since, held);
      for (const job::Cut& cut : cuts_[nth])
        if (cut.version > news.since) news.cuts.push_back(cut);
    }
    return beat;
  }

 private:
  Beat beat_;
  std::vector<std::vector<job::Cut>> cuts_;  // like Beat::traced
};

}  // namespace tidewright::control
