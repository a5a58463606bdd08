#include "dataset/audit/audit.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "dataset/audit/points.hpp"
#include "dataset/cf/datum.hpp"
#include "dataset/cf/grid.hpp"
#include "dataset/cf/levels.hpp"
#include "dataset/cf/prose.hpp"
#include "dataset/cf/units.hpp"
#include "dataset/grib/grib.hpp"

namespace tidewright::dataset {
namespace {

using cf::Survey;

struct Finished {
  platform::Objects& objects;
  const Request& request;
  Surveys surveys;
  const field::Description& field;
  const Grounds& grounds;
  const Grounds& rivals;

  const Survey& wind() const { return *surveys[0]; }
};

// describe_mesh() has done the same for a mesh.
Result<> check_axes(const Finished& it) {
  return it.field.mesh || it.field.rings ? Result<>() : audit_axes(it.request, it.wind(), it.field);
}

Result<> check_levels_of_winds(const Finished& it) {
  return cf::check_same_lone_level(it.wind(), *it.surveys[1]);
}

// Eta runs from 0 to 1, so its rate is one of z only where z does too.
Result<> check_third_wind(const Finished& it) {
  if (it.field.wind_components < 3 || it.field.axes[2].points.back() <= 1.01) return {};
  const Survey& w = *it.surveys[2];
  if (!cf::has_any_of(w.name, {"etadot", "eta_dot", "eta_coordinate", "sigmadot", "sigma_dot", "sgcvv"}) ||
      cf::has_any_of(w.name, {"theta", "zeta"}) || !cf::conversion_to_rate(w.units, "1"))
    return {};
  return w.refuse(
      "it is a rate of eta or sigma, which run from 0 to 1, and not of the levels' labels; name only two "
      "winds in "
      "[field] wind, or trace with omega on hybrid levels");
}

// The one that `like` has for z, or else the last that is long and not horizontal. Null if there is none.
const Dimension* levels_of(const Array& array, const Survey& like) {
  if (array.dimensions.size() < 3) return nullptr;
  const auto [x, y] = horizontal_dimensions(array, like);
  const Dimension* levels = nullptr;
  for (std::size_t d = 0; d < array.dimensions.size(); ++d)
    if (d != x && d != y && array.dimensions[d].length > 1 && (!levels || levels->name != like.axes[2].name))
      levels = &array.dimensions[d];
  return levels;
}

bool is_from_the_ground(const Array& array) {
  return array.text("standard_name") == "height" ||
         !cf::description_with(array,
                               {" ground", " agl ", " terrain ", " above surface ", " above the surface "})
              .empty();
}

// Whether an array gives each point of the wind's levels what their labels give for all: a pressure, or a
// height or depth from the same surface. One that may be does so if its values are like the labels.
enum class Rival { no, if_equal_somewhere, if_as_large, yes };

Rival rivalry_of(const cf::Variable& other, const Array& level, const std::string& units) {
  const Array& array = other.array();
  if (array.dimensions.size() < 3 || !array.refusal.empty()) return Rival::no;
  const bool are_pressures = cf::conversion(units, "Pa").has_value();
  if (cf::is_any_of(array.name, {"gdept_0", "gdept"}) && !are_pressures) return Rival::yes;
  if (!cf::spans(array, level.dimensions.data()) || !cf::conversion(other.units_of(array), units))
    return Rival::no;
  // Some producers repeat the long_name there.
  std::string meaning = array.text("standard_name");
  if (meaning == "unknown" || meaning == array.text("long_name") || meaning == array.name) meaning.clear();
  // Interpolation to stated pressures may leave any values under the ground.
  if (are_pressures)
    return cf::names_a_plain_level(level.text("standard_name")) ? Rival::no : Rival::if_as_large;
  // Labels that do not say where they begin are taken to begin at the sea.
  if (is_from_the_ground(array) != is_from_the_ground(level)) return Rival::no;
  if (cf::is_any_of(meaning.empty() ? array.name : meaning, {"altitude", "depth"}) ||
      array.text("standard_name") == "height" || meaning.starts_with("height_above_") ||
      meaning.starts_with("depth_below_"))
    return Rival::yes;
  if (cf::has_any_of(cf::words_of(array.name + " " + meaning + " " + array.text("long_name")),
                     {" height ", " altitude ", " depth ", " elevation "}))
    return Rival::if_as_large;
  return meaning.empty() ? Rival::if_equal_somewhere : Rival::no;
}

Result<> check_labels_against(const Finished& it, const SheetFiles& files, const cf::Variable& rival,
                              Rival rivalry) {
  const cf::Coordinate& axis = it.wind().axes[2];
  const Array& array = rival.array();
  const Dimension* levels = levels_of(array, it.wind());
  // A mesh keeps all of the model's levels when the wind is cut.
  Result<std::vector<double>> labels = axis.points;
  if (const auto all = files.variable("gdept_1d"); all && array.name.starts_with("gdept"))
    labels = all->values_of(all->array());
  TW_TRY(labels);
  if (!levels || levels->length != labels->size()) return {};
  const double factor = cf::conversion(rival.units_of(array), axis.units).value_or(1);
  const bool are_pressures = cf::conversion(axis.units, "Pa").has_value();
  // The sea's surface moves, and its floor cuts cells short.
  const bool is_of_sea = !are_pressures && (axis.positive == "down" || std::ranges::max(axis.points) <= 0);
  const std::size_t last = labels->size() - 1;
  std::optional<std::array<double, 2>> misfit;  // a label, and a value on its level
  for (const std::size_t k : std::set<std::size_t>{0, last / 2, last}) {
    const double label = (*labels)[k];
    const double layer = std::max(std::abs(label - (*labels)[k == 0 ? 0 : k - 1]),
                                  std::abs(label - (*labels)[std::min(k + 1, last)]));
    const double slack = is_of_sea ? 0.6 * layer + 3 * cf::conversion("m", axis.units).value_or(1)
                                   : 0.05 * layer + 0.01 * std::abs(label);
    const Result<Plane> plane = files.read_plane(rival, levels, k);
    TW_TRY(plane);
    bool is_alike = rivalry == Rival::yes, has_values = false;
    for (const float value : plane->values) {
      if (value == 0 || !std::isfinite(value) || looks_like_a_mark(value)) continue;
      const double size = std::abs(value * factor), off = std::abs(size - std::abs(label));
      has_values = true;
      is_alike |=
          rivalry == Rival::if_as_large ? size >= 0.25 * std::abs(label) : off <= 0.02 * std::abs(label);
      if (off > slack && !misfit) misfit = {label, value * factor};
    }
    if (has_values && !is_alike && label != 0) return {};
  }
  if (!misfit) return {};
  return it.wind().refuse(fmt::format(
      R"("{}" puts the level labelled {:.6g} along "{}" at {:.6g}, so the levels follow the {}; {}, or to take their )"
      R"(labels for z, set [field] levels = "as labelled")",
      array.name, (*misfit)[0], axis.name, (*misfit)[1], is_of_sea ? "sea floor" : "ground",
      is_of_sea ? "interpolate it to depths"
      : are_pressures
          ? "give their coefficients in [field] half_levels, or their heights in [field] level_heights"
          : fmt::format(R"(set [field] level_heights = "{}")", array.name)));
}

// Many producers write a file for each variable. Only one with the wind's own labels can speak of them.
Result<> check_labels_against_other_files(const Finished& it) {
  const cf::Coordinate& axis = it.wind().axes[2];
  for (const auto& [name, path] : it.rivals) {
    if (path == it.wind().path) continue;
    const Survey survey{.path = path, .name = name};
    SheetFiles files(it.objects, it.request, survey);
    TW_TRY(files.open(false));
    const auto level = files.variable(axis.name), other = files.variable(name);
    const Rival rivalry = level && other ? rivalry_of(*other, level->array(), axis.units) : Rival::no;
    if (rivalry == Rival::no) continue;
    const Result<std::vector<double>> labels = level->values_of(level->array());
    TW_TRY(labels);
    if (*labels == axis.points) TW_TRY(check_labels_against(it, files, *other, rivalry));
  }
  return {};
}

// Levels that follow the ground or the sea floor are often labelled as they would be over a flat one.
Result<> check_labels_of_levels(const Finished& it) {
  const cf::Coordinate& axis = it.wind().axes[2];
  if (it.request.levels_as_labelled || it.field.vertical.heights || axis.points.size() < 2 ||
      it.wind().hybrid || !(cf::conversion(axis.units, "m") || cf::conversion(axis.units, "Pa")))
    return {};
  if (it.request.format == field::Format::grib && cf::conversion(axis.units, "Pa"))
    return {};  // its codes tell
  SheetFiles files(it.objects, it.request, it.wind());
  TW_TRY(files.open());
  if (const auto flag = files.variable("ln_sco")) {
    const Result<std::vector<double>> values = flag->values_of(flag->array());
    TW_TRY(values);
    if (std::ranges::any_of(*values, std::identity{}))
      return it.wind().refuse(fmt::format(
          R"(ln_sco in {} says that its levels follow the sea floor, which is not supported; interpolate it to depths, )"
          R"(or to take their labels for z, set [field] levels = "as labelled")",
          flag->path()));
  }
  const auto level = files.variable(axis.name);
  for (const std::string& name : files.names())
    if (const auto other = files.variable(name); level && other)
      if (const Rival rivalry = rivalry_of(*other, level->array(), axis.units); rivalry != Rival::no)
        TW_TRY(check_labels_against(it, files, *other, rivalry));
  return check_labels_against_other_files(it);
}

// In metres, from its lowest point to its highest.
Result<double> relief_of(const Finished& it, const cf::Variable& ground) {
  constexpr std::uint64_t values_max = 1 << 25;
  constexpr double gravity = 9.80665;
  const Array& array = ground.array();
  const Shape shape = array.shape();
  if (shape.empty() || values_in(shape) == 0) return 0;
  const auto [x, y] = it.field.rings || shape.size() == 1 ? std::array{shape.size() - 1, shape.size() - 1}
                                                          : horizontal_dimensions(array, it.wind());
  Shape count(shape.size(), 1);
  count[x] = std::min(shape[x], values_max);
  if (y != x) count[y] = std::min(shape[y], values_max / count[x]);
  Result<std::vector<float>> values = ground.box_of(array, Shape(shape.size()), count);
  TW_TRY(values);
  std::erase_if(*values, looks_like_a_mark);
  if (values->empty()) return 0;
  const auto [low, high] = std::ranges::minmax(*values);
  const std::string units = ground.units_of(array);
  return (high - low) * cf::conversion(units, "m").value_or(units.empty() ? 1 : 1 / gravity);
}

// What the job's files show of the ground.
struct Relief {
  bool is_level = false;  // by an array that is known to be the ground
  std::string slope;      // an array that varies, and is the ground or may be
  bool is_slope_known = false;
};

Result<> add_relief(const Finished& it, const SheetFiles& files, Relief& found) {
  constexpr double level_metres = 10;
  const Survey& wind = it.wind();
  for (const std::string& name : files.names()) {
    const auto ground = files.variable(name);
    if (!ground || found.is_slope_known) continue;
    const Array& array = ground->array();
    const bool is_known = name_as_ground(array) == name;
    const auto lies_along = [&](cf::Role role) {
      return std::ranges::any_of(array.dimensions, [&](const Dimension& along) {
        return along.name == wind.dimension_names[role] || along.length == wind.axes[role].points.size();
      });
    };
    // In GRIB, the codes tell what an array is.
    if (!is_known &&
        (!found.slope.empty() || it.request.format == field::Format::grib || !may_be_ground(array) ||
         ground->role_of(array) <= cf::y || !(it.field.rings || (lies_along(cf::x) && lies_along(cf::y)))))
      continue;
    const Result<double> relief = relief_of(it, *ground);
    TW_TRY(relief);
    if (*relief > level_metres)
      found.slope = name, found.is_slope_known = is_known;
    else
      found.is_level |= is_known;
  }
  return {};
}

Result<> check_datum_is_used(const Finished& it) {
  if (it.request.z_above.empty() || (it.wind().axes[2].datum && !it.field.vertical.heights)) return {};
  return it.wind().refuse("its levels are not labelled with heights; leave out [field] z_above");
}

// Over a slope, an upward speed is not the rate at which the height above the ground changes.
Result<> check_slopes(const Finished& it) {
  const cf::Coordinate& axis = it.wind().axes[2];
  if (it.request.levels_as_labelled || it.field.vertical.heights || it.field.wind_components < 3 ||
      !cf::conversion(axis.units, "m"))
    return {};
  SheetFiles files(it.objects, it.request, it.wind());
  TW_TRY(files.open());
  const auto level = files.variable(axis.name);
  if (!level || axis.datum == field::Datum::sea) return {};
  if (!axis.datum && !is_from_the_ground(level->array())) return {};
  Relief relief;
  TW_TRY(add_relief(it, files, relief));
  for (const auto& [name, path] : it.grounds) {
    const Survey ground{.path = path, .name = name};
    SheetFiles its(it.objects, it.request, ground);
    TW_TRY(its.open(false));
    if (it.request.format == field::Format::grib && !its.variable(name))
      return ground.refuse(
          R"(it cannot be read, so the ground may slope under the upward wind; keep one message of it, or if that wind is the rate of the height above the ground, set [field] levels = "as labelled")");
    TW_TRY(add_relief(it, its, relief));
  }
  if (relief.slope.empty() || (relief.is_level && !relief.is_slope_known)) return {};
  const std::string slopes =
      fmt::format(R"({} by "{}")", relief.is_slope_known ? "slopes" : "may slope", relief.slope);
  if (axis.datum == field::Datum::either)
    return it.surveys[2]->refuse(fmt::format(
        R"(the attributes of "{}" leave open whether it is measured from the sea, or from the ground, which {}; {})",
        axis.name, slopes, cf::how_to_say_the_datum));
  return it.surveys[2]->refuse(fmt::format(
      R"("{0}" is measured from the ground, which {1}, so an upward speed is not its rate; add "{0}" and the )"
      R"(ground's height, and name the sum in [field] level_heights, or if it is that rate, as over level ground, set )"
      R"([field] levels = "as labelled")",
      axis.name, slopes));
}

// In metres, for a run of a ring grid's cells: the lower of its first and last levels.
Result<std::vector<float>> lowest_of(const Finished& it, std::uint32_t v, const cf::Variable& variable,
                                     double share) {
  constexpr std::uint64_t cells_max = 1024;
  const Shape shape = variable.array().shape();
  const int cells = it.surveys[v]->dimensions[cf::x], levels = it.surveys[v]->dimensions[cf::z];
  Shape start(shape.size()), count(shape.size(), 1);
  count[cells] = std::min(shape[cells], cells_max);
  start[cells] = static_cast<std::uint64_t>(share * static_cast<double>(shape[cells] - count[cells]));
  Result<std::vector<float>> first = variable.box_of(variable.array(), start, count);
  if (levels >= 0) start[levels] = shape[levels] - 1;
  const Result<std::vector<float>> last = variable.box_of(variable.array(), start, count);
  TW_TRY(first);
  TW_TRY(last);
  for (std::size_t n = 0; n < first->size(); ++n)
    (*first)[n] = static_cast<float>(std::min((*first)[n], (*last)[n]) * it.field.variables[v].to_grid_units);
  return first;
}

// measure_levels() does this for other grids. On rings, only the files keep two variables' cells in one
// order.
Result<> check_ground_on_rings(const Finished& it) {
  constexpr float slack_metres = 30;
  const std::optional<field::Heights>& heights = it.field.vertical.heights;
  if (!it.field.rings || !heights || !heights->terrain || heights->cross_the_ground ||
      heights->terms.size() > 1)
    return {};
  const Survey &levels = *it.surveys[heights->terms[0]], &terrain = *it.surveys[*heights->terrain];
  SheetFiles of_levels(it.objects, it.request, levels), of_terrain(it.objects, it.request, terrain);
  TW_TRY(of_levels.open(false));
  TW_TRY(of_terrain.open(false));
  const auto above = of_levels.variable(levels.name), below = of_terrain.variable(terrain.name);
  if (!above || !below) return {};
  for (const double share : {0.0, 0.25, 0.5, 0.75, 1.0}) {
    const auto level = lowest_of(it, heights->terms[0], *above, share),
               ground = lowest_of(it, *heights->terrain, *below, share);
    TW_TRY(level);
    TW_TRY(ground);
    for (std::size_t n = 0; n < std::min(level->size(), ground->size()); ++n)
      if ((*level)[n] < (*ground)[n] - slack_metres)
        return levels.refuse(fmt::format(
            R"(its lowest level is at {:.0f} m where "{}" is at {:.0f} m; if it is a height above the ground, add the )"
            "ground's to it",
            (*level)[n], terrain.name, (*ground)[n]));
  }
  return {};
}

// WRF's eta is 1 on the ground.
Result<> check_lowest_half_level(const Finished& it) {
  const std::optional<field::Heights>& heights = it.field.vertical.heights;
  if (!heights || !heights->are_of_faces || heights->terrain) return {};
  const Survey& levels = *it.surveys[heights->terms[0]];
  SheetFiles files(it.objects, it.request, levels);
  TW_TRY(files.open(false));
  const auto witness = files.variable("ZNW");
  if (!witness) return {};
  const Result<std::vector<double>> etas = witness->values_of(witness->array());
  TW_TRY(etas);
  if (etas->empty() || std::ranges::max(*etas) > 0.9999) return {};
  return levels.refuse(
      "ZNW shows that its lowest half level is not the ground, and nothing else gives that; keep the lowest "
      "levels, "
      "or keep HGT, or name the ground's height in [field] ground_height");
}

// ICON's full levels lie midway between its half levels, which often come from a file of constants.
Result<> check_full_levels(const Finished& it) {
  const std::optional<field::Heights>& heights = it.field.vertical.heights;
  if (!heights || !heights->are_of_faces || heights->terms.size() > 1 || it.field.rings) return {};
  const Survey& levels = *it.surveys[heights->terms[0]];
  SheetFiles ours(it.objects, it.request, it.wind()), theirs(it.objects, it.request, levels);
  TW_TRY(ours.open(false));
  const auto middles = ours.variable("z_mc");
  if (!middles) return {};
  TW_TRY(theirs.open(false));
  const auto faces = theirs.variable(levels.name);
  const Dimension *full = levels_of(middles->array(), it.wind()),
                  *half = faces ? levels_of(faces->array(), levels) : nullptr;
  if (!faces || !full || !half || half->length != full->length + 1 ||
      middles->units_of(middles->array()) != levels.units)
    return {};
  const std::uint64_t k = full->length / 2;
  const Result<Plane> middle = ours.read_plane(*middles, full, k), one = theirs.read_plane(*faces, half, k),
                      next = theirs.read_plane(*faces, half, k + 1);
  for (const auto* plane : {&middle, &one, &next}) TW_TRY(*plane);
  for (std::size_t n = 0; n < std::min(middle->values.size(), one->values.size()); ++n)
    if (std::abs(2 * middle->values[n] - one->values[n] - next->values[n]) >
        0.2 * std::abs(one->values[n] - next->values[n]))
      return levels.refuse(
          fmt::format("the levels disagree: \"z_mc\" in {} is not midway between its half levels; supply the "
                      "winds and the heights of one run",
                      it.wind().path));
  return {};
}

// Packed ROMS files have no fill value on land, and what is there unpacks to a current.
Result<> check_land(const Finished& it) {
  constexpr double still_max = 1e-3;  // m/s: 0, as it is packed
  if ((it.field.mesh && it.field.mesh->source.mask)) return {};
  for (const std::optional<Survey>& wind : it.surveys.first(2)) {
    const auto& [x, y] = wind->dimension_names;
    if (!x.starts_with("xi_")) continue;
    SheetFiles files(it.objects, it.request, *wind), own(it.objects, it.request, *wind);
    TW_TRY(files.open());
    const auto mask = files.variable(x == "xi_u" ? "mask_u" : y == "eta_v" ? "mask_v" : roms_mask);
    if (!mask) continue;
    TW_TRY(own.open(false));
    const auto variable = own.variable(wind->name);
    if (!variable) continue;
    const Result<Plane> is_wet = files.read_plane(*mask), speeds = own.read_plane(*variable);
    TW_TRY(is_wet);
    TW_TRY(speeds);
    if (is_wet->columns != speeds->columns || is_wet->rows != speeds->rows) continue;
    const double factor = cf::conversion_to_rate(wind->units, "m").value_or(1);
    for (std::size_t n = 0; n < speeds->values.size(); ++n)
      if (is_wet->values[n] < 0.5 && std::abs(speeds->values[n]) * factor > still_max)
        return wind->refuse(fmt::format(
            R"(it is {:.6g} where "{}" has land; make it missing there, as xarray's `where` can, or trace the model's own )"
            R"(u and v with its "{}")",
            speeds->values[n], mask->array().name, roms_mask));
  }
  return {};
}

}  // namespace

// Some call the heights of all their levels HGT.
std::string name_as_ground(const Array& array) {
  if (array.has(std::string(grib::levels_on) + "surface") || array.has(grib::also_on_surface)) {
    const std::string parameter = array.name.substr(0, array.name.find('@'));
    return cf::is_any_of(parameter, {"orog", "hsurf", "h", "gh", "z", "mterh"}) ? parameter + "@surface" : "";
  }
  const auto spells_it = [&](const char* attribute) {
    return cf::is_any_of(
        array.text(attribute),
        {"orography", "topography", "terrain", "terrain height", "model terrain height", "terrain elevation",
         "ground elevation", "surface altitude", "surface geopotential"});
  };
  const bool is_it = (array.text("GRIB_typeOfLevel") == "surface" &&
                      cf::is_any_of(array.text("standard_name"), {"geopotential", "geopotential_height"})) ||
                     spells_it("long_name") || spells_it("description") ||
                     cf::is_any_of(array.text("standard_name"),
                                   {"surface_altitude", "surface_geopotential", "ground_level_altitude"}) ||
                     cf::is_any_of(array.name, {"orog", "orography", "hsurf", "terrain", "topography",
                                                "topography_c", "phis", "hgt_surface", "hgt_m",
                                                "geopotential_height_surface", "geopotential_surface"}) ||
                     (array.name == "HGT" && array.dimensions.size() <= 3);
  return is_it ? array.name : "";
}

bool may_be_ground(const Array& array) {
  if (array.type == Type::other || !array.refusal.empty()) return false;
  const std::string units = cf::units_in_file(array), meaning = array.text("standard_name");
  const bool has_meaning = meaning.find('_') != meaning.npos && meaning != array.text("long_name");
  // A standard name may be invented, so only one that names another quantity rules the ground out.
  if (has_meaning && !cf::has_any_of(meaning, {"altitude", "height", "elevation", "geopotential"}) &&
      cf::has_any_of(meaning, {"thickness",    "depth",         "length",      "width",      "distance",
                               "displacement", "radius",        "diameter",    "visibility", "coordinate",
                               "amount",       "precipitation", "evaporation", "snow",       "runoff",
                               "water",        "energy",        "inhibition",  "helicity",   "square"}))
    return false;
  const bool is_sheet = array.dimensions.size() == 2;
  if (is_sheet &&
      cf::has_any_of(fmt::format("{} {} {} {}", array.name, array.text("long_name"), meaning, units),
                     {"altitude", "height", "elevation", "geopotential", "terrain", "orograph", "topograph",
                      "ground_level", "ground level", "masl", "a.s.l", "amsl"}))
    return true;
  if (units.empty())
    return is_sheet && !has_meaning && !cf::has_any_of(array.name, {"bnds", "bounds", "lon", "lat"});
  const std::string unit = units.substr(0, units.find(' '));  // as in "m asl"
  const bool is_length =
      cf::conversion(units, "m") || (!cf::is_known_unit(units) && cf::conversion(unit, "m"));
  return (is_length || cf::conversion(units, "m2 s-2")) && !array.dimensions.empty() &&
         array.name != array.dimensions[0].name;
}

bool may_place_levels(const Array& array) {
  const std::string units = cf::units_in_file(array);
  return array.dimensions.size() >= 3 && (cf::conversion(units, "m") || cf::conversion(units, "Pa"));
}

Result<> audit(platform::Objects& objects, const Request& request, Surveys surveys,
               const field::Description& field, const Grounds& grounds, const Grounds& rivals) {
  for (const auto check :
       {check_axes, check_levels_of_winds, check_third_wind, check_labels_of_levels, check_lowest_half_level,
        check_full_levels, check_datum_is_used, check_slopes, check_ground_on_rings, check_land})
    TW_TRY(check({objects, request, surveys, field, grounds, rivals}));
  return {};
}

}  // namespace tidewright::dataset
