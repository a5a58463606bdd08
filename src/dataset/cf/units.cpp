#include "dataset/cf/units.hpp"

#include <boost/algorithm/string/case_conv.hpp>
#include <map>
#include <shared_mutex>

#include "dataset/cf/udunits.hpp"

namespace tidewright::dataset::cf {
namespace {

class System {
 public:
  System() {
    ut_set_error_message_handler(ut_ignore);
    const std::tuple<const char*, const char*, double> prefixes[] = {
        {"kilo", "k", 1e3},   {"hecto", "h", 1e2},  {"deci", "d", 1e-1}, {"centi", "c", 1e-2},
        {"milli", "m", 1e-3}, {"micro", "u", 1e-6}, {"nano", "n", 1e-9}};
    for (const auto& [name, symbol, factor] : prefixes) {
      ut_add_name_prefix(system_.get(), name, factor);
      ut_add_symbol_prefix(system_.get(), symbol, factor);
    }
    define(own(ut_new_base_unit(system_.get())), {"m", "meter", "meters", "metre", "metres", "gpm"});
    define(own(ut_new_base_unit(system_.get())), {"s", "sec", "secs", "second", "seconds"});
    define(own(ut_new_base_unit(system_.get())), {"Pa", "pa", "pascal", "pascals"});
    define(parse("60 s"), {"min", "mins", "minute", "minutes"});
    define(parse("3600 s"), {"h", "hr", "hrs", "hour", "hours"});
    define(parse("86400 s"), {"d", "day", "days"});
    define(parse("100000 Pa"), {"bar", "bars"});
    define(parse("100 Pa"), {"mb"});
    define(parse("0.3048 m"), {"ft", "foot", "feet"});
    define(parse("1852 m/h"), {"kt", "kts", "knot", "knots"});
  }

  Unit parse(const std::string& text) const {
    if (text == "ms-1" || text == "ms^-1" || text == "ms**-1")
      return parse("m/s");  // nobody means "per millisecond"
    Unit unit = own(ut_parse(system_.get(), text.c_str(), UT_ASCII));
    return unit ? std::move(unit)
                : own(ut_parse(system_.get(), boost::to_lower_copy(text).c_str(), UT_ASCII));
  }

 private:
  static void define(const Unit& unit, std::initializer_list<const char*> spellings) {
    for (const char* spelling : spellings) {
      ut_map_name_to_unit(spelling, UT_ASCII, unit.get());
      ut_map_symbol_to_unit(spelling, UT_ASCII, unit.get());
    }
  }

  UnitSystem system_{ut_new_system(), ut_free_system};
};

std::optional<double> work_out(const std::string& from, const std::string& to, const char* per) {
  static const System system;
  const Unit source = system.parse(from), target = system.parse(to);
  if (!source || !target) return std::nullopt;
  // The library would also convert a unit to its reciprocal, so ask for the ratio instead.
  const Unit ratio =
      own(ut_divide(own(ut_multiply(source.get(), system.parse(per).get())).get(), target.get()));
  const Converter converter(ut_get_converter(ratio.get(), system.parse("1").get()), cv_free);
  if (!converter) return std::nullopt;
  return cv_convert_double(converter.get(), 1);
}

// Thousands of files ask the same few questions, on hundreds of threads.
std::optional<double> convert(const std::string& from, const std::string& to, const char* per) {
  constexpr std::size_t known_max = 1000, text_bytes_max = 100;
  static std::map<std::tuple<std::string, std::string, std::string>, std::optional<double>, std::less<>>
      known;
  static std::shared_mutex mutex;
  if (from.size() > text_bytes_max || to.size() > text_bytes_max) return std::nullopt;
  const std::tuple<std::string_view, std::string_view, std::string_view> question{from, to, per};
  {
    const std::shared_lock lock(mutex);
    if (const auto found = known.find(question); found != known.end()) return found->second;
  }
  const std::scoped_lock lock(mutex, udunits_mutex);
  if (known.size() == known_max) known.clear();
  return known[{from, to, per}] = work_out(from, to, per);
}

}  // namespace

std::optional<double> conversion(const std::string& from, const std::string& to) {
  return from == to ? 1 : convert(from, to, "1");
}

bool is_known_unit(const std::string& units) { return convert(units, units, "1").has_value(); }

std::optional<double> conversion_to_rate(const std::string& from, const std::string& to) {
  return convert(from, to, "s");
}

}  // namespace tidewright::dataset::cf
