#include "dataset/cf/direction.hpp"

#include <array>
#include <boost/algorithm/string.hpp>

#include "dataset/cf/variable.hpp"

#include <fmt/format.h>

#include "dataset/cf/survey.hpp"
#include "dataset/cf/units.hpp"

namespace tidewright::dataset::cf {
namespace {

// Sets of directions.
constexpr int upward = 1, downward = 2, both_ways = upward | downward;

int way_of(const std::string& word) {
  if (has_any_of(word, {"upward", "upwell", "updra", "ascen"}) || is_any_of(word, {"up", "rising"}))
    return upward;
  const bool is_down = has_any_of(word, {"downward", "downwell", "downdra", "descen", "subsid"}) ||
                       is_any_of(word, {"down", "sinking", "falling"});
  return is_down ? downward : 0;
}

int sign_of(const std::string& word) {
  if (has_any_of(word, {"negativ", "negatif"}) || is_any_of(word, {"neg", "minus"})) return -1;
  return has_any_of(word, {"positiv", "positif"}) || is_any_of(word, {"pos", "plus"}) ? 1 : 0;
}

// It may bear on the wind's sign.
bool is_telling(const std::string& word) {
  return way_of(word) != 0 || sign_of(word) != 0 || is_any_of(word, {"-", "not", "zero"});
}

// As in "times -1" and "* (-1)", but not in "s**-1".
bool ends_in_a_product(std::string text) {
  boost::trim_right_if(text, boost::is_any_of(" ("));
  return !text.ends_with("**") && std::ranges::any_of(std::array{"*", "\u00d7", " x", "times",
                                                                 "multiplied by", "divided by", "scaled by"},
                                                      [&](const char* end) { return text.ends_with(end); });
}

bool is_unit(const std::string& word) {
  return is_any_of(word, {"m",  "cm",   "mm",      "km",     "meter",   "meters", "metre", "metres", "ms",
                          "s",  "sec",  "second",  "min",    "h",       "hr",     "hour",  "d",      "day",
                          "yr", "year", "seconds", "minute", "minutes", "hours",  "days",  "years"});
}

// The "-" at that place begins a number, as in "-1 x w" and "(factor -1)", but not in "m s -1" and "at -1 m".
bool begins_a_factor(const std::string& text, std::size_t at) {
  if (std::isalnum(static_cast<unsigned char>(text[at - 1])) != 0 ||
      std::isdigit(static_cast<unsigned char>(text[at + 1])) == 0)
    return false;
  const std::string before = boost::trim_right_copy_if(text.substr(0, at), boost::is_any_of(" ({"));
  if (before.ends_with("**") || before.ends_with("^") ||
      is_unit(before.substr(before.find_last_of(" .(/[*") + 1)))
    return false;
  const std::size_t end = text.find_first_not_of("0123456789.", at + 1);
  const std::string after = boost::trim_left_copy_if(text.substr(end), boost::is_any_of(" )"));
  const bool is_one =
      boost::trim_right_copy_if(text.substr(at + 1, end - at - 1), boost::is_any_of(".0")) == "1" &&
      text[at + 2] != '0';
  return before == "." || (is_one && !is_unit(after.substr(0, after.find_first_of(" .,;)]")))) ||
         std::ranges::any_of(std::array{"*", "\u00d7", "x ", "times"},
                             [&](const char* start) { return after.starts_with(start); });
}

// The "+" or "-" at that place is spelt out if it is surely a sign. Else it may be a sum or a dash.
std::string symbol_at(const std::string& text, std::size_t at) {
  const auto is_letter = [](unsigned char c) { return std::isalnum(c) != 0; };
  const char before = text[text.find_last_not_of(' ', at - 1)],
             after = text[text.find_first_not_of(' ', at + 1)];
  const bool is_plus = text[at] == '+', is_of_number = std::isdigit(static_cast<unsigned char>(after)) != 0;
  if (text.compare(at + 1, 2, "ve") == 0 && !is_letter(text[at + 3]))
    return is_plus ? "positive" : "negative";
  if (!is_plus && is_of_number && (ends_in_a_product(text.substr(0, at)) || begins_a_factor(text, at)))
    return "minus";
  // As in "z-wind" and "s**-1".
  if (!is_plus && (is_letter(text[at - 1]) || boost::is_any_of("*^{")(text[at - 1])) &&
      is_letter(text[at + 1]))
    return "";
  if (!is_of_number &&
      (boost::is_any_of(is_plus ? "([,;=:" : "([,;=")(before) || boost::is_any_of(")],;=:")(after)))
    return is_plus ? "positive" : "negative";
  const bool is_prefix = text[at - 1] == ' ' && is_letter(text[at + 1]) && !is_of_number;  // as in "along -z"
  return is_plus ? "plus" : is_prefix ? "minus" : "-";
}

// With a "." between clauses and at each end, and without those that only join a sign to a direction.
std::vector<std::string> words_of(const std::string& description) {
  std::string text = ". " + boost::to_lower_copy(description, std::locale::classic()) + " .", spelt;
  for (const char* dash : {"\u2212", "\u2013", "\u2014"}) boost::replace_all(text, dash, "-");
  for (const char* above : {">0", "> 0"}) boost::replace_all(text, above, " positive ");
  for (const char* below : {"<0", "< 0"}) boost::replace_all(text, below, " negative ");
  for (std::size_t at = 0; at < text.size(); ++at) {
    if (boost::is_any_of("+-")(text[at]))
      spelt += " " + symbol_at(text, at) + " ";
    else if (boost::is_any_of(".,;()[]")(text[at]))
      spelt += " . ";
    else if (boost::is_any_of("<>")(text[at]))
      spelt += " - ";
    else
      spelt += text[at];
  }
  std::vector<std::string> words;
  boost::split(words, spelt, boost::is_any_of(" \t\r\n=:_/*{}\"'`"));
  std::erase_if(words, [](const std::string& word) {
    return is_any_of(word,
                     {"",         "ve",        "w",      "0",       "1",        "is",         "are",  "if",
                      "for",      "when",      "in",     "the",     "along",    "values",     "mean", "means",
                      "indicate", "indicates", "denote", "denotes", "vertical", "vertically", "going"});
  });
  return words;
}

// The directions that a description gives a positive wind.
struct Said {
  int by_sign = 0, by_name = 0;
  int mentioned = 0;  // these turn no wind round

