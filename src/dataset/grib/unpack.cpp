#include "dataset/grib/unpack.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <optional>
#include <utility>

#include "base/arithmetic.hpp"
#include "dataset/grib/bits.hpp"
#include "dataset/grib/ccsds.hpp"
#include "dataset/grib/eccodes_tasks.hpp"
#include "dataset/numbers.hpp"

namespace tidewright::dataset::grib {
namespace {

constexpr std::uint64_t bits_max = 32;
constexpr std::int64_t exponent_max = 200;

// Offsets count from 0 within a section, so each is one less than the octet in the WMO's manual.

struct Scale : GribScale {
  float operator()(double packed) const {
    const double value = (packed * binary + reference) * decimal;
    return std::abs(value) < missing_from ? static_cast<float>(value) : NAN;
  }
  // Whether all numbers up to this one fit in an int, and none stands for what is missing.
  bool is_plain_up_to(std::uint64_t most) const {
    return most <= INT32_MAX && !std::isnan((*this)(0)) && !std::isnan((*this)(static_cast<double>(most)));
  }
};

std::optional<Scale> scale_of(double reference, std::int64_t binary, std::int64_t decimal) {
  const bool is_plain =
      reference == 0 || (std::abs(reference) >= 0x1p-126 && std::abs(reference) < missing_from);
  if (!is_plain || std::abs(binary) > exponent_max || std::abs(decimal) > exponent_max) return std::nullopt;
  // One factor at a time, since that is how ecCodes rounds it.
  double power = 1;
  for (std::int64_t n = 0; n < std::abs(decimal); ++n) power = decimal > 0 ? power / 10 : power * 10;
  return Scale{{reference, std::ldexp(1.0, static_cast<int>(binary)), power}};
}

// Numbers wait in the room of their floats until they are scaled.
void put(std::uint64_t number, float& room) {
  const auto word = static_cast<std::uint32_t>(number);
  std::memcpy(&room, &word, sizeof word);
}

// No number is over `most`.
void scale_all(std::uint64_t most, Scale scale, std::span<float> values) {
  if (scale.is_plain_up_to(most)) return scale_in_place(scale, values);
  for (float& value : values) value = scale(load<std::uint32_t>(bytes_of(value).data()));
}

bool unpack_simple(ByteView data, std::uint64_t bits, Scale scale, std::span<float> to) {
  if (to.size() * bits > 8 * data.size()) return false;
  if (bits == 16 && scale.is_plain_up_to(UINT16_MAX)) {
    scale_big_endian_pairs(scale, data.data(), to);
    return true;
  }
  Bits packed(data);
  for (float& value : to) put(packed.take(bits), value);
  scale_all((std::uint64_t{1} << bits) - 1, scale, to);
  return true;
}

// Template 5.42.
bool unpack_ccsds(ByteView how, ByteView data, std::uint64_t bits, Scale scale, std::span<float> to) {
  constexpr std::uint64_t predictor_flag = 8, usual_flags = 14;  // the others only lay out libaec's output
  if (how.size() != 25 || (number_in(how, 21, 1) | predictor_flag) != usual_flags) return false;
  const CcsdsOptions options{bits, number_in(how, 22, 1), number_in(how, 23, 2),
                             number_in(how, 21, 1) == usual_flags};
  if (!decode_ccsds(data, options, {reinterpret_cast<std::uint32_t*>(to.data()), to.size()})) return false;
  scale_all((std::uint64_t{1} << bits) - 1, scale, to);
  return true;
}

// Templates 5.2 and 5.3. Values lie in groups, each with its own least value, width and length. They may be
// differences of the first or second `order`; the first values and the least difference then come before all.
// Few fields have a number that is negative or over 32 bits. Those are unpacked again, as `are_wide`.
template <bool are_wide = false>
bool unpack_complex(ByteView how, bool has_differences, ByteView data, std::uint64_t bits, Scale scale,
                    std::span<float> to) {
  if (how.size() != (has_differences ? 49 : 47)) return false;
  const bool marks_missing = number_in(how, 22, 1) != 0;
  const std::uint64_t groups = number_in(how, 31, 4);
  const std::uint64_t width_min = number_in(how, 35, 1), width_bits = number_in(how, 36, 1);
  const std::uint64_t length_min = number_in(how, 37, 4), length_unit = number_in(how, 41, 1);
  const std::uint64_t last_length = number_in(how, 42, 4), length_bits = number_in(how, 46, 1);
  const std::uint64_t order = has_differences ? number_in(how, 47, 1) : 0;
  const std::uint64_t first_bytes = has_differences ? number_in(how, 48, 1) : 0;
  std::uint64_t offset = (order + 1) * first_bytes;
  if (marks_missing || groups > to.size() || std::max(width_bits, length_bits) > bits_max ||
      offset > data.size() ||
      (has_differences && (order < 1 || order > 2 || first_bytes < 1 || first_bytes > 4)))
    return false;

  const auto next_list = [&](std::uint64_t each_bits) {
    return Bits(data, std::exchange(offset, offset + divide_up(groups * each_bits, std::uint64_t{8})));
  };
  Bits leasts = next_list(bits), widths = next_list(width_bits), lengths = next_list(length_bits);
  Bits packed = next_list(0);
  // Unsigned, so that the sums of a damaged field may wrap round.
  const std::uint64_t least_of_all = has_differences ? signed_in(data, order * first_bytes, first_bytes) : 0;
  std::uint64_t last = 0, slope = 0, all_bits = 0;
  std::size_t at = 0;
  const auto keep = [&](std::uint64_t number) {
    all_bits |= number;
    are_wide ? void(to[at] = scale(static_cast<double>(static_cast<std::int64_t>(number))))
             : put(number, to[at]);
  };
  for (std::uint64_t group = 0; group < groups; ++group) {
    const std::uint64_t least = least_of_all + leasts.take(bits), width = width_min + widths.take(width_bits);
    const std::uint64_t length =
        group + 1 == groups ? last_length : length_min + length_unit * lengths.take(length_bits);
    if (width > bits_max || length > to.size() - at) return false;
    const std::size_t end = at + length;
    for (; at < std::min<std::size_t>(order, end); packed.skip(width), ++at) {
      const std::uint64_t value = number_in(data, at * first_bytes, first_bytes);
      slope = value - std::exchange(last, value);
      keep(value);
    }
    for (; at < end; ++at) {
      slope = (order > 1 ? slope : 0) + least + packed.take(width);
      last = (order > 0 ? last : 0) + slope;
      keep(last);
    }
  }
  if (at != to.size() || packed.has_overrun()) return false;
  if (are_wide) return true;
  if (all_bits > UINT32_MAX) return unpack_complex<true>(how, has_differences, data, bits, scale, to);
  scale_all(all_bits, scale, to);
  return true;
}

bool unpack_edition_1(ByteView message, std::span<float> to) {
  std::array<ByteView, 3> sections;
  ByteView rest = message.subspan(8);
  for (ByteView& section : sections) {
    const std::uint64_t length = rest.size() < 3 ? 0 : number_in(rest, 0, 3);
    if (length < 12 || length > rest.size()) return false;
    section = rest.first(length);
    rest = rest.subspan(length);
  }
  const auto [product, grid, data] = sections;
  constexpr std::uint64_t grid_and_no_bitmap = 0x80, head_bytes = 11;
  if (!rest.empty() || product.size() < 28 || number_in(product, 7, 1) != grid_and_no_bitmap) return false;
  // Any other packing has a flag in the upper half of this byte.
  const std::uint64_t unused_bits = number_in(data, 3, 1), bits = number_in(data, 10, 1);
  if (unused_bits > 15 || bits == 0 || bits > bits_max ||
      (8 * (data.size() - head_bytes) - unused_bits) / bits != to.size())
    return false;
  // IBM's float: a sign, a power of 16, and a fraction of 24 bits.
  const auto top = static_cast<int>(number_in(data, 6, 1));
  const double magnitude = std::ldexp(static_cast<double>(number_in(data, 7, 3)), 4 * (top % 128 - 64) - 24);
  const auto scale =
      scale_of(top < 128 ? magnitude : -magnitude, signed_in(data, 4, 2), signed_in(product, 26, 2));
  return scale && unpack_simple(data.subspan(head_bytes), bits, *scale, to);
}

bool unpack_edition_2(ByteView message, std::span<float> to) {
  std::array<ByteView, 8> sections;
  for (ByteView rest = message.subspan(16); !rest.empty();) {
    const std::uint64_t length = rest.size() < 5 ? 0 : number_in(rest, 0, 4);
    if (length < 5 || length > rest.size() || number_in(rest, 4, 1) >= sections.size()) return false;
    sections[number_in(rest, 4, 1)] = rest.first(length);
    rest = rest.subspan(length);
  }
  const ByteView grid = sections[3], how = sections[5], bitmap = sections[6];
  constexpr std::uint64_t no_bitmap = 255;
  if (grid.size() < 10 || how.size() < 21 || bitmap.size() != 6 || sections[7].empty() ||
      number_in(bitmap, 5, 1) != no_bitmap || number_in(grid, 6, 4) != to.size() ||
      number_in(how, 5, 4) != to.size())
    return false;
  const ByteView data = sections[7].subspan(5);
  const std::uint64_t bits = number_in(how, 19, 1);
  const auto scale = scale_of(std::bit_cast<float>(static_cast<std::uint32_t>(number_in(how, 11, 4))),
                              signed_in(how, 15, 2), signed_in(how, 17, 2));
  if (!scale || bits == 0 || bits > bits_max) return false;
  switch (number_in(how, 9, 2)) {
    case 0: return unpack_simple(data, bits, *scale, to);
    case 2: return unpack_complex(how, false, data, bits, *scale, to);
    case 3: return unpack_complex(how, true, data, bits, *scale, to);
    case 42: return unpack_ccsds(how, data, bits, *scale, to);
    default: return false;
  }
}

}  // namespace

bool unpack_usual(ByteView message, std::span<float> to) {
  if (message.size() < 20) return false;
  message = message.first(message.size() - 4);  // the end mark
  return (message[7] == std::byte{1} ? unpack_edition_1 : unpack_edition_2)(message, to);
}

}  // namespace tidewright::dataset::grib
