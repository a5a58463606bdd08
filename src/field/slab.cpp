#include "field/slab.hpp"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

#include "field/altitudes.hpp"
#include "field/maths.hpp"
#include "field/omega.hpp"
#include "field/rings/ring_parts.hpp"
#include "field/rings/spread.hpp"
#include "field/weave.hpp"

namespace tidewright::field {
namespace {

std::int32_t length(const Description& field, std::uint32_t variable, int a) {
  if (field.rings && a < 2) return a == 0 ? field.rings->cells() : 1;
  const std::optional<Offsets>& offsets = field.variables[variable].offsets;
  return offsets ? offsets->lengths[a] : static_cast<std::int32_t>(field.axes[a].points.size());
}

// The points of a brick along one axis that lie in one slab.
struct Span {
  std::int32_t slab, first, size, place;
};

std::vector<Span> spans_of(const Description& field, std::uint32_t variable, int a, const Box& box,
                           const Division& division, std::int32_t size_max) {
  const Axis& axis = field.axes[a];
  const Offsets offsets = field.variables[variable].offsets.value_or(Offsets{});
  const auto n = static_cast<std::int32_t>(axis.points.size());
  const std::int32_t first_row = a == 1 && field.mesh ? field.mesh->source.first_row : 0;
  const std::int32_t begin = a == 0 ? offsets.first_column : first_row,
                     own_length = length(field, variable, a);
  const bool has_added_row = a == 1 && field.mesh && field.mesh->source.has_added_row();
  const bool goes_round = axis.period > 0 || (has_added_row && field.mesh->source.repeats_first_row);
  const std::int32_t count = has_added_row ? n - 1 : n;
  const std::int32_t end = goes_round || has_added_row ? begin + count : own_length;
  std::vector<Span> spans;
  for (std::int32_t place = 0; place < box.size[a]; place += spans.back().size) {
    const std::int32_t shifted = box.first[a] + place + offsets.shifts[a];
    const std::int32_t point =
        goes_round ? begin + (shifted % count + count) % count : std::clamp(shifted, 0, end - 1);
    const std::int32_t slab = division.place_of(point), to_slab_end = division.points_of(slab).end - point;
    const bool is_cut_off = !goes_round && shifted < 0;  // across a fold. The first point stands in for it
    spans.push_back({slab, point,
                     std::min({to_slab_end, end - point, box.size[a] - place, is_cut_off ? 1 : size_max}),
                     place});
  }
  return spans;
}

// The place in the box of the row that is added across a fold, or -1.
std::int32_t row_across_fold(const Description& field, const Box& box) {
  const bool reaches_it = box.first[1] + box.size[1] == std::ssize(field.axes[1].points);
  return reaches_it && field.mesh && field.mesh->source.fold ? box.size[1] - 1 : -1;
}

// Along x in that row, which runs backward through the files' last.
std::vector<Span> spans_across_fold(const Description& field, std::uint32_t variable, const Box& box,
                                    const Division& division) {
  std::vector<Span> spans;
  for (std::int32_t place = 0; place < box.size[0]; ++place) {
    const Box point{{*field.mesh->source.fold - box.first[0] - place}, {1}};
    spans.push_back(spans_of(field, variable, 0, point, division, 1)[0]);
    spans.back().place = place;
  }
  return spans;
}

// A row of a brick whose values the files hold twice, on either side of a fold. They may leave one copy
// empty.
struct Twice {
  std::int32_t place;  // along y in the brick
  Box other;           // the other copy, which runs backward
  float sign;
};

std::optional<Twice> held_twice(const Description& field, std::uint32_t variable, const Box& box) {
  if (!field.mesh || !field.mesh->source.closed_fold) return std::nullopt;
  const auto [column_sum, rows_back] = *field.mesh->source.closed_fold;
  const auto is_centred = [&](std::uint32_t a) {
    return field.mesh->winds == Mesh::Winds::through_faces && variable != a ? 1 : 0;
  };
  const std::int32_t last = field.axes[1].cells(), place = last - is_centred(1) - box.first[1];
  if (is_centred(1) > rows_back || place < 0 || place >= box.size[1]) return std::nullopt;
  const bool is_turned = variable < 2 && field.mesh->winds != Mesh::Winds::east_and_north;
  return Twice{
      place,
      {{column_sum - is_centred(0) - (box.first[0] + box.size[0] - 1), last - rows_back}, {box.size[0], 1}},
      is_turned ? -1.0f : 1.0f};
}

// Where a variable's other copies wait, after the brick's own values.
std::size_t start_of_copies(const Bricks& bricks, std::size_t variable, const Box& box) {
  return bricks.start_of(bricks.field().variables.size(), box) +
         bricks.start_of(variable, {{}, {box.size[0], 1, box.size[2]}});
}

void fill_empty_copies(const Bricks& bricks, BrickIndex brick, std::uint32_t variable, float* values) {
  const Box box = bricks.box(brick);
  const std::optional<Twice> twice = held_twice(bricks.field(), variable, box);
  if (!twice) return;
  const auto is_empty = [](float value) { return std::isnan(value) || value == 0; };
  const Destination row =
      destination_of(bricks, brick, {{.variable = variable}, {}, {0, twice->place}}, values);
  const float* others = values + start_of_copies(bricks, variable, box);
  const auto has_other = [&, &field = bricks.field()](std::int32_t x) {
    const std::int32_t column = twice->other.first[0] + box.size[0] - 1 - x +
                                field.variables[variable].offsets.value_or(Offsets{}).shifts[0];
    return field.axes[0].period > 0 || (column >= 0 && column < length(field, variable, 0));
  };
  for (std::int32_t z = 0; z < (bricks.field().variables[variable].on_surface ? 1 : box.size[2]); ++z)
    for (std::int32_t x = 0; x < box.size[0]; ++x) {
      float& own = reinterpret_cast<float*>(row.at(0, z))[x];
      const float other = others[(z + 1) * box.size[0] - 1 - x];
      if (is_empty(own) && has_other(x) && (std::isnan(own) || !is_empty(other))) own = twice->sign * other;
    }
}

}  // namespace

[[gnu::flatten]] Slabs::Slabs(const Description& field, SlabKey any)
    : field_(field), key_(any), stretch_(field.files.stretch(any.member, any.variable, any.snapshot)) {
#pragma GCC unroll 3
  for (int a = 0; a < 3; ++a) counts_[a] = division(a).count();
  if (field.variables[any.variable].on_surface) counts_[2] = 1;
}

Index Slabs::place_of(std::uint32_t slab) const {
  Index place{};
  for (int a = 0; a < 3; slab /= counts_[a++]) place[a] = static_cast<std::int32_t>(slab % counts_[a]);
  return place;
}

Division Slabs::division(int axis) const {
  return {length(field_, key_.variable, axis), layout().slab[axis],
          layout().seams ? (*layout().seams)[axis] : 0, field_.axes[axis].reversed};
}

[[gnu::flatten]] Box Slabs::box(std::uint32_t slab) const {
  const Index place = place_of(slab);
  Box box{.size = {1, 1, 1}};
  for (int a = 0; a < (field_.variables[key_.variable].on_surface ? 2 : 3); ++a) {
    const auto [first, end] = division(a).points_of(place[a]);
    box.first[a] = first;
    box.size[a] = end - first;
  }
  return box;
}

Box Slabs::box_in_file(std::uint32_t slab) const {
  Box own = box(slab);
  for (int a = 0; a < (field_.variables[key_.variable].on_surface ? 2 : 3); ++a)
    if (field_.axes[a].reversed) own.first[a] = length(field_, key_.variable, a) - own.first[a] - own.size[a];
  return own;
}

std::size_t Slabs::usual_bytes() const {
  const Box first = box(0);
  std::size_t bytes = sizeof(float);
  for (int a = 0; a < 3; ++a)
    bytes *= division(a).seam == 0 || counts_[a] == 1 ? first.size[a] : layout().slab[a] / 2;
  return bytes;
}

std::array<std::uint32_t, 2> Slabs::inflated_together() const {
  const std::uint32_t together = layout().slab_snapshots;
  if (together == 1) return {key_.snapshot, key_.snapshot};
  const std::vector<Stretch>& all = field_.files.members[key_.member][key_.variable];
  const auto end = &stretch_ == &all.back() ? static_cast<std::uint32_t>(field_.times.size())
                                            : (&stretch_)[1].first_snapshot;
  std::uint32_t before = record() % together, after = together - 1 - before;
  if (stretch_.descending) std::swap(before, after);
  return {key_.snapshot - std::min(before, key_.snapshot - stretch_.first_snapshot),
          key_.snapshot + std::min(after, end - 1 - key_.snapshot)};
}

bool Slabs::shares_pieces_with(std::uint32_t member) const {
  const std::uint32_t together = layout().slab_members;
  if (member == key_.member || together == 1) return member == key_.member;
  const Stretch& other = field_.files.stretch(member, key_.variable, key_.snapshot);
  return other.file == stretch_.file && other.member_in_file / together == stretch_.member_in_file / together;
}

Index Slabs::first_of_piece() const {
  Index place = place_of(key_.slab);
  for (int a = 0; a < 3; ++a) place[a] -= place[a] % layout().piece_slabs[a];
  return place;
}

SlabKey Slabs::leader() const {
  std::uint32_t member = layout().slab_members == 1 ? key_.member : 0;
  while (!shares_pieces_with(member)) ++member;
  return {member, inflated_together()[0], key_.variable, at(first_of_piece())};
}

std::vector<SlabKey> Slabs::together() const { return together(SIZE_MAX, 0, UINT32_MAX); }

std::vector<SlabKey> Slabs::together(std::size_t most, std::uint32_t from, std::uint32_t to) const {
  // Keeps `count` of them at most. Whichever of those asks gets the same ones.
  const auto narrow = [](std::uint32_t& low, std::uint32_t& high, std::uint32_t own, std::size_t count) {
    if (high - low < count) return;
    low += (own - low) / count * count;
    high = static_cast<std::uint32_t>(std::min<std::size_t>(high, low + count - 1));
  };
  const Index first = first_of_piece();
  const auto end = [&](int a) { return std::min(first[a] + layout().piece_slabs[a], counts_[a]); };
  auto [earliest, latest] = inflated_together();
  earliest = std::clamp(from, earliest, key_.snapshot);
  latest = std::clamp(to, key_.snapshot, latest);
  const Index& boxes = layout().piece_slabs;
  const std::size_t moments = std::max<std::size_t>(most / boxes[0] / boxes[1] / boxes[2], 1);
  std::uint32_t first_member = 0, last_member = field_.members - 1;
  if (layout().slab_members > moments) narrow(first_member, last_member, key_.member, moments);
  const std::size_t members = std::min(layout().slab_members, last_member - first_member + 1);
  narrow(earliest, latest, key_.snapshot, std::max<std::size_t>(moments / members, 4));
  std::vector<SlabKey> keys;
  for (std::uint32_t member = first_member; member <= last_member; ++member)
    for (std::uint32_t snapshot = earliest; snapshot <= latest && shares_pieces_with(member); ++snapshot)
      for (std::int32_t z = first[2]; z < end(2); ++z)
        for (std::int32_t y = first[1]; y < end(1); ++y)
          for (std::int32_t x = first[0]; x < end(0); ++x)
            keys.push_back({member, snapshot, key_.variable, at({x, y, z})});
  return keys;
}

void Slab::cut(const Box& part, std::byte* to) const {
  const std::size_t row_bytes = part.size[0] * sizeof(float);
  cut(part, {to, row_bytes, row_bytes * part.size[1]});
}

void Slab::cut(const Box& part, Destination target) const {
  const float* corner = values.get() + origin;
  for (int a = 0; a < 3; ++a) corner += (part.first[a] - box.first[a]) * strides[a];
  const std::size_t row_bytes = part.size[0] * sizeof(float);
  for (std::int32_t z = 0; z < part.size[2]; ++z)
    for (std::int32_t y = 0; y < part.size[1]; ++y) {
      const float* row = corner + z * strides[2] + y * strides[1];
      std::byte* to = target.at(y, z);
      if (strides[0] == 1) {
        // Rows are short and far apart, so the processor does not see the next ones coming.
        if (z + 1 < part.size[2])
          for (std::int32_t x = 0; x < part.size[0] + 15; x += 16) __builtin_prefetch(row + strides[2] + x);
        std::memcpy(to, row, row_bytes);
        continue;
      }
      for (std::int32_t x = 0; x < part.size[0]; ++x)
        std::memcpy(to + x * sizeof(float), row + x * strides[0], sizeof(float));
    }
}

std::vector<Part> parts_of(const Bricks& bricks, BrickKey key, std::uint32_t count) {
  const Description& field = bricks.field();
  const auto [cut, brick] = bricks.find(key.brick);
  const Box box = cut.box(brick, count);
  std::vector<Part> parts;
  for (std::uint32_t variable = 0; variable < field.variables.size(); ++variable) {
    if (!cut.holds(variable)) continue;
    if (field.rings) {
      add_ring_parts(field, {key.member, key.snapshot, variable}, box, parts);
      continue;
    }
    const Slabs slabs(field, {key.member, key.snapshot, variable});
    std::array<std::vector<Span>, 3> spans;
    std::int32_t room = part_bytes_max / sizeof(float);
    for (int a = 0; a < 3; ++a) {
      spans[a] = spans_of(field, variable, a, box, slabs.division(a), room);
      room /= std::ranges::max(spans[a], {}, &Span::size).size;
    }
    if (field.variables[variable].on_surface) spans[2] = {{.size = 1}};
    const std::int32_t added_row = row_across_fold(field, box);
    const std::vector<Span> backward =
        added_row < 0 ? std::vector<Span>() : spans_across_fold(field, variable, box, slabs.division(0));
    for (const Span& z : spans[2])
      for (const Span& y : spans[1])
        for (const Span& x : y.place == added_row ? backward : spans[0])
          parts.push_back({{key.member, key.snapshot, variable, slabs.at({x.slab, y.slab, z.slab})},
                           {{x.first, y.first, z.first}, {x.size, y.size, z.size}},
                           {x.place, y.place, z.place}});
    const std::optional<Twice> twice = held_twice(field, variable, box);
    if (!twice) continue;
    const Span y = spans_of(field, variable, 1, twice->other, slabs.division(1), 1)[0];
    const std::int32_t longest = std::ranges::max(spans[0], {}, &Span::size).size;
    for (const Span& x : spans_of(field, variable, 0, twice->other, slabs.division(0), longest))
      for (const Span& z : spans[2])
        parts.push_back({{key.member, key.snapshot, variable, slabs.at({x.slab, y.slab, z.slab})},
                         {{x.first, y.first, z.first}, {x.size, 1, z.size}},
                         {x.place, 0, z.place},
                         true});
  }
  return parts;
}

Destination destination_of(const Bricks& bricks, BrickIndex brick, const Part& part, float* values) {
  if (brick >= bricks.count()) return destination_of(*bricks.sheets(), brick - bricks.count(), part, values);
  const Box whole = bricks.box(brick);
  const std::size_t level = std::size_t{1} * whole.size[0] * whole.size[1];
  const std::size_t components = bricks.field().wind_components, variable = part.slab.variable;
  if (part.is_other_copy) {
    values += start_of_copies(bricks, variable, whole) + std::size_t{1} * part.place[2] * whole.size[0];
    return {reinterpret_cast<std::byte*>(values + part.place[0]), 0, whole.size[0] * sizeof(float)};
  }
  const bool is_wind = variable < components;
  values += (is_wind ? variable * level : bricks.start_of(variable, whole)) + part.place[0];
  Destination target{reinterpret_cast<std::byte*>(values), whole.size[0] * sizeof(float),
                     (is_wind ? components : 1) * level * sizeof(float)};
  target.first = target.at(part.place[1], part.place[2]);
  return target;
}

void paste(const Box& part, const std::byte* from, std::size_t row_stride_bytes, Destination target) {
  for (std::int32_t z = 0; z < part.size[2]; ++z)
    for (std::int32_t y = 0; y < part.size[1]; ++y, from += row_stride_bytes)
      std::memcpy(target.at(y, z), from, part.size[0] * sizeof(float));
}

void fill_part(const Bricks& bricks, BrickIndex brick, const Part& part, const Slab& slab, float* values) {
  if (bricks.field().rings) return fill_ring_part(bricks, brick, part, slab, {&values, 1});
  slab.cut(part.box, destination_of(bricks, brick, part, values));
}

void finish_scalar(const Bricks& bricks, BrickIndex brick, std::size_t variable, float* values) {
  if (bricks.field().rings) spread_scalar(bricks, brick, variable, values);
  if (!bricks.field().variables[variable].logarithmic) return;
  const Box box = bricks.box(brick);
  float *first = values + bricks.start_of(variable, box), *end = values + bricks.start_of(variable + 1, box);
  std::transform(first, end, first, [](float value) { return static_cast<float>(maths::exp(value)); });
}

void interleave_wind(const Bricks& bricks, BrickIndex brick, float* values) {
  if (brick >= bricks.count())
    return finish_scalar(*bricks.sheets(), brick - bricks.count(), *bricks.field().vertical.surface_pressure,
                         values);
  const Box box = bricks.box(brick);
  const std::size_t points = std::size_t{1} * box.size[0] * box.size[1];
  for (std::uint32_t v = 0; v < bricks.field().variables.size(); ++v) {
    fill_empty_copies(bricks, brick, v, values);
    if (v >= bricks.field().wind_components) finish_scalar(bricks, brick, v, values);
  }
  add_altitudes(bricks, brick, values);
  if (bricks.field().rings) {
    spread_wind(bricks, brick, values);
    return turn_w_into_omega(bricks, brick, values);
  }
  const bool is_turned_round =  // across a fold, x and y point the other way
      row_across_fold(bricks.field(), box) >= 0 && bricks.field().mesh->winds == Mesh::Winds::along_the_grid;
  std::vector<float> apart(bricks.field().wind_components * points);
  for (std::int32_t z = 0; z < box.size[2]; ++z) {
    float* const level = values + z * apart.size();
    std::copy_n(level, apart.size(), apart.begin());
    for (std::size_t c = 0; c < 2 && is_turned_round; ++c)
      for (float& value : std::span(apart).first((c + 1) * points).last(box.size[0])) value = -value;
    interleave(bricks.field(), apart.data(), points, level);
  }
  turn_w_into_omega(bricks, brick, values);
}

}  // namespace tidewright::field
