#include "dataset/cf/direction.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>

#include "dataset/cf/producers.hpp"
#include "dataset/cf/prose.hpp"
#include "dataset/cf/survey.hpp"
#include "dataset/cf/units.hpp"
#include "dataset/cf/verdict.hpp"

namespace tidewright::dataset::cf {
namespace {

using Producers = std::vector<Recognised>;

struct Phrase {
  std::string words;
  Said said;
};

// Each comes before any that begins it.
std::vector<Phrase> make_phrases() {
  std::vector<Phrase> all;
  const auto add = [&](const std::string& words, Said said) { all.push_back({" " + words + " ", said}); };
  for (const auto& [way, said, opposite] :
       {std::tuple{"up", Said::up, Said::down}, {"down", Said::down, Said::up}}) {
    for (const char* ending : {"", "ward", "wards"})
      for (const char* form : {"{0} {1}{2}", "{0} is {1}{2}", "{1}{2} {0}", "{1}{2} is {0}"}) {
        add(fmt::format(fmt::runtime(form), "positive", way, ending), said);
        add(fmt::format(fmt::runtime(form), "negative", way, ending), opposite);
      }
    for (const char* name :
         {"ward velocity", "ward air velocity", "ward sea water velocity", "ward water velocity",
          "ward vertical velocity", "ward wind", "ward speed", "ward current", "welling velocity"})
      add(std::string(way) + name, said);
  }
  for (const char* words :
       {// The wind.
        "w", "wvel", "vertical", "velocity", "vel", "veloc", "speed", "wind", "current", "motion", "momentum",
        "component", "z wind", "z velocity", "z component", "z direction", "+z direction", "dia surface",
        "air", "sea", "water", "ocean", "geometric", "eulerian", "residual", "resolved", "total",
        // Where and when it is.
        "of", "the", "in", "at", "on", "to", "t", "rho", "scalar", "mass", "grid", "point", "points", "cell",
        "center", "centre", "top", "bottom", "model", "output", "interpolated", "destaggered", "time",
        "averaged", "mean", "instantaneous", "hourly", "daily", "monthly", "annual",
        // Its units.
        "m/s", "cm/s", "m/day", "r units/s", "m s-1", "cm s-1", "m s**-1", "m s^-1"})
    add(words, Said::nothing);
  return all;
}

const std::vector<Phrase>& phrases() {
  static const std::vector<Phrase> all = make_phrases();
  return all;
}

// What the attributes of a vertical wind say.
struct Statements {
  Verdict<Said> verdict;
  std::string unknown;  // the first attribute that may say either

