#include "job/flux/meaning.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <cmath>
#include <regex>

#include "dataset/cf/producers.hpp"
#include "dataset/cf/prose.hpp"
#include "job/flux/wording.hpp"
#include "job/molar_mass.hpp"

namespace tidewright::job::flux {
namespace {

using namespace dataset::cf;

constexpr double carbon_g_per_mol = 12.011, day_s = 86'400;
constexpr std::pair<std::string_view, double> gases[] = {{"CO2", 44.01}, {"CH4", 16.04}, {"CO", 28.01},
                                                         {"N2O", 44.01}, {"SO2", 64.07}, {"NH3", 17.03},
                                                         {"NO2", 46.01}};

bool is_near(double value, double other, double share) { return std::abs(value - other) <= share * other; }

// What the header says on one question.
template <class T>
class Question {
 public:
  struct Claim {
    T value;
    std::string source;
  };

  // A declaration settles the question. A statement in free text cannot, but may contradict a key.
  void declare(T value, std::string source) { is_declared_ = true, state(value, std::move(source)); }
  void state(T value, std::string source) { claims_.push_back({value, std::move(source)}); }
  // Words that may point away from the `usual` answer. They count only if nothing is declared.
  void suspect(std::string source) { suspicion_ = suspicion_.empty() ? std::move(source) : suspicion_; }

  // A claim against the key, unless another is for it: a file at odds with itself leaves the choice to the
  // key.
  const Claim* against(T key) const {
    return claims_.empty() || std::ranges::count(claims_, key, &Claim::value) > 0 ? nullptr : claims_.data();
  }
  // Why there is no answer without a key. Empty if there is one.
  std::string doubt(T usual) const {
    for (const Claim& claim : claims_) {
      if (claim.value != claims_[0].value)
        return fmt::format("{}, but also {}", claims_[0].source, claim.source);
    }
    if (is_declared_) return {};
    return !claims_.empty() && claims_[0].value != usual ? claims_[0].source : suspicion_;
  }
  Claim answer(T usual) const { return claims_.empty() ? Claim{usual, "default"} : claims_[0]; }

 private:
  std::vector<Claim> claims_;
  std::string suspicion_;
  bool is_declared_ = false;
};

// The evidence that it was GRIB or is ECMWF's, which counts most fluxes downward and says so nowhere.
std::string trace_of_grib(const Variable& variable) {
  const dataset::Array& array = variable.array();
  for (const Recognised& one : producers_of(variable.container(), array))
    if (one->name == "ECMWF") return one.mark;
  for (const auto& [attribute, value] : array.attributes)
    if (boost::istarts_with(attribute, "grib") || is_any_of(attribute, {"param", "table"}))
      return "the attribute " + attribute;
  if (has_any_of(history_of(variable), {"grib", ".grb"})) return "its history";
  static const std::regex of_ifs("[af]co2(nee|gpp|rec)|co2(of|nbf|apf)|ch4f", std::regex::icase);
  const bool has_eccodes_words = boost::contains(array.text("units"), "**") &&
                                 has_any_of(array.text("long_name"), {"carbon dioxide", "methane"});
  return has_eccodes_words || std::regex_match(array.name.substr(0, 20), of_ifs) ? "its name" : "";
}

// The element whose mass the words say plainly is counted, as in "expressed as carbon", "kg N" or "CO2-C".
std::optional<Basis> basis_stated_in(const Remark& remark) {
  static const std::regex stated(
      R"((?:^ (?=\w{1,8} $)| (?:as|[kmgtp]?g|[kmg]?t|(?:kilo)?grams?|tonnes?|mass|units?)(?: of)? | [kmgtp]?g|)"
      R"( (?:co2?|ch4|n2o|nh3|no[x2]|so2)[ -]))"
      R"((c|n|carbon|nitrogen|sulfur|sulphur) (?!(?:di|mon|tetra|per|hexa|tri)?(?:oxide|chloride|fluoride|sulf|sulph)))"
      R"(| as (s) |so2-(s) )");  // an s after a mass is a second
  std::smatch found;
  if (!std::regex_search(remark.words, found, stated)) return std::nullopt;
  return found.str(1).starts_with('c') ? Basis::carbon : Basis::element;
}

// Whether they speak of carbon itself, and not of a compound or an aerosol.
bool names_carbon(const Remark& remark) {
  std::string words = remark.words;
  for (const char* other :
       {"carbon di", "carbon monoxide", "carbon tetra", "carbon tracker", "carbon project", "black carbon"})
    boost::erase_all(words, other);
  if (!remark.is_own) boost::erase_all(words, "organic carbon");
  return has_any_of(words, {" carbon ", " c flux", " c emission", " 44 12 "});
}

class Reader {
 public:
  Reader(const Variable& variable, const Section& keys)
      : variable_(variable), array_(variable.array()), keys_(keys) {}

