// The definition of a step on a C-grid.
#include "field/grids/c_cell.hpp"
#include "field/sampler.hpp"
#include "field/stages.hpp"

namespace tidewright::field::c_grid {
namespace {

Area area_near_pole(const Locator& mesh, std::int32_t i, std::int32_t j, double radius) {
  const auto at = [&](int s, int t) {
    const Vec p = mesh.in_space(i + s, j + t), x = mesh.in_space(i + 1 - s, j + t),
              y = mesh.in_space(i + s, j + 1 - t);
    const Vec a = {x[0] - p[0], x[1] - p[1], x[2] - p[2]}, b = {y[0] - p[0], y[1] - p[1], y[2] - p[2]};
    const Vec normal = {a[1] * b[2] - a[2] * b[1], a[2] * b[0] - a[0] * b[2], a[0] * b[1] - a[1] * b[0]};
    return (s == t ? 1 : -1) * dot(normal, p) * (radius * radius);
  };
  const double a = at(0, 0), b = at(1, 0), c = at(0, 1), d = at(1, 1);
  return {a, b - a, c - a, (d - c) - (b - a)};
}

class Step {
 public:
  Step(const Description& field, Sampler& sampler, const Scheme& scheme, const Vec& from, double time,
       double dt)
      : field_(field), sampler_(sampler), scheme_(scheme), from_(from), time_(time), dt_(dt) {}

  // Index space is a poor guide where cells shrink to a pole. So a step that leaves the plain cells follows
  // the wind east and north, as long as that keeps it clear of land and walls.
  std::optional<Vec> take() {
    if (!place_.is_inside) return std::nullopt;
    const std::optional<Vec> own = in_index_space();
    if (own && (is_plain_ || has_met_land_)) return own;

    bool is_ashore = false;
    const auto wind = [&](const Vec& at, double when) {
      const Vec found = sampler_.grid().wind(sampler_, at, when);
      is_ashore |= found == Vec{};
      return found;
    };
    const Vec end = sampler_.advect_along(wind, scheme_, from_, time_, dt_);
    if (!are_finite(end[0], end[1], end[2])) return end;
    Vec folded = end;
    if (field_.radius > 0) fold_over_pole(folded);
    std::int32_t i = 0, j = 0;
    if (own && is_ashore) return own;
    if (!mesh_.find({folded[0], folded[1]}, i, j)) return own && !has_left_ ? *own : end;
    const Vec instead = own.value_or(from_);
    if (is_land(i, j, end[2])) return instead;
    Way way{.cell = reached_};
    return leads_to(way, i, j, folded) ? end : drawn_in(way, folded).value_or(instead);
  }

  bool has_overshot() const { return overshoots(field_, mesh_, home_, reached_); }

  // An end beyond an open top or bottom is to be mirrored back, which must not take it through a closed face.
  Vec before_reflection(const Vec& end) {
    if (!reflects(field_) || !(end[2] < levels_->low || end[2] > levels_->high)) return end;
    Vec folded = end;
    if (field_.radius > 0) fold_over_pole(folded);
    std::int32_t i = 0, j = 0;
    if (!mesh_.find({folded[0], folded[1]}, i, j)) return end;
    const double edge = between(end[2], levels_->low, levels_->high),
                 mirrored = confined(end[2], {levels_->low, levels_->high}, Boundary::reflect);
    Way way{{i + 0.5, j + 0.5, edge}, {i + 0.5, j + 0.5, mirrored}, {i, j, Layer::at(*levels_, edge).cell}};
    walk(
        way, levels_, [&](int face) { return is_closed(way.cell, face); }, [](int, bool) { return false; });
    return way.to[2] == mirrored ? end : Vec{end[0], end[1], way.to[2]};
  }

 private:
  std::optional<Vec> in_index_space() {
    const auto slope_at = [&](const Vec& at, double when) -> std::optional<Vec> {
      const std::optional<Way> way = way_to(at);
      if (!way) return std::nullopt;
      const std::int32_t i = mesh_.wrapped(way->cell[0]), j = way->cell[1];
      const auto [faces, part, weight] = Reading::at(sampler_, mesh_, i, j, way->to[2], when);
      const auto [s, t] = within(parts_of(*way), 0);
      const Area area = mesh_.is_plain(i, j) ? Area::of(mesh_.corners(i, j, from_[0]), field_.radius)
                                             : area_near_pole(mesh_, i, j, field_.radius);
      const Vec slope = slope_in(area, faces.at({s, t, part}, weight), {s, t, part});
      return Vec{way->turn * slope[0], way->turn * slope[1], slope[2]};
    };
    const std::optional<Way> way = [&] {
      const std::optional<Vec> end = take_stages(scheme_, start_, time_, dt_, slope_at);
      return end ? way_to(*end) : std::nullopt;
    }();
    if (!way) return std::nullopt;
    reached_ = way->cell;
    const auto [x, y] = end_of(*way);
    return Vec{x, y, levels_ ? way->to[2] : from_[2]};  // with no layers, even the sign of a zero
  }