  explicit Statements(const Array& array) {
    const auto note = [&](const std::string& attribute, Said said) {
      if (said == Said::up || said == Said::down) verdict.hear_evidence(said, "its " + attribute);
      if (said == Said::unknown && unknown.empty()) unknown = attribute;
    };
    if (const std::string way = array.text("positive"); !way.empty())
      note("`positive`", said_in("positive " + way));
    const std::string meaning = array.text("standard_name");
    note("standard_name", has_any_of("_" + meaning, {"_upward_"})     ? Said::up
                          : has_any_of("_" + meaning, {"_downward_"}) ? Said::down
                          : meaning == array.name                     ? Said::nothing
                                                                      : said_in(meaning));
    for (const char* attribute : descriptions)
      if (array.text(attribute) != array.name) note(attribute, said_in(array.text(attribute)));
    // Nothing else is evidence, but nothing that speaks of a sign may be passed over.
    const auto speaks = [](const std::string& text) {
      return has_any_of(words_of(text), {" down ", " downward", " positive ", " negative "});
    };
    if (speaks(array.name)) note("name", Said::unknown);
    for (const auto& [name, attribute] : array.attributes) {
      const Said said = sign_in(name, attribute.text);
      if (name != "positive" && (said == Said::up || said == Said::down))
        verdict.hear_hint(said, "its " + name);
      if (!is_any_of(name, {descriptions[0], descriptions[1], descriptions[2]}) &&
          (said != Said::nothing || speaks(name + " " + attribute.text)))
        note(name, Said::unknown);
    }
  }
};

bool writes_upward(const Producer& producer, const std::string& name) {
  return !producer.upward.empty() && (name == "w" || std::ranges::count(producer.upward, name) > 0);
}

// With a doubt, `toward` is only what the variable claims.
Direction of_vertical_speed(const Variable& variable, const Survey& found, const Producers& producers) {
  const Coordinate& level = found.axes[z];
  const Array& array = variable.array();
  Statements stated(array);
  const auto own = stated.verdict.answer();
  const auto model =
      std::ranges::find_if(producers, [&](auto& one) { return writes_upward(*one.producer, array.name); });
  const auto way = [](Said said) { return said == Said::up ? "up" : "down"; };
  // xarray's arithmetic hands the `positive` of the depths on to whatever is computed with them.
  if (model != producers.end())
    stated.verdict.hear_evidence(Said::up, fmt::format("the convention of {}", (*model)->name));
  if (const auto conflict = stated.verdict.conflict())
    return {
        .toward = own ? way(own->value) : "",
        .doubt = fmt::format("{} says that it is {}ward, but {} that it is {}ward", conflict->first.source,
                             way(conflict->first.value), conflict->other.source, way(conflict->other.value))};
  // CF's attributes stand by themselves. Anything else may be taken back by the rest of the description.
  if (const auto answer = stated.verdict.answer();
      answer &&
      (stated.unknown.empty() || is_any_of(answer->source, {"its `positive`", "its standard_name"})))
    return {way(answer->value), answer->source};
  if (!stated.unknown.empty())
    return {.doubt = fmt::format("it has no `positive`, and its {} is not a phrase that is known",
                                 stated.unknown)};
  if (variable.request().staggering == Staggering::nemo) return {"up", "the convention of NEMO"};
  if (found.needs_heights) return {.doubt = "it may be upward or downward"};
  if (level.positive == "up" && !conversion(level.units, "Pa"))
    return {"up", fmt::format("\"{}\", which is positive up", level.name)};
  return {.doubt = fmt::format("it may be upward or downward, though \"{}\" is positive down", level.name)};
}

// It runs along its axis, even under a name such as "upward air velocity". Whatever speaks of its sign must
// be understood to agree, unless its `positive` does.
Direction of_rate_of_pressure(const Array& array) {
  const Direction along{"down", "its units, which are a rate of pressure"};
  if (sign_in("positive", array.text("positive")) == Said::down) return along;
  std::map<std::string, Attribute> texts = array.attributes;
  texts["name"].text += " " + array.name;
  for (const auto& [name, attribute] : texts) {
    const Said said = sign_in(name, attribute.text);
    // A remark on rising air alone is most likely one on the sign, in words that are not known.
    const std::string words = words_of(attribute.text);
    const bool is_of_rising = said == Said::nothing &&
                              has_any_of(words, {" upward", " ascen", " rising ", " up is "}) &&
                              !has_any_of(words, {" velocit", " down", " descen", " sinking "});
    if (said == Said::up || said == Said::unknown || is_of_rising)
      return {.doubt = fmt::format(
                  "{} by its {}, but a rate of pressure is positive downward",
                  said == Said::up ? "it is said to be positive upward" : "its sign is left in doubt", name)};
  }
  return along;
}

Direction of_vertical(const Variable& variable, const Survey& found, const Producers& producers) {
  const Coordinate& level = found.axes[z];
  const bool has_density = conversion(level.units, "Pa") && !variable.request().temperature.empty();
  const bool is_speed = (conversion(level.units, "m") || has_density) && conversion_to_rate(found.units, "m");
  Direction own;  // on any other levels, it is the rate at which their coordinate changes
  if (is_speed && level.points.size() > 1) own = of_vertical_speed(variable, found, producers);
  if (conversion_to_rate(found.units, "Pa")) own = of_rate_of_pressure(variable.array());
  const std::optional<bool> is_up = variable.request().w_is_upward;
  if (!is_up) return own.doubt.empty() ? own : Direction{.doubt = own.doubt};
  return {.toward = *is_up ? "up" : "down",
          .evidence = "[field] w_positive",
          .is_overruled = own.toward == (*is_up ? "down" : "up")};
}

std::string toward_by(const std::string& meaning) {
  if (meaning.starts_with("grid_eastward_")) return "x";
  if (meaning.starts_with("grid_northward_")) return "y";
  for (const char* word : {"east", "west", "north", "south"})
    if (has_any_of("_" + meaning, {fmt::format("_{}ward_", word).c_str()})) return word;
  if (meaning.ends_with("x_wind") || has_any_of("_" + meaning, {"_x_velocity", "_x_sea_"})) return "x";
  if (meaning.ends_with("y_wind") || has_any_of("_" + meaning, {"_y_velocity", "_y_sea_"})) return "y";
  return {};
}

Direction by_convention(const Array& array, const Producers& producers) {
  for (const Recognised& producer : producers)
    for (const auto& [u, v, along] : producer->winds) {
      if (along == Producer::Along::unknown || (array.name != u && array.name != v)) continue;
      const bool is_u = array.name == u;
      return {along == Producer::Along::grid ? (is_u ? "x" : "y") : (is_u ? "east" : "north"),
              fmt::format("the convention of {}", producer->name)};
    }
  return {};
}

// Readers of GRIB take the standard_name from a table of parameters, and keep the message's own flag and
// kind of grid beside it. Regridding keeps both.
void heed_gribs_grid(const Variable& variable, const Survey& found, Direction& direction) {
  const Array& array = variable.array();
  const bool is_on_degrees = !found.curved && has_any_of(found.axes[x].units, {"deg"});
  for (const std::string prefix : {"", "GRIB_"}) {
    const std::string flag = prefix + "uvRelativeToGrid", kind = array.text(prefix + "gridType");
    const bool is_set = array.numbers(flag) == std::vector{1.0} || array.text(flag) == "1";
    const bool is_map =
        has_any_of(kind, {"lambert", "stereographic", "rotated", "albers", "transverse", "space_view"});
    if (is_map && (found.curved || is_on_degrees) && !array.has(flag))
      direction.doubt = fmt::format(
          "its {}gridType is {}, and it has no uvRelativeToGrid to say whether it is along that grid", prefix,
          kind);
    else if (is_set && (found.curved ? !is_any_of(kind, {"regular_ll", "regular_gg", "mercator"})
                                     : (is_map || kind == "healpix") && is_on_degrees))
      direction.doubt = fmt::format("its {} says that it is along GRIB's grid", flag);
    else
      continue;
    // Only a rotated grid has axes of its own in degrees.
    direction.is_regridded =
        is_on_degrees && !(variable.request().ignore_projection && has_any_of(kind, {"rotated"}));
  }
}

// Whether a tool that calls any wind eastward may have had this one from a map.
bool may_be_of_a_map(const Variable& variable, const Survey& found) {
  if (!found.curved)
    return std::ranges::any_of(variable.container().arrays(),
                               [](const Array& other) { return other.has("grid_north_pole_latitude"); });
  const bool was_grib = variable.array().has("param") || variable.array().has("code");
  return was_grib || found.curved->is_map || !found.curved->pole.empty() ||
         !is_any_of(found.curved->mapping, {"", "latitude_longitude"});
}

// What is left in the file of a map whose axes do not run east and north. Null if nothing is.
const Array* trace_of_a_map(const Variable& variable) {
  const std::string own = variable.array().text("grid_mapping");
  for (const Array& other : variable.container().arrays()) {
    if (other.text("standard_name") == "projection_x_coordinate" && spans(other, variable.dimension(x)) &&
        spans(other, variable.dimension(y)))
      return &other;
    const std::string kind = other.text("grid_mapping_name");
    if ((own.empty() || other.name == own.substr(0, own.find(':'))) &&
        !is_any_of(kind,
                   {"", "latitude_longitude", "mercator", "lambert_cylindrical_equal_area", "healpix"}) &&
        !(variable.request().ignore_projection && has_any_of(kind, {"rotated"})))
      return &other;
  }
  return nullptr;
}

// Why a wind on longitudes and latitudes may still lie along the grid that it came from, if it may.
std::string sign_of_another_grid(const Variable& variable, const std::string& toward,
                                 const Producers& producers) {
  const Array& array = variable.array();
  if (!is_any_of(toward, {"", "x", "y"})) return {};
  const auto tool = std::ranges::find_if(producers, [](auto& one) { return one->regrids_without_turning; });
  for (const Recognised& model : producers)
    for (const auto& [u, v, along] : model->winds)
      if ((array.name == u || array.name == v) &&
          (model->is_always_curved ? along != Producer::Along::east_and_north
                                   : along == Producer::Along::grid && tool != producers.end()))
        return fmt::format("{} writes it along its own grid", model->name);
  const Array* map = trace_of_a_map(variable);
  if (toward.empty() || (tool == producers.end() && map == nullptr)) return {};
  return fmt::format("its standard_name says that it lay along a grid, which {} shows it to have left",
                     tool != producers.end() ? tool->mark : fmt::format("\"{}\"", map->name));
}

// What is "rotated from grid-relative" is earth-relative, and the other way round.
std::string as_it_is_now(std::string words) {
  if (has_any_of(words, {" not ", " never ", " be ", " t ", " un "})) return words;
  for (const char* verb : {"rotated", "turned", "converted", "transformed"})
    for (const char* whose : {"", "the ", "model ", "native ", "the model ", "the native "})
      for (const auto& [was, is] : {std::pair{"grid", "earth"}, {"earth", "grid"}})
        boost::replace_all(words, fmt::format(" {} from {}{} ", verb, whose, was),
                           fmt::format(" {} relative ", is));
  return words;
}

// Models call their own components zonal and meridional, so those words say nothing.
void hear_descriptions(const Array& array, Verdict<bool>& is_along_grid) {
  for (const char* attribute : descriptions) {
    const std::string words = as_it_is_now(words_of(array.text(attribute)));
    const bool says_turned = has_any_of(words, {" earth rotated ", " earth relative ", " earth coordinates ",
                                                " to earth ", " to the earth ", " true east", " true north"});
    const bool says_east = has_any_of(words, {" eastward", " northward", " geographic"});
    const bool says_grid = has_any_of(words, {" grid relative ", " grid oriented ", " relative to grid ",
                                              " relative to the grid ", " along the grid ", " along grid ",
                                              " grid x ", " grid y ", " grid eastward", " grid northward"});
    const bool names_an_axis = has_any_of(words, {" x ", " y ", " +x ", " +y "});
    if (says_turned || says_grid || (says_east && !names_an_axis))
      is_along_grid.hear_hint(says_grid && !says_turned, fmt::format("its {}", attribute));
  }
}

// Only a standard_name turns a horizontal wind round, so words that do so must not be passed over.
Result<> check_not_reversed(const Variable& variable) {
  const Array& array = variable.array();
  if (is_any_of(toward_by(array.text("standard_name")), {"west", "south"})) return {};
  for (const auto& [name, attribute] : array.attributes)
    for (const auto& [usual, way] : {std::pair{" east", "west"}, {" north", "south"}})
      if (const std::string words = words_of(name + " " + attribute.text);
          !has_any_of(words, {usual, " negative "}) &&
          (has_any_of(words, {fmt::format(" {}ward", way).c_str()}) ||
           (has_any_of(words, {" positive "}) && !has_any_of(words, {" from "}) &&
            has_any_of(words, {fmt::format(" {} ", way).c_str()}))))
        return variable.refuse(fmt::format(
            R"(its {0} says that it blows {1}ward; if so, give it the standard_name "{1}ward_wind", and if not, )"
            "correct its {0}",
            name, way));
  return {};
}

Direction of_horizontal(const Variable& variable, const Survey& found, const Producers& producers) {
  const Array& array = variable.array();
  Direction direction{toward_by(array.text("standard_name")), "its standard_name"};
  if (variable.request().format == field::Format::grib && array.has("grid_mapping")) {
    // The standard_name is from a table of parameters, and tells only which component it is.
    const bool is_u = direction.toward.empty() ? array.name == variable.request().wind[0]
                                               : is_any_of(direction.toward, {"east", "x"});
    return {array.text("GRIB_uvRelativeToGrid") == "1" ? (is_u ? "x" : "y") : (is_u ? "east" : "north"),
            "its uvRelativeToGrid"};
  }
  const auto tool = std::ranges::find_if(producers, [](auto& one) { return one->calls_any_wind_eastward; });
  // A model's convention holds on its own grid, which a tool may have left.
  const Direction usual =
      found.curved && tool == producers.end() ? by_convention(array, producers) : Direction{};
  Verdict<bool> is_along_grid;
  for (const Direction& said : {direction, usual})
    if (!said.toward.empty()) is_along_grid.hear_evidence(is_any_of(said.toward, {"x", "y"}), said.evidence);
  if (direction.toward.empty()) direction = usual;
  if (found.curved && !direction.toward.empty()) hear_descriptions(array, is_along_grid);
  if (const auto conflict = is_along_grid.conflict())
    return {.toward = direction.toward,
            .doubt = fmt::format("{} goes against {} on whether it lies along the grid",
                                 conflict->other.source, conflict->first.source)};
  if (!found.curved && has_any_of(found.axes[x].units, {"deg"}))
    if (const std::string sign = sign_of_another_grid(variable, direction.toward, producers); !sign.empty())
      return {.toward = direction.toward, .doubt = sign, .is_regridded = true};
  if (found.rings && found.rings->nside > 0 && is_any_of(direction.toward, {"x", "y"}))
    return {.toward = direction.toward,
            .doubt = "its standard_name says that it lies along a grid",
            .is_regridded = true};
  if (found.curved && is_any_of(direction.toward, {"x", "y"})) {
    if (array.has("GRIB_PARAM"))
      direction.doubt =
          "its GRIB_PARAM shows that Iris named it, which calls GRIB's winds x and y whichever way they "
          "point";
    return direction;
  }
  if (found.curved && direction.toward.empty()) return direction;  // the mesh asks, if it needs to know
  if (tool != producers.end() && may_be_of_a_map(variable, found))
    direction.doubt =
        fmt::format("{} wrote it, which calls a wind eastward even if it lies along a map or a rotated grid",
                    (*tool)->name);
  heed_gribs_grid(variable, found, direction);
  return direction;
}

}  // namespace

Said said_in(const std::string& description) {
  const std::string words = words_of(description);
  Said said = Said::nothing;
  for (std::string_view rest = words; rest != " ";) {
    const auto phrase =
        std::ranges::find_if(phrases(), [&](auto& one) { return rest.starts_with(one.words); });
    if (phrase == phrases().end()) return Said::unknown;
    if (phrase->said != Said::nothing) {
      if (said != Said::nothing && said != phrase->said) return Said::unknown;
      said = phrase->said;
    }
    rest.remove_prefix(phrase->words.size() - 1);
  }
  return said;
}

Result<Direction> read_direction(const Variable& variable, const Survey& found) {
  const std::vector<std::string>& wind = variable.request().wind;
  if (std::ranges::count(wind, found.name) == 0) return Direction{};
  const Producers producers = producers_of(variable.container(), variable.array());
  for (const Recognised& producer : producers)
    variable.decide({"producer", std::string(producer->name), producer.mark});
  if (wind.size() < 3 || found.name != wind[2])
    return check_not_reversed(variable).map([&] { return of_horizontal(variable, found, producers); });
  Direction direction = of_vertical(variable, found, producers);
  if (!direction.toward.empty())
    variable.decide({"direction of " + found.name, direction.toward + "ward", direction.evidence});
  return direction;
}

Result<double> direction_of(const Survey& wind, int axis) {
  const std::string& toward = wind.direction.toward;
  if (axis == 2) {
    const Coordinate& level = wind.axes[2];
    if (toward.empty() && wind.direction.doubt.empty()) return 1;
    if (level.positive == "down" && std::ranges::max(level.points) <= 0 && std::ranges::min(level.points) < 0)
      return wind.refuse(fmt::format(
          R"("{}" has negative depths, which may be heights; if they are, set [field] z_positive = "up", )"
          "and give seeds as heights too",
          level.name));
    const bool is_of_pressure = conversion_to_rate(wind.units, "Pa").has_value();
    if (toward.empty())
      return wind.refuse(
          fmt::format(R"({}; set [field] w_positive = "up" if it is positive where the fluid rises, or else )"
                      R"([field] w_positive = "down"{})",
                      wind.direction.doubt, is_of_pressure ? R"(, or set its `positive` to "down")" : ""));
    // A rate of pressure runs along its axis, whatever that is called.
    const std::string positive = is_of_pressure || conversion(level.units, "Pa") ? "down" : level.positive;
    if (positive.empty())
      return wind.refuse(fmt::format("\"{}\" has no `positive`; remove [field] w_positive", level.name));
    return toward == positive ? 1 : -1;
  }
  const bool along_x = is_any_of(toward, {"east", "west", "x"}),
             along_y = is_any_of(toward, {"north", "south", "y"});
  if (axis == 0 ? along_y : along_x)
    return wind.refuse(fmt::format(
        "it blows {}, but is named as the wind along \"{}\"; put [field] wind in the order x, y, z",
        toward.size() == 1 ? "along " + toward : toward + "ward", wind.axes[axis].name));
  return toward == "west" || toward == "south" ? -1 : 1;
}

Result<> check_turned(const Survey& wind, const Request& request) {
  const std::string& doubt = wind.direction.doubt;
  if (wind.direction.is_regridded && request.along_grid.value_or(true))
    return wind.refuse(fmt::format(
        R"({}, but it is on longitudes and latitudes now; turn the winds to east and north before they are )"
        R"(regridded, and once they point that way, set [field] wind_along = "east and north")",
        doubt));
  if (doubt.empty() || request.along_grid) return {};
  return wind.refuse(fmt::format(
      R"({}; if the winds have been turned, or are from GRIB whose uvRelativeToGrid was 0, set [field] wind_along = )"
      R"("east and north"; if not, set [field] wind_along = "grid", but only on their own points: on any )"
      R"(others, turn the winds before they are regridded)",
      doubt));
}

Result<> check_same_direction(const Survey& first, const Survey& other) {
  if (first.direction.is_overruled == other.direction.is_overruled) return {};
  return other.refuse(fmt::format(
      "[field] w_positive contradicts only one of this file and {}; remove the key, and give the variable "
      "a name of your own, and its own `positive` in each file",
      first.path));
}

}  // namespace tidewright::dataset::cf