  Reading read(bool has_time_bounds) const {
    Reading reading;
    Meaning& meaning = reading.meaning;
    const Units::Size size = read_size(meaning);
    check_kind_of_total(size, has_time_bounds);
    heed_sums_and_means(meaning);
    const auto [way, of_sign] = read_sign();
    const auto [basis, of_basis] = read_basis(size);
    reading.of_mass = fmt::format(R"({} "{}")", key_units_ ? "the key units =" : "its units",
                                  key_units_ ? keys_.text("units", "") : units_in_file(array_));
    if (basis == Basis::carbon) reading.of_mass += fmt::format(", as carbon by {}", of_basis);
    if (size.are_moles || basis == Basis::carbon) {
      const double grams = read_molar_mass(size, basis);
      meaning.kg *= grams / (size.are_moles ? 1000 : carbon_g_per_mol);
      const auto is_that = [&](const auto& gas) {
        return gas.first.starts_with('C') && is_near(grams, gas.second, 0.01);
      };
      if (basis != Basis::carbon || is_near(grams, carbon_g_per_mol, 0.01) ||
          std::ranges::any_of(gases, is_that))
        meaning.molar_mass = grams;
      reading.of_mass += fmt::format(", and molar_mass = {}", grams);
    } else if (keys_.has("molar_mass")) {
      refuse("molar_mass",
             fmt::format(R"(is a mass already ("{}"); remove it{})", units().text,
                         of_basis == "default" ? fmt::format(R"(, or if that is the mass of carbon, add )"
                                                             R"(units = "{}")",
                                                             units().of("C"))
                                               : ""));
    }
    if (way == Said::down) meaning.kg = -meaning.kg;
    reading.of_sign = of_sign;
    return reading;
  }

 private:
  [[noreturn]] void refuse(const char* key, const std::string& why) const {
    keys_.refuse(key, fmt::format(R"({}: "{}" {})", variable_.path(), array_.name, why));
  }
  [[noreturn]] void refuse_contradiction(const char* key, const std::string& source) const {
    refuse(key,
           fmt::format("has {}, which this key contradicts; remove the key, or if the file is wrong, correct "
                       "its attribute",
                       source));
  }
  const Units& units() const { return key_units_ ? *key_units_ : own_units_; }

  // The key may give units that the file lacks or misspells, and may add a time to an amount.
  Units::Size read_size(Meaning& meaning) const {
    if (!units().size)
      refuse("units",
             fmt::format(R"({}; give a mass or moles for each area or cell, as in units = )"
                         R"("kg m-2 s-1", "umol m-2 s-1", "g C m-2 month-1" or "t year-1")",
                         units().text.empty()
                             ? "has no units"
                             : fmt::format(R"(is in "{:.200}", which is no known flux)", units().given)));
    const Units::Size size = *units().size;
    meaning = {size.factor, size.is_per_square_metre, size.per};
    if (!key_units_ || !own_units_.size) return size;
    const Units::Size own = *own_units_.size;
    const bool adds_a_time = own.per == Per::record && size.per != Per::record;
    if (own.are_moles != size.are_moles || own.is_per_square_metre != size.is_per_square_metre ||
        (own.per != size.per && !adds_a_time) ||
        (!is_near(own.factor, size.factor, 1e-6) && !(adds_a_time && size.per == Per::second)))
      refuse_contradiction("units", fmt::format(R"(units = "{:.200}")", units_in_file(array_)));
    if (adds_a_time)
      meaning.record_s =
          size.per == Per::second ? own.factor / size.factor : (size.per == Per::month ? 30.4 : 365) * day_s;
    return size;
  }

