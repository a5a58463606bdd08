#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct Photolysis {
  struct State {
    double amount[8], rate[8];
  };
  void seed(tw::Particle<State>& p, tw::Random& random) const {
    for (double& amount : p.state.amount) amount = random.uniform();
  }
  void step(tw::Batch<State>& batch, const tw::Field& field, double dt) const {
    tw::rk4(batch, field, dt);
    for (int i = 0; i < batch.size; ++i) {
      const double light = std::fmin(2.0, std::floor(batch.time[i] * 50));
      auto& [amount, rate] = batch.state[i];
      rate[0] = amount[0] * light, rate[1] = amount[1] * light, rate[2] = amount[2] * light;
      rate[3] = amount[6] * light;  // the second way in which that species breaks up
      rate[4] = amount[4] * light, rate[5] = amount[5] * light, rate[6] = amount[6] * light,
      rate[7] = amount[7] * light;
    }
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out("amount", p.state.amount[6]), out("rate", p.state.rate[3]);
  }
};
TIDEWRIGHT_PHYSICS(Photolysis)
