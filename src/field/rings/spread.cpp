#include "field/rings/spread.hpp"

#include <immintrin.h>

#include <algorithm>
#include <cmath>

#include "field/kernels/in_vectors.hpp"
#include "field/maths.hpp"

namespace tidewright::field {
namespace {

constexpr std::int32_t vector_floats = 8;
constexpr std::int32_t strip = 256;  // columns that are mixed at once, within the processor's first cache

// By their series, which are as good as a float up to a right angle.
[[gnu::always_inline]] inline std::array<float, 2> cosine_and_sine(float angle) {
  const float a = angle * angle;
  return {1 - a * (1.f / 2 - a * (1.f / 24 - a * (1.f / 720 - a * (1.f / 40320 - a * (1.f / 3628800))))),
          angle * (1 - a * (1.f / 6 - a * (1.f / 120 -
                                           a * (1.f / 5040 - a * (1.f / 362880 - a * (1.f / 39916800.f))))))};
}

// What each column of a row takes from the points to its west and east.
struct Weights {
  std::vector<std::int32_t> western;  // among the row's waiting points
  std::vector<float> parts;           // of the way to the eastern one
  // For each of the two: its weight, times the cosine and the sine of the angle that its east is turned by.
  std::array<std::vector<float>, 2> cosines, sines;

  explicit Weights(std::size_t width)
      : western(width + vector_floats), parts(width + vector_floats), cosines{parts, parts}, sines(cosines) {}

  // Doubles hold these whole numbers exactly, so it agrees with points_around().
  void locate(const Ratio& ratio, const Box& box) {
    const auto start = static_cast<double>(box.first[0] * ratio.per_column - ratio.before -
                                           ratio.points_around(box).first * ratio.whole);
    const auto step = static_cast<double>(ratio.per_column), whole = static_cast<double>(ratio.whole);
    const double per_whole = 1 / whole;
    const auto count = static_cast<std::int32_t>(parts.size());
    std::int32_t* __restrict points = western.data();
    float* __restrict to = parts.data();
    for (std::int32_t x = 0; x < count; ++x) {
      const double place = start + x * step;
      points[x] = static_cast<std::int32_t>((place + 0.5) * per_whole);
      to[x] = static_cast<float>((place - points[x] * whole) * per_whole);
    }
  }

