#include "dataset/cf/levels.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <cmath>
#include <numeric>

#include "dataset/cf/producers.hpp"
#include "dataset/cf/prose.hpp"
#include "dataset/cf/survey.hpp"
#include "dataset/cf/units.hpp"
#include "dataset/cf/verdict.hpp"
#include "field/ruler.hpp"

namespace tidewright::dataset::cf {
namespace {

bool is_length(const std::string& units) { return conversion(units, "m").has_value(); }
bool is_pressure(const std::string& units) { return conversion(units, "Pa").has_value(); }

bool has_formula(const Array& array) {
  return std::ranges::any_of(array.attributes, [](const auto& attribute) {
    return is_any_of(attribute.first, {"formula_terms", "formula", "a_var", "b_var", "ps_var"});
  });
}

// Such words never make levels acceptable. They only contradict their units.
bool speaks_of_model_levels(const Array& array) {
  if (array.text("standard_name").starts_with("sea_water_sigma_")) return false;  // a density
  std::string text = array.name;
  for (const char* attribute : {"standard_name", "long_name", "description", "units", "level_type", "edges"})
    text += " " + array.text(attribute);
  std::ranges::replace_if(text, boost::is_any_of("_-(),."), ' ');
  return has_any_of(
      " " + text + " ",
      {"hybrid", "sigma",         "model level",       "model layer", "modellevel", "ocean s ",
       "sleve",  " eta ",         "terrain following", "alevel",      "alevhalf",   "pfull",
       "phalf",  "full pressure", "half pressure",     "approx",      "nominal",    "reference pressure",
       " ref ",  "midpoints",     "full level",        "half level"});
}

// Weighs what a file says of one variable's levels. Each phrase is empty if there is no such evidence.
class Levels {
 public:
  Levels(const Variable& variable, const Coordinate& axis)
      : variable_(variable),
        level_(*variable.coordinate(z)),
        axis_(axis),
        is_marked_(names_a_plain_level(level_.text("standard_name"))) {}

  bool is_marked() const { return is_marked_; }

  // ICON's are heights that follow the ground, under the standard name of those that do not.
  std::string producer_that_mislabels_them() const {
    const bool is_measured = is_length(units_in_file(level_)) || is_pressure(units_in_file(level_));
    if (!are_whole() || (is_measured && level_.text("long_name") != "generalized_height")) return {};
    constexpr double level_number_max = 500;  // ICON's stores on HEALPix give pressures those names too
    if (is_pressure(units_in_file(level_)) && std::ranges::max(axis_.points) > level_number_max) return {};
    for (const Recognised& one : producers_of(variable_.container(), variable_.array()))
      if (one->labels_level_numbers_as_heights && level_.text("standard_name") == "height")
        return one.evidence;
    return {};
  }

  Result<std::string> evidence_against_labels() const {
    const Array* bounds = variable_.container().find(level_.text("bounds"));
    if (has_formula(level_) || (bounds && has_formula(*bounds))) return "its formula";
    if (speaks_of_model_levels(level_)) return "its name or its attributes";
    for (const char* attribute : {"GRIB_typeOfLevel", "level_type", "level_desc"})
      if (has_any_of(variable_.array().text(attribute), {"hybrid", "sigma", "generalvertical"}))
        return fmt::format("the variable's {}", attribute);
    if (is_pressure(axis_.units) && std::ranges::min(axis_.points) < 0) return "its negative pressures";
    if (are_only_numbered()) return "its labels, which only number them";
    for (const Array& other : variable_.container().arrays()) {
      Result<std::string> doubt = doubt_from(other, bounds);
      if (!doubt || !doubt->empty()) return doubt;
    }
    return "";
  }

 private:
  bool are_whole() const {
    return std::ranges::all_of(axis_.points, [](double label) { return label == std::floor(label); });
  }

