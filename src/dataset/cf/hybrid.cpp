#include "dataset/cf/hybrid.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <boost/algorithm/string.hpp>
#include <cmath>
#include <set>
#include <sstream>

#include "dataset/cf/units.hpp"
#include "field/description.hpp"

namespace tidewright::dataset::cf {
namespace {

using Values = std::vector<double>;
using Terms = std::map<std::string, std::string>;  // the arrays' names, by CF's name for the term

constexpr double standard_ground = field::Vertical::standard_surface_pressure;

// Why one way of finding the coefficients does not work.
struct Doubt {
  std::string why;
};

bool is_monotonic(const Values& values) {
  return std::ranges::adjacent_find(values, std::greater_equal()) == values.end() ||
         std::ranges::adjacent_find(values, std::less_equal()) == values.end();
}

// The end of the column at which a table begins, or from which levels are numbered.
enum class End { top, ground };

End opposite(End end) { return end == End::top ? End::ground : End::top; }
const char* word_for(End end) { return end == End::top ? "top" : "ground"; }

End start_of(const Hybrid& table) {
  const bool falls =
      std::pair(table.b.front(), table.ap.front()) > std::pair(table.b.back(), table.ap.back());
  return falls ? End::ground : End::top;
}

// What in a file says at which end level 1 is.
struct Sign {
  End first;
  std::string what;
};

// GRIB does not say which way levels are numbered, but each centre keeps to its own.
std::optional<End> first_level_at(const std::string& centre) {
  if (has_any_of(centre, {"ecmf", "european centre for medium", "edzw", "lfpw"})) return End::top;
  if (has_any_of(centre, {"kwbc", "for environmental prediction", "rjtd"})) return End::ground;
  return std::nullopt;
}

Terms terms_of(const Array& array) {
  Terms terms;
  std::istringstream words(boost::replace_all_copy(array.text("formula_terms"), ":", " "));
  for (std::string term, name; words >> term >> name;) terms[boost::to_lower_copy(term)] = name;
  for (const std::string term : {"A", "B", "P0", "PS"})  // as NCAR wrote them before CF
    if (array.has(term + "_var")) terms.emplace(boost::to_lower_copy(term), array.text(term + "_var"));
  return terms;
}

class Finder {
 public:
  Finder(const Variable& variable, const Values& labels)
      : variable_(variable),
        container_(variable.container()),
        level_(*variable.coordinate(z)),
        labels_(labels),
        to_pascals_(conversion(variable.units_of(level_), "Pa")) {}

  Hybrid find() {
    const Terms terms = declared_terms();
    Hybrid hybrid = coefficients(terms);
    if (terms.contains("ps")) hybrid.surface_pressure = terms.at("ps");
    check(hybrid);
    return hybrid;
  }

 private:
  Terms declared_terms() const {
    Terms terms = terms_of(level_);
    const Array* bounds = container_.find(level_.text("bounds"));
    if (!terms.empty() || !bounds) return terms;
    // The bounds' own terms give the half levels. The full levels usually lie beside them.
    terms = terms_of(*bounds);
    for (auto& [term, name] : terms)
      for (const std::string suffix : {"_bnds", "_bounds"})
        if (name.ends_with(suffix) && container_.find(name.substr(0, name.size() - suffix.size())))
          name.resize(name.size() - suffix.size());
    return terms;
  }

  Hybrid coefficients(const Terms& terms) const {
    const HalfLevels& table = variable_.request().half_levels;
    if (!terms.empty() && !terms.contains("ps") && !terms.contains("ap") && !terms.contains("p0"))
      throw Doubt{"its formula has no surface pressure, and levels of other kinds are not supported"};
    if (!table.b.empty()) return between({table.ap, table.b});
    if (!terms.empty()) return by_terms(terms);
    if (const Values pv = grib_pv(); !pv.empty()) return by_grib(pv);
    if (level_.text("standard_name") == "air_pressure" && !variable_.request().levels_are_hybrid)
      throw Doubt{
          "it also says that it is air_pressure; if the levels are hybrid, set [field] levels = \"hybrid\""};
    using Names = std::pair<const char*, const char*>;
    for (const auto& [a, b] : {Names{"hyam", "hybm"}, {"ap", "b"}, {"a", "b"}, {"akm", "bkm"}})
      if (container_.find(a) && container_.find(b)) return at_levels({pressures_in(a), values_in(b)}, a, b);
    for (const auto& [a, b] : {Names{"pk", "bk"}, {"ak", "bk"}, {"hyai", "hybi"}, {"vct_a", "vct_b"}}) {
      if (!container_.find(a) || !container_.find(b)) continue;
      return between({pressures_in(a), values_in(b)}, container_.find(b));
    }
    throw Doubt{"the file lacks their coefficients"};
  }

