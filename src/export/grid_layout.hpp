// What an export of a grid holds, whatever its format.
#pragma once

#include "export/grid_export.hpp"
#include "export/losses.hpp"
#include "export/schema.hpp"

namespace tidewright::exports {

// The schema, with the values of all but the sums.
struct GridLayout : Schema {
  GridLayout(const job::Job& job, const job::Grid& grid, const Scaling& scaling, const GridRequest& request,
             const Losses& losses);

  std::size_t add_axis(const std::string& name, const std::vector<double>& edges, Attributes attributes);
  void date_by_ends(std::size_t dimension);
  std::size_t add_count(const std::string& name, std::uint32_t count, Attributes attributes);
  void add_losses(const job::Job& job, const Losses& losses, const std::string& prefix, Shape along);
  std::size_t add_sums(std::string name, Shape along, Attributes attributes);

  std::vector<Bytes> coordinates;  // of the first variables
  std::optional<std::size_t> each, mean, spread, exceedance;
};

// If the classes have names, `tidewright_names` has a line for each.
Attributes class_attributes(const job::Job& job, const job::Grid& grid, const Scaling& scaling);
Attributes grid_provenance(const job::Job& job, const Scaling& scaling, const GridRequest& request,
                           const Losses& losses, const job::Digest& digest);
tl::unexpected<Error> overflow_of(const job::Grid& grid);

}  // namespace tidewright::exports
