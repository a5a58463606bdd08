// A curvilinear grid with all variables at its points. Counted in cells it is a rectilinear one, whose
// interpolation and kernels it uses.
#include "base/vectors.hpp"
#include "field/grids/curvilinear.hpp"
#include "field/sampler.hpp"
#include "field/stages.hpp"

namespace tidewright::field {
namespace {

#define TW_VECTOR_LOOPS "field/grids/a_loops.hpp"
#include "base/vectors/for_each_set.hpp"

LaneMask wind_of_lanes(Focus& focus, int count, const Vecs& at, const Lanes<double>& times, Vecs& winds) {
  MeshCells& cells = *focus.mesh;
  LaneMask undone = cells.find(focus, count, at);
  InCells& counted = cells.counted;
  TW_IN_VECTORS(cells.set, count_cells(cells, count, at, counted));
  undone |= cells.along_axes->wind(focus, count, counted.positions, times, winds);
  if (cells.field->mesh->winds == Mesh::Winds::along_the_grid)
    undone |= TW_IN_VECTORS(cells.set, turn(cells, count, counted, at[1], winds));
  return undone & first_lanes(count);
}

void scalar_of_lanes(Focus& focus, std::size_t variable, int count, const Vecs& at,
                     const Lanes<double>& times, Lanes<double>& values) {
  if (std::cmp_less(variable, focus.components)) return values.fill(NAN);
  MeshCells& cells = *focus.mesh;
  LaneMask lost = cells.find(focus, count, at);
  InCells& counted = cells.counted;
  TW_IN_VECTORS(cells.set, count_cells(cells, count, at, counted));
  cells.along_axes->scalar(focus, variable, count, counted.positions, times, values);
  for (; lost != 0; lost &= lost - 1) values[std::countr_zero(lost)] = NAN;
}

LaneMask ground_of_lanes(Focus& focus, const Levels& levels, int count, const Vecs& at,
                         const Lanes<double>& times, Lanes<double>& grounds) {
  MeshCells& cells = *focus.mesh;
  const LaneMask lost = cells.find(focus, count, at);
  InCells& counted = cells.counted;
  TW_IN_VECTORS(cells.set, count_cells(cells, count, at, counted));
  const LaneMask beyond = cells.along_axes->ground(focus, levels, count, counted.positions, times, grounds);
  for (LaneMask rest = lost; rest != 0; rest &= rest - 1) grounds[std::countr_zero(rest)] = NAN;
  return beyond | lost;
}

LaneMask advect_lanes(Focus& focus, const Scheme& scheme, int count, Vecs& positions,
                      const Lanes<double>& times, double dt) {
  return advect_along(focus.mesh->set, wind_of_lanes, focus, scheme, count, positions, times, dt);
}

class AGrid final : public Curvilinear {
 public:
  explicit AGrid(const Description& field) : Curvilinear(field) {}

  Summary summary() const override {
    return summary_as(is_along_grid() ? "curvilinear A-grid, winds along the grid"
                                      : "curvilinear A-grid, winds east and north");
  }

  const Kernels& kernels(InstructionSet set) const override {
    static const Kernels own = [] {
      Kernels all = mesh_kernels(wind_of_lanes, advect_lanes, scalar_of_lanes);
      all.ground = ground_of_lanes;
      return all;
    }();
    return set == InstructionSet::plain ? kernels_for(set) : own;
  }

 private:
  bool is_along_grid() const { return field_.mesh->winds == Mesh::Winds::along_the_grid; }

  Vec sample(Sampler& sampler, std::size_t variable, const Pair& in_cells, double z, double time) const {
    const Ruler* rulers = sampler.focus().rulers;
    return sampler.sample_in_column(variable, {rulers[0].locate(in_cells[0]), rulers[1].locate(in_cells[1])},
                                    z, time);
  }

  double scalar_at(Sampler& sampler, std::size_t variable, const Location& place, double z,
                   double time) const override {
    return sample(sampler, variable, {place.i + place.parts[0], place.j + place.parts[1]}, z, time)[0];
  }

