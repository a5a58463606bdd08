#include "dataset/cf/rings.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <numeric>

#include "dataset/cf/survey.hpp"
#include "dataset/grib/asking.hpp"

namespace tidewright::dataset::cf {
namespace {

using field::Rings;

constexpr char order_lines[] = R"([field] healpix_order = "nested" or [field] healpix_order = "ring")";
constexpr std::size_t gaussian_rings_max = 16'000;

bool is_healpix_mapping(const Array& array) {
  return is_any_of(array.text("grid_mapping_name"), {"healpix"});
}

std::string kind_in_grib(const Array& array) {
  return array.text(array.has("GRIB_gridType") ? "GRIB_gridType" : "gridType");
}

// The arrays that say that it is on HEALPix: its own mapping, or else any in the file; an index of cells, in
// CF's form or that of xdggs; and the variable itself, if it was GRIB.
std::vector<const Array*> witnesses_of_healpix(const Variable& variable) {
  const std::string name = variable.array().text("grid_mapping");
  const Array* own = variable.container().find(name.substr(0, name.find(':')));
  std::vector<const Array*> found;
  for (const Array& other : variable.container().arrays())
    if (is_healpix_mapping(other) && (name.empty() || &other == own)) found.push_back(&other);
  for (const Array* other : variable.attached())
    if (other->text("standard_name") == "healpix_index" || is_any_of(other->text("grid_name"), {"healpix"}))
      found.push_back(other);
  if (kind_in_grib(variable.array()) == "healpix") found.push_back(&variable.array());
  return found;
}

bool is_reduced_gaussian(const Array& array) {
  return kind_in_grib(array) == "reduced_gg" || array.text("CDI_grid_type") == "gaussian_reduced";
}

// 0 if no HEALPix grid has that many cells.
std::uint64_t nside_of(std::uint64_t cells) {
  const auto nside = static_cast<std::uint64_t>(std::llround(std::sqrt(static_cast<double>(cells) / 12)));
  return 12 * nside * nside == cells ? nside : 0;
}

// Some writers give numbers as text. NaN if it is neither.
double number_in(const Attribute& attribute) {
  if (!attribute.numbers.empty()) return attribute.numbers.size() == 1 ? attribute.numbers[0] : NAN;
  int number = 0;
  const char* end = attribute.text.data() + attribute.text.size();
  const auto [stop, error] = std::from_chars(attribute.text.data(), end, number);
  return stop == end && error == std::errc() ? static_cast<double>(number) : NAN;
}

bool is_level(const Array& witness, const std::string& attribute) {
  return is_any_of(attribute, {"refinement_level", "healpix_level", "healpix_zoom"}) ||
         (attribute == "level" && witness.has("grid_name"));
}

bool is_nside(const std::string& attribute) {
  return is_any_of(attribute, {"healpix_nside", "nside", "grib_nside"});
}

bool gives_size(const Array* witness) {
  return std::ranges::any_of(witness->attributes, [&](const auto& each) {
    return is_level(*witness, each.first) || is_nside(each.first);
  });
}

Result<> check_size(const Variable& variable, const Array& witness) {
  const Dimension& cells = *variable.dimension(x);
  for (const auto& [name, attribute] : witness.attributes) {
    if (!is_level(witness, name) && !is_nside(name)) continue;
    const double nside = is_level(witness, name) ? std::exp2(number_in(attribute)) : number_in(attribute);
    if (12 * nside * nside != static_cast<double>(cells.length))
      return variable.refuse(fmt::format(
          "it has {} values along \"{}\", but by the {} of \"{}\" its HEALPix grid has {} cells. A region of "
          "HEALPix is not supported; supply the whole globe, or correct that attribute",
          cells.length, cells.name, name, witness.name, 12 * nside * nside));
  }
  return {};
}

// On an ellipsoid, the rings are at other latitudes.
Result<> check_sphere(const Variable& variable, const Array& witness) {
  const auto is_other = [&](const char* name) {
    return witness.has(name) && !is_any_of(witness.text(name), {"sphere", "unitsphere"});
  };
  const std::vector<double> flattening = witness.numbers("inverse_flattening");
  if (is_other("ellipsoid") || is_other("reference_ellipsoid_name") ||
      (!flattening.empty() && flattening[0] != 0) ||
      (witness.has("semi_minor_axis") &&
       witness.numbers("semi_minor_axis") != witness.numbers("semi_major_axis")))
    return variable.refuse(fmt::format(
        "\"{}\" puts its HEALPix grid on an ellipsoid, which is not supported; regrid it to a sphere",
        witness.name));
  return {};
}

struct Order {
  bool is_nested;
  std::string evidence;
};

Result<Order> order_of(const Variable& variable, const std::vector<const Array*>& witnesses) {
  std::vector<Order> stated;
  for (const Array* witness : witnesses)
    for (const char* name :
         {"indexing_scheme", "healpix_order", "GRIB_orderingConvention", "orderingConvention"}) {
      if (!witness->has(name)) continue;
      const std::string order = witness->text(name),
                        evidence = fmt::format("the {} of \"{}\"", name, witness->name);
      if (!is_any_of(order, {"nest", "nested", "ring"}))
        return variable.refuse(fmt::format(
            R"({} is "{}", but only HEALPix in "nested" or "ring" order is supported; write it in one )"
            "of those, at one resolution",
            evidence, order));
      stated.push_back({!is_any_of(order, {"ring"}), evidence});
    }
  if (const std::optional<bool> given = variable.request().is_healpix_nested)
    stated.push_back({*given, "[field] healpix_order"});
  if (stated.empty())
    return variable.refuse(fmt::format(
        "it is on a HEALPix grid, but nothing gives the order of its cells; set {}", order_lines));
  // Attributes that follow no convention are not enough to settle it, but they may contradict.
  const auto hear = [&](const std::map<std::string, Attribute>& attributes) {
    for (const auto& [name, attribute] : attributes)
      if (has_any_of(name, {"order", "indexing_scheme"}) &&
          is_any_of(attribute.text, {"nest", "nested", "ring"}))
        stated.push_back({!is_any_of(attribute.text, {"ring"}), "the attribute " + name});
  };
  hear(variable.array().attributes);
  hear(variable.container().attributes());
  for (const Array* witness : witnesses) hear(witness->attributes);
  if (const auto other = std::ranges::find(stated, !stated[0].is_nested, &Order::is_nested);
      other != stated.end())
    return variable.refuse(
        fmt::format("{} and {} disagree on the order of its HEALPix cells; correct or remove one",
                    stated[0].evidence, other->evidence));
  return stated[0];
}

Result<> read_healpix(const Variable& variable, Survey& found) {
  const Dimension& cells = *variable.dimension(x);
  const std::vector<const Array*> witnesses = witnesses_of_healpix(variable);
  const Result<Order> order = order_of(variable, witnesses);
  TW_TRY(order);
  for (const Array* witness : witnesses) {
    TW_TRY(check_size(variable, *witness));
    TW_TRY(check_sphere(variable, *witness));
  }
  // With nothing else to go by, a size counts wherever it is written.
  if (std::ranges::none_of(witnesses, gives_size)) {
    for (const Array* other : variable.attached()) TW_TRY(check_size(variable, *other));
    TW_TRY(check_size(variable, variable.array()));
    TW_TRY(check_size(variable, {.name = variable.path(), .attributes = variable.container().attributes()}));
  }
  if (variable.request().along_grid == true)
    return variable.refuse(
        "winds along HEALPix's faces are not supported; turn them to east and north, and correct [field] "
        "wind_along");
  const std::uint64_t nside = nside_of(cells.length);
  if (nside == 0 || (order->is_nested && !std::has_single_bit(nside)))
    return variable.refuse(
        fmt::format("it has {} values along \"{}\", which no whole HEALPix grid in that order has; supply "
                    "the whole globe",
                    cells.length, cells.name));
  if (nside > Rings::nside_max)
    return variable.refuse(
        fmt::format("its HEALPix grid has an nside of over {}; supply a coarser one", Rings::nside_max));
  found.rings = Rings::healpix(static_cast<std::int32_t>(nside), order->is_nested);
  found.axes[y].points = field::healpix_latitudes(found.rings->nside);
  variable.decide({"order of HEALPix's cells", order->is_nested ? "nested" : "ring", order->evidence});
  return {};
}

// CDO keeps the rings' lengths and latitudes in arrays, which the variable names.
Result<std::vector<double>> listed_by_cdo(const Variable& variable, const char* attribute) {
  const std::string name = variable.array().text(attribute);
  if (const Array* list = variable.container().find(name)) return variable.values_of(*list);
  return variable.refuse(
      fmt::format("it is on a reduced Gaussian grid, but the array \"{}\" that its {} names is missing; keep "
                  "it in the file",
                  name, attribute));
}

Result<> read_gaussian(const Variable& variable, Survey& found) {
  const Array& array = variable.array();
  const Dimension& cells = *variable.dimension(x);
  const bool is_of_cdo = array.has("CDI_grid_reduced_points");
  const char* source = is_of_cdo ? "CDI_grid_reduced_points" : array.has("pl") ? "pl" : "GRIB_pl";
  const Result<std::vector<double>> lengths =
      is_of_cdo ? listed_by_cdo(variable, source) : array.numbers(source);
  TW_TRY(lengths);
  if (lengths->empty())
    return variable.refuse(
        "it is on a reduced Gaussian grid, but nothing gives the points in each ring; list them from the "
        "north "
        "in its attribute GRIB_pl");
  const auto is_sound = [](double length) {
    return length >= 4 && length <= Rings::ring_points_max && length == std::floor(length);
  };
  const std::vector<double> half = array.numbers(is_of_cdo         ? "CDI_grid_num_LPE"
                                                 : array.has("pl") ? "N"
                                                                   : "GRIB_N");
  const std::size_t rows = lengths->size();
  if (rows % 2 != 0 || rows > gaussian_rings_max ||
      (!half.empty() && 2 * half[0] != static_cast<double>(rows)) ||
      !std::ranges::all_of(*lengths, is_sound) ||
      std::reduce(lengths->begin(), lengths->end()) != static_cast<double>(cells.length))
    return variable.refuse(fmt::format(
        "its {} values along \"{}\" and the {} rings of its {} do not make a whole reduced Gaussian grid. A "
        "region of one is not supported; supply the whole globe, or regrid it",
        cells.length, cells.name, rows, source));
  const Result<std::vector<double>> latitudes = grib::gaussian_latitudes(rows / 2, variable.path());
  TW_TRY(latitudes);
  const Result<std::vector<double>> given =
      is_of_cdo ? listed_by_cdo(variable, "CDI_grid_latitudes") : latitudes;
  TW_TRY(given);
  const double slack = 18.0 / static_cast<double>(rows);  // a tenth of the way to the next ring
  if (!std::ranges::equal(*given, *latitudes, [&](double a, double b) { return std::abs(a - b) < slack; }))
    return variable.refuse(
        "its latitudes are not those of a whole reduced Gaussian grid, from the north; supply the whole "
        "globe "
        "in that order, or regrid it");
  found.rings = Rings::gaussian(std::vector<std::int32_t>(lengths->begin(), lengths->end()));
  found.axes[y].points.assign(latitudes->rbegin(), latitudes->rend());
  variable.decide(
      {"rings", "reduced Gaussian, from the north and from 0° east", fmt::format("its {}", source)});
  return {};
}

Result<> refuse_other_grids_keys(const Variable& variable) {
  const Request& request = variable.request();
  const char* key = !request.mesh.empty()                                               ? "mesh"
                    : !request.coordinates.empty()                                      ? "coordinates"
                    : !request.projection.empty() || request.ignore_projection          ? "projection"
                    : request.staggering.value_or(Staggering::none) != Staggering::none ? "staggering"
                                                                                        : nullptr;
  if (key == nullptr) return {};
  return variable.refuse(
      fmt::format("it is on a HEALPix or reduced Gaussian grid; leave out [field] {}", key));
}

}  // namespace

std::optional<int> find_cells(const Variable& variable) {
  const Array& array = variable.array();
  const bool is_healpix = variable.request().is_healpix_nested || !witnesses_of_healpix(variable).empty();
  if (!is_healpix && !is_reduced_gaussian(array)) return std::nullopt;
  std::vector<int> candidates;
  std::size_t horizontal = 0;
  for (int d = 0; d < std::ssize(array.dimensions); ++d) {
    const Role role = variable.role_of(array.dimensions[d]);
    horizontal += role <= y ? 1 : 0;
    if (role <= y || (role == unknown && array.dimensions[d].length > 1)) candidates.push_back(d);
  }
  // Regridding leaves the old grid's attributes behind. So any other must be unmarked, as levels may be.
  if (candidates.size() > 1)
    std::erase_if(candidates, [&](int d) {
      const Dimension& along = array.dimensions[d];
      return !is_healpix || nside_of(along.length) == 0 ||
             horizontal > (variable.role_of(along) <= y ? 1 : 0);
    });
  return candidates.size() == 1 ? std::optional(candidates[0]) : std::nullopt;
}

std::string hint_at_rings(const Variable& variable) {
  const Array* mapping = variable.container().find(variable.array().text("grid_mapping"));
  if (const std::string kind = mapping ? mapping->text("grid_mapping_name") : kind_in_grib(variable.array());
      kind.starts_with("reduced"))
    return fmt::format(". Its reduced grid is given as \"{}\", which is not supported", kind);
  for (const Dimension& along : variable.array().dimensions)
    if (const Role role = variable.role_of(along);
        nside_of(along.length) > 0 && (role <= y || role == unknown))
      return fmt::format(". If \"{}\" counts the cells of a HEALPix grid, set {}", along.name, order_lines);
  return {};
}

Result<> read_rings(const Variable& variable, Survey& found) {
  TW_TRY(refuse_other_grids_keys(variable));
  // Data that was regridded to HEALPix may still say that it is Gaussian. No common grid has the size of
  // both.
  const bool is_gaussian =
      is_reduced_gaussian(variable.array()) &&
      (nside_of(variable.dimension(x)->length) == 0 ||
       (witnesses_of_healpix(variable).empty() && !variable.request().is_healpix_nested));
  found.axes[x] = {"longitude", "degrees_east"};
  found.axes[y] = {"latitude", "degrees_north"};
  TW_TRY(is_gaussian ? read_gaussian(variable, found) : read_healpix(variable, found));
  const std::int32_t columns = found.rings->longest();
  for (std::int32_t column = 0; column < columns; ++column)
    found.axes[x].points.push_back(360.0 * column / columns);
  return {};
}

}  // namespace tidewright::dataset::cf