  // Each value must be a rate, or the amount of its own record.
  void check_kind_of_total(Units::Size size, bool has_time_bounds) const {
    static const std::regex statistic(R"(: *(max|min|standard_dev|variance|range|mode|median))",
                                      std::regex::icase);
    const std::string methods = array_.text("cell_methods").substr(0, 1000);
    if (std::regex_search(methods, statistic) ||
        has_any_of(array_.text("standard_name"), {" standard_error"}))
      refuse("variable",
             "is a statistic of a flux, by its cell_methods or standard_name; name the flux itself");
    const bool was_cumulated = has_any_of(history_of(variable_), {"cumsum"});
    if (size.per != Per::record) {
      if (was_cumulated && !key_units_)
        refuse("units",
               fmt::format(R"(has a cumulative sum in its history, so it may be a running total; if it is, )"
                           R"(take the differences first. Once each value is a rate, add units = "{}")",
                           units().given));
      return;
    }
    std::string doubt = was_cumulated ? "a cumulative sum in its history" : "";
    for (const Remark& remark : remarks_) {
      // Bounds say over what each was accumulated, and those that overlap are refused.
      if (remark.has({" cumul", " cum ", "running", "since the start", "since start", "since the begin",
                      "since begin", "so far", "to date"}) ||
          (!has_time_bounds && remark.has({"accum", "integrated"})))
        doubt = doubt.empty() ? remark.quoted() : doubt;
    }
    if (!doubt.empty())
      refuse(
          "units",
          fmt::format(R"(has {}, so it may be a running total; if it is, take the differences first. Once )"
                      R"(each value is its own period's amount, add that period, as in units = "{} 3h-1")",
                      doubt, units().given));
  }

  // Tools keep the units when they sum rates or average amounts over time, and neither then has those units.
  void heed_sums_and_means(Meaning& meaning) const {
    static const std::string over_time = R"(\b(\w*time\w*|t|date|day|month|year): *(\w+: *)*)",
                             of_cdo = R"(\b(y?(hour|day|mon|seas)|dhour|year|yearmon|tim|timsel|(yd)?run))";
    // A climatology's "mean over years" leaves each record's period as it was.
    static const std::regex summed(over_time + "sum", std::regex::icase),
        averaged(over_time + "mean(?! +over +years)", std::regex::icase), summed_by_cdo(of_cdo + R"(sum\b)"),
        averaged_by_cdo(of_cdo + R"((mean|avg)\b)");
    const std::string methods = array_.text("cell_methods").substr(0, 1000),
                      history = history_of(variable_).substr(0, 1 << 16);
    if (meaning.per == Per::record || meaning.record_s) {
      const bool by_methods = std::regex_search(methods, averaged);
      if (!by_methods && !std::regex_search(history, averaged_by_cdo)) return;
      if (!meaning.record_s)
        refuse("units",
               fmt::format(R"(is an amount, but by its {} a mean over time; add the period that each )"
                           R"(amount had before that, as in units = "{} day-1")",
                           by_methods ? "cell_methods" : "history", units().given));
      // That period need not be a record's.
      if (is_near(*meaning.record_s, units().seconds(), 1e-6)) meaning.record_s.reset();
      return;
    }
    if (std::regex_search(methods, summed)) {
      // After a later mean, a record's period no longer shows what was summed. Only "within days" or the key
      // can then vouch for the units. cell_methods lists the newest step last, and CDO's history first.
      static const std::regex last_sum(".*" + over_time + "sum( +within +days)?", std::regex::icase);
      std::smatch sum, cdo_mean, cdo_sum;
      std::regex_search(methods, sum, last_sum);
      const bool by_methods = std::regex_search(sum.suffix().str(), averaged),
                 by_history = std::regex_search(history, cdo_mean, averaged_by_cdo) &&
                              (!std::regex_search(history, cdo_sum, summed_by_cdo) ||
                               cdo_mean.position() < cdo_sum.position()),
                 is_daily = boost::iends_with(sum.str(), "days") && is_near(units().seconds(), day_s, 1e-6);
      if (!(key_units_ ? by_methods || by_history : by_methods && is_daily))
        meaning.summed_s = units().seconds();
      if (units().seconds() == 1)
        refuse(
            "units",
            fmt::format(R"(is in "{}", but its cell_methods say that it was summed over time; give it the )"
                        "mean instead, or correct that attribute",
                        units().text));
    }
    if (!key_units_ && std::regex_search(history, summed_by_cdo))
      refuse("units",
             fmt::format(R"(is a rate, but by its history it was summed over time; give it the mean )"
                         R"(instead, or if its units are true of the sum, add units = "{}")",
                         units().given));
  }

