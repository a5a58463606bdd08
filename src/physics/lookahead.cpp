#include "physics/lookahead.hpp"

namespace tidewright::physics {

void Lookahead::sample_next_stage() {
  const int stage = stages_known_++;
  const double ahead = dt_ * field::rk4_scheme.when[stage];
  for (int i = 0; i < count_; ++i) stage_times_[i] = (*times_)[i] + ahead;
  Answers& winds = winds_[stage];
  winds.undone = sampler_.try_wind(count_, probes(stage), stage_times_, winds.values);
  if (stage + 1 == stages) return;
  const double reach = dt_ * field::rk4_scheme.when[stage + 1];
  for (int a = 0; a < 3; ++a) {
    for (int i = 0; i < count_; ++i) probes_[stage][a][i] = (*positions_)[a][i] + reach * winds.values[a][i];
  }
}

}  // namespace tidewright::physics
