#include "job/flux/marks.hpp"

#include <algorithm>
#include <cmath>

#include "dataset/array.hpp"

namespace tidewright::job::flux {
namespace {

constexpr double rate_max =
    0.5;  // kg m-2 s-1: ten times the heaviest rain, and a chimney's CO2 on 30 m by 30 m

// Such as -9999 or 1e20. A flux may well be 1e12, in molecules.
bool has_the_digits_of_a_mark(double size) {
  return size < 1e9
             ? dataset::looks_like_a_mark(size)
             : size >= 1e29 ||
                   (size > 1e14 && std::abs(size / std::pow(10, std::round(std::log10(size))) - 1) < 1e-6);
}

// The end of an integer type, or a negative number of a few nines. Sound values may reach these, but by
// degrees.
bool is_a_customary_mark(double size, bool is_negative) {
  const auto is_among = [&](std::initializer_list<double> marks) {
    return std::ranges::any_of(
        marks, [&](double mark) { return static_cast<float>(mark) == static_cast<float>(size); });
  };
  return is_among({32766, 32767, 32768, 65534, 65535, 0x1p31, 0x1p32}) ||
         (is_negative && is_among({99, 99.9, 99.99, 127, 128, 888, 8888}));
}

// A byte's end, or a few nines. Sound maps have such values too, so they count only far from all others.
bool is_a_small_mark(double size, bool is_negative) {
  for (const double mark : {9.9, 9.99, 9.999, 99.0, 99.9, 99.99, 99.999, 127.0, 254.0, 255.0})
    if (static_cast<float>(mark) == static_cast<float>(size)) return true;
  return is_negative && size == 9;
}

}  // namespace

std::optional<double> mark_among(const Extreme& negative, const Extreme& positive, double rate) {
  for (const bool is_negative : {true, false}) {
    const Extreme& own = is_negative ? negative : positive;
    const double size = own.size, others = std::max(own.next, (is_negative ? positive : negative).size);
    const bool is_impossible = size * rate >= rate_max,
               stands_apart = own.count > 1 && others > 0 && size >= 100 * others;
    if (has_the_digits_of_a_mark(size) || (is_a_customary_mark(size, is_negative) && own.next < size / 2) ||
        (is_a_small_mark(size, is_negative) && others > 0 && size >= (own.count > 1 ? 10 : 100) * others) ||
        (is_negative ? is_impossible || (stands_apart && size == std::floor(size))
                     : is_impossible && stands_apart))
      return is_negative ? -size : size;
  }
  return std::nullopt;
}

}  // namespace tidewright::job::flux
