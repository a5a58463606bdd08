// For a header of loops (base/vectors.hpp), after lanes.hpp: the draws of a batch. It needs
// field/maths/randoms.hpp.

// A register's Randoms.
struct Randoms {
  LongWords first, second;

  explicit Randoms(const Random* from) {
    const auto a = read<LongWords>(from), b = read<LongWords>(from + doubles / 2);
    first = alternate<0>(a, b), second = alternate<1>(a, b);
  }
  void store(Random* to) const {
    const LongWords both[2] = {zipped<0>(first, second), zipped<1>(first, second)};
    std::memcpy(static_cast<void*>(to), &both[0], sizeof first);
    std::memcpy(static_cast<void*>(to + doubles / 2), &both[1], sizeof first);
  }
  // As Random::bits(). Only these lanes move on.
  LongWords bits(LaneMask lanes, std::ptrdiff_t i) {
    const auto turned = [&](LongWords word, int by) { return word << by | word >> (64 - by); };
    const auto moved = [&](LongWords to, LongWords from) {
      return LongWords(if_in(lanes, i, Doubles(to), Doubles(from)));
    };
    const LongWords both = first ^ second, word = turned(first + second, 17) + first;
    first = moved(turned(first, 49) ^ both ^ both << 21, first);
    second = moved(turned(both, 28), second);
    return word;
  }
  // As Random::uniform().
  Doubles uniform(LaneMask lanes, std::ptrdiff_t i) {
    constexpr std::uint64_t one = 0x3ffULL << 52;
    const LongWords word = bits(lanes, i);
    return Doubles(word >> 12 | one) - Doubles(one - (word >> 11 & 1));
  }
};

// `count` is whole eights.
inline void draw_normals(LaneMask lanes, int count, Random* randoms, Lanes<double>& numbers) {
  alignas(64) Lanes<double> words;
  fill(count, words, [&](auto i) {
    Randoms these(randoms + i);
    const LongWords word = these.bits(lanes, i);
    these.store(randoms + i);
    return if_in(lanes, i, Doubles(word), Doubles{});
  });
  if constexpr (doubles == 2)
    for (int i = 0; i < count; ++i) numbers[i] = detail::normal_of(words[i]);
  else
    (doubles == 8 ? field::maths::make_normals_avx512 : field::maths::make_normals_avx2)(words.data(), count,
                                                                                         numbers.data());
}
