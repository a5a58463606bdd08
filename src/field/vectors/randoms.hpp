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
  // As Random::bits().
  LongWords bits() {
    const auto turned = [&](LongWords word, int by) { return word << by | word >> (64 - by); };
    const LongWords both = first ^ second, word = turned(first + second, 17) + first;
    first = turned(first, 49) ^ both ^ both << 21;
    second = turned(both, 28);
    return word;
  }
  // Only these lanes move on.
  LongWords bits(LaneMask lanes, std::ptrdiff_t i) {
    const Randoms before = *this;
    const LongWords word = bits();
    first = LongWords(if_in(lanes, i, Doubles(first), Doubles(before.first)));
    second = LongWords(if_in(lanes, i, Doubles(second), Doubles(before.second)));
    return word;
  }
  // For make_normals(). The other lanes get one that is quick.
  Doubles word(LaneMask lanes, std::ptrdiff_t i) {
    return if_in(lanes, i, Doubles(bits(lanes, i)), Doubles{});
  }
  // As Random::uniform().
  Doubles uniform(LaneMask lanes, std::ptrdiff_t i) {
    constexpr std::uint64_t one = 0x3ffULL << 52;
    const LongWords word = bits(lanes, i);
    return Doubles(word >> 12 | one) - Doubles(one - (word >> 11 & 1));
  }
};

// For this and the next, `count` is whole eights.
inline void make_normals(const Lanes<double>& words, int count, Lanes<double>& numbers) {
  if constexpr (doubles == 2)
    for (int i = 0; i < count; ++i) numbers[i] = detail::normal_of(words[i]);
  else
    (doubles == 8 ? field::maths::make_normals_avx512 : field::maths::make_normals_avx2)(words.data(), count,
                                                                                         numbers.data());
}

inline void draw_normals(LaneMask lanes, int count, Random* randoms, Lanes<double>& numbers) {
  alignas(64) Lanes<double> words;
  fill(count, words, [&](auto i) {
    Randoms these(randoms + i);
    const Doubles word = these.word(lanes, i);
    these.store(randoms + i);
    return word;
  });
  make_normals(words, count, numbers);
}