  // A vector that is carried along the ring, from one point to the next, turns by `angle` against the east.
  void turn(float angle) {
    for (const int side : {0, 1}) {
      const float* __restrict from = parts.data();
      float* __restrict to_cosines = cosines[side].data(), * __restrict to_sines = sines[side].data();
      for (std::size_t x = 0, count = parts.size(); x < count; ++x) {
        const float steps = from[x] - static_cast<float>(side), weight = 1 - std::abs(steps);
        const auto [cosine, sine] = cosine_and_sine(steps * angle);
        to_cosines[x] = weight * cosine, to_sines[x] = weight * sine;
      }
    }
  }
};

// The values on either side of some columns. A column that is on a point has that one on both sides, so a
// missing neighbour does it no harm.
struct alignas(64) Sides {
  float west[strip], east[strip];
};

// A ring has no more points than there are columns, so eight columns need only nine neighbouring points.
[[gnu::target("avx2")]] void pick_in_vectors(const float* points, const std::int32_t* western,
                                             const float* parts, std::int32_t count, Sides& to) {
  for (std::int32_t x = 0; x < count; x += vector_floats) {
    const float* near = points + western[x];
    const __m256i places = _mm256_sub_epi32(_mm256_loadu_si256(reinterpret_cast<const __m256i*>(western + x)),
                                            _mm256_set1_epi32(western[x]));
    const __m256 west = _mm256_permutevar8x32_ps(_mm256_loadu_ps(near), places);
    const __m256 east = _mm256_permutevar8x32_ps(_mm256_loadu_ps(near + 1), places);
    const __m256 is_on_point = _mm256_cmp_ps(_mm256_loadu_ps(parts + x), _mm256_setzero_ps(), _CMP_EQ_OQ);
    _mm256_store_ps(to.west + x, west);
    _mm256_store_ps(to.east + x, _mm256_blendv_ps(east, west, is_on_point));
  }
}

void pick(InstructionSet set, const float* points, const std::int32_t* western, const float* parts,
          std::int32_t count, Sides& to) {
  if (set != InstructionSet::plain) return pick_in_vectors(points, western, parts, count, to);
  for (std::int32_t x = 0; x < count; ++x) {
    to.west[x] = points[western[x]];
    to.east[x] = points[western[x] + (parts[x] == 0 ? 0 : 1)];
  }
}

void replace_fills(Fill fill, std::int32_t count, Sides& sides) {
  for (std::int32_t x = 0; x < count && fill != Fill::missing; ++x) {
    if (std::isnan(sides.west[x])) sides.west[x] = fill == Fill::still ? 0 : sides.east[x];
    if (std::isnan(sides.east[x])) sides.east[x] = fill == Fill::still ? 0 : sides.west[x];
  }
}

template <std::size_t components>
void mix(const std::array<Sides, components>& sides, const Weights& weights, std::size_t first,
         std::size_t count, float* __restrict to) {
  const float *parts = &weights.parts[first], *west_cosines = &weights.cosines[0][first],
              *west_sines = &weights.sines[0][first], *east_cosines = &weights.cosines[1][first],
              *east_sines = &weights.sines[1][first];
  for (std::size_t x = 0; x < count; ++x) {
    if constexpr (components > 1) {
      const Sides &u = sides[0], &v = sides[1];
      to[components * x] = (west_cosines[x] * u.west[x] + west_sines[x] * v.west[x]) +
                           (east_cosines[x] * u.east[x] + east_sines[x] * v.east[x]);
      to[components * x + 1] = (west_cosines[x] * v.west[x] - west_sines[x] * u.west[x]) +
                               (east_cosines[x] * v.east[x] - east_sines[x] * u.east[x]);
    }
    if constexpr (components != 2) {
      const Sides& plain = sides.back();
      to[components * x + components - 1] = plain.west[x] + parts[x] * (plain.east[x] - plain.west[x]);
    }
  }
}

// Of that many variables, from `variable` on.
template <std::size_t components>
void spread(const Bricks& bricks, BrickIndex brick, std::size_t variable, float* values, InstructionSet set) {
  const Description& field = bricks.field();
  std::vector<WaitingRows> waiting;
  for (std::size_t c = 0; c < components; ++c) waiting.emplace_back(bricks, brick, variable + c, values);
  const Box box = waiting[0].box();
  const std::int32_t width = box.size[0];
  const std::size_t room = width + 1 + vector_floats;
  std::vector<float> points(components * room);
  std::array<Sides, components> sides{};
  Weights weights(width);
  const auto spread_row = [&](std::int32_t y, std::int32_t z, std::int32_t waiting_points) {
    for (std::size_t c = 0; c < components; ++c) {
      std::copy_n(waiting[c].row(y, z), std::min(waiting_points, width), &points[c * room]);
      if (waiting_points > width) points[c * room + width] = waiting[c].last(y, z);
    }
    for (std::int32_t x = 0; x < width; x += strip) {
      const std::int32_t count = std::min(strip, width - x);
      for (std::size_t c = 0; c < components; ++c) {
        pick(set, &points[c * room], &weights.western[x], &weights.parts[x], count, sides[c]);
        replace_fills(field.variables[variable].fill, count, sides[c]);
      }
      mix(sides, weights, x, count, waiting[0].row(y, z) + components * x);
    }
  };
  in_vectors(set, [&] {
    for (std::int32_t y = 0, row = box.first[1]; y < box.size[1]; ++y, ++row) {
      const Ratio ratio(field, row);
      weights.locate(ratio, box);
      if (components > 1)
        weights.turn(static_cast<float>(2 * maths::pi / field.rings->points_in(row) *
                                        maths::sin(field.axes[1].points[row] * maths::degree)));
      const std::int32_t waiting_points = ratio.points_around(box).size();
      for (std::int32_t z = 0; z < (field.variables[variable].on_surface ? 1 : box.size[2]); ++z)
        spread_row(y, z, waiting_points);
    }
  });
}

}  // namespace

Patch patch_of(const Description& field, const Box& box) {
  Patch patch{box.first[1], std::vector<Interval>(box.size[1])};
  for (std::int32_t y = 0; y < box.size[1]; ++y)
    patch.points[y] = Ratio(field, box.first[1] + y).points_around(box);
  return patch;
}

WaitingRows::WaitingRows(const Bricks& bricks, BrickIndex brick, std::size_t variable, float* values)
    : box_(bricks.box(brick)) {
  const Description& field = bricks.field();
  const bool is_wind = variable < field.wind_components;
  const bool has_altitudes = field.vertical.has_altitudes() && bricks.holds(0);
  first_ = values + (is_wind ? variable * box_.size[0] : bricks.start_of(variable, box_));
  lasts_ = values + bricks.start_of(field.variables.size(), box_) + (has_altitudes ? box_.points() : 0) +
           bricks.start_of(variable, {{}, {1, box_.size[1], box_.size[2]}});
  row_stride_ = std::size_t{is_wind ? field.wind_components : 1} * box_.size[0];
}

void spread_wind(const Bricks& bricks, BrickIndex brick, float* values, std::optional<InstructionSet> set) {
  (bricks.field().wind_components == 2 ? spread<2> : spread<3>)(bricks, brick, 0, values,
                                                                set.value_or(best_instruction_set()));
}

void spread_scalar(const Bricks& bricks, BrickIndex brick, std::size_t variable, float* values,
                   std::optional<InstructionSet> set) {
  spread<1>(bricks, brick, variable, values, set.value_or(best_instruction_set()));
}

}  // namespace tidewright::field
