// A heavy State and wide records, in the batch form, with a scheme of its own. Some particles leap across
// the domain, and some read the field far away and at other times. All that a particle has met goes into
// `hash`.
#include <bit>
#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct Laden {
  struct State {
    std::uint64_t hash;
    std::int32_t steps;
    double bins[300];
  };
  double span;

  explicit Laden(const tw::Parameters& p) : span(p.number("span")) {}

  void seed(tw::Particle<State>& p, tw::Random& random) const {
    p.state.hash = random.bits();
    if (p.id % 3 == 0) p.time += span * random.uniform();
    if (p.id % 99 == 1) p.time += span;  // released at the very end
  }

  void step(tw::Batch<State>& batch, const tw::Field& field, double dt) const {
    tw::Vecs first{}, second{}, ahead{};
    tw::Lanes<double> later{};
    field.wind(batch.position, batch.time, first);
    for (int i = 0; i < batch.size; ++i) {
      later[i] = batch.time[i] + dt;
      for (int axis = 0; axis < 3; ++axis) ahead[axis][i] = batch.position[axis][i] + dt * first[axis][i];
    }
    field.wind(ahead, later, second);
    for (int i = 0; i < batch.size; ++i) {
      for (int axis = 0; axis < 3; ++axis)
        batch.position[axis][i] += dt / 2 * (first[axis][i] + second[axis][i]);
      State& state = batch.state[i];
      tw::Random& random = batch.random(i);
      const double luck = random.uniform();
      double met = second[0][i];
      if (luck < 0.002) batch.set_position(i, {random.uniform(), random.uniform(), random.uniform()});
      if (luck > 0.999)
        met += field.wind({random.uniform(), random.uniform(), 0.5}, span * random.uniform())[1];
      state.hash = state.hash * 6364136223846793005 + std::bit_cast<std::uint64_t>(met);
      state.bins[++state.steps % 300] += met;
      if (batch.id[i] % 5 == 2 && state.hash >> 32 < 1 << 23) batch.stop(i);
    }
  }

  void record(const tw::Particle<State>& p, const tw::Field& field, tw::Recorder& out) const {
    out("hash", static_cast<std::int64_t>(p.state.hash >> 1));
    out("steps", p.state.steps);
    out.position<float>(p);
    out("u", field.wind(p.position, p.time)[0]);
    for (int bin = 0; bin < 26; ++bin) {
      const char name[] = {'b', static_cast<char>('a' + bin), 0};  // each name has the same address
      out(name, static_cast<float>(p.state.bins[(p.state.hash + bin * 11) % 300]));
    }
  }
};
TIDEWRIGHT_PHYSICS(Laden)
