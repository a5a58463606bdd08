// The grid whose points are every pair of two axes, with all variables at those points.
#include <cmath>

#include "field/grids/curvilinear.hpp"
#include "field/heights.hpp"
#include "field/sampler.hpp"

namespace tidewright::field {
namespace {

class Rectilinear final : public Grid {
 public:
  explicit Rectilinear(const Description& field) : Grid(field) {}

  bool has_axes() const override { return true; }

  std::array<std::int32_t, 2> cell_at(const Ruler* rulers, double x, double y) const override {
    return {rulers[0].locate(x).cell, rulers[1].locate(y).cell};
  }

  // Between the last row and a pole, they are those of that row.
  Across places_at(const Ruler* rulers, Vec position) const override {
    if (field_.radius > 0 && std::abs(position[1]) > 90) fold_over_pole(position);
    return {rulers[0].locate(position[0]), rulers[1].locate(position[1])};
  }

  Pair extent(int axis) const override {
    if (axis == 1 && field_.radius > 0) return latitudes_covered(field_);
    const auto [first, last] = ends(axis);
    return {first, field_.axes[axis].period > 0 ? first + field_.axes[axis].period : last};
  }

  bool spans(int axis, Pair span) const override {
    const auto [low, high] = extent(axis);
    const double slack = 1e-7 * std::max(std::abs(low), std::abs(high));  // files keep coordinates as floats
    if (axis == 0 && field_.radius > 0) {
      if (circles_the_globe(field_)) return span[0] >= -360 && span[1] <= 720;
      const double turns = std::floor((span[0] - (low - slack)) / 360);
      span = {span[0] - 360 * turns, span[1] - 360 * turns};
    }
    return span[0] >= low - slack && span[1] <= high + slack;
  }

  Summary summary() const override {
    return {field_.rings ? field_.rings->name() + ", spread over columns" : "rectilinear A-grid",
            {ends(0), ends(1)}};
  }

  const Kernels& kernels(InstructionSet set) const override {
    return field_.vertical.heights ? kernels_by_heights(set) : kernels_for(set);
  }

  void prepare(Focus& focus, InstructionSet set) const override {
    if (field_.vertical.heights) prepare_heights(focus, set);
  }

  Vec wind(Sampler& sampler, const Vec& position, double time) const override {
    return in_grid_units(sampler.sample_on_axes(Sampler::the_wind, position, time), sampler.focus());
  }

  double scalar(Sampler& sampler, std::size_t variable, const Vec& position, double time) const override {
    return variable < field_.wind_components
               ? sampler.sample_on_axes(Sampler::the_wind, position, time)[variable]
               : sampler.sample_on_axes(variable, position, time)[0];
  }

 private:
  Pair ends(int axis) const { return {field_.axes[axis].points.front(), field_.axes[axis].points.back()}; }
};

}  // namespace

std::unique_ptr<const Grid> Grid::of(const Description& field) {
  if (!field.mesh) return std::make_unique<Rectilinear>(field);
  return field.mesh->winds == Mesh::Winds::through_faces ? make_c_grid(field) : make_a_grid(field);
}

}  // namespace tidewright::field