  static Pair parts_of(const Way& way) { return {way.to[0] - way.cell[0], way.to[1] - way.cell[1]}; }

  std::optional<Way> way_to(const Vec& probe) {
    Way way{start_, probe, home_};
    has_left_ = false;
    const auto is_stopped = [&](int face) {
      if (!is_closed(way.cell, face)) return false;
      has_met_land_ = has_met_land_ || is_land_beyond(way.cell, face);
      return true;
    };
    const auto go_through = [&](int axis, bool is_onward) { return go_on(way, axis, is_onward); };
    return walk(way, levels_, is_stopped, go_through) ? std::optional(way) : std::nullopt;
  }

  bool go_on(Way& way, int axis, bool is_onward) {
    Index next = way.cell;
    next[axis] += is_onward ? 1 : -1;
    is_plain_ = is_plain_ && mesh_.is_plain(mesh_.wrapped(next[0]), next[1]);
    if (!mesh_.is_usable(mesh_.wrapped(next[0]), next[1])) {
      const auto other = mesh_.across(mesh_.wrapped(way.cell[0]), way.cell[1], axis, is_onward);
      has_left_ = has_left_ || !other;
      if (!other) return false;
      const Index found = {other->i, other->j, next[2]};
      for (Vec* end : {&way.from, &way.to})
        for (int a = 0; a < 2; ++a)
          (*end)[a] = found[a] + (other->is_turned ? next[a] + 1 - (*end)[a] : (*end)[a] - next[a]);
      way.turn *= other->is_turned ? -1 : 1;
      next = found;
    }
    way.cell = next;
    return true;
  }

  // Takes `way.cell` through open faces towards a position in that column and row. Says if it got there.
  bool leads_to(Way& way, std::int32_t column, std::int32_t row, const Vec& at) {
    const auto passes = [&](int face) {
      if (is_closed(way.cell, face)) return false;
      if (face < 4) return go_on(way, face / 2, face % 2 == 1);
      way.cell[2] += face == 4 ? -1 : 1;
      return true;
    };
    for (int faces = 0; faces < faces_max; ++faces) {
      const std::int32_t i = mesh_.wrapped(way.cell[0]), j = way.cell[1], k = way.cell[2];
      const Quad::Clearances room = mesh_.seen_from({at[0], at[1]}, i, j).clearances(mesh_.handedness());
      const bool is_there = (i == column && j == row) || room.are_inside(),
                 is_before = levels_ && at[2] < levels_->points[k],
                 is_after = levels_ && at[2] >= levels_->points[k + 1];
      if (is_there && !is_before && !is_after) return true;
      if (!is_there && ((room.west < 0 && passes(0)) || (room.east <= 0 && passes(1)) ||
                        (room.south < 0 && passes(2)) || (room.north <= 0 && passes(3))))
        continue;
      if (!(is_before || is_after) || !passes(is_before ? 4 : 5)) return false;
      if (way.cell[2] < 0 || way.cell[2] == levels_->cells) return is_there;
    }
    return false;
  }

  // A step along a closed face, as on a flow's line of symmetry over a pole, may end a hair beyond it.
  std::optional<Vec> drawn_in(Way way, const Vec& at) {
    constexpr double hair = 1e-6;
    if (levels_ &&
        (Layer::at(*levels_, at[2]).cell != way.cell[2] || at[2] < levels_->low || at[2] >= levels_->high))
      return std::nullopt;
    const Quad quad = mesh_.seen_from({at[0], at[1]}, mesh_.wrapped(way.cell[0]), way.cell[1]);
    const auto [west, east, south, north] = quad.clearances(mesh_.handedness());
    if (!(std::min({west, east, south, north}) > -hair * (west + east + south + north))) return std::nullopt;
    const auto [s, t] = quad.parts(mesh_.handedness());
    way.to = {way.cell[0] + s, way.cell[1] + t, at[2]};
    has_left_ = false;
    const auto [x, y] = end_of(way);
    return Vec{x, y, at[2]};
  }