  // [field.units] says what a measure is in, and not that a count is a measure.
  bool are_only_numbered() const {
    const Array* along_x = variable_.coordinate(x);
    const std::vector<double>& labels = axis_.points;
    if (labels.size() == 1) return false;
    const auto is_count = [](const std::string& units) {
      return is_any_of(units, {"1", "-", "none", "level", "levels", "layer", "layers", "index"});
    };
    // A whole grid may be without dimensions, or without attributes.
    if (is_count(axis_.units)) return !along_x || variable_.units_of(*along_x) != axis_.units;
    if (!units_in_file(level_).empty() && !is_count(units_in_file(level_))) return false;
    const auto is_apart = [](double a, double b) { return std::abs(a - b) != 1; };
    return (!along_x || !units_in_file(*along_x).empty()) && are_whole() &&
           std::ranges::adjacent_find(labels, is_apart) == labels.end();
  }

  Result<std::string> doubt_from(const Array& other, const Array* bounds) const {
    if (&other == &level_ || &other == bounds || other.dimensions.empty()) return "";
    const bool is_along = spans(other, variable_.dimension(z));
    if (spans(other, variable_.dimension(x)) || spans(other, variable_.dimension(y))) {
      const bool is_rival = is_along && !is_marked_ && is_pressure(axis_.units) &&
                            other.text("standard_name") == "air_pressure";
      return is_rival ? fmt::format("\"{}\", which gives a pressure for each point", other.name) : "";
    }
    // A field on other points has several long dimensions, beside time and the members. Bounds come in pairs.
    const auto is_long = [&](const Dimension& along) {
      const auto is = [&](Role role) {
        return variable_.dimension(role) && *variable_.dimension(role) == along;
      };
      return is(z) || (along.length > 2 && !is(time) && !is(member));
    };
    if (std::ranges::count_if(other.dimensions, is_long) > 1) return "";
    // Tools that interpolate to pressure levels say so, and may leave the old coefficients behind.
    if (!is_along && (is_marked_ || !may_be_a_table(other))) return "";
    if (names_a_coefficient(other.name) || speaks_of_model_levels(other) || has_formula(other))
      return fmt::format("\"{}\", which looks like their coefficients", other.name);
    if (is_marked_ || axis_.points.size() == 1) return "";
    return is_explained(other, is_along).map([&](bool explained) {
      return explained ? "" : fmt::format("\"{}\", which may be their coefficients", other.name);
    });
  }

  // It has a row for each level or half level. Another axis says nothing of ours, and the wind may have as
  // many times or members by chance.
  bool may_be_a_table(const Array& other) const {
    const std::size_t levels = axis_.points.size();
    return levels > 1 && other.name != other.dimensions[0].name &&
           std::ranges::any_of(other.dimensions, [&](const Dimension& along) {
             return !spans(variable_.array(), &along) &&
                    (along.length == levels || along.length == levels + 1);
           });
  }

  // Every formula has a share of the ground's pressure or height. Beside pressures, a pressure is a term too.
  Result<bool> is_explained(const Array& other, bool is_along) const {
    const std::string units = variable_.units_of(other), meaning = other.text("standard_name");
    if (other.type == Type::other || (!meaning.empty() && meaning != "unknown") || is_length(units) ||
        other.name == level_.name + "_bnds" || other.name == level_.name + "_bounds")
      return true;
    if (is_along && is_pressure(axis_.units) && (units.empty() || is_pressure(units))) return false;
    if (!is_real(other.type)) return true;
    if (!other.refusal.empty()) return false;
    const Result<std::vector<double>> values = variable_.values_of(other);
    if (!values && values.error().kind == Error::Kind::unavailable) return tl::unexpected(values.error());
    if (!values || values->empty()) return true;  // no coefficient has missing values
    const auto [least, most] = std::ranges::minmax(*values);
    return least == most || least < -1.01 || most > 1.01;
  }