  Vec wind_at(Sampler& sampler, const Location& place, const Vec& position, double time) const override {
    const auto own_wind = [&](double s, double t) {
      return in_grid_units(sample(sampler, Sampler::the_wind, {place.i + s, place.j + t}, position[2], time),
                           sampler.focus());
    };
    if (place.is_tangent && !is_along_grid()) return blend_near_pole(place, position, own_wind);
    const auto [u, v, w] = own_wind(place.parts[0], place.parts[1]);
    if (!is_along_grid()) return {u, v, w};
    const auto [east, north] = turned({u, v}, place.along_x, place.along_y,
                                      metres_at(place.is_tangent ? 0 : position[1], field_.radius),
                                      place.is_tangent ? 0 : field_.mesh->oblateness.value_or(0));
    return {east, north, w};
  }

  // East at one corner is not east at the next, so each is turned to the position's own before they are
  // mixed.
  Vec blend_near_pole(const Location& place, const Vec& position, auto own_wind) const {
    const auto turned_wind = [&](int i, int j) {
      const Vec own = own_wind(i, j);
      const double longitude = locator().point(locator().wrapped(place.i + i), place.j + j)[0];
      const double angle = (longitude - position[0]) * std::copysign(maths::degree, position[1]);
      const double cosine = maths::cos(angle), sine = maths::sin(angle);
      return Vec{cosine * own[0] - sine * own[1], sine * own[0] + cosine * own[1], own[2]};
    };
    Vec sum{};
    for (int corner = 0; corner < 4; ++corner) {
      const int i = corner % 2, j = corner / 2;
      const double weight =
          (i ? place.parts[0] : 1 - place.parts[0]) * (j ? place.parts[1] : 1 - place.parts[1]);
      if (weight == 0) continue;
      Vec wind = turned_wind(i, j);
      if (has_no_east(place.i + i, place.j + j)) wind = from_neighbours(place, i, j, wind, turned_wind);
      for (int a = 0; a < 3; ++a) sum[a] += weight * wind[a];
    }
    return sum;
  }

  // At a pole, only the longitude that the files give a point says which way east is. A map gives none, and
  // the two halves of a fold may each give another.
  bool has_no_east(std::int32_t i, std::int32_t j) const {
    const MeshSource& source = field_.mesh->source;
    const auto from_pole = [&](std::int32_t row) { return 90 - std::abs(locator().point(i, row)[1]); };
    if (source.closed_fold && j > 0 && j + source.closed_fold->rows_back >= field_.axes[1].cells())
      return from_pole(j) < 0.1 * from_pole(j - 1);
    return (!source.map.empty() || (!source.pole.empty() && std::abs(source.pole[1]) < 90)) &&
           from_pole(j) < 1e-4;
  }

  // The mean of those that face each other across corner (i, j). If there are none, its own wind must do.
  Vec from_neighbours(const Location& place, int i, int j, const Vec& own, auto wind_at_corner) const {
    const std::array point = {place.i + i, place.j + j};
    Vec sum{};
    int count = 0;
    for (int a = 0; a < 2; ++a) {
      if (field_.axes[a].period == 0 && (point[a] == 0 || point[a] == field_.axes[a].cells())) continue;
      const Vec before = wind_at_corner(i - (1 - a), j - a), after = wind_at_corner(i + (1 - a), j + a);
      if (!are_finite(before[0] + before[1], after[0], after[1])) continue;
      for (int c = 0; c < 2; ++c) sum[c] += before[c] + after[c];
      count += 2;
    }
    const bool is_moving = std::abs(own[0]) + std::abs(own[1]) > 0;  // land stays land
    return count > 0 && is_moving ? Vec{sum[0] / count, sum[1] / count, own[2]} : own;
  }
};

}  // namespace

LaneMask advect_along(InstructionSet set, decltype(Kernels::wind) wind, Focus& focus, const Scheme& scheme,
                      int count, Vecs& positions, const Lanes<double>& times, double dt) {
  return TW_IN_VECTORS(set, take_stages(wind, focus, scheme, count, positions, times, dt));
}

std::unique_ptr<const Grid> make_a_grid(const Description& field) { return std::make_unique<AGrid>(field); }

}  // namespace tidewright::field
