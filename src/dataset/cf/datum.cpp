#include "dataset/cf/datum.hpp"

#include <boost/algorithm/string.hpp>

#include "dataset/cf/prose.hpp"
#include "dataset/cf/units.hpp"

namespace tidewright::dataset::cf {
namespace {

using field::Datum;

std::optional<Datum> datum_in(const std::string& text) {
  const std::string words = boost::replace_all_copy(words_of(text), " the ", " ");
  const bool sea =
      has_any_of(words, {" above sea level ", " above sealevel ", " above mean sea ", " above msl ", " asl ",
                         " amsl ", " a s l ", " a m s l ", " above geoid ", " above reference ellipsoid ",
                         " geopotential datum "});
  const bool ground =
      has_any_of(words, {" above ground ", " above surface ", " above terrain ", " agl ", " a g l "});
  return sea == ground ? std::nullopt : std::optional(sea ? Datum::sea : Datum::ground);
}

// As "m asl" is.
bool may_be_length(const std::string& units) { return conversion(units, "m") || !is_known_unit(units); }

}  // namespace

bool places_something_else(const std::string& description) {
  std::vector<std::string> clauses;
  boost::split(clauses, description, boost::is_any_of(";\n"));
  bool does = false;
  for (const std::string& clause : clauses) {
    std::string words = words_of(clause);
    for (const char* order : {" to top ", " to the top ", " top to ", " top down ", " top first "})
      boost::replace_all(words, order, " ");
    std::size_t sea = words.npos;
    for (const char* name : {" sea ", " sealevel ", "msl ", " asl ", " s l ", " geoid ", " ellipsoid "})
      sea = std::min(sea, words.find(name));
    if (sea == words.npos) continue;
    if (!has_any_of(words.substr(0, sea + 1), {" top ", " site ", " station "})) return false;
    does = true;
  }
  return does;
}

std::optional<Datum> datum_of(const Array& array) {
  const std::string meaning = array.text("standard_name");
  if (has_any_of(meaning, {"altitude"})) return Datum::sea;
  if (const auto datum = datum_in(meaning)) return datum;
  // Tools give the standard names below to heights of either kind.
  if (const auto datum = datum_in(array.text("long_name") + " " + array.text("description"))) return datum;
  if (meaning.starts_with("geopotential_height")) return Datum::sea;
  if (meaning != "height") return std::nullopt;
  // A comment may only tell how to get from one to the other, or where something else is.
  const std::string comment = array.text("comment");
  return datum_in(comment) == Datum::sea && !places_something_else(comment) &&
                 !has_any_of(words_of(comment), {" add", " plus ", "+", " not ", " orog", " topog", " ground",
                                                 " terrain ", " surface "})
             ? Datum::sea
             : Datum::ground;
}

void read_datums(const Variable& variable, Survey& found) {
  if (may_be_length(found.units)) found.datum = datum_of(variable.array());
  Coordinate& axis = found.axes[z];
  const Array* level = variable.coordinate(z);
  // Under water, the two are one.
  if (level && !found.needs_heights && conversion(axis.units.substr(0, axis.units.find(' ')), "m") &&
      axis.positive != "down" && std::ranges::any_of(axis.points, [](double point) { return point > 0; }))
    axis.datum = datum_in(axis.units) ? datum_in(axis.units) : datum_of(*level);
}

}  // namespace tidewright::dataset::cf
