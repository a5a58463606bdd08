#include "field/netcdf/survey.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <boost/algorithm/string.hpp>
#include <cfloat>
#include <cmath>

#include "field/netcdf/layout.hpp"
#include "field/netcdf/library.hpp"
#include "field/netcdf/packing.hpp"
#include "field/netcdf/units.hpp"

namespace tidewright::field::netcdf {
namespace {

constexpr double seconds_max = 1e14;  // either side of 1970

enum Role { x, y, z, time, unknown };

bool is_any_of(const std::string& text, std::initializer_list<const char*> words) {
  return std::ranges::any_of(words, [&](const char* word) { return boost::iequals(text, word); });
}

bool has_any_of(const std::string& text, std::initializer_list<const char*> words) {
  return std::ranges::any_of(words, [&](const char* word) { return boost::icontains(text, word); });
}

Role role_by_name(const std::string& name) {
  if (boost::istarts_with(name, "lon") || is_any_of(name, {"x"})) return x;
  if (boost::istarts_with(name, "lat") || is_any_of(name, {"y"})) return y;
  if (has_any_of(name, {"lev", "depth", "height", "pres", "isobaric"}) || is_any_of(name, {"z"})) return z;
  return has_any_of(name, {"time"}) || is_any_of(name, {"t"}) ? time : unknown;
}

class Surveyor {
 public:
  Surveyor(const Dataset& dataset, const Array& array, const std::string& path, const Request& request)
      : dataset_(dataset), array_(array), request_(request), survey_{path, array.name, units_of(array)} {
    std::vector<std::string> names;
    boost::split(names, array.text("coordinates"), boost::is_space());
    for (const std::string& name : names)
      if (auto found = dataset.find(name)) auxiliaries_.push_back(std::move(*found));
  }

  Result<Survey> run() {
    if (!Packing::is_numeric(array_))
      return survey_.refuse("it does not hold numbers; name another variable");
    for (const char* attribute : {"scale_factor", "add_offset"})
      if (!array_.text(attribute).empty())
        return survey_.refuse(fmt::format("its {} is text; make it a number, as `ncatted` can", attribute));
    TW_TRY(refuse_staggering());
    TW_TRY(find_roles());
    TW_TRY(refuse_curvilinear());
    TW_TRY(refuse_hybrid_levels());
    TW_TRY(require_coordinates());
    for (const Role role : {x, y, z}) TW_TRY(read_axis(role));
    TW_TRY(read_times());
    const std::string meaning = array_.text("standard_name");
    survey_.positive = meaning.starts_with("upward_")     ? "up"
                       : meaning.starts_with("downward_") ? "down"
                                                          : boost::to_lower_copy(array_.text("positive"));
    survey_.layout = choose_layout(array_, dimension_);
    survey_.compressed = array_.filtered();
    return std::move(survey_);
  }

 private:
  std::string units_of(const Array& array) const {
    if (const auto given = request_.units.find(array.name); given != request_.units.end())
      return given->second;
    for (const char* attribute : {"units", "Units", "unit", "Unit"})
      if (std::string units = array.text(attribute); !units.empty()) return units;
    return {};
  }

  std::optional<Array> coordinate_of(const Dimension& dimension) const {
    const auto spans_it = [&](const Array& a) {
      return a.dimensions.size() == 1 && a.dimensions[0].id == dimension.id && Packing::is_numeric(a);
    };
    if (auto same_name = dataset_.find(dimension.name); same_name && spans_it(*same_name)) return same_name;
    const auto other = std::ranges::find_if(auxiliaries_, spans_it);
    return other == auxiliaries_.end() ? std::nullopt : std::optional(*other);
  }

  // CF's signs first, from the surest. Then the names in common use.
  Role role_of(const Array& coordinate) const {
    const std::string axis = coordinate.text("axis"), units = units_of(coordinate),
                      meaning = coordinate.text("standard_name");
    for (const auto& [letter, role] : {std::pair{"X", x}, {"Y", y}, {"Z", z}, {"T", time}})
      if (boost::iequals(axis, letter)) return role;
    if (has_any_of(units, {" since "}) || meaning == "time") return time;
    if (has_any_of(units, {"east", "_E"}) || has_any_of(meaning, {"longitude", "projection_x"})) return x;
    if (has_any_of(units, {"north", "_N"}) || has_any_of(meaning, {"latitude", "projection_y"})) return y;
    if (!coordinate.text("positive").empty() || conversion(units, "Pa") ||
        has_any_of(meaning, {"height", "altitude", "depth", "pressure"}))
      return z;
    return role_by_name(coordinate.name);
  }

