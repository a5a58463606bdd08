// Steps near a pole, for a batch: Sampler::follow() on the polar plane, stage by stage.
#include <bit>

#include "base/vectors.hpp"
#include "field/sampler.hpp"
#include "field/stages.hpp"

namespace tidewright::field {
namespace {

// The lanes that begin near a pole, packed together.
struct alignas(64) Paths {
  Vecs places, winds;       // on the sphere
  Vecs from, probes, sums;  // on the plane
  Lanes<double> signs, starts, times;
  Lanes<int> lanes;
  int padded;  // as far as the kernels read
  double radius;
};

#define TW_VECTOR_LOOPS "field/polar_loops.hpp"
#include "base/vectors/for_each_set.hpp"

[[gnu::always_inline]] inline Vec get(const Vecs& all, int i) { return {all[0][i], all[1][i], all[2][i]}; }
[[gnu::always_inline]] inline void put(Vecs& all, int i, const Vec& v) {
  all[0][i] = v[0], all[1][i] = v[1], all[2][i] = v[2];
}
bool is_finite(const Vec& v) { return std::isfinite(v[0] + v[1] + v[2]); }

}  // namespace

LaneMask Sampler::advect_near_poles(const Scheme& scheme, LaneMask undone, Vecs& positions,
                                    const Lanes<double>& times, double dt) {
  Paths paths;
  int count = 0;
  const auto add = [&](int i, int lane) {
    put(paths.places, i, get(positions, lane));
    paths.signs[i] = positions[1][lane] > 0 ? 1 : -1;
    paths.starts[i] = times[lane];
    paths.lanes[i] = lane;
  };
  for (LaneMask rest = undone; rest != 0; rest &= rest - 1) {
    const int lane = std::countr_zero(rest);
    if (!is_plain(positions[1][lane]) && is_finite(get(positions, lane))) add(count++, lane);
  }
  if (count == 0) return undone;
  paths.padded = (count + 15) / 16 * 16, paths.radius = field_.radius;
  for (int i = count; i < paths.padded; ++i) add(i, paths.lanes[0]);

  TW_IN_VECTORS(set_, go_to_plane(paths));
  LaneMask astray = 0;
  for (int stage = 0;; ++stage) {
    const bool has_ended = stage == scheme.stages;
    TW_IN_VECTORS(set_, go_to_sphere(paths, has_ended ? 0 : dt * scheme.when[stage]));
    if (has_ended) break;
    astray |= try_wind(count, paths.places, paths.times, paths.winds);
    if (astray == first_lanes(count)) return undone;
    for (int i = count; i < paths.padded; ++i) put(paths.winds, i, {});
    TW_IN_VECTORS(set_, take_stage(paths, scheme, stage, dt));
  }
  for (int i = 0; i < count; ++i) {
    if ((astray >> i & 1) != 0 || !is_finite(get(paths.probes, i))) continue;
    put(positions, paths.lanes[i], get(paths.places, i));
    undone ^= LaneMask{1} << paths.lanes[i];
  }
  return undone;
}

}  // namespace tidewright::field