  Hybrid by_terms(const Terms& terms) const {
    const auto name_of = [&](const std::string& term) {
      if (!terms.contains(term)) throw Doubt{fmt::format("its formula lacks the term {}", term)};
      return terms.at(term);
    };
    if (terms.contains("sigma")) {
      const double top = terms.contains("ptop") ? pressure_in(name_of("ptop")) : 0;
      const Values sigmas = values_in(name_of("sigma"));
      Hybrid hybrid{.b = at_levels({sigmas, sigmas}, name_of("sigma"), name_of("sigma")).b};
      for (const double sigma : hybrid.b) hybrid.ap.push_back(top * (1 - sigma));
      return hybrid;
    }
    const std::string a = name_of(terms.contains("ap") ? "ap" : "a"), b = name_of("b");
    Values ap;
    if (terms.contains("ap")) {
      const Array* ground = terms.contains("ps") ? container_.find(terms.at("ps")) : nullptr;
      const std::optional<double> own = unit_of(array_named(a));
      ap = scaled(values_in(a), own.value_or(ground ? unit_of(*ground).value_or(1) : 1));
      if (!own && std::ranges::max(ap) > 0 && std::ranges::max(ap) < 1000)
        throw Doubt{fmt::format("\"{}\" should be a pressure, but has no such units", a)};
    } else {
      ap = terms.contains("p0") ? scaled(values_in(a), pressure_in(name_of("p0"))) : pressures_in(a);
    }
    return at_levels({ap, values_in(b)}, a, b);
  }

  Hybrid by_grib(const Values& pv) const {
    const std::string kind = variable_.array().text("GRIB_typeOfLevel");
    if (pv.size() % 2 != 0 || !(kind.empty() || kind == "hybrid" || kind == "hybridPressure"))
      throw Doubt{fmt::format("{} levels are not supported", kind)};
    if (!are_numbers_up_to(pv.size() / 2 - 1)) throw Doubt{"its pv does not reach all of them"};
    return between(table_of(pv));
  }

  Values grib_pv() const { return (level_.has("GRIB_pv") ? level_ : variable_.array()).numbers("GRIB_pv"); }

  static Hybrid table_of(const Values& pv) {
    const auto middle = pv.begin() + std::ssize(pv) / 2;
    return {Values(pv.begin(), middle), Values(middle, pv.end())};
  }

  std::string of_file(const std::string& attribute) const {
    const auto found = container_.attributes().find(attribute);
    return found == container_.attributes().end() ? variable_.array().text(attribute) : found->second.text;
  }

  std::optional<End> first_level_by_positive() const {
    if (has_any_of(level_.text("positive"), {"up"})) return End::ground;
    return has_any_of(level_.text("positive"), {"down"}) ? std::optional(End::top) : std::nullopt;
  }

  std::optional<Sign> sign_of_centre() const {
    for (const char* attribute : {"GRIB_centre", "centre", "institution"})
      if (const auto end = first_level_at(of_file(attribute)))
        return Sign{*end, fmt::format("the attribute {} (\"{}\")", attribute, of_file(attribute))};
    return std::nullopt;
  }

  // The values, if they can be those of b. A job may bring a table because the file's is of no use.
  Values shares_in(const std::string& name) const {
    const Values values = readable_values_in(name);
    const bool are_shares = std::ranges::all_of(values, [](double b) { return b > -0.01 && b < 1.01; });
    return are_shares && std::ranges::is_sorted(values) != std::ranges::is_sorted(values, std::greater())
               ? values
               : Values();
  }

