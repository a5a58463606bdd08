#include "field/netcdf/packing.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/bytes.hpp"
#include "field/netcdf/library.hpp"

namespace tidewright::field::netcdf {
namespace {

constexpr std::size_t block = 512;  // values
constexpr double infinity = std::numeric_limits<double>::infinity();

// What was never written reads as this. Bytes have none, since all 256 values may be in use.
std::vector<double> default_fill(int type) {
  switch (type) {
    case NC_SHORT: return {NC_FILL_SHORT};
    case NC_USHORT: return {NC_FILL_USHORT};
    case NC_INT: return {NC_FILL_INT};
    case NC_UINT: return {NC_FILL_UINT};
    case NC_FLOAT: return {NC_FILL_FLOAT};
    case NC_DOUBLE: return {NC_FILL_DOUBLE};
    default: return {};
  }
}

int unsigned_kind(int type) {
  return type == NC_BYTE ? NC_UBYTE : type == NC_SHORT ? NC_USHORT : type == NC_INT ? NC_UINT : type;
}

// Whether all these floats lie in [least, most], and none is `fill`.
[[gnu::target_clones("avx2", "default")]] bool all_valid(const float* values, float least, float most,
                                                         float fill) {
  int valid = -1;
  for (std::size_t i = 0; i < block; ++i)
    valid &= -static_cast<int>((values[i] >= least) & (values[i] <= most) & (values[i] != fill));
  return valid != 0;
}

}  // namespace

bool Packing::is_numeric(const Array& array) {
  return array.type >= NC_BYTE && array.type <= NC_UINT64 && array.type != NC_CHAR;
}

Packing::Packing(const Array& array, double factor)
    : type_(array.text("_Unsigned") == "true" ? unsigned_kind(array.type) : array.type),
      scale_(array.number("scale_factor", 1)),
      offset_(array.number("add_offset", 0)),
      missing_(array.numbers("_FillValue")),
      valid_min_(array.number("valid_min", -infinity)),
      valid_max_(array.number("valid_max", infinity)) {
  if (missing_.empty()) missing_ = default_fill(array.type);
  for (const double value : array.numbers("missing_value")) missing_.push_back(value);

  int range_type = array.type_of(std::isfinite(valid_min_) ? "valid_min" : "valid_max");
  if (const auto range = array.numbers("valid_range"); range.size() == 2) {
    valid_min_ = range[0], valid_max_ = range[1];
    range_type = array.type_of("valid_range");
  }
  const auto is_real = [](int type) { return type == NC_FLOAT || type == NC_DOUBLE; };
  if (is_real(range_type) && !is_real(type_)) {  // older files give the range of the unpacked values
    const double a = (valid_min_ - offset_) / scale_, b = (valid_max_ - offset_) / scale_;
    valid_min_ = std::round(std::min(a, b)), valid_max_ = std::round(std::max(a, b));
  } else if (type_ != array.type) {
    if (valid_max_ < 0) valid_max_ += std::ldexp(1, 8 * static_cast<int>(array.value_bytes()));
  }
  for (double& value : missing_)
    if (type_ != array.type && value < 0) value += std::ldexp(1, 8 * static_cast<int>(array.value_bytes()));
  scale_ *= factor;
  offset_ *= factor;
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
                         scale == 1 && offset == 0 && missing_.size() == 1;
  Raw packed[block] = {};
  Wide values[block];
  float unpacked[block];
  for (std::size_t first = 0; first < count; first += block) {
    const std::size_t size = std::min(block, count - first);
    if (unchanged && size == block && all_valid(to + first, least, most, missing_.front())) continue;
    std::memcpy(packed, raw + first * sizeof(Raw), size * sizeof(Raw));
    for (std::size_t i = 0; i < block; ++i) values[i] = static_cast<Wide>(packed[i]);
    for (Wide& value : values) value = (value >= least) & (value <= most) ? value : nan;
    for (const Wide fill : missing_)
      for (Wide& value : values) value = value == fill ? nan : value;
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
    case NC_BYTE: return unpack_as<std::int8_t>(raw, count, to);
    case NC_UBYTE: return unpack_as<std::uint8_t>(raw, count, to);
    case NC_SHORT: return unpack_as<std::int16_t>(raw, count, to);
    case NC_USHORT: return unpack_as<std::uint16_t>(raw, count, to);
    case NC_INT: return unpack_as<std::int32_t>(raw, count, to);
    case NC_UINT: return unpack_as<std::uint32_t>(raw, count, to);
    case NC_INT64: return unpack_as<std::int64_t>(raw, count, to);
    case NC_UINT64: return unpack_as<std::uint64_t>(raw, count, to);
    case NC_FLOAT: return unpack_as<float>(raw, count, to);
    case NC_DOUBLE: return unpack_as<double>(raw, count, to);
    default: std::fill_n(to, count, std::numeric_limits<float>::quiet_NaN());
  }
}

}  // namespace tidewright::field::netcdf
