#include "dataset/cf/packing.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <charconv>
#include <cmath>
#include <limits>

#include "base/bytes.hpp"

namespace tidewright::dataset::cf {
namespace {

constexpr std::size_t block = 512;  // values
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

// Whether all these floats lie in [least, most], and none is `fill` or `other_fill`.
[[gnu::target_clones("avx2", "default")]] bool all_valid(const float* values, float least, float most,
                                                         float fill, float other_fill) {
  int valid = -1;
  for (std::size_t i = 0; i < block; ++i)
    valid &= -static_cast<int>((values[i] >= least) & (values[i] <= most) & (values[i] != fill) &
                               (values[i] != other_fill));
  return valid != 0;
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

// Each pass is a plain loop over a block that stays in cache, so that the compiler can vectorise it.
template <class Raw>
[[gnu::always_inline]] inline void Packing::unpack_as(const std::byte* raw, std::size_t count,
                                                      float* to) const {
  using Wide = std::conditional_t<sizeof(Raw) <= 2 || std::is_same_v<Raw, float>, float, double>;
  constexpr float nan = std::numeric_limits<float>::quiet_NaN(), largest = std::numeric_limits<float>::max();
  const Wide least = std::max<Wide>(valid_min_, -largest), most = std::min<Wide>(valid_max_, largest);
  const double scale = scale_, offset = offset_;
  // The usual case: plain floats, read to where they belong.
  const bool unchanged = std::is_same_v<Raw, float> && raw == reinterpret_cast<std::byte*>(to) &&
                         scale == 1 && offset == 0 && missing_.size() <= 2;
  Raw packed[block] = {};
  Wide values[block];
  float unpacked[block];
  for (std::size_t first = 0; first < count; first += block) {
    const std::size_t size = std::min(block, count - first);
    if (unchanged && size == block && all_valid(to + first, least, most, missing_.front(), missing_.back()))
      continue;
    std::memcpy(packed, raw + first * sizeof(Raw), size * sizeof(Raw));
    for (std::size_t i = 0; i < block; ++i) values[i] = static_cast<Wide>(packed[i]);
    for (Wide& value : values) value = (value >= least) & (value <= most) ? value : nan;
    for (const Wide fill : missing_)
      for (Wide& value : values) value = value == fill ? nan : value;
    if (missing_is_float_)
      for (const float fill : missing_)
        for (Wide& value : values) value = static_cast<float>(value) == fill ? nan : value;
    if (scale == 1 && offset == 0)
      for (std::size_t i = 0; i < block; ++i) unpacked[i] = static_cast<float>(values[i]);
    else
      for (std::size_t i = 0; i < block; ++i) unpacked[i] = static_cast<float>(values[i] * scale + offset);
    std::memcpy(to + first, unpacked, size * sizeof(float));
  }
}

[[gnu::target_clones("avx2", "default")]] void Packing::unpack(const std::byte* raw, std::size_t count,
                                                               float* to) const {
  switch (type_) {
    case Type::i8: return unpack_as<std::int8_t>(raw, count, to);
    case Type::i16: return unpack_as<std::int16_t>(raw, count, to);
    case Type::u16: return unpack_as<std::uint16_t>(raw, count, to);
    case Type::i32: return unpack_as<std::int32_t>(raw, count, to);
    case Type::u32: return unpack_as<std::uint32_t>(raw, count, to);
    case Type::i64: return unpack_as<std::int64_t>(raw, count, to);
    case Type::u64: return unpack_as<std::uint64_t>(raw, count, to);
    case Type::f32: return unpack_as<float>(raw, count, to);
    case Type::f64: return unpack_as<double>(raw, count, to);
    default: return unpack_as<std::uint8_t>(raw, count, to);
  }
}

}  // namespace tidewright::dataset::cf
