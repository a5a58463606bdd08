// RK4 written out in the batch form, as a user with a scheme of their own would write it.
#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct OwnRk4 {
  void step(tw::Batch<>& batch, const tw::Field& field, double dt) const {
    constexpr double when[] = {0, 0.5, 0.5, 1, 0}, weight[] = {1, 2, 2, 1};
    tw::Vecs probe = batch.position, wind, sum{};
    tw::Lanes<double> time{};
    for (int stage = 0; stage < 4; ++stage) {
      for (int i = 0; i < batch.size; ++i) time[i] = batch.time[i] + dt * when[stage];
      field.wind(probe, time, wind);
      for (int a = 0; a < 3; ++a) {
        for (int i = 0; i < batch.size; ++i) {
          sum[a][i] += weight[stage] * wind[a][i];
          probe[a][i] = batch.position[a][i] + dt * when[stage + 1] * wind[a][i];
        }
      }
    }
    for (int a = 0; a < 3; ++a) {
      for (int i = 0; i < batch.size; ++i) batch.position[a][i] += dt / 6 * sum[a][i];
    }
  }
};
TIDEWRIGHT_PHYSICS(OwnRk4)