  const Variable& variable_;
  const Array& level_;
  const Coordinate& axis_;
  const bool is_marked_;
};

// Sets `positive`. What has no evidence is left to describe_vertical(), since only a third wind depends on
// it.
void find_direction(const Variable& variable, Survey& found) {
  Coordinate& axis = found.axes[z];
  const Array& level = *variable.coordinate(z);
  const std::string attribute = std::exchange(axis.positive, ""), meaning = level.text("standard_name");
  const auto decide = [&](const std::string& way, const std::string& evidence) {
    axis.positive = way;
    if (is_length(axis.units) && axis.points.size() > 1)
      variable.decide({fmt::format("direction of {}", axis.name), way + "ward", evidence});
  };
  const auto doubt = [&](const std::string& why) {
    found.doubt_of_z = fmt::format(
        R"("{}" {}; if it holds heights, set [field] z_positive = "up"; if depths, set [field] z_positive = "down")",
        axis.name, why);
  };
  const auto way_of = [](const std::string& text) -> std::string {
    const bool is_down = has_any_of(text, {"depth"});
    return is_down == has_any_of(text, {"height", "altitude", "elevation"}) ? "" : is_down ? "down" : "up";
  };
  const std::string& key = variable.request().z_positive;
  // Heights below the sea's surface are often called depths. Their sign shows that.
  const bool is_below_zero = std::ranges::max(axis.points) <= 0 && std::ranges::min(axis.points) < 0;
  const bool is_stated = has_any_of(attribute, {"up", "down"});
  Verdict<std::string> verdict;
  if (!key.empty() && !is_pressure(axis.units)) verdict.hear_key(key, "[field] z_positive");
  if (is_stated) verdict.hear_evidence(has_any_of(attribute, {"up"}) ? "up" : "down", "its `positive`");
  if (is_length(axis.units) && !way_of(meaning).empty() && !(is_stated && is_below_zero))
    verdict.hear_evidence(way_of(meaning), "its standard_name");
  const bool is_declared = verdict.answer() || verdict.conflict();
  const std::string names = axis.name + " " + level.text("long_name");
  std::string unknown;  // an attribute that speaks of its sign, and is not understood
  if (is_length(axis.units)) {
    for (const auto& [name, other] : level.attributes) {
      const Said said = sign_in(name, other.text);
      if (said == Said::unknown) unknown = name;
      if (said != Said::up && said != Said::down) continue;
      if (name == "_CoordinateZisPositive")  // netCDF-Java's `positive`
        verdict.hear_evidence(said == Said::up ? "up" : "down", "its " + name);
      else
        verdict.hear_hint(said == Said::up ? "up" : "down", "its " + name);
    }
  }
  // What follows is weaker than a declaration, so any word of another attribute may go against it.
  if (is_length(axis.units) && !is_declared && !verdict.answer()) {
    const bool is_named = !way_of(names).empty();
    if (is_named)
      verdict.hear_evidence(way_of(names), "its name");
    else if (is_below_zero)
      verdict.hear_evidence("up", "its values, which are below 0");
    else if (has_any_of(variable.array().text("standard_name"), {"_wind", "air_"}))
      verdict.hear_evidence("up", fmt::format("the standard_name of \"{}\"", variable.array().name));
    for (const auto& [name, other] : level.attributes) {
      const std::string words = words_of(other.text);
      if (is_below_zero || sign_in(name, other.text) != Said::nothing) continue;
      if (has_any_of(words, {" depth", " below ", " beneath ", " under ", " down"}))
        verdict.hear_hint("down", "its " + name);
      else if (has_any_of(words, {" above ", " upward"}))
        verdict.hear_hint("up", "its " + name);
    }
    if (const auto answer = verdict.answer(); answer && !unknown.empty()) {
      axis.positive = answer->value;
      return doubt(fmt::format("has a sign in its {} that is not understood", unknown));
    }
  }
  if (const auto answer = verdict.answer()) return decide(answer->value, answer->source);
  if (const auto conflict = verdict.conflict()) {
    axis.positive = conflict->first.value;
    return doubt(
        conflict->other.source == "its standard_name"
            ? fmt::format(R"(is positive {}, but has the standard_name "{}")", axis.positive, meaning)
            : fmt::format("is positive {} by {}, but {} by {}", axis.positive, conflict->first.source,
                          conflict->other.value, conflict->other.source));
  }
  if (is_pressure(axis.units)) return decide("down", "its units");
  if (!is_length(axis.units)) {
    if (way_of(axis.name + meaning + level.text("long_name")) == "down") axis.positive = "down";
    return;
  }
  axis.positive = has_any_of(names, {"depth"}) ? "down" : "up";
  doubt("does not say which way it runs");
  // Another of the winds may show that it is of the air, unless something here goes against that.
  verdict.hear_evidence("up", "");
  found.is_z_unsaid =
      unknown.empty() && !verdict.conflict() && !has_any_of(names, {"depth"}) &&
      !has_any_of(variable.array().text("standard_name"), {"sea_water"}) &&
      description_with(variable.array(), {" water ", " seawater ", " ocean", " current"}).empty();
}

Result<> take_as_hybrid(const Variable& variable, Survey& found, const std::string& evidence) {
  Coordinate& axis = found.axes[z];
  // Asked for with the winds, ECMWF's lnsp gets all their levels, and has values only on the first.
  if (found.is_logarithm && axis.points[0] == 1) {
    axis.points.resize(1);
    found.dimensions[z] = -1;
  }
  if (axis.points.size() == 1) {  // it stands for any z, and its label must not pass for a pressure
    axis.units = std::string("1");
    return {};
  }
  Result<Hybrid> hybrid = find_hybrid(variable, axis.points, evidence);
  TW_TRY(hybrid);
  variable.decide({"kind of levels", "hybrid", evidence});
  axis = {axis.name, "Pa", hybrid->pressures(), "down"};
  found.hybrid = std::move(*hybrid);
  return {};
}

// Null unless they are the model levels of a producer that gives their heights.
const Producer* producer_of_levels(const Variable& variable, const Coordinate& axis) {
  const bool are_its_own = axis.name.empty()
                               ? is_any_of(variable.dimension(z)->name, {"bottom_top", "bottom_top_stag"})
                               : variable.array().text("GRIB_typeOfLevel").starts_with("generalVertical") ||
                                     !Levels(variable, axis).producer_that_mislabels_them().empty();
  if (!are_its_own) return nullptr;
  for (const Recognised& one : producers_of(variable.container(), variable.array()))
    if (!one->heights.of_faces.empty()) return one.producer;
  return nullptr;
}

// Says whether their heights are given for each point.
bool take_by_heights(const Variable& variable, Survey& found) {
  const Dimension* along = variable.dimension(z);
  Coordinate& axis = found.axes[z];
  if (!along || along->length < 2 || along->length > field::cells_max ||
      variable.request().levels_as_labelled)
    return false;
  found.levels_producer = producer_of_levels(variable, axis);
  if (!found.levels_producer && variable.request().level_heights.empty()) return false;
  if (axis.name.empty()) {
    axis.points.resize(along->length);
    std::iota(axis.points.begin(), axis.points.end(), 0);
  } else if (!found.levels_producer && !has_formula(*variable.coordinate(z))) {
    found.levels_cross_the_ground = is_pressure(axis.units) || is_length(axis.units) || axis.units == "K";
  }
  axis = {along->name, "m", axis.points, "up"};
  found.needs_heights = true;
  const Array file{.attributes = variable.container().attributes()};
  for (std::string name : {file.text("uuidOfVGrid"), variable.array().text("uuidOfVGrid"),
                           variable.array().text("GRIB_uuidOfVGrid")}) {
    std::erase(name, '-');
    if (name.find_first_not_of('0') != name.npos) found.vertical_grid = boost::to_lower_copy(name);
  }
  found.may_have_merged_levels = has_selected_levels(variable.container());
  return true;
}

}  // namespace

bool gives_steady_heights(const Variable& variable, const Coordinate& axis) {
  const auto writes_it = [&](const Producer& producer) {
    return producer.heights.are_steady && producer.heights.include(variable.array().name);
  };
  const Dimension *times = variable.dimension(time), *levels = variable.dimension(z);
  if (std::ranges::none_of(known_producers(), writes_it) || (times && times->length > 1)) return false;
  if (levels && levels->length > 1 && !producer_of_levels(variable, axis))
    return false;  // on others, they change
  // A message at the surface has no mark of the model levels above it.
  if (variable.request().format == field::Format::grib && variable.array().name == "HSURF") return true;
  return std::ranges::any_of(producers_of(variable.container(), variable.array()),
                             [&](const Recognised& one) { return writes_it(*one.producer); });
}

bool names_a_plain_level(const std::string& standard_name) {
  return is_any_of(standard_name, {"air_pressure", "sea_water_pressure", "height", "altitude", "depth",
                                   "geopotential_height", "air_potential_temperature",
                                   "sea_water_potential_density", "sea_water_sigma_theta"}) ||
         standard_name.starts_with("height_above_") || standard_name.starts_with("depth_below_");
}

Result<> refuse_sigma_of_the_sea(const Variable& variable) {
  const Dimension* along = variable.dimension(z);
  const Array* level = variable.coordinate(z);
  if (!along || along->length == 1 ||
      !(is_any_of(along->name, {"s_rho", "s_w", "siglay", "siglev"}) ||
        (level && has_any_of(level->text("standard_name"), {"ocean_s", "ocean_double_sigma"}))))
    return {};
  return variable.refuse(
      "it is on sigma levels, which are not supported; keep one of them, as `ncks -d s_rho,-1` keeps the "
      "top one, or interpolate it to depths");
}

Result<> read_levels(const Variable& variable, Survey& found) {
  Coordinate& axis = found.axes[z];
  if (take_by_heights(variable, found) || axis.name.empty()) return {};
  find_direction(variable, found);
  const Request& request = variable.request();
  const bool are_several = axis.points.size() > 1;
  const auto take_as_labelled = [&](const std::string& evidence) -> Result<> {
    if (are_several && !request.level_one.empty())
      return variable.refuse(fmt::format(
          R"("{}" does not number model levels; leave out [field] level_one, or set [field] levels = "hybrid")",
          axis.name));
    if (are_several) variable.decide({"kind of levels", "as labelled", evidence});
    return {};
  };
  if (are_several && request.z_positive == "up" && is_pressure(axis.units))
    return variable.refuse(
        fmt::format("\"{}\" holds pressures, which grow downward; leave out [field] z_positive", axis.name));
  if (request.levels_as_labelled) {
    if (are_several && axis.units.empty()) axis.units = std::string("1");
    return take_as_labelled("[field] levels");
  }
  const Levels levels(variable, axis);
  if (const std::string producer = levels.producer_that_mislabels_them(); !producer.empty())
    return take_as_hybrid(variable, found, producer);  // a single level
  if (request.levels_are_hybrid)
    return take_as_hybrid(variable, found,
                          request.half_levels.b.empty() ? "[field] levels" : "[field] half_levels");
  const Result<std::string> against = levels.evidence_against_labels();
  TW_TRY(against);
  if (!against->empty()) return take_as_hybrid(variable, found, *against);
  if (levels.is_marked()) return take_as_labelled("its standard_name");
  if (are_several && variable.container().may_hide_arrays())
    return variable.refuse(fmt::format(
        "\"{}\" has no standard_name that says what the levels are, and the store cannot be listed, so it "
        "may "
        "have hybrid coefficients unseen; if they are plain pressures or heights, set [field] levels = \"as "
        "labelled\"",
        axis.name));
  return take_as_labelled("its units, and nothing else along it");
}

}  // namespace tidewright::dataset::cf