  // One that has not moved keeps its bits. Where cells overlap, or change shape near a pole, a position close
  // to a face may be found beyond it. So it is drawn in until it is found at sea.
  Pair end_of(const Way& way) const {
    if (way.to[0] == start_[0] && way.to[1] == start_[1]) return {from_[0], from_[1]};
    const std::int32_t i = mesh_.wrapped(way.cell[0]), j = way.cell[1];
    const bool is_plain = mesh_.is_plain(i, j), was_tangent = place_.is_tangent && !is_plain;
    std::int32_t column = 0, row = 0;
    if (has_left_) {
      const Pair beyond = mesh_.position_at(i, j, parts_of(way), was_tangent, from_[0]);
      if (!mesh_.find(beyond, column, row)) return beyond;
    }
    double margin = is_plain ? margin_of(mesh_.corners(i, j, from_[0])) : part_min;
    for (int tries = 0; tries < 16; ++tries, margin = std::min(4 * margin, 0.5))
      for (const bool is_tangent : {was_tangent, !was_tangent}) {
        if (is_tangent && is_plain) continue;
        const Pair to = mesh_.position_at(i, j, within(parts_of(way), margin), is_tangent, from_[0]);
        if (mesh_.is_sure(i, j)) return to;
        if (mesh_.is_polar(to[1]) == is_tangent && mesh_.find(to, column, row) &&
            ((column == i && row == j) || !is_land(column, row, way.to[2])))
          return to;
      }
    return {from_[0], from_[1]};
  }

  double z_in(const Index& cell) const { return levels_ ? levels_->points[cell[2]] : from_[2]; }

  // In the snapshots round both the first stage and the last.
  bool are_closed(std::int32_t i, std::int32_t j, double z, std::initializer_list<int> faces) const {
    return std::ranges::all_of(std::array{0, scheme_.stages - 1}, [&](int stage) {
      const Faces all = Reading::at(sampler_, mesh_, i, j, z, time_ + dt_ * scheme_.when[stage]).faces;
      return std::ranges::all_of(faces, [&](int face) { return all.is_closed(face); });
    });
  }
  bool is_closed(const Index& cell, int face) const {
    return are_closed(mesh_.wrapped(cell[0]), cell[1], z_in(cell), {face});
  }
  bool is_land(std::int32_t i, std::int32_t j, double z) const {
    return are_closed(i, j, z, {0, 1, 2, 3, 4, 5});
  }
  bool is_land_beyond(Index cell, int face) const {
    cell[face / 2] += face % 2 == 1 ? 1 : -1;
    if (levels_ && (cell[2] < 0 || cell[2] == levels_->cells)) return true;
    const std::int32_t i = mesh_.wrapped(cell[0]);
    return mesh_.is_usable(i, cell[1]) && is_land(i, cell[1], z_in(cell));
  }

  const Description& field_;
  Sampler& sampler_;
  const Scheme& scheme_;
  const Vec from_;
  const double time_, dt_;
  const Locator& mesh_ = Locator::of(field_);
  const Ruler* const levels_ = field_.wind_components == 3 ? &sampler_.focus().rulers[2] : nullptr;
  const Location place_ = mesh_.locate(from_[0], from_[1]);
  const Vec start_ = {place_.i + place_.parts[0], place_.j + place_.parts[1], from_[2]};
  const Index home_ = {place_.i, place_.j, Layer::at(sampler_.focus().rulers[2], from_[2]).cell};

  Index reached_ = home_;                               // by the step in index space
  bool is_plain_ = mesh_.is_plain(place_.i, place_.j);  // as is each cell that a way has come to
  bool has_met_land_ = false;
  bool has_left_ = false;  // the latest way did, by an open edge of the mesh
};

std::optional<Vec> take_in_halves(const Description& field, Sampler& sampler, const Scheme& scheme,
                                  const Vec& from, double time, double dt, int halvings) {
  Step step(field, sampler, scheme, from, time, dt);
  const std::optional<Vec> end = step.take();
  if (!end) return std::nullopt;
  if (!step.has_overshot()) return step.before_reflection(*end);
  if (halvings == 0) return from;
  const std::optional<Vec> middle = take_in_halves(field, sampler, scheme, from, time, dt / 2, halvings - 1);
  if (!middle || !are_finite((*middle)[0], (*middle)[1], (*middle)[2])) return middle;
  return take_in_halves(field, sampler, scheme, *middle, time + dt / 2, dt / 2, halvings - 1)
      .value_or(*middle);
}

}  // namespace

Reading Reading::at(Sampler& sampler, const Locator& mesh, std::int32_t i, std::int32_t j, double z,
                    double time) {
  const Layer layer = Layer::at(sampler.focus().rulers[2], z);
  const Corners corners = sampler.corners_at(Sampler::the_wind, {{{i}, {j}, {layer.cell}}}, time);
  return {Faces::of(mesh, i, j, corners, layer.part(z), sampler.focus()), layer.part(z),
          corners.later_weight};
}

std::optional<Vec> take_step(const Description& field, Sampler& sampler, const Scheme& scheme,
                             const Vec& from, double time, double dt) {
  constexpr int halvings_max = 20;
  return take_in_halves(field, sampler, scheme, from, time, dt, halvings_max);
}

}  // namespace tidewright::field::c_grid
