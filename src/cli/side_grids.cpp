#include "cli/side_grids.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <boost/lexical_cast/try_lexical_convert.hpp>
#include <cmath>

#include "cli/grid_options.hpp"

namespace tidewright::cli {
namespace {

namespace fs = std::filesystem;

Result<> choose_quantity(const std::string& choice, std::vector<exports::GridRequest>& requests) {
  std::vector<std::string> parts, values;
  boost::split(parts, choice, boost::is_any_of("="));
  boost::split(values, parts.back(), boost::is_any_of(","));
  const auto request = std::ranges::find(requests, parts.front(), &exports::GridRequest::grid);
  if (parts.size() != 2 || values.size() > 2 || !quantities_by_name().contains(values.front())) {
    return bad_input(
        fmt::format("--grid-as {}: give NAME=sum, NAME=concentration, NAME=deposition, NAME=footprint or "
                    "NAME=mixing-ratio[,MOLAR_MASS]",
                    choice));
  }
  if (request == requests.end())
    return bad_input(
        fmt::format("--grid-as {}: name one of the job's grids, but not that of --grid", choice));
  request->quantity = quantities_by_name().at(values.front());
  double& mass = request->molar_mass;
  if (values.size() == 2 &&
      !(boost::conversion::try_lexical_convert(values.back(), mass) && mass > 0 && std::isfinite(mass)))
    return bad_input(fmt::format("--grid-as {}: give the molar mass in g/mol, such as 44.01", choice));
  return {};
}

}  // namespace

Result<std::vector<exports::GridRequest>> side_grids(const job::Job& job, const exports::GridRequest& main,
                                                     const std::vector<std::string>& quantities) {
  const fs::path out = main.out.has_filename() ? main.out : main.out.parent_path();
  std::vector<exports::GridRequest> requests;
  for (const job::Grid& grid : job.grids) {
    const std::string ending = grid.cells() > exports::dense_cells_max         ? ".parquet"
                               : grid.samples && out.extension() == ".parquet" ? ".nc"
                                                                               : out.extension();
    if (grid.name != main.grid) {
      requests.push_back({.out = fs::path(out).replace_extension((grid.samples ? ".sample-" : ".grid-") +
                                                                 grid.name + ending),
                          .overwrite = main.overwrite,
                          .grid = grid.name});
    }
  }
  for (const std::string& choice : quantities) TW_TRY(choose_quantity(choice, requests));
  for (const exports::GridRequest& request : requests) {
    TW_TRY(exports::check(job, request).map_error([&](const Error& error) {
      return Error{error.kind,
                   fmt::format("the grid \"{}\" is written too: {}", request.grid, error.message)};
    }));
  }
  return requests;
}

}  // namespace tidewright::cli