  Question<Basis> hear_basis() const {
    Question<Basis> question;
    if (own_units_.basis)
      question.declare(*own_units_.basis, fmt::format(R"(units = "{:.200}")", units_in_file(array_)));
    const bool is_soot = is_of_soot(remarks_),
               is_named_as_a_gas = has_any_of(array_.text("standard_name"),
                                              {"expressed_as", "mass_content_of", "mass_flux_of"});
    for (const Remark& remark : remarks_) {
      if (is_any_of(remark.attribute, {"units"}) && remark.is_own) continue;
      const std::optional<Basis> stated = basis_stated_in(remark);
      const bool is_carbon =
          stated == Basis::carbon || ((remark.is_own || !is_a_source_) && names_carbon(remark));
      const bool declares = remark.is_own && is_any_of(remark.attribute, {"standard_name", "expressed_as"});
      // The mass of soot is its carbon. Only its own words can take back a declaration.
      if (is_carbon && (declares ? remark.has({"aerosol", "black carbon", "elemental carbon"}) : is_soot))
        continue;
      if (declares) {
        if (stated || is_carbon)
          question.declare(stated.value_or(Basis::carbon), remark.quoted());
        else if (remark.attribute == "expressed_as" ||
                 remark.has({"expressed as", "mass content of", "mass flux of"}))
          question.declare(Basis::gas, remark.quoted());
      } else if (stated && remark.is_own && !own_units_.basis && !remark.is_one_word()) {
        question.state(*stated, remark.quoted());
      } else if (is_carbon && is_named_as_a_gas && !own_units_.basis && remark.is_own &&
                 remark.attribute == "long_name") {
        question.state(Basis::carbon, remark.quoted());  // a mere suspicion would yield to the standard name
      } else if (stated || is_carbon || (remark.is_own && remark.has({"equivalent", " gwp "}))) {
        question.suspect(remark.quoted());
      }
    }
    return question;
  }

  Question<Basis>::Claim read_basis(Units::Size size) const {
    const Question<Basis> question = hear_basis();
    Question<Basis>::Claim basis = question.answer(Basis::gas);
    const std::string doubt = question.doubt(Basis::gas);
    if (key_units_ && key_units_->basis) {
      if (const auto* other = question.against(*key_units_->basis))
        refuse_contradiction("units", other->source);
      basis = {*key_units_->basis, "the key units"};
    } else if (size.are_moles) {
      // The key molar_mass is for each mole of whatever is counted, so this only words its advice.
      if (!doubt.empty() || basis.value == Basis::element) basis.value = Basis::gas;
    } else if (!doubt.empty() && basis.value != Basis::element) {
      std::string advice;
      if (!question.against(Basis::carbon))
        advice =
            fmt::format(R"(; if it is that of carbon, add units = "{}" and a molar_mass)", units().of("C"));
      if (!question.against(Basis::gas))
        advice += fmt::format(R"(; if it is the gas's own, add units = "{}")", units().of("gas"));
      refuse("units", fmt::format("has {}, which leaves in doubt whose mass it counts{}", doubt, advice));
    }
    if (basis.value == Basis::element && !size.are_moles)
      refuse("units",
             fmt::format("is no known flux, since by {} it counts only one element of the gas; multiply it "
                         "to the gas's own mass, and correct that",
                         basis.source));
    return basis;
  }

  double read_molar_mass(Units::Size size, Basis basis) const {
    constexpr const char* for_carbon =
        "the gas's g for each mole of carbon, which is its molar mass over its carbon atoms: molar_mass = "
        "44.01 for "
        "CO2, 16.04 for CH4, or 23.035 for ethanol";
    if (!keys_.has("molar_mass"))
      refuse("molar_mass", basis == Basis::carbon
                               ? fmt::format("counts carbon, and particles carry the gas; add {}", for_carbon)
                               : "counts moles, and particles carry kg; add the g for each mole that it "
                                 "counts, such as molar_mass = "
                                 "44.01 for CO2");
    const double grams = molar_mass_in(keys_);
    if (basis == Basis::carbon && grams < 0.99 * carbon_g_per_mol)
      refuse("molar_mass", fmt::format("counts carbon, which alone weighs 12.011; give {}", for_carbon));
    // A job may carry only the gas's carbon.
    if (basis != Basis::gas || !size.are_moles || is_near(grams, carbon_g_per_mol, 0.01)) return grams;
    for (const auto& [name, own] : gases)
      if (units().substance == name && !is_near(grams, own, 0.02))
        refuse("molar_mass", fmt::format("counts moles of {}; give molar_mass = {}", name, own));
    for (const char* attribute : {"molecular_weight", "molar_mass"})
      for (const double own : array_.numbers(attribute))
        if (own >= 1 && !is_near(grams, own, 0.02))
          refuse("molar_mass", fmt::format("has {0} = {1:.6g}; give molar_mass = {1:.6g}", attribute, own));
    return grams;
  }

