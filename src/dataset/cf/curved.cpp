#include "dataset/cf/curved.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <cmath>

#include "dataset/cf/mapping.hpp"
#include "dataset/cf/producers.hpp"
#include "dataset/cf/units.hpp"

namespace tidewright::dataset::cf {
namespace {

// Longitudes of the grid's points, other than its own x coordinate.
const Array* find_longitudes(const Variable& variable) {
  for (const Array& other : variable.container().arrays()) {
    if (&other == variable.coordinate(x) || &other == &variable.array()) continue;
    const bool on_grid = spans(other, variable.dimension(x)) || spans(other, variable.dimension(y));
    const std::string units = variable.units_of(other);
    const bool named =
        has_any_of(other.name, {"lon"}) && (units.empty() || has_any_of(units, {"deg", "rad"}));
    if (on_grid && (named || other.text("standard_name") == "longitude" ||
                    (has_any_of(units, {"deg"}) && is_longitude_unit(units))))
      return &other;
  }
  return nullptr;
}

// The variable's own mapping, or else any in the file, since often only some variables name it.
std::string find_mapping(const Variable& variable) {
  const std::string own = variable.array().text("grid_mapping");
  const Array* mapping = variable.container().find(own.substr(0, own.find(':')));
  if (!own.empty())
    return mapping && mapping->has("grid_mapping_name") ? mapping->text("grid_mapping_name") : own;
  for (const Array& other : variable.container().arrays()) {
    if (other.has("grid_mapping_name")) return other.text("grid_mapping_name");
    if (other.has("grid_north_pole_latitude")) return "rotated_latitude_longitude";
  }
  return {};
}

bool is_named_longitude(const Array& axis) { return starts_with_word(axis.name, "lon"); }
bool is_called_longitude(const Array& axis) { return axis.text("standard_name") == "longitude"; }

bool says_it_is_true(const Array& axis) { return is_named_longitude(axis) || is_called_longitude(axis); }

bool is_sheet_of(const Variable& variable, const Array& other) {
  return other.dimensions.size() == 2 && spans(other, variable.dimension(x)) &&
         spans(other, variable.dimension(y));
}

bool is_in_true_degrees(const Variable& variable, const Array& other) {
  return has_any_of(variable.units_of(other), {"deg"}) && !has_any_of(other.text("standard_name"), {"grid_"});
}

// Longitudes that were regridded with the data are close to the new axis, but for a seam and where they are
// blank.
bool differs_from_axis(const Variable& variable, const Array& sheet, bool may_be_regridded) {
  constexpr std::uint64_t values_max = 1 << 25;  // as in a mesh
  const auto axis = variable.values_of(*variable.coordinate(x));
  const std::uint64_t count = values_in(sheet.shape());
  if (!axis || axis->empty() || count == 0 || count > values_max) return !may_be_regridded;
  const auto own = variable.box_of(sheet, {0, 0}, sheet.shape());
  // What cannot be read is not known to agree. Whoever reads the mesh then says what is wrong with it.
  if (!own) return true;
  const std::size_t stride = sheet.dimensions[1] == *variable.dimension(x) ? 1 : sheet.dimensions[1].length;
  const double cell = std::abs(axis->back() - axis->front()) / static_cast<double>(axis->size());
  std::size_t differing = 0;
  for (std::size_t i = 0; i < own->size(); ++i) {
    const double apart = std::abs(std::remainder((*own)[i] - (*axis)[i / stride % axis->size()], 360));
    differing += (may_be_regridded ? apart > cell && (*own)[i] != 0 : !(apart <= 1e-3)) ? 1 : 0;
  }
  return differing > (may_be_regridded ? own->size() / 20 : 0);
}

// Ocean models label a curved grid with nominal longitudes, and give the true ones as `coordinates`. Tools
// often lose that attribute, and then only their name tells them from data.
bool has_other_longitudes(const Variable& variable) {
  const Array* along_x = variable.coordinate(x);
  return along_x && std::ranges::any_of(variable.container().arrays(), [&](const Array& other) {
           if (!is_sheet_of(variable, other)) return false;
           if (std::ranges::count(variable.attached(), &other) > 0)
             return variable.role_of(other) == x && differs_from_axis(variable, other, false);
           if (variable.request().ignore_projection ||
               (is_named_longitude(*along_x) && is_called_longitude(*along_x)))
             return false;
           const bool has_usual_name = starts_with_word(other.name, "geolon") ||
                                       is_any_of(other.name, {"lon", "lons", "long", "longitude", "nav_lon",
                                                              "tlon", "tlong", "ulon", "ulong"});
           return has_usual_name && is_in_true_degrees(variable, other) &&
                  differs_from_axis(variable, other, says_it_is_true(*along_x));
         });
}

// The same, if the true ones are in another file, or have an unusual name. But a name also stays in
// `coordinates` when its axis is renamed, or the variable is regridded.
Result<> refuse_nominal_axes(const Variable& variable) {
  const Array *along_x = variable.coordinate(x), *along_y = variable.coordinate(y);
  if (!along_x || !along_y || !has_any_of(variable.units_of(*along_x), {"deg"})) return {};
  const auto reaches_cap = [&] {
    constexpr double cap_latitude = 65;  // where MOM's tripolar grids begin to bend
    const Result<std::vector<double>> rows = variable.values_of(*along_y);
    return !rows || std::ranges::any_of(*rows, [](double row) { return row > cap_latitude; });
  };
  const auto refuse = [&](const std::string& why) {
    return variable.refuse(fmt::format(
        R"({}, so "{}" may be nominal; name the true points in [field] coordinates, and their file in )"
        R"([field] mesh, or if the axes are true, set [field] projection = "ignore")",
        why, along_x->name));
  };
  const bool is_named = is_named_longitude(*along_x), is_called = is_called_longitude(*along_x);
  const auto is_among = [&](Producer::Names Producer::*axes) {
    return std::ranges::any_of(known_producers(), [&](const Producer& producer) {
      return std::ranges::count(producer.*axes, along_x->name) > 0;
    });
  };
  const bool is_nominal_in_cap = is_among(&Producer::nominal_axes_in_cap);
  std::vector<std::string> names;
  boost::split(names, variable.array().text("coordinates"), boost::is_any_of(" \t\n,"));
  for (const std::string& name : names) {
    if (!has_any_of(name, {"lon"}) || is_any_of(name, {"lon", "lons", "long", "longitude"}) ||
        variable.container().find(name) != nullptr)
      continue;
    if (has_any_of(name, {"geolon"}) ? is_named && is_called : is_named || is_called) continue;
    if ((is_named || is_nominal_in_cap) && !reaches_cap()) continue;
    return refuse(fmt::format(R"(its coordinate "{}" is not in the file)", name));
  }
  const Array* rival = nullptr;
  bool is_confirmed = false;
  for (const Array& other : variable.container().arrays()) {
    if (is_named || is_called || !is_sheet_of(variable, other) || !is_in_true_degrees(variable, other) ||
        !(is_called_longitude(other) ||
          (has_any_of(other.name, {"lon"}) && !has_any_of(other.name, {"along"}))))
      continue;
    if (differs_from_axis(variable, other, false))
      rival = &other;
    else
      is_confirmed = true;
  }
  if (is_confirmed) return {};
  if (rival) return refuse(fmt::format(R"(the file has other longitudes in "{}")", rival->name));
  if (is_nominal_in_cap && reaches_cap()) return refuse("it reaches the Arctic, where a tripolar grid bends");
  if (!is_nominal_in_cap &&
      (is_among(&Producer::nominal_axes) || has_any_of(along_x->text("long_name"), {"nominal"})))
    return refuse("its axes are labelled as MOM6 labels those of any grid, curved or not");
  return {};
}

bool is_same_angle(double a, double b) {
  constexpr double float_slack = 4e-5;  // one file may have floats where another has doubles
  return std::abs(std::remainder(a - b, 360)) <= float_slack || (std::isnan(a) && std::isnan(b));
}

bool gives_degrees(const Variable& variable, const Array& other, Role role) {
  const bool is_named = has_any_of(other.name, {role == x ? "lon" : "lat"});
  const std::string units = variable.units_of(other);
  if (has_any_of(other.text("standard_name"), {"grid_l"})) return false;  // round a rotated pole
  return has_any_of(units, {"deg"}) ? is_named || variable.role_of(other) == role : is_named && units.empty();
}

bool gives_metres(const Variable& variable, const Array& other, Role role) {
  return conversion(variable.units_of(other), "m") && variable.role_of(other) == role;
}

// The arrays that may give this coordinate for each of the variable's points: those that it names, which may
// be repeated for each time, or the only one.
std::vector<const Array*> find_sheets(const Variable& variable, Role role,
                                      decltype(gives_degrees) gives = gives_degrees) {
  const auto fits = [&](const Array& other, std::uint64_t repeats = 1) {
    return other.type != Type::other && other.refusal.empty() && spans(other, variable.dimension(x)) &&
           spans(other, variable.dimension(y)) &&
           values_in(other.shape()) ==
               values_in({repeats, variable.dimension(x)->length, variable.dimension(y)->length}) &&
           gives(variable, other, role);
  };
  std::vector<const Array*> found;
  for (const Array* other : variable.attached())
    if (fits(*other, spans(*other, variable.dimension(time)) ? variable.dimension(time)->length : 1))
      found.push_back(other);
  const std::vector<Array>& all = variable.container().arrays();
  if (found.empty() && gives == gives_degrees && std::ranges::count_if(all, fits) == 1)
    found.push_back(&*std::ranges::find_if(all, fits));
  return found;
}

// Whichever mesh the job names, the variable's own points must stay where they are.
Result<> refuse_moving_grid(const Variable& variable) {
  const Dimension* times = variable.dimension(time);
  std::vector<const Array*> arrays;
  for (const Array* other : variable.attached())
    for (const Role role : {x, y})
      if (gives_degrees(variable, *other, role) || gives_metres(variable, *other, role))
        arrays.push_back(other);
  for (const std::string& name : variable.request().coordinates)
    if (const Array* named = variable.container().find(name); named && std::ranges::count(arrays, named) == 0)
      arrays.push_back(named);
  for (const Array* other : arrays)
    if (spans(*other, times) &&
        (spans(*other, variable.dimension(x)) || spans(*other, variable.dimension(y))))
      TW_TRY(check_fixed(variable, *other, times->name));
  return {};
}

// Adds the samples of the first, and notes any other that differs.
Result<> add_sheets(const Variable& variable, const std::vector<const Array*>& sheets, Curved& curved) {
  std::vector<double> first;
  TW_TRY(variable.add_samples(*sheets[0], first));
  curved.samples.insert(curved.samples.end(), first.begin(), first.end());
  for (const Array* other : std::span(sheets).subspan(1)) {
    std::vector<double> samples;
    TW_TRY(variable.add_samples(*other, samples));
    if (!std::ranges::equal(first, samples, is_same_angle)) curved.rival = other->name;
  }
  return {};
}

// Empty unless there is just one that may be the variable's.
std::vector<double> find_pole(const Variable& variable) {
  const std::string own = variable.array().text("grid_mapping");
  std::vector<double> found;
  for (const Array& other : variable.container().arrays()) {
    const auto east = other.numbers("grid_north_pole_longitude"),
               north = other.numbers("grid_north_pole_latitude");
    const auto turn = other.numbers("north_pole_grid_longitude");
    if ((!own.empty() && other.name != own) || east.size() != 1 || north.size() != 1) continue;
    const std::vector pole = {east[0], north[0], turn.empty() ? 0 : turn[0]};
    if (!found.empty() && pole != found) return {};
    found = pole;
  }
  return found;
}

bool has_rotated_name(const Array& axis, const char* short_name) {
  const std::string names = axis.name + " " + axis.text("long_name");
  const bool denies = has_any_of(names, {"unrotated", "un-rotated", "nonrotated", "non-rotated",
                                         "non rotated", "not rotated", "derotated", "de-rotated"});
  return has_any_of(names, {short_name}) || (has_any_of(names, {"rotated"}) && !denies);
}

bool is_called_rotated(const Array& axis) {
  return axis.text("standard_name") == "grid_longitude" || has_rotated_name(axis, "rlon");
}

bool is_called_rotated_latitude(const Array* axis) {
  return axis && (axis->text("standard_name") == "grid_latitude" || has_rotated_name(*axis, "rlat"));
}

bool moves_nothing(const std::vector<double>& pole) {
  return !pole.empty() && pole[1] == 90 && std::remainder(pole[0] + 180 - pole[2], 360) == 0;
}

// Regridding leaves a rotated pole in the file, and often its name on the variables. Says whether the axes
// are true longitudes and latitudes all the same.
Result<bool> has_stale_pole(const Variable& variable, const std::string& units, const Curved& curved) {
  const Array* along_x = variable.coordinate(x);
  if (!along_x || curved.is_map || (curved.pole.empty() && !has_any_of(curved.mapping, {"rotated"})))
    return false;
  const bool is_rotated = is_called_rotated(*along_x), is_called_true = is_called_longitude(*along_x);
  if (is_rotated && (!is_called_true || !is_named_longitude(*along_x))) return false;
  const auto names_mapping = [&](const Array& other) {
    return spans(other, variable.dimension(x)) && !other.text("grid_mapping").empty();
  };
  const bool is_named = is_called_true ? names_mapping(variable.array())
                                       : std::ranges::any_of(variable.container().arrays(), names_mapping);
  if (is_called_true && !is_named && !is_rotated) return true;
  // Some models give rotated axes the units or the name of true ones, so those are no proof.
  const bool is_east = is_longitude_unit(units), is_lon = is_named_longitude(*along_x);
  if (!is_called_true && !(is_named ? is_east && is_lon : is_east || is_lon)) return false;
  if (variable.request().ignore_projection || curved.mapping == "latitude_longitude") return true;
  if (!variable.request().coordinates.empty() || !find_sheets(variable, x).empty()) return false;
  if (moves_nothing(curved.pole) || (!is_called_true && is_called_rotated_latitude(variable.coordinate(y))))
    return false;
  return variable.refuse(fmt::format(
      R"(the file has a rotated pole, but "{}" seems to be a true longitude; if it is, set [field] projection = )"
      R"("ignore", and if not, give it the standard_name "grid_longitude")",
      along_x->name));
}

// Null unless there is just one.
const Array* mapping_of(const Variable& variable) {
  const std::string own = variable.array().text("grid_mapping");
  const std::vector<Array>& all = variable.container().arrays();
  const auto is_it = [&](const Array& other) {
    return own.empty() ? other.has("grid_mapping_name") : other.name == own.substr(0, own.find(':'));
  };
  return std::ranges::count_if(all, is_it) == 1 ? &*std::ranges::find_if(all, is_it) : nullptr;
}

// The error says what the file's mapping lacks.
Result<std::string> find_projection(const Variable& variable, const std::string& units) {
  if (!variable.request().projection.empty()) return variable.request().projection;
  const Array* mapping = mapping_of(variable);
  if (mapping == nullptr) return bad_input("is not given");
  return projection_of(*mapping, conversion(units, "m").value_or(1));
}

std::optional<Curved::Sgrid> find_sgrid(const Variable& variable) {
  const std::optional<Topology>& topology = variable.topology();
  if (!topology) return std::nullopt;
  Curved::Sgrid sgrid{topology->node_coordinates, topology->face_coordinates};
  for (const Role role : {x, y}) {
    const auto along = topology->dimensions.find(variable.dimension(role)->name);
    if (along == topology->dimensions.end()) return std::nullopt;
    sgrid.padding[role] = along->second.padding;
  }
  return sgrid;
}

// Axes in degrees or metres say where each variable lies, unless the nodes are given point by point.
bool needs_sgrid(const Variable& variable, const Curved& curved, const std::string& units) {
  if (!curved.sgrid) return false;
  const std::vector<std::string>& names = curved.sgrid->node_coordinates;
  const Array* nodes = names.empty() ? nullptr : variable.container().find(names[0]);
  return (!curved.is_map && !has_any_of(units, {"deg"})) ||
         (nodes && nodes->dimensions.size() > 1 && !variable.request().ignore_projection);
}

bool is_curved_in_degrees(const Variable& variable, const std::string& units, const std::string& mapping) {
  const Array *along_x = variable.coordinate(x), *longitudes = find_longitudes(variable);
  const bool rotated = has_any_of(mapping, {"rotated"}) ||
                       (along_x && is_called_rotated(*along_x) &&
                        !(is_called_longitude(*along_x) && variable.request().ignore_projection));
  const bool is_longitude = is_longitude_unit(units) ||
                            (along_x && (is_called_longitude(*along_x) || is_named_longitude(*along_x)));
  const bool mapped = (longitudes && longitudes->dimensions.size() >= 2) ||
                      (!units.empty() && !mapping.empty() && mapping != "latitude_longitude");
  return rotated || (is_longitude ? has_other_longitudes(variable) : mapped);
}

}  // namespace

Result<> check_fixed(const Variable& variable, const Array& points, const std::string& dimension) {
  const auto along = std::ranges::find(points.dimensions, dimension, &Dimension::name);
  if (along->length < 2 || points.type == Type::other || !points.refusal.empty()) return {};
  std::vector<double> first;
  for (std::uint64_t place = 0; place < along->length; ++place) {
    std::vector<double> samples;
    TW_TRY(variable.add_samples(points, samples, static_cast<int>(along - points.dimensions.begin()), place));
    if (place == 0) first = samples;
    if (!std::ranges::equal(first, samples, is_same_angle))
      return variable.refuse(fmt::format(
          R"(its grid moves: "{}" changes along "{}", as a moving nest's does, which is not supported; )"
          "use a fixed domain, or interpolate it to one",
          points.name, dimension));
  }
  return {};
}

bool Curved::has_the_points_of(const Curved& other) const {
  const auto is_centred = [](const Curved& curved) {
    return std::array{curved.sgrid->padding[0].has_value(), curved.sgrid->padding[1].has_value()};
  };
  if (sgrid && other.sgrid && is_centred(*this) != is_centred(other)) return false;
  return pole == other.pole && (!samples.empty() || projection == other.projection) &&
         std::ranges::equal(samples, other.samples, is_same_angle);
}

Result<std::optional<Curved>> find_curved(const Variable& variable) {
  TW_TRY(refuse_moving_grid(variable));
  const Request& request = variable.request();
  if (request.format == field::Format::grib && variable.array().has("grid_mapping") &&
      (request.ignore_projection || !request.projection.empty()))
    return variable.refuse("GRIB gives its projection or its pole; leave out [field] projection");
  const Array* along_x = variable.coordinate(x);
  const std::string units = along_x ? variable.units_of(*along_x) : "";
  Curved curved{.mapping = find_mapping(variable),
                .pole = find_pole(variable),
                .is_map = conversion(units, "m").has_value(),
                .sgrid = find_sgrid(variable)};
  const Result<bool> is_stale = has_stale_pole(variable, units, curved);
  TW_TRY(is_stale);
  if (*is_stale) curved = {.sgrid = curved.sgrid};
  const bool is_told = !request.mesh.empty() || !request.coordinates.empty() || !request.projection.empty() ||
                       needs_sgrid(variable, curved, units);
  const bool seems_so =
      curved.is_map ? !request.ignore_projection && (!curved.mapping.empty() || find_longitudes(variable))
                    : is_curved_in_degrees(variable, units, curved.mapping);
  const bool is_of_roms =
      !curved.is_map && is_any_of(variable.dimension(x)->name, {"xi_rho", "xi_u", "xi_v"});
  const Array* corners = variable.container().find("XG");
  const bool is_of_mitgcm =
      !curved.is_map && !has_any_of(units, {"deg"}) && corners && corners->dimensions.size() == 2;
  // A flat curvilinear grid has no axes that say where its points are.
  const bool is_flat = !curved.is_map && !has_any_of(units, {"deg"}) && !curved.sgrid &&
                       !find_sheets(variable, x, gives_metres).empty() &&
                       !find_sheets(variable, y, gives_metres).empty();
  if (!is_told && !seems_so && !is_of_roms && !is_of_mitgcm && !is_flat) {
    if (!request.ignore_projection) TW_TRY(refuse_nominal_axes(variable));
    return std::nullopt;
  }

  const Result<std::string> projection = find_projection(variable, units);
  curved.projection = projection.value_or("");
  if (const Array* mapping = mapping_of(variable))
    curved.is_flattened =
        curved.mapping != "latitude_longitude" && curved.pole.empty() && has_flattening(*mapping);
  curved.says_which_is_x =
      variable.role_of(*variable.dimension(x)) == x || variable.role_of(*variable.dimension(y)) == y;
  std::vector<const Array*> longitudes = find_sheets(variable, x), latitudes = find_sheets(variable, y);
  if (is_flat && (longitudes.empty() || latitudes.empty())) {
    longitudes = find_sheets(variable, x, gives_metres);
    latitudes = find_sheets(variable, y, gives_metres);
  }
  if (!longitudes.empty() && !latitudes.empty() && longitudes[0] != latitudes[0]) {
    curved.longitudes = longitudes[0]->name;
    curved.latitudes = latitudes[0]->name;
    for (const auto* sheets : {&longitudes, &latitudes}) TW_TRY(add_sheets(variable, *sheets, curved));
  } else if (curved.is_map && !is_told && !projection) {
    // On a map, east is not along x, and a metre of x is not a metre of the Earth.
    return variable.refuse(fmt::format(
        "it is on a map projection{} that {}, and has no longitude and latitude for each point; give a "
        "PROJ string in [field] projection, or set projection = \"ignore\" to take it as flat, with "
        "the winds along its axes",
        curved.mapping.empty() ? "" : " (" + curved.mapping + ")", projection.error().message));
  }
  return curved;
}

}  // namespace tidewright::dataset::cf
