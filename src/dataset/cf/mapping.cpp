#include "dataset/cf/mapping.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <charconv>
#include <cmath>

#include "dataset/cf/prose.hpp"
#include "dataset/cf/units.hpp"

namespace tidewright::dataset::cf {
namespace {

// PROJ's parameter, and the attribute that gives it.
using Parameter = std::pair<const char*, const char*>;

struct Projection {
  std::string_view name, proj;
  std::vector<Parameter> needed;  // the meridian comes first
  std::vector<Parameter> one_of;  // the first that is there
};

const std::vector<Projection>& projections() {
  constexpr Parameter longitude{"lon_0", "longitude_of_projection_origin"},
      latitude{"lat_0", "latitude_of_projection_origin"}, meridian{"lon_0", "longitude_of_central_meridian"},
      scale{"k_0", "scale_factor_at_projection_origin"}, true_at{"lat_ts", "standard_parallel"},
      parallels{"lat_1", "standard_parallel"};
  static const std::vector<Projection> all = {
      {"albers_conical_equal_area", "aea", {meridian, latitude, parallels}},
      {"azimuthal_equidistant", "aeqd", {longitude, latitude}},
      {"lambert_azimuthal_equal_area", "laea", {longitude, latitude}},
      {"lambert_conformal_conic", "lcc", {meridian, latitude, parallels}},
      {"lambert_cylindrical_equal_area", "cea", {meridian}, {true_at, scale}},
      {"mercator", "merc", {longitude}, {true_at, scale}},
      {"orthographic", "ortho", {longitude, latitude}},
      {"polar_stereographic", "stere", {longitude, latitude}, {true_at, scale}},
      {"sinusoidal", "sinu", {longitude}},
      {"stereographic", "stere", {longitude, latitude, scale}},
      {"transverse_mercator", "tmerc", {meridian, latitude, {"k_0", "scale_factor_at_central_meridian"}}},
  };
  return all;
}

// The central meridian goes by three names, which files mix up. CF gives a polar map the first and the last.
constexpr std::array meridians = {"straight_vertical_longitude_from_pole", "longitude_of_central_meridian",
                                  "longitude_of_projection_origin"};

// Some writers make text of a number, and some write NaN for a parameter that they lack.
std::vector<double> numbers_in(const Array& mapping, const char* attribute) {
  const std::string text = mapping.text(attribute);
  double number = 0;
  const char* last = text.data() + text.size();
  const auto [end, error] = std::from_chars(text.data() + text.starts_with('+'), last, number);
  if (error == std::errc() && end == last && std::isfinite(number)) return {number};
  std::vector<double> numbers = mapping.numbers(attribute);
  if (std::ranges::all_of(numbers, [](double each) { return std::isnan(each); })) numbers.clear();
  return numbers;
}

// Refuses a parameter that would be passed over.
Result<> check_parameters(const Array& mapping, const Projection& projection) {
  std::vector<const char*> used = {"false_easting",   "false_northing",     "longitude_of_prime_meridian",
                                   "semi_major_axis", "inverse_flattening", "semi_minor_axis"};
  for (const Parameter& parameter : projection.one_of) used.push_back(parameter.second);
  const char* own = projection.needed[0].second;
  // The others matter only where the projection's own name does not settle it.
  const bool is_settled = projection.name != "polar_stereographic" && !numbers_in(mapping, own).empty();
  if (!is_settled) used.insert(used.end(), meridians.begin(), meridians.end());
  for (const char* attribute : used)
    if (!mapping.text(attribute).empty() && numbers_in(mapping, attribute).empty())
      return bad_input(fmt::format("has no number in its {}", attribute));
  std::vector<const char*> not_nan = {"false_easting", "false_northing", "longitude_of_prime_meridian"};
  if (!numbers_in(mapping, "semi_major_axis").empty() && numbers_in(mapping, "inverse_flattening").empty() &&
      numbers_in(mapping, "semi_minor_axis").empty())
    not_nan.insert(not_nan.end(), {"inverse_flattening", "semi_minor_axis"});  // or it would be a sphere
  for (const char* attribute : not_nan)
    if (!mapping.numbers(attribute).empty() && numbers_in(mapping, attribute).empty())
      return bad_input(fmt::format("has no number in its {}", attribute));
  if (is_settled) return {};
  for (const char* one : meridians) {
    for (const char* other : meridians) {
      const std::vector<double> a = numbers_in(mapping, one), b = numbers_in(mapping, other);
      if (!a.empty() && !b.empty() && std::abs(std::remainder(a[0] - b[0], 360)) > 1e-4)
        return bad_input(fmt::format("has two meridians, {} = {} and {} = {}", one, a[0], other, b[0]));
    }
  }
  return {};
}

// Empty if the mapping lacks it.
std::string words_for(const Array& mapping, Parameter parameter) {
  const auto [key, attribute] = parameter;
  std::vector<double> numbers = numbers_in(mapping, attribute);
  for (const char* other : meridians)
    if (numbers.empty() && key == std::string_view("lon_0")) numbers = numbers_in(mapping, other);
  if (numbers.empty()) return {};
  return key == std::string_view("lat_1")
             ? fmt::format(" +lat_1={} +lat_2={}", numbers.front(), numbers.back())
             : fmt::format(" +{}={}", key, numbers[0]);
}

// Positions differ by up to 20 km between a sphere and an ellipsoid, so there is no default.
std::string shape_of_earth(const Array& mapping) {
  const std::string major = words_for(mapping, {"a", "semi_major_axis"});
  if (major.empty()) return words_for(mapping, {"R", "earth_radius"});
  if (std::ranges::any_of(numbers_in(mapping, "inverse_flattening"), std::identity{}))
    return major + words_for(mapping, {"rf", "inverse_flattening"});
  return major + words_for(mapping, {"b", "semi_minor_axis"});
}

// Axes in plain degrees may be round any pole, so any word of one puts them in doubt. Those that are named
// as true take a stated pole.
bool tells_of_a_pole(const std::string& name, const Attribute& attribute, bool is_named_true) {
  const bool is_a_pole = has_any_of(name, {"pole", "pollat", "pollon", "polphi", "pollam", "polat", "polon"});
  if (is_a_pole && attribute.numbers.size() == 1)
    return has_any_of(name, {"lat", "phi"}) && std::abs(attribute.numbers[0]) != 90 &&
           !(is_named_true && has_any_of(name, {"ofsouthernpole"}));  // GRIB's keys outlast regridding
  if (!is_named_true)
    return is_a_pole || has_any_of(name + " " + attribute.text, {"rotat", "ob_tran"}) ||
           has_any_of(words_of(attribute.text), {" pole ", " pollat "});
  return (name == "grid_mapping_name" && has_any_of(attribute.text, {"rotated"})) ||
         (name != "history" && has_any_of(attribute.text, {"ob_tran"}));
}

bool gives_a_projection(const std::string& name, const std::string& text) {
  return !is_any_of(name, {"history"}) && !name.starts_with("geospatial_") &&
         (!has_any_of(name, {"vertical"}) || has_any_of(text, {"proj"})) &&
         has_any_of(text, {"+proj=", "projcs[", "projcrs[", "epsg:"}) &&
         !has_any_of(text, {"+proj=longlat", "+proj=latlong", "epsg:4326"});
}

bool names_a_projection(const std::string& name, const std::string& text) {
  if (name == "grid_mapping_name") return !is_any_of(text, {"", "latitude_longitude"});
  return name != "history" &&
         has_any_of(words_of(text), {" lambert", " stereographic ", " mercator ", " albers ", " utm ",
                                     " azimuthal ", " sinusoidal "}) &&
         has_any_of(name, {"proj", "map", "grid", "crs", "srs"});
}

}  // namespace

bool has_flattening(const Array& mapping) {
  const std::vector<double> major = numbers_in(mapping, "semi_major_axis"),
                            minor = numbers_in(mapping, "semi_minor_axis");
  return std::ranges::any_of(numbers_in(mapping, "inverse_flattening"), std::identity{}) ||
         (!major.empty() && !minor.empty() && major != minor);
}

Result<std::string> projection_of(const Array& mapping, double metres) {
  for (const char* attribute :
       {"crs_wkt", "spatial_ref", "proj4", "proj4_string", "proj4_params", "proj4text"})
    if (std::string text = mapping.text(attribute); !text.empty()) return text;
  const auto known = std::ranges::find(projections(), mapping.text("grid_mapping_name"), &Projection::name);
  if (known == projections().end()) return bad_input("is not one that is known");
  TW_TRY(check_parameters(mapping, *known));
  const auto lacks = [](const char* attribute) { return bad_input(fmt::format("lacks {}", attribute)); };

  std::string text = fmt::format("+proj={}", known->proj);
  for (const Parameter& parameter : known->needed) {
    if (words_for(mapping, parameter).empty()) return lacks(parameter.second);
    text += words_for(mapping, parameter);
  }
  const auto chosen = std::ranges::find_if(
      known->one_of, [&](const Parameter& parameter) { return !words_for(mapping, parameter).empty(); });
  if (chosen != known->one_of.end()) text += words_for(mapping, *chosen);
  if (chosen == known->one_of.end() && !known->one_of.empty()) return lacks(known->one_of[0].second);
  for (const auto& [key, attribute] : {Parameter{"x_0", "false_easting"}, {"y_0", "false_northing"}})
    if (const auto offset = numbers_in(mapping, attribute); !offset.empty())
      text += fmt::format(" +{}={}", key, offset[0] * metres);
  if (shape_of_earth(mapping).empty()) return lacks("earth_radius or semi_major_axis");
  return text + shape_of_earth(mapping) + words_for(mapping, {"pm", "longitude_of_prime_meridian"});
}

Result<> refuse_unnamed_map(const Variable& variable) {
  const Array* along_x = variable.coordinate(x);
  if (!along_x || variable.request().ignore_projection) return {};
  const std::string units = variable.units_of(*along_x);
  const bool is_flat = conversion(units, "m").has_value(),
             may_be_rotated = has_any_of(units, {"deg"}) && along_x->text("standard_name") != "longitude",
             is_named_true = is_longitude_unit(units) || boost::istarts_with(along_x->name, "lon");
  const auto hear = [&](const std::map<std::string, Attribute>& attributes,
                        const std::string& holder) -> Result<> {
    for (const auto& [name, attribute] : attributes) {
      const std::string& text = attribute.text;
      if (may_be_rotated && tells_of_a_pole(name, attribute, is_named_true))
        return variable.refuse(fmt::format(
            R"(the {} of {} tells of a rotated pole, but no grid_mapping says that "{}" is round it; if it is, put the )"
            R"(pole in a variable that its grid_mapping names, and if those are true longitudes, set [field] )"
            R"(projection = "ignore")",
            name, holder, along_x->name));
      const bool is_given = is_flat && gives_a_projection(name, text);
      if (!is_given && !(is_flat && names_a_projection(name, text))) continue;
      const bool fits_a_line = is_given && text.size() < 300 && text.find_first_of("\"\\\n") == text.npos;
      return variable.refuse(fmt::format(
          R"(the {} of {} gives a map projection, but no grid_mapping says that it is on that map; if it is, {}, and give )"
          R"(seeds in degrees. To take it as flat, with the winds along its axes, set [field] projection = "ignore")",
          name, holder,
          fits_a_line ? fmt::format(R"(set [field] projection = "{}")", text)
          : is_given  ? "copy that to [field] projection"
                      : "put its PROJ string in [field] projection"));
    }
    return {};
  };
  // find_curved() has weighed the poles that CF's mappings give.
  for (const Array& other : variable.container().arrays())
    if (is_flat || !(other.has("grid_mapping_name") || other.has("grid_north_pole_latitude")))
      TW_TRY(hear(other.attributes, fmt::format("\"{}\"", other.name)));
  return hear(variable.container().attributes(), "the file");
}

}  // namespace tidewright::dataset::cf
