// The loop of Accumulator, for one instruction set (base/vectors.hpp).

#include "field/vectors/lanes.hpp"

struct Term {
  LongWords top, digits[Sum::places];

  // As Sum::of().
  static Term of(Doubles weight) {
    const auto bits = LongWords(weight);
    const LongWords exponent = bits >> 52 & 0x7ff, is_normal = (exponent + 0x7ff) >> 11;
    const LongWords mantissa = (bits & ((std::uint64_t{1} << 52) - 1)) | is_normal << 52;
    // These fit in the lowest 16 bits of a lane, where division is one product.
    using Shorts = std::uint16_t __attribute__((vector_size(sizeof(Doubles))));
    const auto leading = Shorts(exponent - is_normal + (1 - 1023 + Sum::digit_bits * Sum::place_of_one));
    const Shorts place = leading / Sum::digit_bits;
    const auto shift = LongWords(leading - place * Sum::digit_bits);
    const auto digit = [sign = -(bits >> 63)](LongWords size) {
      return ((size & ((1 << Sum::digit_bits) - 1)) ^ sign) - sign;
    };
    return {weight != 0 ? LongWords(place) : LongWords{},
            {digit(mantissa >> (52 - shift)), digit(mantissa >> (52 - Sum::digit_bits - shift)),
             digit(mantissa << shift >> (52 - 2 * Sum::digit_bits))}};
  }
};

// Returns the lanes that have changed key. `before` has what they held.
[[gnu::flatten]] inline LaneMask add_in_lanes(LaneMask lanes, const Lanes<Cell>& cells, Cell offset,
                                              const Lanes<double>* weights, Accumulator::LaneSums& sums,
                                              Accumulator::LaneSums& before) {
  const auto add = [&](auto i, const Term& term) {
    const LongWords key = (get(cells, i) + (offset + 1)) << top_bits | term.top, old = get(sums.keys, i);
    const auto if_adding = [&](LongWords a, LongWords b) {
      return LongWords(if_in(lanes, i, Doubles(a), Doubles(b)));
    };
    const LongWords now = if_adding(key, old);
    put(before.keys, i, old), put(sums.keys, i, now);
#pragma GCC unroll 3
    for (int place = 0; place < Sum::places; ++place) {
      const auto digit = LongWords(get(sums.digits[place], i));
      put(before.digits[place], i, digit);
      put(sums.digits[place], i, if_adding((key == old ? digit : LongWords{}) + term.digits[place], digit));
    }
    return (now != old) & (old != 0);
  };
  if (weights)
    return lanes_where(field::lanes_max, [&](auto i) { return add(i, Term::of(get(*weights, i))); });
  return lanes_where(field::lanes_max, [&](auto i) {
    return add(i, {Sum::place_of_one + LongWords{}, {1 + LongWords{}}});
  });
}