  Values readable_values_in(const std::string& name) const {
    try {
      return values_in(name);
    } catch (const Error& error) {
      if (error.kind == Error::Kind::unavailable) throw;
      return {};
    } catch (const Doubt&) {
      return {};
    }
  }

  std::vector<std::string> names_of_b() const {
    std::vector<std::string> names;
    for (const auto& [term, name] : declared_terms())
      if (term == "b" || term == "sigma") names.push_back(name);
    names.insert(names.end(), {"hybm", "b", "bkm", "bk", "hybi", "vct_b", "sigma"});
    return names;
  }

  // A coefficient that lies along the levels stays with its level, however they are turned or numbered.
  std::optional<Sign> sign_along_levels() const {
    for (const std::string& name : names_of_b()) {
      const Array* array = container_.find(name);
      if (!array || !spans(*array, variable_.dimension(z))) continue;
      if (const Values b = shares_in(name); b.size() == labels_.size())
        return Sign{(b.front() < b.back()) == (labels_.front() < labels_.back()) ? End::top : End::ground,
                    fmt::format("\"{}\"", name)};
    }
    return std::nullopt;
  }

  // A table begins at level 1, unless it has been turned while the levels kept their numbers. A doubt must
  // count against the table that is used, which begins at `used`.
  Sign sign_of(const Array& table, End start, End used) const {
    if (has_falling_numbers(table))
      return {opposite(start), fmt::format("the numbering of \"{}\"", table.dimensions.back().name)};
    std::istringstream history(is_any_of(table.name, {"hybm", "hybi"}) ? of_file("history") : "");
    bool is_turned = false;
    for (std::string command; std::getline(history, command);) {
      boost::replace_all(command, "invertlev -invertlev ", " ");  // these undo each other
      std::istringstream words(command);
      int count = 0;
      for (std::string word; words >> word;) count += is_any_of(word, {"invertlev", "-invertlev"}) ? 1 : 0;
      // They may have turned one input each, or the same one again.
      if (count > 1) return {opposite(used), "`cdo invertlev`, which one command of the history repeats,"};
      is_turned ^= count == 1;
    }
    if (is_turned) return {opposite(start), "`cdo invertlev` in the history"};
    return {start, fmt::format("the order of \"{}\"", table.name)};
  }

  std::optional<Sign> sign_of_the_files_table() const {
    if (const Values pv = grib_pv(); pv.size() >= 4 && are_numbers_up_to(pv.size() / 2 - 1))
      return Sign{start_of(table_of(pv)), "the order of its pv"};
    for (const std::string& name : names_of_b()) {
      const Array* array = container_.find(name);
      if (!array || spans(*array, variable_.dimension(z))) continue;
      if (const Values b = shares_in(name); are_numbers_up_to(b.size()))
        return sign_of(*array, start_of({b, b}), End::top);
    }
    return std::nullopt;
  }

  // Whether level 1 is at the last row of the table, which is the job's, pv, or that of `source`. Only the
  // file's own numbers can show that. Its attributes are too often false, and can only lead to a refusal.
  bool is_numbered_backward(const Hybrid& table, const Array* source) const {
    const End start = start_of(table), other = opposite(start);
    const std::optional<End> positive = first_level_by_positive();
    const std::optional<Sign> centre = sign_of_centre();
    const bool centre_agrees = centre && centre->first == start;
    if (const std::optional<Sign> own = sign_along_levels()) {
      if (own->first == start) return false;
      // Iris takes its sigma and level_pressure from pv, which may have been turned.
      if (centre ? centre_agrees : positive == start || container_.find("level_pressure")) refuse(*own);
      return true;
    }
    const std::optional<Sign> rows = source ? sign_of(*source, start, start) : sign_of_the_files_table();
    if (rows && rows->first == other && !centre_agrees) {
      if (source && has_falling_numbers(*source) && labels_.front() > labels_.back() && positive != start)
        return true;
      refuse(*rows, source ? "" : how_to_drop_tables());
    }
    // Iris calls all hybrid levels "up". CDO and cfgrib call them all "down", so there it says nothing.
    if (positive == other && !(other == End::top && (centre_agrees || !of_file("GRIB_centre").empty())))
      refuse({other, "their `positive`"});
    // A file may be numbered unlike its centre's, if it says so itself.
    if (centre && !centre_agrees && !(start == End::top ? rows.has_value() : positive == start))
      refuse(*centre);
    return false;
  }

