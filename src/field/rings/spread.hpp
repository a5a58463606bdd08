// How a brick of a ring grid is filled. Each row first holds the points of its ring that lie around the
// brick's columns. Once all have come, each column takes its value from the two on either side of it. That
// depends on nothing but the column's place on the globe, so no result depends on the bricks.
#pragma once

#include "base/arithmetic.hpp"
#include "field/brick.hpp"

namespace tidewright::field {

// Where a ring has the grid's columns: column c is at its point (c * per_column - before) / whole.
struct Ratio {
  std::int64_t per_column, before, whole;

  Ratio(const Description& field, std::int32_t row)
      : per_column(std::int64_t{2} * field.rings->points_in(row)),
        before(field.rings->is_shifted(row) ? field.axes[0].cells() : 0),
        whole(std::int64_t{2} * field.axes[0].cells()) {}

  // The last column that is not east of the point.
  std::int32_t column_at(std::int32_t point) const {
    return static_cast<std::int32_t>(divide_down(point * whole + before, per_column));
  }
  Interval points_around(const Box& box) const {
    const std::int64_t first = box.first[0] * per_column - before,
                       last = first + (box.size[0] - 1) * per_column;
    return {static_cast<std::int32_t>(divide_down(first, whole)),
            static_cast<std::int32_t>(1 - divide_down(-last, whole))};
  }
};

// The points that the columns and rows of a box need. No row has more than one beyond the box's width.
Patch patch_of(const Description& field, const Box& box);

// Where the points of one variable wait among a brick's values. The wind's components follow each other
// within each row. The one point that a row may have too many is kept after all of the brick's own values.
class WaitingRows {
 public:
  WaitingRows(const Bricks& bricks, BrickIndex brick, std::size_t variable, float* values);

  const Box& box() const { return box_; }
  // These count from the box's corner.
  float* row(std::size_t y, std::size_t z) const { return first_ + (z * box_.size[1] + y) * row_stride_; }
  float& last(std::size_t y, std::size_t z) const { return lasts_[z * box_.size[1] + y]; }

 private:
  Box box_;
  float *first_, *lasts_;
  std::size_t row_stride_;
};

// The wind is turned to each column's own east and north, and comes out interleaved. Every `set` gives the
// same bits, and without one they use the processor's best.
void spread_wind(const Bricks& bricks, BrickIndex brick, float* values,
                 std::optional<InstructionSet> set = {});
void spread_scalar(const Bricks& bricks, BrickIndex brick, std::size_t variable, float* values,
                   std::optional<InstructionSet> set = {});

}  // namespace tidewright::field
