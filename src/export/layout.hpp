// What an export holds, whatever its format: CF's "incomplete multidimensional array" of trajectories.
// A row is one trajectory's records, from the left, and is padded with fill values.
#pragma once

#include "base/arithmetic.hpp"
#include "job/digest.hpp"
#include "job/job.hpp"

namespace tidewright::exports {

using Flags = std::vector<std::int8_t>;
using Attributes =
    std::vector<std::pair<std::string, std::variant<std::string, std::int32_t, double, Flags>>>;

enum class Type : std::uint8_t { f64, f32, i64, i32, i8 };

struct Variable {
  std::string name;
  Type type = Type::f64;
  bool per_record = true;  // (trajectory, obs) with a fill value, or else (trajectory)
  Attributes attributes;

  std::size_t value_bytes() const;
  // NaN, or the least integer.
  ByteView fill_value() const;
};

struct Layout {
  // Places in `variables`. The physics' columns follow in their order.
  enum : std::size_t { trajectory, member, status, time, first_column };

  Layout(const job::Job& job, job::TrajectoryRange range);

  std::uint64_t bands() const { return divide_up(range.size(), band_rows); }
  // The trajectories of the bands [first, end).
  job::TrajectoryRange range_of(std::uint64_t first, std::uint64_t end) const;

  job::TrajectoryRange range;
  std::uint64_t obs = 0;        // the most records that a trajectory can have
  std::uint64_t band_rows = 0;  // trajectories written at once, and in one Zarr chunk
  std::vector<Variable> variables;
};

// The global attributes. They are known only once every record has been seen, so they are written last.
Attributes provenance(const job::Job& job, job::TrajectoryRange range, const job::Digest& digest,
                      bool partial);

}  // namespace tidewright::exports