  // The job's table is held against each of the file's in turn, so all must go.
  std::string how_to_drop_tables() const {
    std::set<std::string> names;
    for (const std::string& name : names_of_b())
      if (container_.find(name) && are_numbers_up_to(shares_in(name).size())) names.insert(name);
    if (names.empty() || variable_.request().half_levels.b.empty()) return "";
    return fmt::format(", along with the file's own table, as `ncks -C -x -v {}` does",
                       fmt::join(names, ","));
  }

  [[noreturn]] void refuse(const Sign& sign, const std::string& more_to_remove = "") const {
    const End start = opposite(sign.first);
    const bool is_the_jobs = !variable_.request().half_levels.b.empty();
    const auto positive = [](End end) { return end == End::top ? "down" : "up"; };
    const std::string remedy =
        is_the_jobs
            ? "number them from the top instead, and do the same; or if the file has its coefficients from "
              "the ground, leave out half_levels, and make them positive \"up\""
            : fmt::format(
                  "reverse the coefficients, as a second `cdo invertlev` does, then make the levels positive "
                  "\"{}\", and remove any `invertlev` from the history",
                  positive(sign.first));
    throw variable_
        .refuse(fmt::format(
            "\"{}\" numbers model levels, and {} at the {}, but by {} level 1 is at the {}. If it is at the "
            "{}, make them positive \"{}\", and remove what says otherwise{}. If it is at the {}, {}. GRIB "
            "must "
            "become NetCDF if its attributes are to be changed",
            level_.name, is_the_jobs ? "[field] half_levels begins" : "their coefficients begin",
            word_for(start), sign.what, word_for(sign.first), word_for(start), positive(start),
            more_to_remove, word_for(sign.first), remedy))
        .value();
  }

  bool has_falling_numbers(const Array& table) const {
    const Array* rows = table.dimensions.empty() ? nullptr : container_.find(table.dimensions.back().name);
    if (!rows || rows->type == Type::other || unit_of(*rows)) return false;
    const Values numbers = readable_values_in(rows->name);
    return numbers.size() > 1 && std::ranges::adjacent_find(
                                     numbers, [](double a, double b) { return b != a - 1; }) == numbers.end();
  }

  const Array& array_named(const std::string& name) const {
    const Array* array = container_.find(name);
    if (!array || array->type == Type::other || !array->refusal.empty())
      throw Doubt{fmt::format("the file lacks \"{}\"", name)};
    if (spans(*array, variable_.dimension(x)) || spans(*array, variable_.dimension(y)))
      throw Doubt{fmt::format("\"{}\" varies from place to place", name)};
    return *array;
  }

  // Tools that join files may repeat an array for each time or member.
  Values values_in(const std::string& name) const {
    const Array& array = array_named(name);
    Result<Values> values = variable_.values_of(array);
    if (!values) throw values.error();
    std::size_t size = values->size();
    for (const Dimension& dimension : array.dimensions) {
      if (dimension.length == 0) throw Doubt{fmt::format("\"{}\" is empty", name)};
      if (!is_repetition(dimension)) break;
      size /= dimension.length;
    }
    if (!std::equal(values->begin() + size, values->end(), values->begin()))
      throw Doubt{fmt::format("\"{}\" varies in time", name)};
    values->resize(size);
    return std::move(*values);
  }

  bool is_repetition(const Dimension& dimension) const {
    return std::ranges::any_of(std::array{time, member}, [&](Role role) {
      return variable_.dimension(role) && variable_.dimension(role)->name == dimension.name;
    });
  }

  static Values scaled(Values values, double factor) {
    for (double& value : values) value *= factor;
    return values;
  }

  std::optional<double> unit_of(const Array& array) const {
    return conversion(variable_.units_of(array), "Pa");
  }

