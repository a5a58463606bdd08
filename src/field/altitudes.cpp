#include "field/altitudes.hpp"

#include <cmath>
#include <limits>
#include <tidewright/detail/maths.hpp>

#include "field/kernels/in_vectors.hpp"

namespace tidewright::field {
namespace {

// All columns of one brick. Each inner loop is over a level.
class Integration {
 public:
  Integration(const Bricks& bricks, const Box& box, float* values)
      : levels_(bricks),
        is_hybrid_(bricks.field().vertical.is_hybrid()),
        count_(std::size_t{1} * box.size[0] * box.size[1]),
        temperatures_(values + bricks.start_of(*bricks.field().vertical.temperature, box)),
        means_(values + bricks.start_of(bricks.field().variables.size(), box)),
        grounds_(count_),
        ascents_(count_),
        lower_ascents_(count_),
        sums_(count_),
        below_(count_) {
    const std::uint32_t ground = *bricks.field().vertical.surface_pressure;
    const float* const given = values + bricks.start_of(ground, box);
    for (std::size_t i = 0; i < count_; ++i) {
      const double here = given[i] * bricks.field().variables[ground].to_grid_units;
      grounds_[i] = levels_.can_stand_on(here) ? here : std::numeric_limits<double>::quiet_NaN();
    }
  }

  // The temperatures go where their means will be. A fill value under the ground takes the one above it.
  void copy_temperatures() {
    std::copy_n(temperatures_, count_ * (is_hybrid_ ? levels_.cells + 1 : 1), means_);
    for (std::int32_t k = 1; k <= levels_.cells && !is_hybrid_; ++k) {
      const float *const given = temperatures_ + k * count_, *const above = means_ + (k - 1) * count_;
      const double z = levels_.z_of(k, 0), *const grounds = grounds_.data();
      float* const level = means_ + k * count_;
#pragma GCC ivdep
      for (std::size_t i = 0; i < count_; ++i) {
        const float own = given[i], other = above[i];
        level[i] = std::isnan(own) & is_buried(z, grounds[i]) ? other : own;
      }
    }
  }

  // From the lowest level up. Between two, the temperature is linear in the logarithm of the pressure.
  void climb() {
    double *const sums = sums_.data(), *const ascents = ascents_.data(),
                  *const lower_ascents = lower_ascents_.data();
    float* const below = below_.data();
    for (std::int32_t k = levels_.cells; k >= 0; --k) {
      const bool is_lowest = k == levels_.cells;
      if (!is_lowest) find_ascents(k);
      float* const level = means_ + k * count_;
#pragma GCC ivdep
      for (std::size_t i = 0; i < count_; ++i) {
        const float kelvins = level[i] > 0 ? level[i] : std::numeric_limits<float>::quiet_NaN();
        sums[i] += (double{below[i]} + kelvins) / 2 * (ascents[i] - lower_ascents[i]);
        below[i] = kelvins;
        lower_ascents[i] = ascents[i];
        const auto mean = static_cast<float>(sums[i] / ascents[i]);
        level[i] = is_lowest ? kelvins : mean;
      }
    }
  }

 private:
  // Levels::ascent(), in vectors.
  void find_ascents(std::int32_t k) {
    if (!is_hybrid_) {
      std::ranges::fill(ascents_, levels_.ascent(k, 0));
      return;
    }
    const double* const grounds = grounds_.data();
    double* const ascents = ascents_.data();
    const double ap[2] = {levels_.ap[k], levels_.ap[levels_.cells]},
                 b[2] = {levels_.b[k], levels_.b[levels_.cells]};
#pragma GCC ivdep
    for (std::size_t i = 0; i < count_; ++i)
      ascents[i] = detail::log((ap[1] + b[1] * grounds[i]) / (ap[0] + b[0] * grounds[i]));
  }

  const Levels levels_;
  const bool is_hybrid_;
  const std::size_t count_;
  const float* const temperatures_;
  float* const means_;
  std::vector<double> grounds_, ascents_, lower_ascents_, sums_;
  std::vector<float> below_;  // the temperatures of the level that was done last
};

}  // namespace

void add_altitudes(const Bricks& bricks, BrickIndex brick, float* values, std::optional<InstructionSet> set) {
  if (!bricks.field().vertical.has_altitudes()) return;
  Integration integration(bricks, bricks.box(brick), values);
  in_vectors(set.value_or(best_instruction_set()), [&] {
    integration.copy_temperatures();
    integration.climb();
  });
}

}  // namespace tidewright::field
