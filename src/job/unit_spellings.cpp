#include "job/unit_spellings.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <cmath>
#include <map>
#include <regex>

#include "dataset/cf/units.hpp"

namespace tidewright::job {
namespace {

constexpr std::size_t letters_max = 100;

// "gram / meter ** 3" is "1 meter-3", times kg, times 10 to the -3.
struct Product {
  std::string known = "1";            // to dataset::cf::conversion()
  std::map<std::string, int> others;  // with their powers
  int decades = 0;
};

std::optional<Product> product_in(const std::string& text) {
  static const std::regex factor(R"( *(?:1 *(?=/))?([/*.]?) *([A-Za-z_]+)(?:(?: *(?:\*\*|\^) *)?(-?\d))? *)");
  static const std::map<std::string, std::pair<std::string, int>> symbols = {
      {"kilogram", {"kg", 0}}, {"kilograms", {"kg", 0}},   {"g", {"kg", -3}},     {"gram", {"kg", -3}},
      {"grams", {"kg", -3}},   {"kelvin", {"K", 0}},       {"mole", {"mol", 0}},  {"becquerel", {"Bq", 0}},
      {"joule", {"J", 0}},     {"watt", {"W", 0}},         {"mg", {"kg", -6}},    {"milligram", {"kg", -6}},
      {"ug", {"kg", -9}},      {"microgram", {"kg", -9}},  {"ng", {"kg", -12}},   {"nanogram", {"kg", -12}},
      {"mmol", {"mol", -3}},   {"millimole", {"mol", -3}}, {"umol", {"mol", -6}}, {"micromole", {"mol", -6}},
      {"l", {"L", 0}},         {"liter", {"L", 0}},        {"litre", {"L", 0}}};
  if (text.empty() || text.size() > letters_max) return std::nullopt;
  Product product;
  std::smatch found;
  for (auto at = text.begin(); at != text.end(); at = found[0].second) {
    if (!std::regex_search(at, text.end(), found, factor, std::regex_constants::match_continuous))
      return std::nullopt;
    const std::string name = found[2];
    const int power = (found[3].matched ? std::stoi(found[3]) : 1) * (found[1] == "/" ? -1 : 1);
    if (const auto symbol = symbols.find(name); symbol != symbols.end()) {
      product.others[symbol->second.first] += power;
      product.decades += symbol->second.second * power;
    } else if (dataset::cf::is_known_unit(name)) {
      product.known += fmt::format(" {}{}", name, power);
    } else {
      product.others[name] += power;
    }
  }
  return product;
}

// In ASCII, with one name for each scale of temperature and the like.
std::string respelt(std::string text) {
  const auto any_case = [](const std::string& pattern) { return std::regex(pattern, std::regex::icase); };
  const auto scale = [&](std::string_view letter, std::string_view names) {
    return any_case(fmt::format(R"((\bdeg(ree)?s?|°|º)[ _.]*({0}|{1})\b|\b({1})\b|^{0}$)", letter, names));
  };
  static const std::pair<std::regex, const char*> spellings[] = {
      {std::regex("\u00b5|\u03bc"), "u"},
      {std::regex("⁻"), "-"},
      {std::regex("¹"), "1"},
      {std::regex("²"), "2"},
      {std::regex("³"), "3"},
      {std::regex("·"), " "},
      {std::regex("℃"), "degC"},
      {scale("C", "cel[sc]ius|centigrade"), "degC"},
      {scale("F", "fahrenheit"), "degF"},
      {scale("K", "kelvins?"), "K"},
      {any_case(R"(\bmicrons?\b)"), "um"},
      {any_case(R"(%|\b(per ?cent|percentage|pct)\b)"), "percent"},
      {any_case("^(psu|pss(-?78)?|practical[ _]salinity[ _]units?)$"), "1e-3"}};  // as CF has it
  if (text.size() > letters_max) return text;
  for (const auto& [spelling, usual] : spellings) text = std::regex_replace(text, spelling, usual);
  return text;
}

// Empty if it names none.
std::string temperature_scale_in(const std::string& units) {
  static const std::regex scale(R"(\b(degC|degF|K)\b)");
  const std::string text = respelt(units);
  std::smatch found;
  return text.size() <= letters_max && std::regex_search(text, found, scale) ? found.str() : "";
}

// 1 toward the east or the north, -1 toward the west or the south, and 0 if it does not say.
int sense_of(const std::string& given) {
  // Words and marks that say no more. Any other, as in "degrees (west negative)", may change the sense.
  static const std::regex idle(
      R"(decimal|arc|longitude|latitude|of[ _]+(greenwich|(the[ _]+)?equator)|[.,()[\]\s])",
      std::regex::icase);
  static const std::regex forward("(deg(ree)?s?|°)[ _]*(e|east|n|north)", std::regex::icase),
      backward("(deg(ree)?s?|°)[ _]*(w|west|south)|(deg(ree)?s?[ _]+|degrees|° *)s", std::regex::icase);
  if (given.size() > letters_max) return 0;
  const std::string units = boost::trim_copy_if(std::regex_replace(given, idle, " "), boost::is_any_of(" _"));
  if (std::regex_match(units, backward) || units == "degreeS" || units == "degS") return -1;
  return std::regex_match(units, forward) ? 1 : 0;
}

}  // namespace

bool are_other_degrees(const std::string& given, const std::string& needed) {
  // In a rate or a gradient, a kelvin is a degree Celsius.
  static const std::regex per(R"((degC|K)( */ *| +per +| +(?=[A-Za-z]+(\^|\*\*)?-\d))[A-Za-z].*)");
  const auto as_rate = [](const std::string& units) {
    const std::string text = respelt(units);
    return text.size() <= letters_max && std::regex_match(text, per)
               ? boost::replace_first_copy(text, "degC", "K")
               : "";
  };
  if (const std::string one = as_rate(given), other = as_rate(needed); !one.empty() && !other.empty())
    return ratio_of_units(one, other).value_or(1) != 1;
  const std::string theirs = temperature_scale_in(given), ours = temperature_scale_in(needed);
  if (!theirs.empty() && !ours.empty() && theirs != ours) return true;
  if (sense_of(given) != 0 && (sense_of(given) < 0) != (sense_of(needed) < 0)) return true;
  return ratio_of_units(given, needed).value_or(1) != 1;
}

std::optional<double> ratio_of_units(const std::string& from, const std::string& to) {
  if (const std::optional<double> ratio = dataset::cf::conversion(from, to)) return ratio;
  const std::string source = respelt(from), target = respelt(to);
  if (const std::optional<double> ratio = dataset::cf::conversion(source, target)) return ratio;
  const std::optional<Product> one = product_in(source), other = product_in(target);
  if (!one || !other || one->others != other->others) return std::nullopt;
  const std::optional<double> ratio = dataset::cf::conversion(one->known, other->known);
  return ratio ? std::optional(*ratio * std::pow(10, one->decades - other->decades)) : std::nullopt;
}

}  // namespace tidewright::job
