#include "dataset/array.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/trim.hpp>
#include <cmath>
#include <limits>

namespace tidewright::dataset {

double default_fill(Type type) {
  switch (type) {
    case Type::i8: return -127;
    case Type::u8: return 255;
    case Type::i16: return -32767;
    case Type::u16: return 65535;
    case Type::i32: return -2147483647;
    case Type::u32: return 4294967295;
    case Type::i64: return -9223372036854775806.0;
    case Type::u64: return 18446744073709551614.0;
    default: return 9.9692099683868690e+36;
  }
}

bool has_one_digit(double value) {
  const std::string digits = fmt::format("{:.0f}", std::trunc(std::abs(value)));
  return digits.size() >= 3 && digits.find_first_not_of(digits[0]) == digits.npos;
}

bool looks_like_a_mark(double value) {
  const double size = std::abs(value);
  if (!(size < 1e9)) return true;
  if (size < 998) return false;
  for (const double next : {1e3, 1e4, 1e5, 1e6, 1e7, 1e8})
    for (const double less : {1.0, 0.1, 0.01, 0.001})
      if (static_cast<float>(size) == static_cast<float>(next - less) && size != next) return true;
  return false;
}

std::uint64_t values_in(const Shape& shape) {
  constexpr std::uint64_t most = std::uint64_t{1} << 59;
  std::uint64_t values = 1;
  for (const std::uint64_t size : shape)
    if (__builtin_mul_overflow(values, size, &values) || values > most) values = most;
  return values;
}

Attribute Attribute::of(std::string_view text) {
  // Some writers count the final zero.
  return {boost::trim_copy(std::string(text.substr(0, text.find('\0'))))};
}

Shape Array::shape() const {
  Shape lengths;
  for (const Dimension& dimension : dimensions) lengths.push_back(dimension.length);
  return lengths;
}

std::string Array::text(const std::string& attribute) const {
  const auto found = attributes.find(attribute);
  return found == attributes.end() ? "" : found->second.text;
}

std::vector<double> Array::numbers(const std::string& attribute) const {
  const auto found = attributes.find(attribute);
  return found == attributes.end() ? std::vector<double>{} : found->second.numbers;
}

std::size_t Array::memory_bytes() const {
  std::size_t bytes = 512;
  for (const auto& [key, attribute] : attributes)
    bytes += 160 + attribute.text.size() + attribute.numbers.size() * sizeof(double);
  return bytes;
}

// A writer may also choose a value that is common, such as calm, so as not to store it.
void Array::note_stored_fill(double fill) {
  const bool is_mark = with_type(type, [&]<class Raw>(Raw) {
    using Limits = std::numeric_limits<Raw>;
    const double most = static_cast<double>(Limits::max());
    if (is_real(type)) return fill <= -99 || fill >= 1e10 || (fill >= 999 && has_one_digit(fill));
    return !has("_Unsigned") &&
           (fill >= most - 1 || fill <= -most || (sizeof(Raw) > 1 && has_one_digit(fill)));
  });
  if (is_mark) attributes[stored_fill] = {{}, {fill}, type};
}

}  // namespace tidewright::dataset
