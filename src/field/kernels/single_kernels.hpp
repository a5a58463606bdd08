// The kernels for a single particle. Each sample waits for the last, so what counts is the length of
// the chain: everything stays in registers, and the rare cases are branches. Local, as vector_kernels.hpp is.
#pragma once

#include "field/kernels/registers.hpp"
#include "field/step_on_axes.hpp"

namespace tidewright::field {
namespace {

// Of the four corners at one x.
[[gnu::always_inline]] inline __m128 face_of(const float* earlier, const float* later, const Index& strides,
                                             float y, float z, float later_weight) {
  const std::ptrdiff_t dy = strides[1], dz = strides[2];
  const auto now = [&](std::ptrdiff_t at) {
    return lerp(_mm_loadu_ps(earlier + at), _mm_loadu_ps(later + at), _mm_set1_ps(later_weight));
  };
  const auto line = [&](std::ptrdiff_t at) { return lerp(now(at), now(at + dy), _mm_set1_ps(y)); };
  return dz == 0 ? line(0) : lerp(line(0), line(dz), _mm_set1_ps(z));
}

[[gnu::always_inline]] inline __m128 blend_of(const float* earlier, const float* later, const Index& strides,
                                              float x, float y, float z, float later_weight) {
  const auto face = [&](std::ptrdiff_t at) {
    return face_of(earlier + at, later + at, strides, y, z, later_weight);
  };
  return lerp(face(0), face(strides[0]), _mm_set1_ps(x));
}

[[gnu::flatten]] Blend blend(const Corners& c) {
  Blend values;
  write(values.data(),
        blend_of(c.earlier, c.later, c.strides, c.parts[0], c.parts[1], c.parts[2], c.later_weight));
  return values;
}

// Ruler::locate, with the cell counted from the start of the brick's box.
[[gnu::always_inline]] inline bool locate_one(Focus& focus, int a, double x, std::size_t& offset,
                                              float& part) {
  const Ruler& ruler = focus.rulers[a];
  if (ruler.turn > 0) x = ruler.centred(x);
  Place place;
  if (ruler.even) {
    place = Ruler::place_of_fixed(x * ruler.scale + ruler.offset);
  } else {
    RecentCells& recent = focus.recent[a];
    if (!(x >= ruler.low && x <= ruler.high)) return false;
    if (!(x >= recent.low[0] && x < recent.high[0])) recent.find(ruler, 0, x);
    place = {recent.cell[0], static_cast<float>((x - recent.low[0]) * recent.per_width[0])};
  }
  const auto cells = static_cast<std::uint32_t>(focus.cells[a]);
  auto cell = static_cast<std::uint32_t>(place.cell) - focus.first[a];
  if (cell >= cells) [[unlikely]] {
    if (ruler.cells == 0) return !__builtin_isnan(x);
    if (!__builtin_isfinite(x)) return false;
    place = ruler.locate_centred(x);  // at a wall, or round a periodic axis
    cell = static_cast<std::uint32_t>(place.cell - focus.first[a]);
    if (ruler.periodic && cell >= cells) cell += place.cell < focus.first[a] ? ruler.cells : -ruler.cells;
    if (cell >= cells) return false;
  }
  offset += std::size_t{cell} * focus.strides[a];
  part = place.part;
  return true;
}

[[gnu::always_inline]] inline bool is_in_window(float later_weight) {
  return later_weight >= -time_weight_slack && later_weight <= 1 + time_weight_slack;
}

// Adds to `point` the place's cell, counted in the box, if it is there.
[[gnu::always_inline]] inline bool is_in_box(const Focus& focus, int a, Place place, std::size_t& point) {
  const Ruler& ruler = focus.rulers[a];
  const auto cells = static_cast<std::uint32_t>(focus.cells[a]);
  auto cell = static_cast<std::uint32_t>(place.cell - focus.first[a]);
  if (cell >= cells && ruler.cells > 0) [[unlikely]] {
    if (ruler.periodic) cell += place.cell < focus.first[a] ? ruler.cells : -ruler.cells;
    if (cell >= cells) return false;
  }
  point += std::size_t{cell} * focus.scalar_strides[a];
  return true;
}

[[gnu::always_inline]] inline bool is_within(const Focus& focus, float later_weight, double y) {
  if (!is_in_window(later_weight)) return false;
  return !(focus.degrees_per_metre > 0) || (y >= focus.grid_latitudes[0] && y <= focus.grid_latitudes[1]);
}

// In the cell whose first corner is this point of the box.
[[gnu::always_inline]] inline float plain_scalar_at(const Focus& focus, std::size_t variable,
                                                    std::size_t point, float x, float y, float z,
                                                    float later_weight) {
  const auto [start, on_surface] = focus.slots[variable];
  const Index strides = {focus.scalar_strides[0], focus.scalar_strides[1],
                         on_surface ? 0 : focus.scalar_strides[2]};
  // Its two faces lie side by side.
  const __m128 faces =
      face_of(focus.earlier + start + point, focus.later + start + point, strides, y, z, later_weight);
  return lerp(faces, strides[0] == 0 ? faces : _mm_movehdup_ps(faces), _mm_set1_ps(x))[0];
}

// Levels::locate on hybrid levels, in the column whose first corner is this point of the box.
[[gnu::always_inline]] inline bool locate_in_column(const Focus& focus, std::size_t point, float x, float y,
                                                    double z, float later_weight, std::int32_t guess,
                                                    Place& place) {
  const Levels& levels = *focus.hybrid;
  const float ground =
      plain_scalar_at(focus, focus.ground_variable, point, x, y, 0, later_weight) * focus.ground_to_z;
  if (!levels.can_stand_on(ground) || __builtin_isnan(z)) return false;
  place = levels.locate_hybrid(z, ground, guess);
  return true;
}

// The wind in grid units, and a zero. It may hold a fill value.
[[gnu::always_inline]] inline bool sample_one(Focus& focus, double x, double y, double z, double time,
                                              __m256d& wind) {
  const auto weight = static_cast<float>((time - focus.earlier_time) * focus.per_duration);
  if (!is_within(focus, weight, y)) return false;
  std::size_t offset = 0;
  float x_part = 0, y_part = 0, z_part = 0;
  if (!locate_one(focus, 0, x, offset, x_part) || !locate_one(focus, 1, y, offset, y_part)) return false;
  if (focus.hybrid) {
    const std::size_t point = focus.components == 3 ? offset / 3 : offset / 2;
    Place place;
    if (!locate_in_column(focus, point, x_part, y_part, z, weight, focus.last_level, place)) return false;
    focus.last_level = place.cell;
    offset += std::size_t(place.cell) * focus.strides[2];
    z_part = place.part;
  } else if (!locate_one(focus, 2, z, offset, z_part)) {
    return false;
  }
  const __m128 values =
      blend_of(focus.earlier + offset, focus.later + offset, focus.strides, x_part, y_part, z_part, weight);
  wind =
      _mm256_cvtps_pd(_mm_and_ps(values, __m128(_mm_setr_epi32(-1, -1, focus.components == 3 ? -1 : 0, 0))));
  wind *= _mm256_setr_pd(focus.to_grid_units[0], focus.to_grid_units[1], focus.to_grid_units[2], 0);
  return true;
}

[[gnu::always_inline]] inline bool put_if_finite(__m256d values, Vec& to) {
  const __m256d zeros = values * 0;
  if (_mm256_movemask_pd(_mm256_cmp_pd(zeros, zeros, _CMP_UNORD_Q)) != 0) return false;
  write(to.data(), _mm256_castpd256_pd128(values));
  to[2] = values[2];
  return true;
}

[[gnu::flatten]] bool wind_of_one(Focus& focus, const Vec& at, double time, Vec& wind) {
  __m256d values;
  return sample_one(focus, at[0], at[1], at[2], time, values) && put_if_finite(values, wind);
}

[[gnu::flatten]] bool advect_one(Focus& focus, const Scheme& scheme, Vec& position, double time, double dt) {
  const auto wind_at = [&](Probe probe, Slope& slope) {
    const auto weight = static_cast<float>((probe.time - focus.earlier_time) * focus.per_duration);
    auto& [x, y, z] = probe.places;
    std::size_t point = 0;
    if (!is_in_window(weight) || !is_in_box(focus, 0, x, point) || !is_in_box(focus, 1, y, point))
      return false;
    if (focus.hybrid) {
      if (!locate_in_column(focus, point, x.part, y.part, probe.z, weight, focus.last_level, z)) return false;
      focus.last_level = z.cell;
    }
    if (!is_in_box(focus, 2, z, point)) return false;
    const std::size_t at = point * focus.components;
    const __m128 wind =
        blend_of(focus.earlier + at, focus.later + at, focus.strides, x.part, y.part, z.part, weight);
    slope = {wind[0], wind[1], focus.components == 3 ? wind[2] : 0};
    return true;
  };
  Vec to;
  return step_on_axes(focus, scheme, position, time, dt, wind_at, to) &&
         put_if_finite(_mm256_setr_pd(to[0], to[1], to[2], 0), position);
}

// In the cell whose first corner is this point of the box. NaN, if the Sampler must see to a fill value.
[[gnu::always_inline]] inline float scalar_at(const Focus& focus, std::size_t variable, std::size_t point,
                                              float x, float y, float z, float later_weight) {
  if (variable >= static_cast<std::size_t>(focus.components))
    return plain_scalar_at(focus, variable, point, x, y, z, later_weight);
  const std::size_t at = point * focus.components;
  const __m128 wind = blend_of(focus.earlier + at, focus.later + at, focus.strides, x, y, z, later_weight);
  const float sum = wind[0] + wind[1] + (focus.components == 3 ? wind[2] : 0);
  if (!__builtin_isfinite(sum)) return __builtin_nanf("");
  return _mm_permutevar_ps(wind, _mm_cvtsi32_si128(static_cast<int>(variable)))[0];
}

// Each call is for another particle, so the recent cells are of no use, and are left alone.
[[gnu::flatten]] float scalar_of_one(const Focus& focus, std::size_t variable, const Vec& at, double time) {
  constexpr float undone = __builtin_nanf("");
  const auto weight = static_cast<float>((time - focus.earlier_time) * focus.per_duration);
  if (!is_within(focus, weight, at[1]) || !__builtin_isfinite(at[0] + at[1] + at[2])) return undone;
  std::size_t point = 0;
  float parts[3] = {};
#pragma GCC unroll 3
  for (int a = 0; a < 3; ++a) {
    if (a == 2 && focus.slots[variable].on_surface) break;
    const Ruler& ruler = focus.rulers[a];
    Place place;
    if (a < 2 || !focus.hybrid)
      place = ruler.locate(at[a]);
    else if (!locate_in_column(focus, point, parts[0], parts[1], at[2], weight, focus.last_level, place))
      return undone;
    if (!is_in_box(focus, a, place, point)) return undone;
    parts[a] = place.part;
  }
  return scalar_at(focus, variable, point, parts[0], parts[1], parts[2], weight);
}

}  // namespace
}  // namespace tidewright::field