  // A run of telling words, between two others.
  void hear(const std::string& before, std::vector<std::string> run, const std::string& after) {
    if (run.size() == 1 && way_of(run[0]) != 0 && sign_of(run[0]) == 0)
      return hear_direction(before, run[0], after);
    std::erase(run, "-");
    // As in "Eulerian + bolus", "not filtered" and "positive along z".
    if (run.size() == 1 && (is_any_of(run[0], {"plus", "not", "zero"}) ||
                            (run[0] == "positive" && is_any_of(after, {"z", "axis", "definite"}))))
      return;
    if (run.size() % 2 != 0) by_sign = both_ways;
    for (std::size_t at = 0; at + 1 < run.size(); at += 2) {
      const bool is_sign_first = sign_of(run[at]) != 0;
      const std::string &sign = run[is_sign_first ? at : at + 1],
                        &direction = run[is_sign_first ? at + 1 : at];
      const int way = way_of(direction);
      // These may be the terms of a sum, as in "resolved + downwelling" and "w (+ subsidence)".
      const bool is_noun = !has_any_of(direction, {"ward"}) && !is_any_of(direction, {"up", "down"});
      const bool may_be_term = (sign == "plus" && (is_noun || after != ".")) ||
                               has_any_of(direction, {"dra", "scen", "subsid", "falling"});
      if (way == 0 || sign_of(sign) == 0 || sign == "minus")
        by_sign = both_ways;
      else
        (may_be_term ? mentioned : by_sign) |= sign_of(sign) > 0 ? way : both_ways - way;
    }
  }

