#include "field/rings/ring_parts.hpp"

#include <algorithm>
#include <cmath>

#include "base/arithmetic.hpp"
#include "field/rings/spread.hpp"

namespace tidewright::field {
namespace {

constexpr std::int32_t part_values_max = part_bytes_max / sizeof(float);

Interval along(const Box& box, int a) { return {box.first[a], box.first[a] + box.size[a]}; }

std::vector<RingRun> runs_of(const Description& field, const Box& slab, const Box& part) {
  return runs_of(*field.rings, along(slab, 0), patch_of(field, part));
}

std::size_t points_in(const std::vector<RingRun>& runs) {
  std::size_t points = 0;
  for (const RingRun& run : runs) points += run.count;
  return points;
}

// Rows of a box that go into the same parts.
struct Band {
  Interval rows;
  std::int32_t points = 0;  // on each level
};

std::vector<Band> bands_of(const Rings& rings, Interval cells, const Patch& patch) {
  const Interval rows = overlap(rows_of(rings, cells), patch.rows());
  std::vector<std::int32_t> counts(rows.size());
  for (const RingRun& run : runs_of(rings, cells, patch)) counts[run.row - rows.first] += run.count;
  std::vector<Band> bands;
  for (std::int32_t row = rows.first; row < rows.end; ++row) {
    const std::int32_t count = counts[row - rows.first];
    if (count == 0) continue;
    if (bands.empty() || bands.back().points + count > part_values_max) bands.push_back({{row}});
    bands.back().rows.end = row + 1;
    bands.back().points += count;
  }
  return bands;
}

// Where a run's values are, on one level. Unless they follow each other in the slab, they are copied to
// `room`.
const std::byte* values_in(const Slab& slab, const RingRun& run, std::int32_t level, Bytes& room) {
  const float* first = slab.values.get() + slab.origin + (level - slab.box.first[2]) * slab.strides[2];
  if (slab.strides[0] == 1) return reinterpret_cast<const std::byte*>(first + run.place);
  room.resize(std::max(room.size(), run.count * sizeof(float)));
  slab.cut({{slab.box.first[0] + run.place, 0, level}, {run.count, 1, 1}}, room.data());
  return room.data();
}

// Deals a part's runs to the bricks. `values_of(run, z)` gives the bytes of each, on each of the part's
// levels.
void deal(const Bricks& all, BrickIndex first_brick, const Part& part, const Box& slab,
          std::span<float* const> values, const auto& values_of) {
  const auto [bricks, first] = all.find(first_brick);
  std::vector<std::optional<WaitingRows>> waiting(values.size());
  struct Share {
    const WaitingRows* rows;
    Interval points;      // along the run
    std::int32_t before;  // the points of the run before the row's first
  };
  std::vector<Share> shares;
  const std::int32_t cells = bricks.shape().cells[0], width = cells + 2 * bricks.shape().halo[0] + 1;
  for (const RingRun& run : runs_of(all.field(), slab, part.box)) {
    const Ratio ratio(all.field(), run.row);
    shares.clear();
    const std::int32_t passed = ratio.column_at(run.point - 1) - part.box.first[0];  // columns that need none
    for (std::size_t b = std::max(passed + cells - width, 0) / cells; b < values.size(); ++b) {
      if (!waiting[b]) waiting[b].emplace(bricks, first + b, part.slab.variable, values[b]);
      const Interval wanted = ratio.points_around(waiting[b]->box());
      const std::int32_t before = wanted.first - run.point;
      if (before >= run.count) break;
      if (const Interval shared = overlap({0, run.count}, {before, before + wanted.size()});
          shared.size() > 0)
        shares.push_back({&*waiting[b], shared, before});
    }
    for (std::int32_t z = 0; z < part.box.size[2]; ++z) {
      const std::byte* from = values_of(run, z);
      for (auto [rows, points, before] : shares) {
        const std::size_t y = run.row - rows->box().first[1], level = part.place[2] + z;
        if (points.end - before > rows->box().size[0])
          rows->last(y, level) = load<float>(from + --points.end * sizeof(float));
        std::memcpy(rows->row(y, level) + (points.first - before), from + points.first * sizeof(float),
                    points.size() * sizeof(float));
      }
    }
  }
}

}  // namespace

void line_up(const Rings& rings, const Slab& slab) {
  for (std::int32_t z = 0; z < slab.box.size[2]; ++z)
    line_up(rings, along(slab.box, 0), slab.values.get() + slab.origin + z * slab.strides[2],
            slab.strides[0]);
}

void add_ring_parts(const Description& field, SlabKey any, const Box& box, std::vector<Part>& parts) {
  const std::size_t begin = parts.size();
  const Slabs slabs(field, any);
  const Patch patch = patch_of(field, box);
  const Interval levels = field.variables[any.variable].on_surface ? Interval{0, 1} : along(box, 2);
  const std::uint32_t slabs_in_level = slabs.at({0, 0, 1});
  std::vector<std::pair<std::uint32_t, Interval>> layers;  // the first of its slabs, and its levels
  for (std::uint32_t first = 0; first < slabs.count(); first += slabs_in_level)
    if (const Interval shared = overlap(along(slabs.box(first), 2), levels); shared.size() > 0)
      layers.emplace_back(first, shared);
  for (const std::int32_t range : ranges_in(*field.rings, slabs.layout().slab[0], patch))
    for (const auto [rows, points] : bands_of(*field.rings, along(slabs.box(range), 0), patch))
      for (const auto& [first, shared] : layers)
        for (std::int32_t level = shared.first; level < shared.end; level += parts.back().box.size[2]) {
          const std::int32_t count = std::clamp(part_values_max / points, 1, shared.end - level);
          parts.push_back({.slab = {any.member, any.snapshot, any.variable, first + range},
                           .box = {{box.first[0], rows.first, level}, {box.size[0], rows.size(), count}},
                           .place = {0, rows.first - box.first[1], level - levels.first},
                           .ring_values = static_cast<std::uint32_t>(points * count)});
        }
  // Beside a variable on half levels, one on full levels has its last twice.
  const std::optional<Offsets>& offsets = field.variables[any.variable].offsets;
  for (std::size_t n = begin, end = parts.size(); offsets && offsets->lengths[2] < levels.end && n < end;
       ++n) {
    Part top = parts[n];
    if (along(top.box, 2).end < offsets->lengths[2]) continue;
    top.ring_values /= std::exchange(top.box.size[2], 1);
    top.box.first[2] = offsets->lengths[2] - 1;
    top.place[2] = offsets->lengths[2] - levels.first;
    parts.push_back(top);
  }
}

bool is_ring_part(const Description& field, const Box& slab, const Box& part) {
  const std::int32_t columns = field.axes[0].cells();  // and a halo may be as wide
  const std::array limits{Interval{-columns, 2 * columns + 1}, Interval{0, field.rings->rows()},
                          along(slab, 2)};
  for (int a = 0; a < 3; ++a)
    if (part.first[a] < limits[a].first || part.size[a] < 1 ||
        std::int64_t{part.first[a]} + part.size[a] > limits[a].end)
      return false;
  return part.size[1] * std::int64_t{part.size[2]} == 1 ||
         (part.points() + std::size_t{1} * part.size[1] * part.size[2]) <= part_values_max ||
         ring_part_bytes(field, slab, part) <= part_bytes_max;
}

std::size_t ring_part_bytes(const Description& field, const Box& slab, const Box& part) {
  return points_in(runs_of(field, slab, part)) * part.size[2] * sizeof(float);
}

// Run after run, each with all of its levels.
void cut_ring_part(const Description& field, const Slab& slab, const Box& part, std::byte* to) {
  Bytes room;
  for (const RingRun& run : runs_of(field, slab.box, part))
    for (std::int32_t z = 0; z < part.size[2]; ++z, to += run.count * sizeof(float))
      std::memcpy(to, values_in(slab, run, part.first[2] + z, room), run.count * sizeof(float));
}

void fill_ring_part(const Bricks& bricks, BrickIndex first, const Part& part, const Slab& slab,
                    std::span<float* const> values) {
  Bytes room;
  deal(bricks, first, part, slab.box, values,
       [&](const RingRun& run, std::int32_t z) { return values_in(slab, run, part.box.first[2] + z, room); });
}

void fill_ring_part(const Bricks& bricks, BrickIndex first, const Part& part, ByteView floats,
                    std::span<float* const> values) {
  deal(bricks, first, part, Slabs(bricks.field(), part.slab).box(part.slab.slab), values,
       [&](const RingRun& run, std::int32_t) {
         return std::exchange(floats, floats.subspan(run.count * sizeof(float))).data();
       });
}

PieceSizes sizes_on_grid(const Description& field, const Layout& layout) {
  PieceSizes sizes{layout.slab, layout.piece_slabs};
  if (!field.rings) return sizes;
  const Rings& rings = *field.rings;
  const auto sides_of = [&](std::int64_t slabs) {
    const std::uint64_t cells = std::min<std::int64_t>(slabs * layout.slab[0], rings.cells());
    const bool is_in_a_face = rings.is_nested && 12 * cells <= static_cast<std::uint64_t>(rings.cells());
    const std::uint64_t side = std::bit_ceil(static_cast<std::uint64_t>(std::sqrt(cells)));
    return is_in_a_face ? std::array{side, divide_up(cells, side)}
                        : std::array{std::min<std::uint64_t>(cells, field.axes[0].cells()),
                                     divide_up(cells * rings.rows(), rings.cells())};
  };
  const std::array slab = sides_of(1), piece = sides_of(layout.piece_slabs[0]);
  for (int a = 0; a < 2; ++a) {
    sizes.slab[a] = static_cast<std::int32_t>(slab[a]);
    sizes.piece_slabs[a] = static_cast<std::int32_t>(divide_up(piece[a], slab[a]));
  }
  return sizes;
}

std::array<std::int32_t, 2> middle_of_ring_piece(const Description& field, const Slabs& slabs) {
  const Rings& rings = *field.rings;
  const Box first = slabs.box(slabs.leader().slab);
  const auto end = static_cast<std::int32_t>(std::min<std::int64_t>(
      first.first[0] + std::int64_t{first.size[0]} * slabs.layout().piece_slabs[0], rings.cells()));
  const Rings::Point middle = rings.point_of(middle_of(rings, {first.first[0], end}));
  return {middle.along * field.axes[0].cells() / rings.points_in(middle.row),
          std::min(middle.row, rings.rows() - 2)};
}

}  // namespace tidewright::field
