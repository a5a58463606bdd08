#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct ByHand {
  void step(tw::Batch<>& batch, const tw::Field& field, double dt) const {
    alignas(64) tw::Vecs k[4], at;
    alignas(64) tw::Lanes<double> when;
    field.wind(batch.position, batch.time, k[0]);
    for (int stage = 1; stage < 4; ++stage) {
      const double h = stage < 3 ? dt / 2 : dt;
      for (int a = 0; a < 3; ++a)
        for (int i = 0; i < tw::batch_size_max; ++i) at[a][i] = batch.position[a][i] + h * k[stage - 1][a][i];
      for (int i = 0; i < tw::batch_size_max; ++i) when[i] = batch.time[i] + h;
      field.wind(at, when, k[stage]);
    }
    for (int a = 0; a < 3; ++a)
      for (int i = 0; i < batch.size; ++i)
        batch.position[a][i] += dt / 6 * (k[0][a][i] + 2 * k[1][a][i] + 2 * k[2][a][i] + k[3][a][i]);
  }
};
TIDEWRIGHT_PHYSICS(ByHand)
