#include "job/same_units.hpp"

#include <boost/algorithm/string.hpp>
#include <cmath>
#include <regex>

#include "dataset/cf/udunits.hpp"
#include "dataset/cf/units.hpp"
#include "field/calendar.hpp"

namespace tidewright::job {
namespace {

using namespace dataset::cf;

constexpr std::size_t letters_max = 100;

// Case counts in a symbol, and not in a name. A name's plural in -s is implied.
struct Definition {
  const char* as;  // empty for a base unit
  const char *symbols, *names;
};

// An angle and a practical salinity are no plain numbers here, so that neither passes for a fraction.
constexpr Definition definitions[] = {
    {"", "m gpm", "meter metre"},
    {"", "s", "second sec"},
    {"", "g", "gram"},
    {"", "mol", "mole"},
    {"", "K", "kelvin degK degree_K degree_kelvin delta_degree_celsius"},
    {"", "° º",
     "degree deg arcdeg arc_degree angular_degree degree_east degree_E degree_north degree_N degree_true"},
    {"", "", "psu pss practical_salinity_unit"},
    {"1", "", "dimensionless unitless fraction count"},
    {"0.01", "%", "percent percentage"},
    {"1e-6", "ppm ppmv", ""},
    {"1e-9", "ppb ppbv", ""},
    {"1e-6 m", "", "micron"},
    {"0.3048 m", "ft", "foot feet"},
    {"0.001 m3", "L l", "liter litre"},
    {"60 s", "", "minute min"},
    {"3600 s", "h", "hour hr"},
    {"86400 s", "d", "day"},
    {"7 day", "", "week"},
    {"365.242198781 day", "", "year yr"},
    {"year/12", "", "month"},
    {"10 year", "", "decade"},
    {"1852 m/h", "", "knot"},
    {"1000 g", "Kg KG", ""},
    {"1000 kg", "t", "tonne metric_ton"},
    {"K @ 273.15", "℃", "celsius centigrade degC degree_C degree_celsius degree_centigrade"},
    {"(K/1.8) @ 459.67", "", "fahrenheit degF degree_F degree_fahrenheit"},
    {"57.29577951308232 degree", "rad", "radian"},
    {"kg m s-2", "N", "newton"},
    {"N m", "J", "joule"},
    {"J/s", "W", "watt"},
    {"N m-2", "Pa", "pascal"},
    {"100 Pa", "mb", "hpa"},
    {"100000 Pa", "", "bar"},
    {"s-1", "Hz Bq", "hertz becquerel"}};

constexpr std::tuple<const char*, const char*, double> prefixes[] = {
    {"peta", "P", 1e15},  {"tera", "T", 1e12},  {"giga", "G", 1e9},        {"mega", "M", 1e6},
    {"kilo", "k", 1e3},   {"hecto", "h", 1e2},  {"deci", "d", 1e-1},       {"centi", "c", 1e-2},
    {"milli", "m", 1e-3}, {"micro", "u", 1e-6}, {"micro", "\u00b5", 1e-6}, {"micro", "\u03bc", 1e-6},
    {"nano", "n", 1e-9},  {"pico", "p", 1e-12}};

std::vector<std::string> words_in(const std::string& text) {
  std::vector<std::string> words;
  if (!text.empty()) boost::split(words, text, boost::is_any_of(" "));
  return words;
}

UnitSystem new_system() {
  ut_set_error_message_handler(ut_ignore);
  UnitSystem system(ut_new_system(), ut_free_system);
  for (const auto& [name, symbol, factor] : prefixes) {
    ut_add_name_prefix(system.get(), name, factor);
    ut_add_symbol_prefix(system.get(), symbol, factor);
  }
  for (const auto& [as, symbols, names] : definitions) {
    const Unit unit = own(*as == 0 ? ut_new_base_unit(system.get()) : ut_parse(system.get(), as, UT_UTF8));
    for (const std::string& symbol : words_in(symbols))
      ut_map_symbol_to_unit(symbol.c_str(), UT_UTF8, unit.get());
    for (const std::string& name : words_in(names)) {
      ut_map_name_to_unit(name.c_str(), UT_UTF8, unit.get());
      if (name.back() >= 'a') ut_map_name_to_unit((name + "s").c_str(), UT_UTF8, unit.get());
    }
  }
  return system;
}

// Null if it is unknown. The caller holds udunits_mutex.
Unit parse(std::string text) {
  static const UnitSystem system = new_system();
  static const std::pair<std::regex, const char*> to_its_grammar[] = {
      {std::regex(R"( *(\*\*|\^) *)"), "^"},
      {std::regex("⁻¹"), "-1"},
      {std::regex("⁻²"), "-2"},
      {std::regex("⁻³"), "-3"},
      {std::regex(R"(^ms\^?-1$)"), "m/s"},  // nobody means "per millisecond"
      {std::regex(R"(^\(0 - 1\)$)"), "1"},  // ECMWF's fraction
      {std::regex("^pss-?78$", std::regex::icase), "psu"},
      {std::regex("^decimal[ _](?=deg)", std::regex::icase), ""},
      {std::regex(
           R"((?:\bdeg(?:ree)?s?\.?|°|º)[ _]?([CFKEN]|celsius|centigrade|fahrenheit|kelvin|east|north|true)\b)",
           std::regex::icase),
       "degree_$1"}};
  if (text.empty() || text.size() > letters_max) return own(nullptr);
  for (const auto& [pattern, replacement] : to_its_grammar)
    text = std::regex_replace(text, pattern, replacement);
  return own(ut_parse(system.get(), text.c_str(), UT_UTF8));
}

// UDUNITS would multiply by the 3 of "mm 3h-1". Any other number between units is in doubt, and spoils them.
std::string with_periods_bracketed(std::string text) {
  static const std::pair<std::regex, const char*> spellings[] = {
      {std::regex(R"( (\d+)[ -]?(min|h|hr|hours?|d|days?)(\^|\*\*)?-1)"), "/($1 $2)"},
      {std::regex(R"(/ *(\d+)[ -]?(min|h|hr|hours?|d|days?)$)"), "/($1 $2)"},
      {std::regex(R"([\s.(]\d+ ?(min|h|hr|hours?|d|days?)(\^|\*\*)?-1)"), "?"},
      {std::regex(R"(([A-Za-z\d])( +| *(\*|·) *)\d)"), "$1?"}};
  if (text.size() > letters_max) return text;
  for (const auto& [pattern, replacement] : spellings) text = std::regex_replace(text, pattern, replacement);
  return text;
}

bool is_identity(const Unit& from, const Unit& to) {
  const Converter converter(from && to ? ut_get_converter(from.get(), to.get()) : nullptr, cv_free);
  const auto keeps = [&](double x) { return std::abs(cv_convert_double(converter.get(), x) - x) < 1e-12; };
  return converter && keeps(0) && keeps(1);
}

// Of a fraction such as "kg/kg", what it is a fraction of. UDUNITS cancels that.
Unit numerator_of(const std::string& text, const Unit& unit) {
  // Any number in front, such as "1e-6", and then a name with its power.
  static const std::regex first_factor(R"(^(?:[ (.*^+-]|·|\d(?:[eE](?=[-+\d]))?)*)"
                                       R"((.*?(?:(?: *(?:\*\*|\^) *)?\d|(?=[ /.*^)-]|·|⁻|$))))");
  std::smatch match;
  Unit first = parse(std::regex_search(text, match, first_factor) ? match.str(1) : "");
  const bool is_named = first && ut_is_dimensionless(unit.get()) && !ut_is_dimensionless(first.get());
  return is_named ? std::move(first) : own(nullptr);
}

bool mean_the_same(const std::string& one, const std::string& other) {
  const std::lock_guard lock(udunits_mutex);
  const Unit first = parse(one), second = parse(other);
  // CF has given a practical salinity both "1e-3" and "1", for the same numbers.
  const auto is_salinity = [](const Unit& unit, const std::string& number) {
    return is_identity(unit, parse("psu")) && (number == "1" || number == "1e-3" || number == "0.001");
  };
  if (!is_identity(first, second)) return is_salinity(first, other) || is_salinity(second, one);
  const Unit of_first = numerator_of(one, first), of_second = numerator_of(other, second);
  const auto is_volume_for_mass = [](const std::string& text, const Unit& of_other) {
    return (text == "ppmv" || text == "ppbv") && of_other &&
           ut_are_convertible(of_other.get(), parse("g").get());
  };
  if (is_volume_for_mass(one, of_second) || is_volume_for_mass(other, of_first)) return false;
  return !of_first || !of_second || ut_are_convertible(of_first.get(), of_second.get());
}

// In full, though it may lack its day, or its month too. Empty if it is no date.
std::string epoch_in(const std::string& text) {
  for (const char* rest : {"", "-01", "-01-01"})
    if (const auto date = field::parse_date(text + rest)) return to_string(*date);
  return {};
}

}  // namespace

bool are_same_units(const std::string& one, const std::string& other) {
  const std::string first = boost::trim_copy(one), second = boost::trim_copy(other);
  if (first == second) return true;
  constexpr std::string_view since = " since ";
  const std::size_t a = first.find(since), b = second.find(since);
  if (a == std::string::npos || b == std::string::npos) return mean_the_same(first, second);
  const std::string epoch = epoch_in(first.substr(a + since.size()));  // xarray respells it
  return !epoch.empty() && epoch == epoch_in(second.substr(b + since.size())) &&
         mean_the_same(first.substr(0, a), second.substr(0, b));
}

bool are_units_of_axis(const std::string& given, const std::string& axis) {
  return are_same_units(given, axis) || conversion(given, axis) == 1;
}

bool are_convertible(const std::string& one, const std::string& other) {
  const std::lock_guard lock(udunits_mutex);
  const Unit first = parse(boost::trim_copy(one)), second = parse(boost::trim_copy(other));
  return first && second && ut_is_dimensionless(own(ut_divide(first.get(), second.get())).get());
}

std::optional<double> ratio_of_units(const std::string& from, const std::string& to) {
  const std::lock_guard lock(udunits_mutex);
  const Unit first = parse(with_periods_bracketed(boost::trim_copy(from))), second = parse(to);
  if (!first || !second) return std::nullopt;
  const Converter converter(
      ut_get_converter(own(ut_divide(first.get(), second.get())).get(), parse("1").get()), cv_free);
  return converter ? std::optional(cv_convert_double(converter.get(), 1)) : std::nullopt;
}

}  // namespace tidewright::job
