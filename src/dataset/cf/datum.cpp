#include "dataset/cf/datum.hpp"

#include <boost/algorithm/string.hpp>
#include <regex>
#include <set>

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

bool names_the_sea(const std::string& text) {
  return has_any_of(words_of(text), {" sea level", " sealevel", " mean sea ", " msl ", " amsl ", " asl ",
                                     " a s l ", " m s l ", " geoid ", " ellipsoid "});
}

bool names_the_ground(const std::string& text) {
  return has_any_of(words_of(text),
                    {" ground", " agl ", " a g l ", " terrain ", " above surface ", " above the surface "});
}

// It has only words with which heights tell their own datum and order, so it can speak of nothing else.
bool is_plain(const std::string& sentence) {
  std::string words = boost::replace_all_copy(words_of(sentence), " the ", " ");
  if (has_any_of(words,
                 {" model top ", " model s top ", " grid top ", " top of model is ", " top of grid is "}))
    return false;
  for (const char* phrase : {" from top ", " from bottom ", " from sea ", " from mean ", " interpolated to "})
    boost::replace_all(words, phrase, " ");
  std::vector<std::string> all;
  boost::split(all, words, boost::is_any_of(" "));
  return std::ranges::all_of(all, [](const std::string& word) {
    return word.empty() || is_any_of(word, {"height",
                                            "heights",
                                            "altitude",
                                            "altitudes",
                                            "level",
                                            "levels",
                                            "layer",
                                            "layers",
                                            "cell",
                                            "cells",
                                            "values",
                                            "z",
                                            "vertical",
                                            "coordinate",
                                            "axis",
                                            "distance",
                                            "geometric",
                                            "geometrical",
                                            "geopotential",
                                            "model",
                                            "grid",
                                            "full",
                                            "half",
                                            "constant",
                                            "fixed",
                                            "each",
                                            "all",
                                            "of",
                                            "in",
                                            "at",
                                            "is",
                                            "are",
                                            "as",
                                            "and",
                                            "given",
                                            "measured",
                                            "counted",
                                            "ordered",
                                            "sorted",
                                            "expressed",
                                            "m",
                                            "km",
                                            "metres",
                                            "meters",
                                            "kilometres",
                                            "kilometers",
                                            "units",
                                            "top",
                                            "bottom",
                                            "centre",
                                            "center",
                                            "centres",
                                            "centers",
                                            "middle",
                                            "to",
                                            "first",
                                            "up",
                                            "down",
                                            "upward",
                                            "upwards",
                                            "downward",
                                            "downwards",
                                            "positive",
                                            "increasing",
                                            "decreasing",
                                            "above",
                                            "over",
                                            "relative",
                                            "mean",
                                            "sea",
                                            "sealevel",
                                            "msl",
                                            "amsl",
                                            "asl",
                                            "geoid",
                                            "reference",
                                            "ellipsoid",
                                            "wgs84",
                                            "ground",
                                            "surface",
                                            "terrain",
                                            "agl",
                                            "a",
                                            "s",
                                            "g",
                                            "l"});
  });
}

// What the plain sentences say. After the first, one may go on about something else, unless it begins anew.
void hear_plain_sentences(std::string text, std::set<Datum>& said) {
  boost::replace_all(text, ". ", ";");
  std::vector<std::string> sentences;
  boost::split(sentences, text, boost::is_any_of(";"));
  for (const std::string& sentence : sentences) {
    const std::string words = boost::replace_all_copy(words_of(sentence), " the ", " ");
    const bool has_subject =
        &sentence == sentences.data() ||
        is_any_of(words.substr(1, words.find(' ', 1) - 1), {"heights", "levels", "values"});
    if (!has_subject || !is_plain(sentence)) continue;
    if (names_the_ground(sentence) || has_any_of(words, {" surface "}))
      said.insert(!names_the_sea(sentence) && datum_in(sentence) ? Datum::ground : Datum::either);
    else if (names_the_sea(sentence))
      said.insert(Datum::sea);
  }
}

// Of an array that is said to be above the ground, or at least speaks of it. A mention of the sea may correct
// that, or tell where a station or the model's top is, or how to get from one to the other.
Datum datum_in_prose(const Array& array) {
  if (std::ranges::none_of(descriptions, [&](const char* each) { return names_the_sea(array.text(each)); }))
    return Datum::ground;
  std::set<Datum> said;
  for (const char* attribute : descriptions) hear_plain_sentences(array.text(attribute), said);
  return said.size() == 1 ? *said.begin() : Datum::either;
}

// As in "98 m above sea level", which may be a station's place as well as a level's.
bool gives_an_altitude(const std::string& text) {
  static const std::regex altitude(R"(\d ?(k?m|met(er|re)s|ft|feet) (above|a ?m? ?s ?l|msl))");
  return std::regex_search(words_of(text.substr(0, 1024)), altitude);
}

std::optional<Datum> datum_of_levels(const Array& level) {
  const std::optional<Datum> datum = datum_of(level);
  const std::string meaning = level.text("standard_name"),
                    names = level.text("long_name") + " " + level.text("description");
  if (datum == Datum::sea && (meaning.empty() || meaning == "height") && gives_an_altitude(names))
    return datum_in_prose(level);
  // A description is as free a text as a comment, so only a plain one overrules the standard name.
  if (datum == Datum::sea && meaning == "height" && !datum_in(level.text("long_name")) &&
      names_the_sea(level.text("description")))
    return datum_in_prose(level);
  const std::string all = names + " " + level.text("comment");
  return !datum && names_the_sea(all) && names_the_ground(all) ? datum_in_prose(level) : datum;
}

}  // namespace

std::optional<Datum> datum_of(const Array& array) {
  const std::string meaning = array.text("standard_name");
  if (has_any_of(meaning, {"altitude"})) return Datum::sea;
  if (const auto datum = datum_in(meaning)) return datum;
  // Tools give the standard names below to heights of either kind.
  if (const auto datum = datum_in(array.text("long_name") + " " + array.text("description"))) return datum;
  if (meaning.starts_with("geopotential_height")) return Datum::sea;
  return meaning == "height" ? std::optional(datum_in_prose(array)) : std::nullopt;
}

void read_datums(const Variable& variable, Survey& found) {
  if (may_be_length(found.units)) found.datum = datum_of(variable.array());
  Coordinate& axis = found.axes[z];
  const Array* level = variable.coordinate(z);
  // Under water, the two are one.
  if (!level || found.needs_heights || !conversion(axis.units.substr(0, axis.units.find(' ')), "m") ||
      axis.positive == "down" || std::ranges::none_of(axis.points, [](double point) { return point > 0; }))
    return;
  if (const std::string& key = variable.request().z_above; !key.empty())
    axis.datum = key == "sea" ? Datum::sea : Datum::ground;
  else
    axis.datum = datum_in(axis.units) ? datum_in(axis.units) : datum_of_levels(*level);
}

}  // namespace tidewright::dataset::cf
