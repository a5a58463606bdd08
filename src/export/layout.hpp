// What an export holds, whatever its format: CF's "incomplete multidimensional array" of trajectories.
// A row is one trajectory's records, from the left, and is padded with fill values.
#pragma once

#include "base/arithmetic.hpp"
#include "export/schema.hpp"
#include "job/digest.hpp"
#include "job/selection.hpp"

namespace tidewright::exports {

struct Layout : Schema {
  // Places in `variables`. The physics' columns follow in their order.
  enum : std::size_t { trajectory, member, status, time, first_column };

  // With a selection, the range is of places among its trajectories, and only its times and columns count.
  Layout(const job::Job& job, job::TrajectoryRange range, const job::Selection* selection = nullptr);

  std::uint64_t bands() const { return divide_up(range.size(), band_rows); }
  // The trajectories of the bands [first, end).
  job::TrajectoryRange range_of(std::uint64_t first, std::uint64_t end) const;

  job::TrajectoryRange range;
  bool is_of_selection = false;
  std::size_t record_bytes = 0;
  std::uint64_t obs = 0;        // the most records that a trajectory can have
  std::uint64_t band_rows = 0;  // trajectories written at once, and in one Zarr chunk
};

// Of the time coordinate; and of a position's, by its recorded name, or none if it is not one.
Attributes time_attributes(const field::Description& field);
Attributes position_attributes(const std::string& name, const field::Description& field);

// The global attributes of any export.
Attributes provenance(const job::Job& job, const job::Digest& digest, bool partial);
// Those of trajectories. They are known only once every record has been seen, so they are written last.
Attributes provenance(const job::Job& job, job::TrajectoryRange range, const job::Digest& digest,
                      bool partial);
Attributes provenance(const job::Job& job, const job::Selection& selection, const job::Digest& digest,
                      bool partial);

}  // namespace tidewright::exports
