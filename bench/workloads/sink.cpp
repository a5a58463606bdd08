#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct Sink {
  void step(tw::Batch<>& batch, const tw::Field& field, double dt) const {
    tw::rk4(batch, field, dt);
    for (int i = 0; i < batch.size; ++i) {
      if (batch.id[i] % 5 >= 3) continue;
      for (auto& axis : batch.position) axis[i] += (0.3125 - axis[i]) * 0.25;
    }
  }
};
TIDEWRIGHT_PHYSICS(Sink)
