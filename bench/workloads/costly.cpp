#include <tidewright/physics.hpp>
namespace tw = tidewright;

// The ball holds 1.4% of the particles and takes over half of the time.
struct Costly {
  struct State {
    double reacted;
  };

  void step(tw::Batch<State>& batch, const tw::Field& field, double dt) const {
    tw::rk4(batch, field, dt);
    for (int i = 0; i < batch.size; ++i) {
      const auto away = [&](int axis, double speed) {
        const double distance = batch.position[axis][i] - speed * batch.time[i];
        return distance - tw::floor(distance) - 0.5;
      };
      const double x = away(0, 0.1), y = away(1, 0.07), z = away(2, 0);
      if (x * x + y * y + z * z > 0.15 * 0.15) continue;
      for (int turn = 0; turn < 900; ++turn) batch.state[i].reacted = tw::sqrt(batch.state[i].reacted + 1);
    }
  }
};
TIDEWRIGHT_PHYSICS(Costly)
