// Bricks: the boxes in which a field is loaded, cached and served. No result depends on their size.
#pragma once

#include <compare>
#include <memory>

#include "base/result.hpp"
#include "field/description.hpp"
#include "field/grids/grid.hpp"
#include "field/ruler.hpp"

namespace tidewright::field {

using BrickIndex = std::uint32_t;  // x varies fastest

struct BrickKey {
  std::uint32_t member = 0;
  std::uint32_t snapshot = 0;
  BrickIndex brick = 0;

  auto operator<=>(const BrickKey&) const = default;
  void serialize(auto& archive) { archive(member, snapshot, brick); }
};

// Grid points [first, first + size). On a periodic axis they may lie beyond either end, and wrap.
struct Box {
  Index first{};
  Index size{};

  std::size_t points() const { return std::size_t{1} * size[0] * size[1] * size[2]; }
  void serialize(auto& archive) { archive(first, size); }
};

struct BrickShape {
  Index cells{};  // the last brick of an axis may have fewer
  Index halo{};   // cells beyond each face, so that a step that begins inside rarely reads another brick

  void fields(auto& visit) {
    visit(1, cells);
    visit(2, halo);
  }
};

// How a grid is cut into bricks. It refers to the description, which must outlive it. Making one
// takes a pass over the axes, so keep it.
//
// A brick's values are floats, with fill values as NaN. First comes the wind: for each point of
// box(), x fastest, its 2 or 3 components together. Then each scalar in turn, x fastest; one that
// is on the surface has a single level, in every brick of its column. Last come the altitudes, if
// the field has any.
//
// On hybrid levels a brick is whole columns, whatever the shape says. Which brick holds a position
// then does not depend on the ground. So it is with a ground and a temperature, from which heights follow.
class Bricks {
 public:
  Bricks(const Description& field, BrickShape shape);

  const Description& field() const { return *field_; }
  const Grid& grid() const { return *grid_; }
  const BrickShape& shape() const { return shape_; }
  const Index& counts() const { return counts_; }
  const Ruler& ruler(int axis) const { return rulers_[axis]; }
  BrickIndex count() const { return counts_[0] * counts_[1] * counts_[2]; }
  Index place_of(BrickIndex brick) const;
  BrickIndex at(Index place) const;
  // The brick whose cells hold the position, or the nearest one. Any position will do, even NaN.
  BrickIndex containing(const Vec& position) const {
    const auto [i, j] = grid_->cell_at(rulers_.data(), position[0], position[1]);
    return owning({i, j, rulers_[2].locate(position[2]).cell});
  }
  BrickIndex owning(const Index& cell) const {
    return shares_[0][cell[0]] + shares_[1][cell[1]] + shares_[2][cell[2]];
  }
  Box box(BrickIndex brick) const;  // with its halo, which ends at a wall
  // Of that many bricks, which follow each other along x.
  Box box(BrickIndex first, std::uint32_t count) const;
  // Where a scalar begins among a brick's values. For one past the last variable, where they end.
  std::size_t start_of(std::size_t variable, const Box& box) const;
  // Room for the values of any brick, and for a wide load of the last of them.
  std::size_t floats_max() const;

  // Seeding needs the ground everywhere, and little else. So files with a ground are also cut into sheets:
  // bricks that hold the surface pressure alone, of as many columns as fit in the room of one of these. In a
  // BrickKey they are numbered on from count(). Null if there are none.
  const Bricks* sheets() const { return sheets_.get(); }
  BrickIndex end() const { return count() + (sheets_ ? sheets_->count() : 0); }
  // These bricks or their sheets, and the index among those.
  std::pair<const Bricks&, BrickIndex> find(BrickIndex brick) const {
    return {brick < count() ? *this : *sheets_, brick < count() ? brick : brick - count()};
  }
  bool holds(std::size_t variable) const {
    return !are_sheets_ || variable == field_->vertical.surface_pressure;
  }

 private:
  Bricks(const Description& field, BrickShape shape, bool are_sheets);

  const Description* field_;
  std::shared_ptr<const Grid> grid_;
  BrickShape shape_;
  std::array<Ruler, 3> rulers_;
  Index counts_{};
  std::array<std::vector<BrickIndex>, 3> shares_;  // what each cell of an axis adds to its brick's index
  bool are_sheets_;
  std::shared_ptr<const Bricks> sheets_;
};

// A brick's values. They stay in memory as long as this is held.
using BrickValues = std::shared_ptr<const float>;

// Where a stepper gets its bricks. Called on the stepper's thread, and waits if it must.
class BrickProvider {
 public:
  virtual ~BrickProvider() = default;
  virtual Result<BrickValues> get(BrickKey key) = 0;
};

}  // namespace tidewright::field
