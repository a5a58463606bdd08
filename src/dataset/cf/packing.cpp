#include "dataset/cf/packing.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <charconv>
#include <cmath>
#include <limits>

#include "dataset/numbers.hpp"

namespace tidewright::dataset::cf {
namespace {

constexpr double infinity = std::numeric_limits<double>::infinity();

bool is_signed(Type type) {
  return with_type(type, []<class Raw>(Raw) { return std::is_signed_v<Raw>; });
}

auto not_numbers(const std::string& name, const char* wanted) {
  return bad_input(fmt::format("its {} is not {}; correct it, as `ncatted` can", name, wanted));
}

// Some writers give numbers as text, such as "-99.f".
Result<Attribute> numbers_in(const Array& array, const std::string& name) {
  Attribute attribute = array.has(name) ? array.attributes.at(name) : Attribute{};
  if (attribute.text.empty()) return attribute;
  std::vector<std::string> words;
  boost::split(words, attribute.text, boost::is_any_of(", "), boost::token_compress_on);
  attribute.type = attribute.text.find('.') == std::string::npos ? array.type : Type::f64;
  for (const std::string& word : words) {
    const char* last = word.data() + word.size();
    const auto [end, error] =
        std::from_chars(word.data() + word.starts_with('+'), last, attribute.numbers.emplace_back());
    if (error != std::errc() || (end != last && std::string_view(end) != "f"))
      return not_numbers(name, "a number");
  }
  return attribute;
}

// CF's, and other spellings if they give a number that can be nothing else.
std::vector<std::string> names_of_marks(const Array& array) {
  std::vector<std::string> names = {"_FillValue", "missing_value", stored_fill};
  for (const auto& [name, attribute] : array.attributes) {
    if (attribute.numbers.size() != 1 || std::ranges::count(names, name) > 0) continue;
    // A tool that packs values declares its own code, and keeps what was said of the unpacked ones.
    if (!is_real(array.type) && attribute.type != array.type && array.has("_FillValue") &&
        (array.has("scale_factor") || array.has("add_offset")))
      continue;
    const double number = attribute.numbers[0];
    if (std::isnan(number) || (number > -99 && !looks_like_a_mark(number))) continue;
    const std::string letters = boost::erase_all_copy(boost::to_lower_copy(name), "_");
    for (const char* known : {"fillvalue", "missingvalue", "missing", "nodata", "nodatavalue", "badvalue"})
      if (letters == known) names.push_back(name);
  }
  return names;
}

}  // namespace

Result<Packing> Packing::of(const Array& array, double factor) {
  if (array.type == Type::other)
    return bad_input(
        "it does not hold numbers that we read, which are integers and floats of 32 or 64 bits; convert it, "
        "or name another variable");
  Packing packing;
  TW_TRY(packing.read_sign(array));
  TW_TRY(packing.read_scale(array));
  TW_TRY(packing.read_missing(array));
  TW_TRY(packing.read_range(array));
  packing.scale_ *= factor;
  packing.offset_ *= factor;
  return packing;
}

Result<> Packing::read_sign(const Array& array) {
  type_ = array.type;
  if (is_real(type_) || !array.has("_Unsigned")) return {};
  const std::vector<double> numbers = array.numbers("_Unsigned");
  const std::string text = boost::to_lower_copy(array.text("_Unsigned"));
  const bool is_unsigned = text == "true" || numbers == std::vector{1.0};
  if (!is_unsigned && text != "false" && numbers != std::vector{0.0})
    return not_numbers("_Unsigned", R"("true" or "false")");
  sign_differs_ = is_unsigned == is_signed(type_);
  // Each signed type is followed by its unsigned one.
  if (sign_differs_) type_ = static_cast<Type>(static_cast<int>(type_) + (is_unsigned ? 1 : -1));
  return {};
}

Result<> Packing::read_scale(const Array& array) {
  for (const auto& [name, value] : {std::pair{"scale_factor", &scale_}, {"add_offset", &offset_}}) {
    if (!array.has(name)) continue;
    const std::vector<double> numbers = array.numbers(name);
    if (numbers.size() != 1 || !std::isfinite(numbers[0])) return not_numbers(name, "one number");
    *value = numbers[0];
  }
  return {};
}

double Packing::in_own_type(double stored) const {
  if (!sign_differs_) return stored;
  const double span = std::ldexp(1, 8 * static_cast<int>(size_of(type_)));
  return is_signed(type_) ? stored - (stored >= span / 2 ? span : 0) : stored + (stored < 0 ? span : 0);
}

Result<> Packing::read_missing(const Array& array) {
  // What was never written reads as the default. All 256 bytes may be in use, and with another sign the
  // default lies in the middle of the range. Among floats it is never data, and it stays there when a tool
  // saves the file again with a fill value of its own.
  if ((is_real(type_) || !array.has("_FillValue")) && size_of(type_) > 1 && !sign_differs_)
    missing_ = {default_fill(type_)};
  const auto add = [&](double stored) {
    if (std::ranges::count(missing_, stored) == 0) missing_.push_back(stored);
  };
  std::vector<double> declared;
  for (const std::string& name : names_of_marks(array)) {
    const Result<Attribute> attribute = numbers_in(array, name);
    TW_TRY(attribute);
    missing_is_float_ |= type_ == Type::f64 && attribute->type == Type::f32;
    for (const double given : attribute->numbers) {
      if (name != stored_fill) declared.push_back(given);
      const double value = in_own_type(given);
      const bool is_unpacked = !is_real(type_) && !can_store(value) && (scale_ != 1 || offset_ != 0);
      add(is_unpacked ? std::round((given - offset_) / scale_) : value);
      // Fortran rounds the literal 1e20 to a float, even on its way into a double.
      if (type_ == Type::f64 && std::abs(given) <= std::numeric_limits<float>::max() &&
          (given <= -99 || looks_like_a_mark(given)))
        add(static_cast<float>(given));
    }
  }
  doubt_marks(declared);
  return {};
}

bool Packing::can_store(double value) const {
  return with_type(type_, [&]<class Raw>(Raw) {
    return value == std::round(value) && value >= static_cast<double>(std::numeric_limits<Raw>::lowest()) &&
           value <= static_cast<double>(std::numeric_limits<Raw>::max());
  });
}

Result<> Packing::read_range(const Array& array) {
  valid_min_ = -infinity, valid_max_ = infinity;
  Type given_as = Type::other;
  for (const std::string name : {"valid_min", "valid_max", "valid_range"}) {
    const Result<Attribute> attribute = numbers_in(array, name);
    TW_TRY(attribute);
    const std::vector<double>& numbers = attribute->numbers;
    if (numbers.empty()) continue;
    if (numbers.size() != (name == "valid_range" ? 2 : 1))
      return not_numbers(name, name == "valid_range" ? "two numbers" : "one number");
    given_as = attribute->type;
    const auto bound = [&](double number) { return is_real(given_as) ? number : in_own_type(number); };
    if (name != "valid_max" && !std::isnan(numbers.front())) valid_min_ = bound(numbers.front());
    if (name != "valid_min" && !std::isnan(numbers.back())) valid_max_ = bound(numbers.back());
  }
  if (valid_min_ > valid_max_) return not_numbers("valid range", "in order");
  const auto packed = [&](double least, double most) {
    const double a = (least - offset_) / scale_, b = (most - offset_) / scale_;
    return is_real(type_) ? std::pair(std::min(a, b), std::max(a, b))
                          : std::pair(std::round(std::min(a, b)), std::round(std::max(a, b)));
  };
  if (scale_ == 0 || given_as == Type::other) return {};
  // Older files give the range of the unpacked values.
  if (is_real(given_as) && !is_real(type_)) std::tie(valid_min_, valid_max_) = packed(valid_min_, valid_max_);
  // NOAA gives both. Only this one stays true when a tool unpacks the values, or packs them anew.
  if (const std::vector<double> unpacked = array.numbers("unpacked_valid_range");
      !is_real(given_as) && unpacked.size() == 2 && unpacked[0] < unpacked[1])
    std::tie(valid_min_, valid_max_) = packed(unpacked[0], unpacked[1]);
  else
    doubt_range(given_as);
  return {};
}

bool Packing::range_suits_type() const {
  const double span = std::ldexp(1, 8 * static_cast<int>(size_of(type_)));
  const auto suits = [&](double bound) { return std::isinf(bound) || std::abs(bound) <= span; };
  return suits(valid_min_) && suits(valid_max_);
}

std::vector<double> Packing::marks() const {
  const double span = std::ldexp(1, 8 * static_cast<int>(size_of(type_)));
  const double least = is_signed(type_) ? -span / 2 : 0;
  std::vector<double> marks;
  for (const double mark : missing_) {
    const bool is_code = mark == std::round(mark) && mark >= least && mark < least + span;
    if (is_real(type_) ? std::isfinite(mark) : is_code) marks.push_back(mark);
    // Of the doubles that round to a float, writers use its short form.
    if (missing_is_float_ && std::isfinite(static_cast<float>(mark)))
      marks.push_back(std::strtod(fmt::format("{}", static_cast<float>(mark)).c_str(), nullptr));
  }
  return marks;
}

bool Packing::is_zero_missing() const {
  return std::ranges::any_of(missing_, [&](double mark) { return mark * scale_ + offset_ == 0; });
}

std::array<double, 2> Packing::limits() const {
  const double a = valid_min_ * scale_ + offset_, b = valid_max_ * scale_ + offset_;
  return {std::min(a, b), std::max(a, b)};
}

double Packing::unpack(double stored) const {
  const double value = in_own_type(stored);
  // The range of a coordinate is often its own ends, rounded.
  const double slack = is_real(type_) ? 1e-6 * std::abs(value) : 0;
  const auto matches = [&](double fill) {
    return type_ == Type::f32 || missing_is_float_ ? float(value) == float(fill) : value == fill;
  };
  const bool valid = value + slack >= valid_min_ && value - slack <= valid_max_;
  return valid && std::ranges::none_of(missing_, matches) ? value * scale_ + offset_ : NAN;
}

void Packing::unpack(const std::byte* raw, std::size_t count, float* to) const {
  dataset::unpack({valid_min_, valid_max_, missing_, missing_is_float_, scale_, offset_}, type_, raw, count,
                  to);
}

}  // namespace tidewright::dataset::cf
