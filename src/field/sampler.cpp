#include "field/sampler.hpp"

#include <algorithm>
#include <atomic>
#include <bit>
#include <cmath>
#include <limits>
#include <optional>
#include <utility>

#include "base/vectors.hpp"
#include "field/stages.hpp"
#include "field/step_on_axes.hpp"

namespace tidewright::field {
namespace {

constexpr double nan = std::numeric_limits<double>::quiet_NaN();

Index strides_of(const Box& box, std::int32_t floats_per_point) {
  Index strides = {floats_per_point, floats_per_point * box.size[0],
                   floats_per_point * box.size[0] * box.size[1]};
  for (int a = 0; a < 3; ++a) strides[a] = box.size[a] > 1 ? strides[a] : 0;
  return strides;
}

double per_duration(double earlier, double later) { return later > earlier ? 1 / (later - earlier) : 0; }

// Of a scalar, beside land. NaN if no corner that has any weight is wet.
double mean_of_wet(const Corners& corners) {
  double sum = 0, weights = 0;
  for (int corner = 0; corner < 16; ++corner) {
    double weight = corner < 8 ? 1 - corners.later_weight : corners.later_weight;
    const float* value = corner < 8 ? corners.earlier : corners.later;
    for (int a = 0; a < 3; ++a) {
      weight *= corner >> a & 1 ? corners.parts[a] : 1 - corners.parts[a];
      value += corner >> a & 1 ? corners.strides[a] : 0;
    }
    if (std::isnan(*value) || weight <= 0) continue;
    sum += weight * *value;
    weights += weight;
  }
  return weights > 0 ? sum / weights : nan;
}

#define TW_VECTOR_LOOPS "field/sampler_loops.hpp"
#include "base/vectors/for_each_set.hpp"

}  // namespace

Corners without_weightless(Corners corners) {
  for (int a = 0; a < 3; ++a) {
    if (corners.parts[a] == 1) {
      corners.earlier += corners.strides[a];
      corners.later += corners.strides[a];
    }
    if (corners.parts[a] == 0 || corners.parts[a] == 1) corners.strides[a] = 0;
  }
  if (corners.later_weight <= time_weight_slack) corners.later = corners.earlier;
  if (corners.later_weight >= 1 - time_weight_slack) corners.earlier = corners.later;
  return corners;
}

Sampler::Sampler(const Bricks& bricks, InstructionSet set, Fetch fetch)
    : bricks_(bricks),
      field_(bricks.field()),
      grid_(bricks.grid()),
      set_(set),
      kernels_(grid_.kernels(set)),
      levels_(bricks),
      fetch_(std::move(fetch)),
      slots_(field_.variables.size()) {
  focus_.slots = slots_.data();
  focus_.hybrid = field_.vertical.is_hybrid() ? &levels_ : nullptr;
  if (focus_.hybrid) focus_.columns.begin(levels_);
  if (const auto ground = field_.vertical.surface_pressure) {
    focus_.ground_variable = *ground;
    focus_.ground_to_z = static_cast<float>(field_.variables[*ground].to_grid_units);
  }
  focus_.field = &field_;
  if (const std::optional<Heights>& heights = field_.vertical.heights)
    focus_.last_height = levels_.cells - (!heights->are_of_faces && field_.has_faces_across(2) ? 1 : 0);
  focus_.rulers = &bricks.ruler(0);
  focus_.components = static_cast<int>(field_.wind_components);
  focus_.to_grid_units = {1, 1, 1};
  for (int a = 0; a < focus_.components; ++a) focus_.to_grid_units[a] = field_.variables[a].to_grid_units;
  if (field_.radius > 0) focus_.degrees_per_metre = 1 / (field_.radius * maths::degree);
  double fastest = 0;
  for (int a = 0; a < 3; ++a) {
    focus_.units_per_wind[a] =
        focus_.to_grid_units[a] * (a < 2 && field_.radius > 0 ? focus_.degrees_per_metre : 1);
    focus_.cells_per_wind[a] = focus_.units_per_wind[a] * bricks.ruler(a).scale;
    fastest = std::max({fastest, std::abs(focus_.units_per_wind[a]), std::abs(focus_.cells_per_wind[a])});
  }
  if (grid_.has_axes() && !field_.vertical.heights) focus_.float_step_max = 1e30 / fastest;
  if (field_.radius == 0) return;
  focus_.plain_latitudes = {-polar_latitude, polar_latitude};
  if (!grid_.has_axes()) return;
  latitudes_covered_ = latitudes_covered(field_);
  const Ruler& rows = bricks.ruler(1);
  focus_.grid_latitudes = {latitudes_covered_[0] == -90 ? std::max(rows.low, -90.0) : -90,
                           latitudes_covered_[1] == 90 ? std::min(rows.high, 90.0) : 90};
  focus_.plain_latitudes = {std::max(-polar_latitude, focus_.grid_latitudes[0]),
                            std::min(polar_latitude, focus_.grid_latitudes[1])};
}

void Sampler::focus_on(std::uint32_t member, BrickIndex brick, std::array<std::uint32_t, 2> snapshots) {
  let_go();
  static std::atomic<std::uint64_t> serial = 0;
  focus_serial_ = ++serial;
  member_ = member;
  brick_ = brick;
  box_ = bricks_.box(brick);
  snapshots_ = {std::min(snapshots[0], snapshots[1]), std::max(snapshots[0], snapshots[1])};
  for (int s = 0; s < 2; ++s) focused_[s] = fetch_({member, snapshots_[s], brick});
  focus_.earlier = focused_[0].get();
  focus_.later = focused_[1].get();
  focus_.earlier_time = field_.times[snapshots_[0]];
  focus_.per_duration = per_duration(focus_.earlier_time, field_.times[snapshots_[1]]);
  focus_.kept.offsets.fill(Columns::nowhere);
  for (KeptScalar& kept : focus_.kept_scalars) kept.variable = KeptScalar::none;
  focus_.warming = {};
  focus_.first = box_.first;
  focus_.strides = strides_of(box_, focus_.components);
  focus_.scalar_strides = strides_of(box_, 1);
  for (std::size_t v = 0; v < slots_.size(); ++v)
    slots_[v] = {bricks_.start_of(v, box_), field_.variables[v].on_surface};
  if (field_.vertical.surface_pressure) focus_.columns.offsets.fill(Columns::nowhere);
  const Index place = bricks_.place_of(brick);
  for (int a = 0; a < 3; ++a) {
    const Ruler& ruler = bricks_.ruler(a);
    focus_.cells[a] = box_.size[a] - 1;
    focus_.at_wall[a] =
        !ruler.periodic && (box_.first[a] == 0 || box_.first[a] + focus_.cells[a] == ruler.cells);
    Span& span = focus_.spans[a];
    span.origin.fill(box_.first[a] + (ruler.even ? fixed_point_upper_word : 0));
    span.last.fill(focus_.cells[a] - 1);
    span.stride.fill(focus_.strides[a]);
    span.period.fill(ruler.cells);
    span.float_cells.fill(box_.points() * focus_.components < 1 << 24 ? static_cast<float>(focus_.cells[a])
                                                                      : 0);
    span.float_stride.fill(static_cast<float>(focus_.strides[a]));
    focus_.own_first[a] = place[a] * bricks_.shape().cells[a];
    focus_.own_end[a] = focus_.own_first[a] + bricks_.shape().cells[a];
  }
  grid_.prepare(focus_, set_);
}

void Sampler::expect(std::size_t particles) {
  constexpr std::size_t floats_per_particle = 512;  // about what one reads of a snapshot, crossing a brick
  const bool is_cold = std::exchange(last_expected_, focus_.later) != focus_.later;
  const std::size_t floats = box_.points() * focus_.components;
  focus_.warming = {.floats = is_cold && particles * floats_per_particle >= floats ? floats : 0};
}

void Sampler::let_go() {
  focused_ = {};
  for (Held& held : others_) held = {};
}

const float* Sampler::values_of(BrickIndex brick, std::uint32_t snapshot) {
  if (brick == brick_ && snapshot == snapshots_[0]) return focus_.earlier;
  if (brick == brick_ && snapshot == snapshots_[1]) return focus_.later;
  const BrickKey key{member_, snapshot, brick};
  auto held = std::ranges::find_if(others_, [&](const Held& h) { return h.values && h.key == key; });
  if (held == others_.end()) {
    held = std::ranges::min_element(others_, {}, &Held::used);
    held->values.reset();
    held->values = fetch_(key);
    held->key = key;
  }
  held->used = ++uses_;
  return held->values.get();
}

Sampler::Spot Sampler::spot_of(std::size_t variable, Index cell) const {
  const bool on_surface = field_.variables[variable].on_surface;
  if (on_surface) cell[2] = box_.first[2];  // any brick of the column has it
  BrickIndex brick = brick_;
  Box box = box_;
  Index local;
  bool inside = true;
  for (int a = 0; a < 3; ++a) {
    const Ruler& ruler = bricks_.ruler(a);
    const std::int32_t cells = std::max(box.size[a] - 1, 1);
    local[a] = cell[a] - box.first[a];
    if (ruler.periodic) local[a] += local[a] < 0 ? ruler.cells : local[a] >= cells ? -ruler.cells : 0;
    inside = inside && local[a] >= 0 && local[a] < cells;
  }
  if (!inside) {
    brick = bricks_.owning(cell);
    box = bricks_.box(brick);
    for (int a = 0; a < 3; ++a) local[a] = cell[a] - box.first[a];
  }
  Index strides = strides_of(box, variable == the_wind ? focus_.components : 1);
  if (on_surface) strides[2] = 0;
  std::size_t offset = bricks_.start_of(variable, box);
  for (int a = 0; a < 3; ++a) offset += static_cast<std::size_t>(local[a]) * strides[a];
  return {brick, offset, strides};
}

Sampler::Aim Sampler::aim(std::size_t variable, const Vec& position, Place level, double time) {
  return aim(variable, {bricks_.ruler(0).locate(position[0]), bricks_.ruler(1).locate(position[1]), level},
             time);
}

Sampler::Aim Sampler::aim(std::size_t variable, const std::array<Place, 3>& places, double time) {
  Corners corners;
  Index cell;
  for (int a = 0; a < 3; ++a) {
    cell[a] = places[a].cell;
    corners.parts[a] = places[a].part;
  }
  std::array<std::uint32_t, 2> snapshots = snapshots_;
  corners.later_weight = static_cast<float>((time - focus_.earlier_time) * focus_.per_duration);
  if (!(corners.later_weight >= -time_weight_slack && corners.later_weight <= 1 + time_weight_slack)) {
    const std::vector<double>& times = field_.times;
    time = std::clamp(time, times.front(), times.back());
    snapshots[1] =
        std::min<std::size_t>(std::ranges::upper_bound(times, time) - times.begin(), times.size() - 1);
    snapshots[0] = std::max(snapshots[1], 1u) - 1;
    const double earlier = times[snapshots[0]];
    corners.later_weight = static_cast<float>((time - earlier) * per_duration(earlier, times[snapshots[1]]));
  }
  const Spot spot = spot_of(variable, cell);
  corners.strides = spot.strides;
  corners.earlier = values_of(spot.brick, snapshots[0]) + spot.offset;
  corners.later = values_of(spot.brick, snapshots[1]) + spot.offset;
  return {corners, cell, snapshots};
}

Vec Sampler::sample_grid(std::size_t variable, const Vec& position, Place level, double time) {
  if (field_.vertical.heights)
    return sample_in_column(variable, grid_.places_at(focus_.rulers, position), position[2], time);
  return sample_grid(
      variable, {bricks_.ruler(0).locate(position[0]), bricks_.ruler(1).locate(position[1]), level}, time);
}

[[gnu::flatten]] Vec Sampler::sample_grid(std::size_t variable, const std::array<Place, 3>& places,
                                          double time) {
  const auto [corners, cell, snapshots] = aim(variable, places, time);
  const Vec values = blend(variable, corners);
  const bool may_be_buried =
      field_.vertical.surface_pressure && !focus_.hybrid && !field_.variables[variable].on_surface;
  return has_nan(values) && may_be_buried ? blend_above_ground(variable, cell, snapshots, corners) : values;
}

Vec Sampler::blend(std::size_t variable, const Corners& corners) const {
  const int count = variable == the_wind ? focus_.components : 1;
  const auto of = [&](const Corners& these) {
    const Blend values = kernels_.blend(these);
    return Vec{values[0], count > 1 ? values[1] : 0, count > 2 ? values[2] : 0};
  };
  const Vec values = of(corners);
  if (!has_nan(values)) return values;
  const Fill fill = field_.variables[variable].fill;
  if (fill != Fill::dry && fill != Fill::clear) return of(without_weightless(corners));
  const double mean = mean_of_wet(corners);
  return {fill == Fill::clear && std::isnan(mean) ? clear_sky : mean};
}

// East and north vary smoothly along a meridian, right up to the pole. Across it they change sign.
Vec Sampler::sample_near_pole(std::size_t variable, Vec position, Place level, double time) {
  const auto turned = [&](const Vec& v) { return variable == the_wind ? Vec{-v[0], -v[1], v[2]} : v; };
  const auto covered = [&](double latitude) { return std::abs(latitudes_covered_[latitude > 0]) == 90; };
  const bool folded = covered(position[1]) && fold_over_pole(position);
  Vec values = sample_grid(variable, position, level, time);
  const Ruler& rows = bricks_.ruler(1);
  const double row = std::clamp(position[1], rows.low, rows.high), pole = std::copysign(90, position[1]);
  if (row != position[1] && row != pole && covered(position[1] - row)) {
    const Vec across = turned(sample_grid(variable, {position[0] + 180, row, position[2]}, level, time));
    const double weight = (position[1] - row) / (2 * (pole - row));
    for (int a = 0; a < 3; ++a) values[a] += weight * (across[a] - values[a]);
  }
  return folded ? turned(values) : values;
}

Vec Sampler::sample_level(std::size_t variable, const Vec& position, Place level, double time) {
  if (field_.radius > 0 && !is_plain(position[1])) return sample_near_pole(variable, position, level, time);
  return sample_grid(variable, position, level, time);
}

Vec Sampler::sample_on_axes(std::size_t variable, const Vec& position, double time) {
  if (field_.variables[variable].on_surface) return sample_level(variable, position, {}, time);
  const std::optional<Place> level = levels_.locate(position[2], focus_.hybrid ? ground(position, time) : 0);
  return level ? sample_level(variable, position, *level, time) : Vec{nan, nan, nan};
}

Vec Sampler::sample_in_column(std::size_t variable, const Across& across, double z, double time) {
  const auto at = [&](std::size_t which, Place level) {
    return sample_grid(which, {across[0], across[1], level}, time);
  };
  if (field_.variables[variable].on_surface) return at(variable, {});
  if (field_.vertical.heights) return sample_by_heights(variable, across, z, time);
  const float ground =
      focus_.hybrid ? static_cast<float>(at(focus_.ground_variable, {})[0]) * focus_.ground_to_z : 0;
  const std::optional<Place> level = levels_.locate(z, ground);
  return level ? at(variable, *level) : Vec{nan, nan, nan};
}

Vec Sampler::wind(const Vec& position, double time) {
  Vec wind;
  return try_wind(position, time, wind) ? wind : grid_.wind(*this, position, time);
}

double Sampler::scalar(std::size_t variable, const Vec& position, double time) {
  return grid_.scalar(*this, variable, position, time);
}

float Sampler::raw(std::size_t variable, const Index& point, std::uint32_t snapshot) {
  const bool is_wind = variable < field_.wind_components;
  Index cell;
  for (int a = 0; a < 3; ++a) cell[a] = std::min(point[a], std::max(bricks_.ruler(a).cells - 1, 0));
  Spot spot = spot_of(is_wind ? the_wind : variable, cell);
  for (int a = 0; a < 3; ++a) spot.offset += static_cast<std::size_t>(point[a] - cell[a]) * spot.strides[a];
  return values_of(spot.brick, snapshot)[spot.offset + (is_wind ? variable : 0)];
}

Vec Sampler::follow(const Scheme& scheme, const Vec& from, double time, double dt, const auto& wind) const {
  bool northern = false;
  const std::optional<Vec> plain = take_stages(scheme, from, time, dt, [&](const Vec& at, double when) {
    northern = at[1] > 0;
    if (field_.radius > 0 && !is_plain(at[1])) return std::optional<Vec>();
    Vec slope = wind(at, when);
    if (field_.radius > 0) to_degrees(slope[0], slope[1], at[1], focus_.degrees_per_metre);
    return std::optional(slope);
  });
  if (plain) return *plain;

  const PolarPlane plane(northern ? 1 : -1, field_.radius);
  const auto slope_at = [&](const Vec& point, double when) {
    return std::optional(plane.slope(point, wind(plane.to_sphere(point), when)));
  };
  return plane.to_sphere(*take_stages(scheme, plane.from_sphere(from), time, dt, slope_at));
}

std::optional<Vec> Sampler::advect_on_axes(const Scheme& scheme, const Vec& from, double time, double dt) {
  const auto wind_at = [&](Probe probe, Slope & slope) __attribute__((noinline)) {
    std::optional<Place> level = probe.places[2];
    if (focus_.hybrid) {
      const auto ground =
          static_cast<float>(sample_grid(focus_.ground_variable, probe.places, probe.time)[0]);
      level = levels_.locate(probe.z, ground * focus_.ground_to_z);
    }
    const Vec wind = level ? sample_grid(the_wind, {probe.places[0], probe.places[1], *level}, probe.time)
                           : Vec{nan, nan, nan};
    for (int a = 0; a < 3; ++a) slope[a] = static_cast<float>(wind[a]);
    return true;
  };
  Vec to;
  const bool could = TW_IN_VECTORS(set_, take_step(focus_, scheme, from, time, dt, wind_at, to));
  return could ? std::optional(to) : std::nullopt;
}

Vec Sampler::advect(const Scheme& scheme, const Vec& from, double time, double dt) {
  if (const std::optional<Vec> on_axes = advect_on_axes(scheme, from, time, dt)) return *on_axes;
  if (const std::optional<Vec> own = grid_.advect(*this, scheme, from, time, dt)) return *own;
  return follow(scheme, from, time, dt, [&](const Vec& at, double when) { return wind(at, when); });
}

Vec Sampler::advect_along(const std::function<Vec(const Vec&, double)>& wind, const Scheme& scheme,
                          const Vec& from, double time, double dt) const {
  return follow(scheme, from, time, dt, wind);
}

}  // namespace tidewright::field