  void hear_direction(const std::string& before, const std::string& word, const std::string& after) {
    const bool is_adverb = has_any_of(word, {"ward"}), is_bare = is_any_of(word, {"up", "down"});
    // As in "spin-up", "up to" and "upwelling system".
    if (!is_adverb &&
        (is_any_of(before, {"spin", "set", "warm"}) ||
         is_any_of(after, {"to", "system", "region", "zone", "season", "test", "case", "run", "experiment"})))
      return;
    const bool is_speed = is_any_of(after, {"velocity", "speed", "rate"});
    const bool is_name = is_adverb || (is_bare && before == "." && (after == "." || is_speed)) ||
                         (has_any_of(word, {"well"}) && is_speed);
    // As in "integrated downward", "upward from the floor" and "upward-looking".
    const bool is_of_method = is_any_of(after, {"from", "looking"}) ||
                              (!is_speed && has_any_of(before + " " + after, {"integra", "ordered"}));
    (is_name && !is_of_method ? by_name : mentioned) |= way_of(word);
  }
};

// It speaks of a sign or a direction, and does not say which.
bool is_vague(const std::string& word) {
  return is_any_of(
      word, {"sign", "negated", "reversed", "inverted", "flipped", "opposite", "against", "toward", "towards",
             "into", "away", "inward", "outward", "deeper", "shallower", "increasing", "decreasing"});
}

bool is_motion(const std::string& word) {
  return is_any_of(word, {"velocity", "velocities", "vel", "speed", "rate", "wind", "current", "motion",
                          "flow", "component"});
}

bool is_qualifier(const std::string& word) {
  return is_any_of(
      word, {"vertical", "w", "air", "sea", "water", "seawater", "ocean", "fluid", "geometric", "eulerian",
             "residual", "bolus", "eddy", "total", "resolved", "true", "mean", "momentum", "ekman"});
}

// No direction can be said of any of these but the wind's. So none is an axis, a level or a method.
bool is_plain(const std::string& word) {
  return is_telling(word) || is_motion(word) || is_qualifier(word) || is_unit(word) ||
         is_any_of(word,
                   {".",          "the",           "of",        "in",      "at",      "on",      "for",
                    "if",         "when",          "is",        "are",     "per",     "ve",      "values",
                    "means",      "indicate",      "indicates", "denote",  "denotes", "defined", "direction",
                    "vertically", "going",         "toward",    "towards", "surface", "time",    "average",
                    "anomaly",    "instantaneous", "hourly",    "daily",   "monthly", "annual",  "t",
                    "rho",        "point",         "points",    "cell",    "cells",   "center",  "centre",
                    "face",       "faces"});
}

// Whether every word is known, so that the direction can only be the wind's. Once the wind has been named, as
// in "upward velocity at ...", the rest of that clause may say where it is.
bool is_all_plain(const std::string& description) {
  std::string text;
  for (const char c : boost::to_lower_copy(description, std::locale::classic()))
    text += c >= 'a' && c <= 'z' ? std::string(1, c) : boost::is_any_of(".,;()[]")(c) ? " . " : " ";
  std::vector<std::string> words;
  boost::split(words, text += " . .", boost::is_any_of(" "));
  std::erase(words, "");
  using Place = std::vector<std::string>::const_iterator;
  // The end of a name such as "upward sea water velocity", or its beginning if there is none.
  const auto end_of_name = [&](Place first) {
    if (way_of(*first) == 0) return first;
    const auto noun = std::find_if_not(first + 1, words.cend(),
                                       [](auto& word) { return is_qualifier(word) || word == "z"; });
    return is_motion(*noun) ? noun + 1 : first;
  };
  for (auto word = words.cbegin(); word + 1 != words.cend();) {
    if (const auto end = end_of_name(word); end != word) {
      word =
          is_any_of(*end, {"at", "in", "on", "of", "from", "over"}) ? std::find(end, words.cend(), ".") : end;
      continue;
    }
    const bool is_of_name = (*word == "z" && is_motion(word[1])) ||
                            (is_any_of(*word, {"averaged", "integrated", "interpolated", "diagnosed"}) &&
                             end_of_name(word + 1) != word + 1);
    if (!is_plain(*word) && !is_of_name && !(is_any_of(*word, {"top", "bottom"}) && word[1] == "of"))
      return false;
    word += *word == "time" && word[1] == "averaged" ? 2 : 1;
  }
  return true;
}

// With the superscripts of HTML and NCL as in "s^-1".
std::string without_markup(std::string text) {
  for (const char* start : {"<sup>", "~S~"}) boost::ireplace_all(text, start, "^", std::locale::classic());
  for (const char* end : {"</sup>", "~N~"}) boost::ierase_all(text, end, std::locale::classic());
  return text;
}

}  // namespace

std::string direction_described(const std::string& description, const std::string& axis_positive) {
  const std::string text = without_markup(description);
  const std::vector<std::string> words = words_of(text);
  Said said;
  for (auto end = words.begin();;) {
    const auto begin = std::find_if(end, words.end(), is_telling);
    if (begin == words.end()) break;
    end = std::find_if_not(begin, words.end(), is_telling);
    said.hear(begin[-1], {begin, end}, *end);
  }
  if (said.by_sign == 0 && std::ranges::any_of(words, is_vague)) return up_or_down;
  const int stated = said.by_sign | said.by_name;
  if (stated == 0) return said.mentioned == 0 || said.mentioned == way_of(axis_positive) ? "" : up_or_down;
  if (stated != way_of(axis_positive) && !is_all_plain(text)) return up_or_down;
  constexpr std::array names = {"", "up", "down", up_or_down};
  return names[stated | said.mentioned];
}

namespace {

Result<std::string> read_toward(const Variable& variable, const Coordinate& level) {
  const std::string meaning = variable.array().text("standard_name");
  const std::string positive = variable.array().text("positive");
  std::string toward = has_any_of(positive, {"up"}) ? "up" : has_any_of(positive, {"down"}) ? "down" : "";
  if (meaning.starts_with("grid_eastward_")) return "x";
  if (meaning.starts_with("grid_northward_")) return "y";
  for (const std::string word : {"up", "down", "east", "west", "north", "south"}) {
    if (!has_any_of("_" + meaning, {("_" + word + "ward_").c_str()})) continue;
    const bool is_vertical = word == "up" || word == "down";
    if (is_vertical && !toward.empty() && toward != word &&
        conversion_to_rate(variable.units_of(variable.array()), "m"))
      return variable.refuse(
          fmt::format("it is {}, but positive {}; correct one of them", meaning, positive));
    return word;
  }
  if (meaning.ends_with("x_wind") || has_any_of("_" + meaning, {"_x_velocity", "_x_sea_"})) return "x";
  if (meaning.ends_with("y_wind") || has_any_of("_" + meaning, {"_y_velocity", "_y_sea_"})) return "y";
  return toward.empty() ? direction_described(variable.array().text("long_name"), level.positive) : toward;
}

// Readers of GRIB take the standard_name from a table of parameters, and keep the message's own flag and
// kind of grid beside it. Regridding keeps both, and CDO keeps only the kind.
std::string sign_of_grib_grid(const Variable& variable, const Survey& found) {
  const Array& array = variable.array();
  for (const std::string prefix : {"GRIB_", ""}) {
    const std::string flag = prefix + "uvRelativeToGrid", kind = array.text(prefix + "gridType");
    // Only a rotated grid has axes of its own in degrees.
    const bool is_regridded = !found.curved && has_any_of(found.axes[x].units, {"deg"}) &&
                              !(variable.request().ignore_projection && has_any_of(kind, {"rotated"}));
    const bool is_set = array.numbers(flag) == std::vector{1.0} || array.text(flag) == "1";
    const bool is_map =
        has_any_of(kind, {"lambert", "stereographic", "rotated", "albers", "transverse", "space_view"});
    if (is_map && (found.curved || is_regridded) && !array.has(flag))
      return fmt::format(
          "its {}gridType is {}, and it has no uvRelativeToGrid to say whether it is along that grid", prefix,
          kind);
    if (is_set &&
        (found.curved ? !is_any_of(kind, {"regular_ll", "regular_gg", "mercator"}) : is_map && is_regridded))
      return fmt::format("its {} says that it is along GRIB's grid", flag);
  }
  return {};
}

bool is_said_positive_up(const Array& array) {
  if (array.has("positive")) return has_any_of(array.text("positive"), {"up"});
  const std::string description = array.text("long_name");
  return has_any_of(description, {"positive"}) && direction_described(description, "up") == "up";
}

}  // namespace

Result<Direction> read_direction(const Variable& variable, const Survey& found) {
  Result<std::string> toward = read_toward(variable, found.axes[z]);
  TW_TRY(toward);
  return Direction{std::move(*toward), sign_of_grib_grid(variable, found), variable.array().has("GRIB_PARAM"),
                   is_said_positive_up(variable.array()),
                   read_toward(variable, {.positive = "up"}).value_or("") == up_or_down};
}

Result<double> direction_of(const Survey& wind, int axis) {
  const std::string& toward = wind.direction.toward;
  // A pressure tendency always runs along its axis.
  if (axis == 2) {
    const std::string& positive = wind.axes[2].positive;
    if (const std::vector<double>& points = wind.axes[2].points; !toward.empty() && positive == "down" &&
                                                                 std::ranges::max(points) <= 0 &&
                                                                 std::ranges::min(points) < 0)
      return wind.refuse(
          fmt::format("\"{}\" has negative depths, which may be heights; set its `positive` to \"up\", or "
                      "change their sign",
                      wind.axes[2].name));
    if (toward == up_or_down && conversion(wind.axes[2].units, "m"))
      return wind.refuse(
          R"(its long_name leaves in doubt which way it points; set its `positive` to "up" or "down")");
    if (wind.direction.is_said_positive_up && conversion_to_rate(wind.units, "Pa"))
      return wind.refuse(
          R"(it is said to be positive upward, but a rate of pressure is positive downward; negate it if it is )"
          R"(positive where the air rises, and in either case set its `positive` to "down")");
    const bool opposed = (toward == "up" && positive == "down") || (toward == "down" && positive == "up");
    return opposed && conversion(wind.axes[2].units, "m") ? -1 : 1;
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
  constexpr const char* remedy =
      R"(if the GRIB's uvRelativeToGrid was 0, or the winds have been turned since, set [field] wind_along to )"
      R"("east and north"; if not, set it to "grid", but only on the GRIB's own points: on any others, turn )"
      R"(the winds before they are regridded)";
  if (wind.direction.is_named_by_iris && wind.curved && !request.along_grid &&
      is_any_of(wind.direction.toward, {"x", "y"}))
    return wind.refuse(
        fmt::format("its GRIB_PARAM shows that Iris named it, which calls GRIB's winds x and y whichever "
                    "way they point; {}",
                    remedy));
  if (wind.direction.sign_of_grib_grid.empty()) return {};
  if (!wind.curved && request.along_grid.value_or(true))
    return wind.refuse(fmt::format(
        R"({}, but it is on longitudes and latitudes now; turn the winds to east and north before they are )"
        R"(regridded, and once they point that way, set [field] wind_along = "east and north")",
        wind.direction.sign_of_grib_grid));
  if (request.along_grid || !is_any_of(wind.direction.toward, {"east", "west", "north", "south"})) return {};
  return wind.refuse(fmt::format("its standard_name says {}ward, but {}; {}", wind.direction.toward,
                                 wind.direction.sign_of_grib_grid, remedy));
}

}  // namespace tidewright::dataset::cf
