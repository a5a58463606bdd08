#include "dataset/layout.hpp"

#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "dataset/dataset.hpp"

namespace tidewright::dataset {
namespace {

using field::Index;

// Shapes are of (member, time, z, y, x).
field::Layout layout_of(const Shape& shape, const Shape& piece, Access access) {
  Array array{.type = Type::f32, .piece = piece, .access = access};
  for (const std::uint64_t length : shape) array.dimensions.push_back({"", length});
  return choose_layout(array, {4, 3, 2, 1, 0});
}

field::Description field_of(const Shape& shape, const field::Layout& layout) {
  field::Description field{.members = static_cast<std::uint32_t>(shape[0]), .variables = {{"u"}}};
  for (int a = 0; a < 3; ++a) field.axes[a].points.resize(shape[4 - a]);
  field.times.resize(shape[1]);
  field.files = {.files = {{{"/a.nc", 1, 1}}}, .layouts = {layout}};
  for (std::uint32_t m = 0; m < field.members; ++m) field.files.members.push_back({{{.member_in_file = m}}});
  return field;
}

TEST(Layout, APlainFileGoesInBandsOfRows) {
  const Shape shape{1, 24, 48, 361, 720};
  EXPECT_EQ(layout_of(shape, shape, Access::ranges).slab, (Index{720, 16, 6}));
  EXPECT_EQ(layout_of(shape, shape, Access::ranges).slab_snapshots, 1);
}

TEST(Layout, ABrickOfAPlainFileNeedsEveryRowAndLevelOfItsSlabs) {
  for (const Shape& shape : {Shape{1, 2, 48, 361, 720}, {1, 2, 26, 130, 2400}, {1, 2, 1, 400, 600}})
    for (const bool reversed : {false, true}) {
      field::Description field = field_of(shape, layout_of(shape, shape, Access::ranges));
      for (field::Axis& axis : field.axes) {
        std::iota(axis.points.begin(), axis.points.end(), 0);
        axis.reversed = reversed;
      }
      const field::Slabs slabs(field, {});
      const field::Bricks bricks(field, {{128, 16, std::min(slabs.layout().slab[2], 6)}, {2, 1, 1}});
      std::set<std::uint32_t> used;
      std::size_t points = 0;
      for (field::BrickIndex brick = 0; brick < bricks.count(); ++brick)
        for (const field::Part& part : field::parts_of(bricks, {.brick = brick})) {
          const field::Box box = slabs.box(part.slab.slab);
          for (const int a : {1, 2})
            ASSERT_EQ(std::pair(part.box.first[a], part.box.size[a]), std::pair(box.first[a], box.size[a]));
          if (used.insert(part.slab.slab).second) points += box.points();
        }
      EXPECT_EQ(used.size(), slabs.count());
      EXPECT_EQ(points, shape[2] * shape[3] * shape[4]);
      EXPECT_EQ(slabs.box_in_file(0).first, Index{});
      EXPECT_EQ(slabs.box_in_file(1).first[1], slabs.box_in_file(0).size[1]);
    }
}

TEST(Layout, SmallChunksAreJoinedAndNeverCut) {
  EXPECT_EQ(layout_of({1, 9, 48, 360, 720}, {1, 1, 2, 30, 90}, Access::whole).slab, (Index{720, 30, 2}));
}

TEST(Layout, ALargeBloscChunkIsReadInPartsAndAnyOtherTogether) {
  const Shape shape{50, 4, 3, 721, 1440}, piece{50, 1, 3, 721, 1440};
  const field::Description parts = field_of(shape, layout_of(shape, piece, Access::blocks));
  EXPECT_EQ(field::Slabs(parts, {7, 2, 0, 0}).together().size(), 2 * 8);
  const field::Description whole = field_of(shape, layout_of(shape, piece, Access::whole));
  EXPECT_EQ(field::Slabs(whole, {7, 2, 0, 0}).together().size(), 50 * 3 * 8);
  EXPECT_LE(field::Slabs(whole, {7, 2, 0, 0}).bytes(), 4 * MiB);
}

// So that reading each leader's slabs together reads each piece once.
TEST(Layout, AllSlabsThatTouchAPieceHaveOneLeader) {
  const Shape shape{5, 7, 30, 400, 500};
  for (const Shape& piece :
       {Shape{2, 3, 7, 64, 100}, {5, 1, 30, 400, 500}, {1, 7, 14, 398, 500}, {1, 1, 1, 9, 9}}) {
    const field::Description field = field_of(shape, layout_of(shape, piece, Access::whole));
    std::map<Shape, field::SlabKey> leaders;
    std::set<Identity> identities;
    for (field::SlabKey key; key.member < shape[0]; ++key.member)
      for (key.snapshot = 0; key.snapshot < shape[1]; ++key.snapshot)
        for (key.slab = 0; key.slab < field::Slabs(field, key).count(); ++key.slab) {
          const field::Slabs slabs(field, key);
          const std::vector<field::SlabKey> together = slabs.together();
          ASSERT_EQ(together.front(), slabs.leader());
          ASSERT_EQ(std::ranges::count(together, key), 1);
          ASSERT_TRUE(identities.insert(identity_of(field, key)).second);
          const field::Box box = slabs.box(key.slab);
          for (const int far : {0, 1}) {
            Shape place{key.member / piece[0], key.snapshot / piece[1]};
            for (int a = 0; a < 3; ++a)
              place.push_back((box.first[a] + far * (box.size[a] - 1)) / piece[4 - a]);
            ASSERT_EQ(leaders.try_emplace(place, slabs.leader()).first->second, slabs.leader());
          }
        }
  }
}

TEST(Identity, ChangesWithAStampAndNotWithOtherMembers) {
  const Shape shape{3, 2, 4, 5, 6};
  const field::Description field = field_of(shape, layout_of(shape, shape, Access::whole));
  field::Description fewer = field, touched = field;
  fewer.files.members.erase(fewer.files.members.begin());
  ++touched.files.files[0].object.stamp;
  EXPECT_EQ(identity_of(field, {1}), identity_of(fewer, {0}));
  EXPECT_NE(identity_of(field), identity_of(fewer));
  EXPECT_NE(identity_of(field, {1}), identity_of(touched, {1}));
  EXPECT_NE(identity_of(field), identity_of(touched));
}

// Without checksums a node reads only the very file that `submit` saw, which its edition names.
TEST(Identity, JobsShareSlabsOnlyIfTheyHaveEqualEditionsAndChecksums) {
  const Shape shape{3, 2, 4, 5, 6};
  const auto slab_of = [&](std::int64_t submitted, std::uint32_t edition, Bytes checksums = {}) {
    field::Description field = field_of(shape, layout_of(shape, shape, Access::whole));
    field.files.files[0].object.sighting = {submitted, 1};
    field.files.files[0].object.edition = edition;
    field.files.files[0].object.checksums = platform::Checksums(std::move(checksums));
    return identity_of(field, {0});
  };
  const Bytes sums(4, std::byte{1}), others(4, std::byte{2});
  EXPECT_EQ(slab_of(1, 7), slab_of(2, 7));
  EXPECT_NE(slab_of(1, 7), slab_of(1, 8));
  EXPECT_EQ(slab_of(1, 0, sums), slab_of(2, 0, sums));
  EXPECT_NE(slab_of(1, 0, sums), slab_of(1, 0, others));
  EXPECT_NE(slab_of(1, 0, sums), slab_of(1, 0));
}

}  // namespace
}  // namespace tidewright::dataset
