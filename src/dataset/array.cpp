#include "dataset/array.hpp"

#include <boost/algorithm/string/trim.hpp>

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

}  // namespace tidewright::dataset
