#include "dataset/cf/hybrid.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <cmath>
#include <sstream>

#include "dataset/cf/producers.hpp"
#include "dataset/cf/units.hpp"
#include "dataset/cf/verdict.hpp"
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

using End = Producer::End;  // of the column: where a table begins, or where level 1 is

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

// The usual names of a and b: of full levels, and of half levels.
using Names = std::pair<const char*, const char*>;
constexpr Names full_names[] = {{"hyam", "hybm"}, {"ap", "b"}, {"a", "b"}, {"akm", "bkm"}};
constexpr Names half_names[] = {{"pk", "bk"}, {"ak", "bk"}, {"hyai", "hybi"}, {"vct_a", "vct_b"}};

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
    hybrid.unproven = unproven_;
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
    if (!table.b.empty()) {
      check_count_of_levels(table.b.size() - 1);
      return between({table.ap, table.b});
    }
    if (!terms.empty()) return by_terms(terms);
    if (const Values pv = grib_pv(); !pv.empty()) return by_grib(pv);
    if (level_.text("standard_name") == "air_pressure" && !variable_.request().levels_are_hybrid)
      throw Doubt{
          "it also says that it is air_pressure; if the levels are hybrid, set [field] levels = \"hybrid\""};
    for (const auto& [a, b] : full_names)
      if (container_.find(a) && container_.find(b)) return at_levels({pressures_in(a), values_in(b)}, a, b);
    for (const auto& [a, b] : half_names) {
      if (!container_.find(a) || !container_.find(b)) continue;
      return between({pressures_in(a), values_in(b)}, container_.find(b));
    }
    if (const std::optional<Hybrid> halves = halves_in_attributes()) {
      const Array* edges = container_.find(level_.text("edges"));
      return between(*halves, edges && edges->dimensions.size() == 1 ? edges : nullptr);
    }
    throw Doubt{"the file lacks their coefficients"};
  }

  // As GFS writes them. They have no units, so they serve only where check() can hold them to the labels.
  std::optional<Hybrid> halves_in_attributes() const {
    const auto& all = container_.attributes();
    if (!to_pascals_ || !all.contains("ak") || !all.contains("bk")) return std::nullopt;
    const Hybrid halves{all.at("ak").numbers, all.at("bk").numbers};
    return halves.ap.size() == halves.b.size() ? std::optional(halves) : std::nullopt;
  }

  // GRIB's count of coefficients outlasts the coefficients themselves.
  void check_count_of_levels(std::size_t in_table) const {
    std::vector<std::pair<std::string, double>> counts = {
        {"pv", static_cast<double>(grib_pv().size()) / 2 - 1}};
    for (const char* name : {"GRIB_NV", "NV"})
      for (const double count : variable_.array().numbers(name)) counts.emplace_back(name, count / 2 - 1);
    for (const auto& [a, b] : half_names)
      if (const Values shares = shares_in(b);
          !shares.empty() && std::ranges::min(shares) == 0 && std::ranges::max(shares) == 1)
        counts.emplace_back(b, shares.size() - 1);
    for (const auto& [name, count] : counts)
      if (count == std::floor(count) && count >= std::ranges::max(labels_) && are_numbers_up_to(in_table) &&
          count != static_cast<double>(in_table))
        throw variable_
            .refuse(fmt::format(
                "its {0} shows that its model has {1} levels, but [field] half_levels is a table of {2}; "
                "name the table of {1} levels",
                name, count, in_table))
            .value();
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
    for (const auto& table : {std::span(full_names), std::span(half_names)})
      for (const Names& pair : table) names.emplace_back(pair.second);
    names.emplace_back("sigma");  // as Iris calls it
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

  // Where each of the file's tables begins, and why any of them may no longer begin at level 1.
  void add_signs_of_tables(Verdict<End>& verdict, std::string& doubt) const {
    if (const Values pv = grib_pv(); pv.size() >= 4 && are_numbers_up_to(pv.size() / 2 - 1))
      verdict.hear_hint(start_of(table_of(pv)), "the order of its pv");
    for (const std::string& name : names_of_b()) {
      const Array* array = container_.find(name);
      if (!array || spans(*array, variable_.dimension(z))) continue;
      const Values b = shares_in(name);
      if (!are_numbers_up_to(b.size())) continue;
      verdict.hear_hint(start_of({b, b}), fmt::format("the order of \"{}\"", name));
      if (has_falling_numbers(*array))
        doubt = fmt::format("the numbers of \"{}\" fall", array->dimensions.back().name);
    }
  }

  // Evidence is the job's key, a coefficient along the levels, or a known producer. Attributes and the order
  // of a table are too often false, so they can only contradict it. `start` is where the table in use begins.
  End find_level_one(End start) const {
    const auto decide = [&](const Sign& sign) {
      variable_.decide({"level 1", fmt::format("at the {}", word_for(sign.first)), sign.what});
      return sign.first;
    };
    if (const std::optional<End> key = level_one_of_the_job()) return decide({*key, "[field] level_one"});
    Verdict<End> verdict;
    const std::optional<Sign> own = sign_along_levels();
    if (own) verdict.hear_evidence(own->first, own->what);
    for (const Recognised& one : producers_of(container_, variable_.array()))
      if (one->level_one != End::unknown) verdict.hear_evidence(one->level_one, one.evidence);
    std::string doubt;
    add_signs_of_tables(verdict, doubt);
    if (!own) {
      verdict.hear_hint(start, "the order of the table");
      // CDO and cfgrib call all hybrid levels "down", so that says nothing.
      if (has_any_of(level_.text("positive"), {"up"})) verdict.hear_hint(End::ground, "their `positive`");
    }
    if (const auto history = container_.attributes().find("history");
        history != container_.attributes().end() && boost::contains(history->second.text, "invertlev"))
      doubt = "the history has `cdo invertlev`, which turns the table and not the numbers";
    if (const auto conflict = verdict.conflict())
      doubt = fmt::format("level 1 is at the {} by {}, but at the {} by {}", word_for(conflict->first.value),
                          conflict->first.source, word_for(conflict->other.value), conflict->other.source);
    const auto ask = [&](const std::string& why) {
      return fmt::format(R"("{}" numbers model levels, and {}; if level 1 is the highest, set [field] )"
                         R"(level_one = "top"; if it is the lowest, set [field] level_one = "ground")",
                         level_.name, why);
    };
    if (!doubt.empty()) throw variable_.refuse(ask(doubt)).value();
    if (const auto answer = verdict.answer()) return decide({answer->value, answer->source});
    unproven_ = ask("neither a coefficient along them nor a known producer says from which end");
    return start;
  }

  std::optional<End> level_one_of_the_job() const {
    const std::string& key = variable_.request().level_one;
    return key.empty() ? std::nullopt : std::optional(key == "top" ? End::top : End::ground);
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

  // The place of each level among all of the model's, in that table.
  std::vector<std::size_t> by_number(std::size_t all, const Hybrid& table) const {
    const bool is_backward = find_level_one(start_of(table)) != start_of(table);
    std::vector<std::size_t> places;
    for (const double label : labels_) {
      const auto number = static_cast<std::size_t>(label);
      places.push_back(is_backward ? all - number : number - 1);
    }
    return places;
  }

  Hybrid at_levels(const Hybrid& table, const std::string& a, const std::string& b) const {
    return {at_levels(table.ap, a, table), at_levels(table.b, b, table)};
  }

  // From an array of full levels: the variable's own, their bounds, or all of the model's.
  Values at_levels(const Values& values, const std::string& name, const Hybrid& table) const {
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
      for (const std::size_t k : by_number(values.size(), table)) chosen.push_back(values[k]);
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
    for (const std::size_t k : are_numbers_up_to(count - 1) ? by_number(count - 1, halves)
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
    const Array* edges = source ? container_.find(source->dimensions.back().name) : nullptr;
    const Values around =
        edges && to_pascals_ && unit_of(*edges) == to_pascals_ ? values_in(edges->name) : Values();
    // As many layers as levels may still be others, if the two were cut apart.
    const bool are_others = source && around.size() == halves.size() &&
                            (std::ranges::min(labels_) < std::ranges::min(around) ||
                             std::ranges::max(labels_) > std::ranges::max(around));
    if (are_others)
      throw variable_
          .refuse(fmt::format(
              R"(its levels along "{}" are not all between the half levels along "{}"; cut both at the same )"
              "place, with one more half level at the end",
              level_.name, source->dimensions.back().name))
          .value();
    if (are_nominal && halves.size() == count + 1) {
      // GEOS-Chem's shares of a pressure say "up" too, though they fall that way.
      if (!to_pascals_ && has_any_of(level_.text("positive"), {"up"}) && std::ranges::max(labels_) > 1.01)
        throw Doubt{"they are positive up, so their labels may be heights or pressures; number them from 1"};
      const bool opposed = (std::abs(labels_[0]) < std::abs(labels_.back())) != (halves[0] < halves.back());
      for (std::size_t k = 0; k < count; ++k) layers.push_back(opposed ? count - 1 - k : k);
      return layers;
    }
    for (const double label : labels_)
      for (std::size_t k = 0; k + 1 < around.size() && around.size() == halves.size(); ++k)
        if ((around[k] - label) * (around[k + 1] - label) < 0) layers.push_back(k);
    if (layers.size() == count) return layers;
    throw Doubt{fmt::format("its {} levels cannot be placed among the {} half levels; number them from 1",
                            count, halves.size())};
  }

  // After CDO's selection, coefficients along numbered levels are sound only if those are the first ones.
  void check_rows_follow_numbers() const {
    const Terms terms = declared_terms();
    const Array* b = terms.contains("b") ? container_.find(terms.at("b")) : nullptr;
    if (!b || !spans(*b, variable_.dimension(z)) || !variable_.request().half_levels.b.empty() ||
        (labels_.front() == 1 && labels_.back() == static_cast<double>(labels_.size())))
      return;
    throw variable_
        .refuse(fmt::format(
            R"(CDO has selected among "{}", and keeps the first rows of "{}", which are those of other )"
            "levels; use the file with all levels, or cut it with `ncks -d` or xarray",
            level_.name, b->name))
        .value();
  }

  // CMIP labels a level ap / p0 + b. CDO selects among the labels, and keeps the first rows of the
  // coefficients, so in its files they may be a single level apart.
  void check_rows_follow_labels(const Hybrid& hybrid) const {
    const auto [least, most] = std::ranges::minmax(labels_);
    const bool are_shares = !to_pascals_ && least >= 0 && most <= 1.01;
    const bool is_of_cdo =
        std::ranges::any_of(producers_of(container_, variable_.array()),
                            [](const Recognised& one) { return one->misplaces_coefficients; });
    const bool was_cut = is_of_cdo && has_selected_levels(container_);
    if (was_cut && are_numbers_up_to(SIZE_MAX)) check_rows_follow_numbers();
    if (!are_shares && !(is_of_cdo && to_pascals_)) return;
    const Values pressures = hybrid.pressures();
    std::size_t misfits = 0, last = 0;
    bool is_far = false;
    for (std::size_t k = 0; k < labels_.size(); ++k) {
      const double share = std::abs(labels_[k]) * (are_shares ? 1 : to_pascals_.value_or(1) / 1e5);
      const double off =
          std::min({std::abs(share - hybrid.b[k]), std::abs(share - hybrid.b[k] - hybrid.ap[k] / 1e5),
                    std::abs(share - pressures[k] / standard_ground), std::abs(share - pressures[k] / 1e5)});
      const double layer = std::abs(pressures[k] - pressures[k == 0 ? 1 : k - 1]) / standard_ground;
      if (off > 0.6 * layer) ++misfits, last = k;
      is_far |= off > std::max(0.6 * layer, 0.1 * share + 0.015);
    }
    if (!is_far && !(was_cut && misfits > 0) && !(is_of_cdo && 2 * misfits >= labels_.size())) return;
    throw variable_
        .refuse(fmt::format(
            R"(the coefficients put the level labelled {:.6g} along "{}" at {:.6g} Pa, so they are those of )"
            "other levels, as after `cdo sellevidx` or `sellevel`; use the file with all levels, or cut it "
            "with `ncks -d` or xarray",
            labels_[last], level_.name, pressures[last]))
        .value();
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
    const bool rises = (labels_.front() < labels_.back()) == (pressures.front() < pressures.back());
    if (const std::optional<End> key = level_one_of_the_job();
        key && are_numbers_up_to(SIZE_MAX) && rises != (key == End::top))
      throw variable_
          .refuse(fmt::format("the coefficients along \"{}\" put level 1 at the other end; leave out [field] "
                              "level_one, or if they are wrong, name a table in [field] half_levels",
                              level_.name))
          .value();
    check_rows_follow_labels(hybrid);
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
  mutable std::string unproven_;
};

}  // namespace

std::vector<double> Hybrid::pressures() const {
  Values pressures;
  for (std::size_t k = 0; k < b.size(); ++k) pressures.push_back(ap[k] + b[k] * standard_ground);
  return pressures;
}

Result<Hybrid> find_hybrid(const Variable& variable, const std::vector<double>& labels,
                           const std::string& evidence) {
  try {
    return Finder(variable, labels).find();
  } catch (const Error& error) {
    return tl::unexpected(error);
  } catch (const Doubt& doubt) {
    return variable.refuse(fmt::format(
        "\"{}\" may hold hybrid, sigma or model levels, by {}, but {}. If they are hybrid, name a table of "
        "their half levels, as in [field] half_levels = \"l137.csv\". If z is to be their labels, as for "
        "plain "
        "pressures or heights, set [field] levels = \"as labelled\"",
        variable.coordinate(z)->name, evidence, doubt.why));
  }
}

bool names_a_coefficient(const std::string& name) {
  const std::string stem = name.substr(0, name.find('_'));  // as of "a_bnds"
  const auto has_it = [&](const Names& names) {
    return is_any_of(name, {names.first, names.second}) || is_any_of(stem, {names.first, names.second});
  };
  return std::ranges::any_of(full_names, has_it) || std::ranges::any_of(half_names, has_it);
}

}  // namespace tidewright::dataset::cf
