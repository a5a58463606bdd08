#include "job/unit_spellings.hpp"

#include <fmt/format.h>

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
      {"kilogram", {"kg", 0}}, {"kilograms", {"kg", 0}}, {"g", {"kg", -3}},    {"gram", {"kg", -3}},
      {"grams", {"kg", -3}},   {"kelvin", {"K", 0}},     {"mole", {"mol", 0}}, {"becquerel", {"Bq", 0}},
      {"joule", {"J", 0}},     {"watt", {"W", 0}}};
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

}  // namespace

std::optional<double> ratio_of_units(const std::string& from, const std::string& to) {
  if (const std::optional<double> ratio = dataset::cf::conversion(from, to)) return ratio;
  const std::optional<Product> one = product_in(from), other = product_in(to);
  if (!one || !other || one->others != other->others) return std::nullopt;
  const std::optional<double> ratio = dataset::cf::conversion(one->known, other->known);
  return ratio ? std::optional(*ratio * std::pow(10, one->decades - other->decades)) : std::nullopt;
}

}  // namespace tidewright::job
