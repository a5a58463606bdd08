#include <algorithm>
#include <tidewright/physics.hpp>
namespace tw = tidewright;

constexpr double C[] = {1. / 4, 3. / 8, 12. / 13, 1, 1. / 2};
constexpr double A[5][6] = {{1. / 4},
                            {3. / 32, 9. / 32},
                            {1932. / 2197, -7200. / 2197, 7296. / 2197},
                            {439. / 216, -8, 3680. / 513, -845. / 4104},
                            {-8. / 27, 2, -3544. / 2565, 1859. / 4104, -11. / 40}};
constexpr double B[] = {16. / 135, 0, 6656. / 12825, 28561. / 56430, -9. / 50, 2. / 55};
constexpr double E[] = {1. / 360, 0, -128. / 4275, -2197. / 75240, 1. / 50, 2. / 55};
constexpr double tolerance = 5e-10;
constexpr int lanes = tw::batch_size_max;

struct Adaptive {
  struct State { double h = 1, tries = 0; };

  template <int count>
  static void weigh(const double* weights, const tw::Vecs* winds, tw::Vecs& sums) {
    for (int a = 0; a < 3; ++a) {
      for (int i = 0; i < lanes; ++i) {
        double sum = 0;
#pragma GCC unroll 6
        for (int k = 0; k < count; ++k) sum += weights[k] * winds[k][a][i];
        sums[a][i] = sum;
      }
    }
  }

  void step(tw::Batch<State>& batch, const tw::Field& field, double dt) const {
    alignas(64) tw::Vecs winds[6], at, errors;
    alignas(64) tw::Lanes<double> left, h{}, t, when;
    left.fill(dt);
    for (tw::LaneMask going = ~tw::LaneMask{0} >> (lanes - batch.size); going != 0;) {
      for (int i = 0; i < batch.size; ++i) h[i] = std::min(batch.state[i].h, left[i]);
      for (int i = 0; i < lanes; ++i) t[i] = batch.time[i] + (dt - left[i]);
      field.wind(going, batch.position, t, winds[0]);
      const auto stage = [&]<int n>() {
        weigh<n>(A[n - 1], winds, at);
        for (int a = 0; a < 3; ++a)
          for (int i = 0; i < lanes; ++i) at[a][i] = batch.position[a][i] + h[i] * at[a][i];
        for (int i = 0; i < lanes; ++i) when[i] = t[i] + C[n - 1] * h[i];
        field.wind(going, at, when, winds[n]);
      };
      [&]<int... n>(std::integer_sequence<int, n...>) {
        (stage.template operator()<n + 1>(), ...);
      }(std::make_integer_sequence<int, 5>());
      weigh<6>(E, winds, errors);
      weigh<6>(B, winds, at);
      for (tw::LaneMask rest = going; rest != 0; rest &= rest - 1) {
        const int i = __builtin_ctzll(rest);
        State& s = batch.state[i];
        const double u = errors[0][i], v = errors[1][i], w = errors[2][i];
        const double error = h[i] * tw::sqrt(u * u + v * v + w * w);
        if (error <= tolerance || h[i] < dt / 16) {
          for (int a = 0; a < 3; ++a) batch.position[a][i] += h[i] * at[a][i];
          left[i] -= h[i];
          if (error < tolerance / 10) s.h = std::min(2 * s.h, dt);
        } else {
          s.h = h[i] / 2;
        }
        s.tries += 1;
        if (!(left[i] > 0)) going ^= tw::LaneMask{1} << i;
      }
    }
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out.position(p);
    out("h", p.state.h);
    out("tries", p.state.tries);
  }
};
TIDEWRIGHT_PHYSICS(Adaptive)
