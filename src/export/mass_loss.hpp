// A footprint whose weight is a factor is that of a gas which loses nothing unseen. The records may show
// otherwise.
#pragma once

#include "job/track.hpp"

namespace tidewright::exports {

class MassLoss {
 public:
  // Both must outlive it.
  MassLoss(const job::Job& job, const job::Grid& grid);

  bool needs_records() const { return watches_stops_ || !amounts_.empty(); }
  void add(std::span<const job::Track> tracks);
  // Bad input, if deposition stopped a particle that the grid still counted, or if an unweighted grid passes
  // over an amount that the physics' own code takes away.
  Result<> check() const;

 private:
  struct Recorded {
    const job::Column* column = nullptr;
    std::size_t offset = 0;
  };
  // A recorded variable that may be what is left of the particle.
  struct Amount {
    Recorded recorded;
    bool is_declared;  // by its name or units. Any other must start at 1, and never rise
    bool may_be_one = true, falls = false;
  };

  const job::Job& job_;
  const job::Grid& grid_;
  const bool watches_stops_;
  Recorded mass_, weight_;
  std::vector<Amount> amounts_;
  std::optional<Trajectory> depleted_;  // the first that was stopped with nothing left
};

}  // namespace tidewright::exports
