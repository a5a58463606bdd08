// Writes a grid as a CF file, NetCDF or Zarr. Like any export, it has its name only once it is whole.
//
// It holds NAME(member, time, z, y, x), and over the members NAME_mean and NAME_spread. A grid with classes
// has that dimension after time. Time ascends, even if the job was traced backward.
#pragma once

#include <filesystem>

#include "export/quantity.hpp"
#include "job/digest.hpp"
#include "sums/table.hpp"

namespace tidewright::exports {

constexpr std::uint64_t dense_cells_max = 1 << 26;  // of one time bin, which are held in memory

struct GridRequest {
  std::filesystem::path out;  // ends in .nc or .zarr
  bool overwrite = false;     // see format_of_destination()
  std::string grid;
  Quantity quantity = Quantity::sum;
  double molar_mass = 0;
  std::optional<double> exceeds;  // a limit, in the quantity's units: the share of members over it is added
  std::optional<job::Grid::WeightKind> weight_is;  // overrules the grid's
  std::optional<job::Grid::ClassKind> class_is;    // likewise
  // Each of these takes a dimension away, which CDO needs.
  std::optional<std::uint32_t> only_member, only_class;
  bool summary = false;        // only the mean and the spread
  bool is_of_records = false;  // and not of every step
  std::filesystem::path
      flux_file;  // if not empty, a footprint is multiplied by its maps: see flux_product.hpp
  std::optional<Step> stored_steps;  // of a job that is not done: see partial_grid.hpp
};

// Whether it could be met. For commands that would otherwise find out after a long run.
Result<> check(const job::Job& job, const GridRequest& request);

// For a request that has passed check(). Only the records tell what some footprints are divided by, and by
// which wall a particle left.
bool needs_records(const job::Job& job, const GridRequest& request);

// Reads its members' tracks first. Unless it needs records, the endings and last steps of those that were
// lost will do. Then it asks for each sheet once, in the order traced. Returns a digest of the sums in those
// sheets.
Result<job::Digest> write_grid(const job::Job& job, const job::TrackSource& tracks,
                               const sums::SheetSource& source, const GridRequest& request);

}  // namespace tidewright::exports
