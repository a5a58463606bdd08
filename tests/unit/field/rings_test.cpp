#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "field/kernels/kernels.hpp"
#include "field/rings/ring_parts.hpp"
#include "field/rings/spread.hpp"

namespace tidewright::field {
namespace {

constexpr std::int32_t levels = 3;
constexpr float untouched = 1e30f;

// Three winds, a temperature and a ground.
Description field_on(Rings rings, Index slab) {
  Description field{.radius = 1,
                    .vertical = {.pascals_per_unit = 1, .surface_pressure = 4, .temperature = 3},
                    .times = {0}};
  const std::int32_t columns = rings.longest();
  for (std::int32_t x = 0; x < columns; ++x) field.axes[0].points.push_back(360.0 * x / columns);
  for (std::int32_t y = 0; y < rings.rows(); ++y)
    field.axes[1].points.push_back(180 * (y + 0.5) / rings.rows() - 90);
  field.axes[0].period = 360;
  field.axes[2].points = {100, 200, 300};
  field.variables.resize(5);
  field.variables[4].on_surface = true;
  field.files = {.files = {{}}, .members = {Files::Member(5, {Stretch{}})}, .layouts = {{.slab = slab}}};
  field.rings = std::move(rings);
  return field;
}

Slab read_slab(const Description& field, SlabKey key, bool are_levels_last) {
  Slab slab{Slabs(field, key).box(key.slab)};
  const auto values = std::make_shared<float[]>(slab.box.points());
  slab.values = {values, values.get()};
  slab.strides[0] = are_levels_last ? slab.box.size[2] : 1;
  slab.strides[2] = are_levels_last ? 1 : slab.box.size[0];
  for (std::int32_t z = 0; z < slab.box.size[2]; ++z)
    for (std::int32_t x = 0; x < slab.box.size[0]; ++x) {
      const std::uint32_t number =
          ((slab.box.first[0] + x) * levels + slab.box.first[2] + z) * 5 + key.variable;
      values[x * slab.strides[0] + z * slab.strides[2]] =
          400 + static_cast<float>(number * 2654435761u >> 20);
    }
  line_up(*field.rings, slab);
  return slab;
}

using Values = std::vector<float>;

// The points of a run of bricks, before they are spread. Every other part travels.
std::vector<Values> gather(const Bricks& bricks, BrickIndex first, std::uint32_t count,
                           bool are_levels_last = false) {
  const Description& field = bricks.field();
  std::vector<Values> all(count, Values(bricks.floats_max(), untouched));
  std::vector<float*> targets(count);
  std::ranges::transform(all, targets.begin(), [](Values& values) { return values.data(); });
  bool travels = false;
  for (const Part& part : parts_of(bricks, {.brick = first}, count)) {
    const Slab slab = read_slab(field, part.slab, are_levels_last);
    EXPECT_TRUE(is_ring_part(field, slab.box, part.box));
    EXPECT_EQ(part.bytes(), ring_part_bytes(field, slab.box, part.box));
    EXPECT_LE(part.bytes(), part_bytes_max);
    Bytes sent(part.bytes());
    cut_ring_part(field, slab, part.box, sent.data());
    travels = !travels;
    travels ? fill_ring_part(bricks, first, part, sent, targets)
            : fill_ring_part(bricks, first, part, slab, targets);
  }
  return all;
}

void expect_as_in_one_brick(const Bricks& all, BrickIndex number, const Values& values, const Bricks& one,
                            const Values& whole) {
  const auto [bricks, brick] = all.find(number);
  const Box box = bricks.box(brick), globe = one.box(0);
  const std::int32_t columns = one.ruler(0).cells;
  for (std::size_t point = 0; point < box.points(); ++point) {
    const std::size_t x = (columns + box.first[0] + point % box.size[0]) % columns;
    const std::size_t y = box.first[1] + point / box.size[0] % box.size[1];
    const std::size_t z = box.first[2] + point / box.size[0] / box.size[1];
    const std::size_t there = (z * globe.size[1] + y) * globe.size[0] + x;
    for (std::size_t v = 0; v < (z == 0 ? 5 : 4); ++v) {
      if (!bricks.holds(v)) continue;
      const float value = values[v < 3 ? 3 * point + v : bricks.start_of(v, box) + point];
      ASSERT_LT(std::abs(value), 1e4) << "variable " << v << " at " << x << ", " << y;
      ASSERT_EQ(value, whole[v < 3 ? 3 * there + v : one.start_of(v, globe) + there])
          << v << " at " << x << ", " << y;
    }
  }
}

TEST(Rings, NoValueDependsOnSlabsBricksOrHowItsPartsCame) {
  std::mt19937 random(1);
  const auto up_to = [&](std::int32_t most) { return static_cast<std::int32_t>(1 + random() % most); };
  const std::array grids{Rings::healpix(1, true), Rings::healpix(2, true), Rings::healpix(8, true),
                         Rings::healpix(5, false), Rings::gaussian(std::array{5, 18, 27, 31, 31, 25, 16, 4})};
  for (std::size_t trial = 0; trial < 150; ++trial) {
    const Rings& rings = grids[trial % grids.size()];
    SCOPED_TRACE(rings.name() + ", trial " + std::to_string(trial));
    const Description plain = field_on(rings, {rings.cells(), 1, levels});
    Description field = field_on(rings, {up_to(rings.cells() / up_to(12)), 1, up_to(levels)});
    if (trial % 2 == 0) field.vertical.temperature.reset();  // so that bricks need not be whole columns
    const Bricks one(plain, {{1000, 1000, levels}});
    Values whole = gather(one, 0, 1)[0];
    interleave_wind(one, 0, whole.data());
    const Bricks bricks(field, {{up_to(rings.longest()), up_to(rings.rows()), up_to(2)},
                                {trial % 7 == 0 ? 1000 : up_to(4) - 1, up_to(3) - 1, up_to(2) - 1}});
    for (BrickIndex brick = 0; brick < bricks.end();) {
      const std::int32_t count =
          brick < bricks.count() ? up_to(bricks.counts()[0] - bricks.place_of(brick)[0]) : 1;
      for (Values& values : gather(bricks, brick, count, trial % 3 == 0)) {
        interleave_wind(bricks, brick, values.data());
        ASSERT_NO_FATAL_FAILURE(expect_as_in_one_brick(bricks, brick++, values, one, whole));
      }
    }
  }
}

TEST(Rings, EveryInstructionSetGivesTheSameBits) {
  const Description field = field_on(Rings::healpix(128, true), {100'000, 1, levels});
  const Bricks bricks(field, {{500, 300, levels}, {3, 1, 0}});
  const Values gathered = gather(bricks, 0, 1)[0];
  const auto spread = [&](InstructionSet set) {
    Values values = gathered;
    spread_wind(bricks, 0, values.data(), set);
    spread_scalar(bricks, 0, 3, values.data(), set);
    return values;
  };
  const Values plain = spread(InstructionSet::plain);
  for (const InstructionSet set : {InstructionSet::avx2, InstructionSet::avx512})
    EXPECT_TRUE(spread(std::min(set, best_instruction_set())) == plain);
}

TEST(Rings, TheFinestGridHasEachPointOfAPatchOnce) {
  const Description field = field_on(Rings::healpix(Rings::nside_max, true), {1 << 18, 1, 1});
  const std::int32_t columns = field.axes[0].cells();
  for (const std::int32_t row :
       {0, Rings::nside_max - 9, 2 * Rings::nside_max - 9, field.rings->rows() - 19}) {
    const Box box{{columns - 100, row, 0}, {131, 19, 1}};
    std::vector<Part> parts;
    add_ring_parts(field, {}, box, parts);
    std::int64_t missing = 0;
    for (const Interval points : patch_of(field, box).points) missing += points.size();
    for (const Part& part : parts) missing -= part.ring_values;
    EXPECT_EQ(missing, 0);
  }
}

TEST(Rings, APartBeyondTheGridOrTooLargeMakesNoSense) {
  const Description field = field_on(Rings::healpix(128, true), {1 << 17, 1, 2});
  const Box slab = Slabs(field, {}).box(0);
  EXPECT_TRUE(is_ring_part(field, slab, {{-3, 400, 0}, {100, 20, 2}}));
  for (const Box part : {Box{{0, 500, 0}, {9, 12, 1}},
                         {{0, -1, 0}, {9, 9, 1}},
                         {{0, 0, 1}, {9, 9, 2}},
                         {{5, 0, 0}, {INT32_MAX, 1, 1}},
                         {{0, 0, 0}, {0, 1, 1}},
                         {{0, 0, 0}, {512, 511, 1}}})
    EXPECT_FALSE(is_ring_part(field, slab, part));
}

}  // namespace
}  // namespace tidewright::field
