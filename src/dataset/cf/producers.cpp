#include "dataset/cf/producers.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>

namespace tidewright::dataset::cf {
namespace {

Mark attribute(std::string_view name, std::string_view start = {}) { return {Mark::attribute, name, start}; }
Mark dimension(std::string_view name) { return {Mark::dimension, name}; }

// As our GRIB reader and cfgrib give a centre, then Iris, CDO, NCL and netCDF-Java.
std::vector<Mark> centre(std::string_view code, std::initializer_list<std::string_view> names,
                         std::vector<Mark> marks = {}) {
  marks.insert(marks.begin(), {attribute("GRIB_centre", code), attribute("centre", code)});
  for (const std::string_view name : names)
    for (const char* holder : {"centre", "institution", "center", "Originating_or_generating_Center"})
      marks.push_back(attribute(holder, name));
  return marks;
}

std::vector<Producer> make_table() {
  using End = Producer::End;
  constexpr auto grid = Producer::Along::grid, east = Producer::Along::east_and_north;
  return {
      {.name = "NEMO",
       .marks = {dimension("depthu"),
                 dimension("depthv"),
                 dimension("depthw"),
                 dimension("deptht"),
                 {Mark::array, "nav_lon"}},
       .winds = {{"uo", "vo"}, {"vozocrtx", "vomecrty"}, {"uoce", "voce"}, {"uos", "vos"}},
       .upward = {"wo", "vovecrtz", "woce"},
       .time = "time_counter",
       .is_always_curved = true},
      {.name = "MOM",
       .marks = {dimension("xu_ocean"), dimension("xt_ocean"), dimension("st_ocean"), dimension("sw_ocean"),
                 dimension("xq"), dimension("yq"), dimension("z_l"), dimension("z_i")},
       .winds = {{"u", "v", grid}, {"uo", "vo", grid}, {"usurf", "vsurf", grid}},
       .upward = {"wt", "wo", "w"},
       .time = "time",
       .nominal_axes = {"xh", "xq"},
       .nominal_axes_in_cap = {"xu_ocean", "xt_ocean"}},
      {.name = "POP",
       .marks = {attribute("source", "CCSM POP"), attribute("grid_loc"), dimension("z_t"), dimension("z_w"),
                 dimension("z_w_top")},
       .winds = {{"UVEL", "VVEL", grid}},
       .upward = {"WVEL"},
       .time = "time",
       .is_always_curved = true,
       .dates_means_by_their_end = true},
      {.name = "ROMS",
       .marks = {attribute("type", "ROMS"), attribute("type", "CROCO"), dimension("xi_rho"),
                 dimension("xi_u"), dimension("xi_v")},
       .winds = {{"u", "v"}, {"u_eastward", "v_northward", east}, {"ubar", "vbar"}},
       .upward = {"w"},
       .time = "ocean_time",
       .is_always_curved = true,
       .heights = {.witnesses = {"angle", "mask_u", "mask_v"}}},
      {.name = "MITgcm",
       .marks = {attribute("MITgcm_version"), attribute("source", "MITgcm"), dimension("Xp1"),
                 dimension("Yp1"), dimension("Zl"), dimension("i_g"), dimension("j_g"), dimension("k_l")},
       .winds = {{"UVEL", "VVEL", grid}, {"U", "V", grid}, {"EVEL", "NVEL", east}},
       .upward = {"WVEL", "W"}},
      {.name = "HYCOM",
       .marks = {attribute("source", "HYCOM archive file"), attribute("generating_model", "Global HYCOM"),
                 attribute("NAVO_code"), dimension("MT")},
       .winds = {{"water_u", "water_v", east}, {"u", "v"}},
       .upward = {"water_w", "w_velocity"}},
      {.name = "CAM",
       .marks = {attribute("source", "CAM"), attribute("source", "E3SM Atmosphere Model")},
       .winds = {{"U", "V", east}},
       .omega = {"OMEGA"},
       .level_one = End::top,
       .time = "time",
       .dates_means_by_their_end = true},
      {.name = "ECHAM", .marks = {attribute("source", "ECHAM")}, .level_one = End::top},
      {.name = "ICON",
       .marks = {attribute("title", "ICON simulation"),
                 attribute("uuidOfHGrid"),
                 attribute("uuidOfVGrid"),
                 {Mark::coordinate_attribute, "long_name", "generalized_height"}},
       .winds = {{"u", "v", east}, {"ua", "va", east}, {"U", "V", east}},
       .upward = {"w", "wa", "W"},
       .omega = {"omega", "wap"},
       .level_one = End::top,
       .time = "time",
       .heights = {.of_faces = {"z_ifc", "HHL", "zghalf"},
                   .of_middles = {"z_mc", "zg"},
                   .of_terrain = {"topography_c", "HSURF"},
                   .are_steady = true},
       .labels_level_numbers_as_heights = true},
      // GRIB's level type 150, which ICON and COSMO write.
      {.name = "GRIB 2",
       .marks = {attribute("GRIB_typeOfLevel", "generalVertical")},
       .upward = {"wz"},
       .heights = {.of_faces = {"HHL"}, .of_terrain = {"HSURF"}, .are_steady = true}},
      {.name = "WRF",
       .marks = {attribute("TITLE", "OUTPUT FROM WRF"), attribute("MemoryOrder")},
       .winds = {{"U", "V", grid}, {"U10", "V10", grid}, {"ua", "va", grid}},
       .upward = {"W", "wa"},
       .level_one = End::ground,
       .time = "XTIME",
       .is_always_curved = true,
       .heights = {.of_faces = {"PH", "PHB"},
                   .of_terrain = {"HGT"},
                   .witnesses = {"ZNU", "ZNW", "COSALPHA"},
                   .are_added = true,
                   .gravity = 9.81},
       .pressures = {"P", "PB"},
       .potential_temperature = {"T", 300}},

      {.name = "ECMWF",
       .marks = centre("ecmf", {"European Centre for Medium", "European Center for Medium"},
                       {{Mark::command, "/opt/ecmwf/"}}),
       .winds = {{"u", "v"}, {"u10", "v10"}, {"10u", "10v"}},
       .upward = {"wz"},
       .omega = {"w"},
       .level_one = End::top},
      {.name = "ARCO-ERA5", .marks = {{Mark::array, "u_component_of_wind", "hybrid"}}, .level_one = End::top},
      {.name = "NCEP",
       .marks =
           centre("kwbc", {"National Centers for Environmental Prediction", "US National Weather Service"},
                  {attribute("dataset", "NCEP")}),
       .winds = {{"u", "v"}, {"uwnd", "vwnd"}, {"ugrd", "vgrd"}, {"UGRD", "VGRD"}},
       .upward = {"wz", "dzdt", "DZDT"},
       .omega = {"w", "omega", "vvel", "VVEL"},
       .level_one = End::ground},
      {.name = "DWD", .marks = centre("edzw", {"Offenbach"}), .level_one = End::top},
      {.name = "Meteo-France", .marks = centre("lfpw", {"French Weather Service"}), .level_one = End::top},
      {.name = "JMA", .marks = centre("rjtd", {"Japanese Meteorological"}), .level_one = End::ground},

      // It drops GRIB's uvRelativeToGrid, and turns no wind when it regrids.
      {.name = "CDO",
       .marks = {attribute("CDI"), attribute("CDO")},
       .misplaces_coefficients = true,
       .calls_any_wind_eastward = true},
      // CDO's remapbil and the like, NCO's ncremap, and xESMF.
      {.name = "a regridder",
       .marks = {{Mark::command, "remap"}, attribute("regrid_method")},
       .regrids_without_turning = true},
  };
}

bool bears(const std::map<std::string, Attribute>& attributes, const Mark& mark) {
  const auto found = attributes.find(std::string(mark.name));
  return found != attributes.end() &&
         boost::istarts_with(found->second.text, mark.start, std::locale::classic());
}

// Empty if the mark is not there.
std::string sight_of(const Mark& mark, const Container& container, const Array& array) {
  if (mark.kind == Mark::attribute)
    return bears(array.attributes, mark) || bears(container.attributes(), mark)
               ? fmt::format("the attribute {}", mark.name)
               : "";
  if (mark.kind == Mark::command) {
    const auto history = container.attributes().find("history");
    return history != container.attributes().end() && boost::contains(history->second.text, mark.name)
               ? fmt::format("{} in the history", mark.name)
               : "";
  }
  if (mark.kind == Mark::array) {
    const Array* marked = container.find(std::string(mark.name));
    return marked && (mark.start.empty() ||
                      std::ranges::count(marked->dimensions, mark.start, &Dimension::name) > 0)
               ? fmt::format("the variable \"{}\"", mark.name)
               : "";
  }
  for (const Dimension& along : array.dimensions) {
    if (mark.kind == Mark::dimension) {
      if (along.name == mark.name) return fmt::format("the dimension \"{}\"", along.name);
    } else if (const Array* coordinate = container.find(along.name);
               coordinate && bears(coordinate->attributes, mark)) {
      return fmt::format("the {} of \"{}\"", mark.name, along.name);
    }
  }
  return {};
}

}  // namespace

bool Producer::Heights::include(std::string_view variable) const {
  return std::ranges::any_of(std::array{&of_faces, &of_middles, &of_terrain, &witnesses},
                             [&](const Names* names) { return std::ranges::count(*names, variable) > 0; });
}

const std::vector<Producer>& known_producers() {
  static const std::vector<Producer> table = make_table();
  return table;
}

std::vector<Recognised> producers_of(const Container& container, const Array& array) {
  std::vector<Recognised> found;
  for (const Producer& producer : known_producers())
    for (const Mark& mark : producer.marks)
      if (const std::string sight = sight_of(mark, container, array); !sight.empty()) {
        found.push_back({&producer, fmt::format("{}, by {}", producer.name, sight), sight});
        break;
      }
  return found;
}

bool has_selected_levels(const Container& container) {
  return std::ranges::any_of(std::array{"sellev", ",level=", ",levidx=", ",levrange="},
                             [&](const char* command) {
                               return !sight_of({Mark::command, command}, container, {}).empty();
                             });
}

}  // namespace tidewright::dataset::cf
