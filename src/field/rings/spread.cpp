#include "field/rings/spread.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/arithmetic.hpp"
#include "base/vectors.hpp"
#include "field/maths.hpp"

namespace tidewright::field {
namespace {

constexpr std::size_t floats_max = 16;  // in a register

// What each column of a row takes from the points to its west and east.
struct Weights {
  std::vector<std::int32_t> western;  // among the row's waiting points
  std::vector<float> parts;           // of the way to the eastern one
  // For each of the two: its weight, times the cosine and the sine of the angle that its east is turned by.
  std::array<std::vector<float>, 2> cosines, sines;

  explicit Weights(std::size_t width)
      : western(divide_up(width, floats_max) * floats_max),
        parts(western.size()),
        cosines{parts, parts},
        sines(cosines) {}
};

#define TW_VECTOR_LOOPS "field/rings/spread_loops.hpp"
#include "base/vectors/for_each_set.hpp"

// Of that many variables, from `variable` on.
template <std::size_t components>
void spread(const Bricks& bricks, BrickIndex brick, std::size_t variable, float* values, InstructionSet set) {
  const Description& field = bricks.field();
  std::vector<WaitingRows> waiting;
  for (std::size_t c = 0; c < components; ++c) waiting.emplace_back(bricks, brick, variable + c, values);
  const Box box = waiting[0].box();
  const std::int32_t width = box.size[0];
  const std::size_t room = width + 1 + floats_max;
  std::vector<float> points(components * room);
  Weights weights(width);
  for (std::int32_t y = 0, row = box.first[1]; y < box.size[1]; ++y, ++row) {
    const Ratio ratio(field, row);
    TW_IN_VECTORS(set, locate(ratio, box, weights));
    if (components > 1) {
      const double angle =
          2 * maths::pi / field.rings->points_in(row) * maths::sin(field.axes[1].points[row] * maths::degree);
      TW_IN_VECTORS(set, turn(static_cast<float>(angle), weights));
    }
    const std::int32_t waiting_points = ratio.points_around(box).size();
    for (std::int32_t z = 0; z < (field.variables[variable].on_surface ? 1 : box.size[2]); ++z) {
      for (std::size_t c = 0; c < components; ++c) {
        std::copy_n(waiting[c].row(y, z), std::min(waiting_points, width), &points[c * room]);
        if (waiting_points > width) points[c * room + width] = waiting[c].last(y, z);
      }
      TW_IN_VECTORS(set, spread_row<components>(points.data(), room, weights, field.variables[variable].fill,
                                                width, waiting[0].row(y, z)));
    }
  }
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