  Question<Said> hear_sign() const {
    Question<Said> question;
    const std::string grib = trace_of_grib(variable_);
    for (const Remark& remark : remarks_) {
      const Said said = sign_of(remark);
      const bool is_name = remark.is_own && remark.attribute == "standard_name";
      if (remark.is_own && remark.attribute == "positive" && remark.has({" up ", " down "}) &&
          said != Said::unknown)
        question.declare(said, remark.quoted());
      else if (is_name && remark.has({" minus "}))
        question.suspect(remark.quoted());
      else if (is_name && remark.has({"downward"}))
        question.declare(Said::down, remark.quoted());
      else if (is_name && (remark.has({"emission"}) || (remark.has({"upward"}) && grib.empty())))
        question.declare(Said::up, remark.quoted());  // ecCodes calls some downward fluxes upward
      else if (said == Said::up || said == Said::down)
        question.state(said, remark.quoted());
      else if (remark.is_own  ? said == Said::unknown || names_a_sink(remark)
               : is_a_source_ ? said == Said::unknown && may_define_a_sign(remark)
                              : said == Said::unknown || (names_a_sink(remark) && !names_a_source(remark)))
        question.suspect(remark.quoted());
    }
    if (const Remark* label = label_in_doubt(remarks_); label && !question.against(Said::down))
      question.suspect(label->quoted());
    // Tools keep the attributes of what they negate.
    if (has_any_of(history_of(variable_), {"mulc,-1"}) && question.against(Said::up))
      question.state(Said::up, "a history in which it was negated");
    const auto is_of_fires = [](const Remark& remark) { return remark.is_own && remark.has({"fire"}); };
    if (!grib.empty() && std::ranges::none_of(remarks_, is_of_fires))
      question.suspect(
          fmt::format("a sign of ECMWF's or GRIB's fluxes, which mostly count downward ({})", grib));
    return question;
  }

  Question<Said>::Claim read_sign() const {
    const Question<Said> question = hear_sign();
    if (keys_.has("positive")) {
      const std::string word = keys_.text("positive", "\"up\"");
      if (word != "up" && word != "down") keys_.refuse("positive", R"(must be "up" or "down")");
      const Said way = word == "up" ? Said::up : Said::down;
      if (const auto* other = question.against(way)) refuse_contradiction("positive", other->source);
      return {way, "the key positive"};
    }
    const std::string doubt = question.doubt(Said::up);
    if (doubt.empty()) return question.answer(Said::up);
    const bool may_be_up = !question.against(Said::up), may_be_down = !question.against(Said::down);
    refuse("positive",
           fmt::format("has {}, which leaves its sign in doubt; add {}{}{}", doubt,
                       may_be_up ? R"(positive = "up" if values above 0 enter the air)" : "",
                       may_be_up && may_be_down ? ", or " : "",
                       may_be_down ? R"(positive = "down" if values above 0 leave the air)" : ""));
  }

  const Variable& variable_;
  const dataset::Array& array_;
  const Section& keys_;
  const std::vector<Remark> remarks_ = remarks_on(variable_);
  const bool is_a_source_ = std::ranges::any_of(
      remarks_, [](const Remark& remark) { return remark.is_own && names_a_source(remark); });
  const Units own_units_{units_in_file(array_)};
  const std::optional<Units> key_units_ =
      keys_.has("units") ? std::optional(Units(keys_.text("units", "\"kg m-2 s-1\""))) : std::nullopt;
};

}  // namespace

Reading meaning_of(const Variable& variable, bool has_time_bounds, const Section& keys) {
  return Reader(variable, keys).read(has_time_bounds);
}

}  // namespace tidewright::job::flux
