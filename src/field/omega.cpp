#include "field/omega.hpp"

#include "field/altitudes.hpp"
#include "field/layer.hpp"

namespace tidewright::field {

void turn_w_into_omega(const Bricks& bricks, BrickIndex brick, float* values) {
  const Description& field = bricks.field();
  const Vertical& vertical = field.vertical;
  if (!vertical.w_to_metres_a_second) return;
  const Box box = bricks.box(brick);
  const std::size_t columns = std::size_t{1} * box.size[0] * box.size[1];
  const std::uint32_t ground = vertical.surface_pressure.value_or(0);
  const float *kelvins = values + bricks.start_of(*vertical.temperature, box),
              *grounds = values + bricks.start_of(ground, box);
  float* w = values + 2;
  for (std::int32_t k = box.first[2]; k < box.first[2] + box.size[2]; ++k)
    for (std::size_t n = 0; n < columns; ++n, w += 3, ++kelvins) {
      const double z = vertical.is_hybrid() ? vertical.ap[k] + vertical.b[k] * grounds[n] *
                                                                   field.variables[ground].to_grid_units
                                            : field.axes[2].points[k];
      const double per_metre = gravity * density_of(z * vertical.pascals_per_unit, *kelvins);
      if (*w != 0)
        *w = *kelvins > 0 ? static_cast<float>(*w * *vertical.w_to_metres_a_second * per_metre) : NAN;
    }
}

}  // namespace tidewright::field