  Result<> find_roles() {
    std::vector<int> left_over;
    // Long dimensions choose first, so that one of length 1 never displaces a real axis.
    for (const bool single : {false, true})
      for (int d = static_cast<int>(array_.dimensions.size()) - 1; d >= 0; --d) {
        const Dimension& dimension = array_.dimensions[d];
        if ((dimension.length == 1) != single) continue;
        const std::optional<Array> coordinate = coordinate_of(dimension);
        const Role role = coordinate ? role_of(*coordinate) : role_by_name(dimension.name);
        if (role != unknown && dimension_[role] < 0)
          assign(role, d);
        else if (!single)
          left_over.push_back(d);
      }
    // What has no sign is taken to be in CF's order: time, z, y, x.
    for (const int d : left_over) {
      const std::string& name = array_.dimensions[d].name;
      const auto free = std::ranges::find(dimension_, -1);
      if (free == dimension_.end() || has_any_of(name, {"number", "member", "realization", "ens"}))
        return survey_.refuse(fmt::format(
            "its dimension \"{}\" is not x, y, level or time; write each member to files of its own", name));
      assign(static_cast<Role>(free - dimension_.begin()), d);
    }
    if (dimension_[time] < 0) find_scalar_time();
    if (dimension_[x] < 0 || dimension_[y] < 0)
      return survey_.refuse("it does not have two horizontal dimensions; name a variable on the wind's grid");
    return {};
  }

  void assign(Role role, int d) {
    dimension_[role] = static_cast<std::int8_t>(d);
    coordinates_[role] = coordinate_of(array_.dimensions[d]);
  }

  // A file of one snapshot may give its time as a single number. A forecast's is its valid_time.
  void find_scalar_time() {
    std::vector<Array> candidates = auxiliaries_;
    if (auto named = dataset_.find("time")) candidates.push_back(std::move(*named));
    for (const Array& candidate : candidates) {
      const bool single = std::ranges::all_of(candidate.dimensions, [](auto& d) { return d.length == 1; });
      if (single && role_of(candidate) == time &&
          (!coordinates_[time] || candidate.text("standard_name") == "time"))
        coordinates_[time] = candidate;
    }
  }

  Result<> refuse_staggering() const {
    if (array_.text("stagger").empty() &&
        std::ranges::none_of(array_.dimensions, [](auto& d) { return d.name.ends_with("_stag"); }))
      return {};
    return survey_.refuse(
        "it is on a staggered grid, which is not supported yet; interpolate the wind to the cells' centres");
  }

  // Longitudes and latitudes in two dimensions are harmless beside true x and y in metres.
  Result<> refuse_curvilinear() const {
    const auto& along_x = coordinates_[x];
    const bool rotated =
        along_x && (along_x->text("standard_name") == "grid_longitude" || along_x->name == "rlon");
    const std::string units = along_x ? units_of(*along_x) : "";
    const bool placed = has_any_of(units, {"deg"}) || conversion(units, "m");
    bool has_map = false;
    for (int v = 0; !placed && v < dataset_.array_count(); ++v) {
      const Array other = dataset_.array(v);
      has_map |= other.dimensions.size() >= 2 && (role_of(other) == x || has_any_of(other.name, {"lon"}));
    }
    if (!rotated && !has_map) return {};
    return survey_.refuse(fmt::format(
        "it is on a curvilinear grid{}, which is not supported yet; regrid it to longitude and latitude, as "
        "`cdo remapbil` does",
        rotated ? " (a rotated pole)" : ""));
  }

  Result<> refuse_hybrid_levels() const {
    const auto& level = coordinates_[z];
    if (!level) return {};
    const std::string words = fmt::format("{} {} {} {}", level->name, level->text("standard_name"),
                                          level->text("long_name"), units_of(*level));
    if (level->text("formula_terms").empty() &&
        !has_any_of(words, {"hybrid", "sigma", "model_level", "model level", "ocean_s_", "sleve"}))
      return {};
    return survey_.refuse(fmt::format(
        "\"{}\" holds hybrid, sigma or model levels, which are not supported yet; interpolate to pressure or "
        "height levels, as `cdo ml2pl` does",
        level->name));
  }