  double pressure_in(const std::string& name) const {
    const Values values = values_in(name);
    const std::optional<double> unit = unit_of(array_named(name));
    if (values.size() != 1) throw Doubt{fmt::format("\"{}\" is not a single number", name)};
    if (unit || values[0] == 0 || values[0] > 50'000) return values[0] * unit.value_or(1);
    throw Doubt{fmt::format("\"{}\" has no units of pressure; give them under [field.units]", name)};
  }

  // With no term to go by, the units say whether it is a pressure or a share of p0.
  Values pressures_in(const std::string& name) const {
    if (const std::optional<double> unit = unit_of(array_named(name))) return scaled(values_in(name), *unit);
    for (const char* reference : {"P0", "p0"})
      if (container_.find(reference) && std::ranges::max(values_in(name)) <= 1)
        return scaled(values_in(name), pressure_in(reference));
    throw Doubt{fmt::format(
        "\"{}\" has no units of pressure, and there is no p0; give them under [field.units]", name)};
  }

  bool are_numbers_up_to(std::size_t last) const {
    return !to_pascals_ &&
           std::ranges::all_of(labels_, [&](double n) { return n >= 1 && n <= last && n == std::floor(n); });
  }

  // The place of each level among all of the model's.
  std::vector<std::size_t> by_number(std::size_t all, bool is_backward) const {
    std::vector<std::size_t> places;
    for (const double label : labels_) {
      const auto number = static_cast<std::size_t>(label);
      places.push_back(is_backward ? all - number : number - 1);
    }
    return places;
  }

  Hybrid at_levels(const Hybrid& table, const std::string& a, const std::string& b) const {
    return {at_levels(table.ap, a, table, b), at_levels(table.b, b, table, b)};
  }

  // From an array of full levels: the variable's own, their bounds, or all of the model's.
  Values at_levels(const Values& values, const std::string& name, const Hybrid& table,
                   const std::string& b) const {
    const Array& array = array_named(name);
    const std::size_t count = labels_.size();
    Values chosen;
    if (spans(array, variable_.dimension(z)) && values.size() == count) return values;
    if (spans(array, variable_.dimension(z)) && values.size() == 2 * count) {
      const bool pairs = array.dimensions.back().name != variable_.dimension(z)->name;
      for (std::size_t k = 0; k < count; ++k)
        chosen.push_back(pairs ? (values[2 * k] + values[2 * k + 1]) / 2
                               : (values[k] + values[count + k]) / 2);
    } else if (are_numbers_up_to(values.size())) {
      for (const std::size_t k : by_number(values.size(), is_numbered_backward(table, &array_named(b))))
        chosen.push_back(values[k]);
    } else if (values.size() == count && to_pascals_) {  // check() holds them to the labels
      return values;
    } else {
      throw Doubt{
          fmt::format("\"{}\" has {} values, which do not fit its {} levels", name, values.size(), count)};
    }
    return chosen;
  }

  // A level is the mean of the half levels on either side.
  Hybrid between(const Hybrid& halves, const Array* source = nullptr) const {
    const std::size_t count = halves.b.size();
    if (halves.ap.size() != count || count < 2) throw Doubt{"the half levels' coefficients differ in number"};
    Hybrid means;
    for (const std::size_t k : are_numbers_up_to(count - 1)
                                   ? by_number(count - 1, is_numbered_backward(halves, source))
                                   : layers_among(halves.pressures(), source)) {
      means.ap.push_back((halves.ap[k] + halves.ap[k + 1]) / 2);
      means.b.push_back((halves.b[k] + halves.b[k + 1]) / 2);
    }
    return means;
  }

  std::vector<std::size_t> layers_among(const Values& halves, const Array* source) const {
    std::vector<std::size_t> layers;
    const std::size_t count = labels_.size();
    // Labels that are nominal pressures, or shares of one, tell which way up the levels are.
    const bool are_nominal =
        to_pascals_ || std::ranges::any_of(labels_, [](double n) { return n != std::floor(n); });
    if (are_nominal && halves.size() == count + 1) {
      // GEOS-Chem's shares of a pressure say "up" too, though they fall that way.
      if (!to_pascals_ && first_level_by_positive() == End::ground && std::ranges::max(labels_) > 1.01)
        throw Doubt{"they are positive up, so their labels may be heights or pressures; number them from 1"};
      const bool opposed = (std::abs(labels_[0]) < std::abs(labels_.back())) != (halves[0] < halves.back());
      for (std::size_t k = 0; k < count; ++k) layers.push_back(opposed ? count - 1 - k : k);
      return layers;
    }
    const Array* edges = source ? container_.find(source->dimensions.back().name) : nullptr;
    const Values around =
        edges && to_pascals_ && unit_of(*edges) == to_pascals_ ? values_in(edges->name) : Values();
    for (const double label : labels_)
      for (std::size_t k = 0; k + 1 < around.size() && around.size() == halves.size(); ++k)
        if ((around[k] - label) * (around[k + 1] - label) < 0) layers.push_back(k);
    if (layers.size() == count) return layers;
    throw Doubt{fmt::format("its {} levels cannot be placed among the {} half levels; number them from 1",
                            count, halves.size())};
  }

  void check(const Hybrid& hybrid) const {
    const Values pressures = hybrid.pressures();
    const auto [top, bottom] = std::ranges::minmax(pressures);
    const auto [b_min, b_max] = std::ranges::minmax(hybrid.b);
    if (!is_monotonic(pressures) || !(top >= 0) || !(bottom < 1.01 * standard_ground) || b_min < -0.01 ||
        b_max > 1.01) {
      throw Doubt{fmt::format(
          "the coefficients make no sense: over {} Pa they give levels from {:.6g} to {:.6g} Pa{}",
          standard_ground, top, bottom, is_monotonic(pressures) ? "" : ", out of order")};
    }
    // A nominal pressure is only roughly ours, and high up some models define it otherwise.
    for (std::size_t k = 0; to_pascals_ && k < labels_.size(); ++k) {
      const double nominal = std::abs(labels_[k]) * *to_pascals_;
      if (std::abs(nominal - pressures[k]) <= 0.1 * nominal + 1500) continue;
      throw Doubt{
          fmt::format("the coefficients put the level labelled {} at {:.6g} Pa", labels_[k], pressures[k])};
    }
  }

  const Variable& variable_;
  const Container& container_;
  const Array& level_;
  const Values& labels_;
  const std::optional<double> to_pascals_;  // if the labels look like pressures
};

}  // namespace

std::vector<double> Hybrid::pressures() const {
  Values pressures;
  for (std::size_t k = 0; k < b.size(); ++k) pressures.push_back(ap[k] + b[k] * standard_ground);
  return pressures;
}

Result<Hybrid> find_hybrid(const Variable& variable, const std::vector<double>& labels,
                           const std::string& hint) {
  try {
    return Finder(variable, labels).find();
  } catch (const Error& error) {
    return tl::unexpected(error);
  } catch (const Doubt& doubt) {
    return variable.refuse(fmt::format(
        "\"{}\" may hold hybrid, sigma or model levels ({}), but {}; name a table of their half levels in "
        "[field] "
        "half_levels, or if they are plain pressures or heights, set [field] levels = \"as labelled\"",
        variable.coordinate(z)->name, hint, doubt.why));
  }
}

bool is_logarithm_of_pressure(const Array& array) {
  const std::string words = array.name + " " + array.text("long_name");
  return has_any_of(array.name, {"lnsp", "lnps"}) ||
         (has_any_of(words, {"logarithm", "log surface", "log of"}) && has_any_of(words, {"pressure"}));
}

std::string find_surface_pressure(const Container& container) {
  std::string logarithm;
  for (const Array& array : container.arrays()) {
    const std::string meaning = array.text("standard_name");
    // Some tools give the pressure at sea level that standard name too.
    const bool is_plain =
        is_any_of(array.name, {"sp", "ps", "aps", "psfc", "surface_pressure", "surface_air_pressure"}) ||
        (meaning == "surface_air_pressure" &&
         !has_any_of(array.name + array.text("long_name"), {"msl", "slp", "sea"}));
    if (array.dimensions.size() < 2) continue;
    if (is_any_of(array.name, {"lnsp", "lnps", "logarithm_of_surface_pressure"}))
      logarithm = array.name;
    else if (is_plain)
      return array.name;
  }
  return logarithm;
}

}  // namespace tidewright::dataset::cf