  Result<> require_coordinates() const {
    std::vector<std::string> lines;
    for (const Role role : {x, y, z, time}) {
      constexpr std::array examples{"degrees_east", "degrees_north", "hPa", "hours since 2020-01-01"};
      const Dimension* dimension = dimension_[role] < 0 ? nullptr : &array_.dimensions[dimension_[role]];
      if (role == z && (!dimension || dimension->length == 1)) continue;
      if (!coordinates_[role] && !dimension) return survey_.refuse("it has no time; add a time coordinate");
      if (!coordinates_[role])
        return survey_.refuse(
            fmt::format("its dimension \"{}\" has no coordinate variable; add one", dimension->name));
      if (units_of(*coordinates_[role]).empty())
        lines.push_back(fmt::format("{} = \"{}\"", coordinates_[role]->name, examples[role]));
    }
    if (lines.empty()) return {};
    return survey_.refuse(fmt::format("its coordinates lack units; give them under [field.units], such as {}",
                                      fmt::join(lines, ", ")));
  }

  Result<std::vector<double>> values_of(const Array& coordinate) const {
    const auto values = coordinate.values();
    // What was never written reads as one of the library's fill values.
    const auto is_written = [](double value) { return std::abs(value) < 9e18 && value != NC_FILL_INT; };
    if (values && std::ranges::all_of(*values, is_written)) return *values;
    return survey_.refuse(
        fmt::format("its coordinate \"{}\" has missing values; write the file again", coordinate.name));
  }

  Result<> read_axis(Role role) {
    if (!coordinates_[role]) {
      survey_.axes[role].points = {0};
      return {};
    }
    const Array& coordinate = *coordinates_[role];
    const auto points = values_of(coordinate);
    TW_TRY(points);
    if (points->empty())
      return survey_.refuse(fmt::format("\"{}\" has no values; supply a larger grid", coordinate.name));
    Coordinate& axis = survey_.axes[role];
    axis = {coordinate.name, units_of(coordinate), *points,
            boost::to_lower_copy(coordinate.text("positive"))};
    if (role == z && axis.positive.empty()) {
      const bool depth = has_any_of(axis.name + coordinate.text("standard_name"), {"depth"});
      axis.positive = depth || conversion(axis.units, "Pa") ? "down"
                      : conversion(axis.units, "m")         ? "up"
                                                            : "";
    }
    return {};
  }

  Result<> read_times() {
    const Array& coordinate = *coordinates_[time];
    const std::string name = request_.calendar.empty() ? coordinate.text("calendar") : request_.calendar;
    const auto calendar = name.empty() ? Calendar::standard : calendar_named(name);
    if (!calendar)
      return survey_.refuse(fmt::format(
          "\"{}\" is not a CF calendar; set [field] calendar to \"standard\", \"noleap\" or \"360_day\"",
          name));
    survey_.calendar = *calendar;

    const std::string units = units_of(coordinate);
    const auto since = boost::ifind_first(units, " since ");
    const auto unit_s = conversion(boost::trim_copy(std::string(units.begin(), since.begin())), "s");
    const auto date = parse_date(std::string(since.end(), units.end()));
    const auto epoch = date ? seconds_since_1970(*date, *calendar) : std::nullopt;
    if (!unit_s || !epoch)
      return survey_.refuse(fmt::format(
          "the units \"{}\" of \"{}\" are not seconds, minutes, hours or days since a date; give them "
          "under [field.units], such as {} = \"hours since 2020-01-01\"",
          units, coordinate.name, coordinate.name));

    const auto values = values_of(coordinate);
    TW_TRY(values);
    for (const double value : *values) {
      // An hour is no exact number of days. Undo the rounding, so that files and jobs agree on times.
      const double seconds = *epoch + value * *unit_s, whole = std::round(seconds);
      if (!(std::abs(seconds) < seconds_max))
        return survey_.refuse(
            fmt::format("{} {} is millions of years away; correct the units of \"{}\" under [field.units]",
                        value, units, coordinate.name));
      const double slack =
          std::abs(value * *unit_s) * (coordinate.type == NC_FLOAT ? FLT_EPSILON : 4 * DBL_EPSILON);
      survey_.times.push_back(std::abs(seconds - whole) <= std::max(slack, 1e-4) ? whole : seconds);
    }
    return {};
  }

  const Dataset& dataset_;
  const Array& array_;
  const Request& request_;
  Survey survey_;
  std::vector<Array> auxiliaries_;  // those that its `coordinates` attribute names
  std::array<std::int8_t, 4> dimension_{-1, -1, -1, -1};
  std::array<std::optional<Array>, 4> coordinates_;
};

}  // namespace

tl::unexpected<Error> Survey::refuse(const std::string& problem_and_remedy) const {
  return bad_input(fmt::format("{}: variable \"{}\": {}", path, name, problem_and_remedy));
}

Result<Survey> survey(const Dataset& dataset, const Array& array, const std::string& path,
                      const Request& request) {
  return Surveyor(dataset, array, path, request).run();
}

}  // namespace tidewright::field::netcdf
