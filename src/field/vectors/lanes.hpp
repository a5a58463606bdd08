// For a header of loops (base/vectors.hpp) over the lanes of a batch. A `lane` is the first of a register's,
// and a loop runs on to the end of its last register.

using Real = Doubles;  // for field/real.hpp's formulas
using Truth = Longs;
template <std::size_t count>
using Reals = std::array<Real, count>;

inline Doubles get(const Lanes<double>& values, std::ptrdiff_t lane) { return read<Doubles>(&values[lane]); }
inline Longs get(const Lanes<std::int64_t>& values, std::ptrdiff_t lane) {
  return read<Longs>(&values[lane]);
}
inline LongWords get(const Lanes<std::uint64_t>& values, std::ptrdiff_t lane) {
  return read<LongWords>(&values[lane]);
}
inline Reals<3> get(const std::array<Lanes<double>, 3>& values, std::ptrdiff_t lane) {
  return {get(values[0], lane), get(values[1], lane), get(values[2], lane)};
}
template <class Element, class Vector>
void put(Lanes<Element>& values, std::ptrdiff_t lane, Vector vector) {
  write(&values[lane], vector);
}

inline void put(std::array<Lanes<double>, 3>& values, std::ptrdiff_t lane, const Reals<3>& vectors) {
  put(values[0], lane, vectors[0]), put(values[1], lane, vectors[1]), put(values[2], lane, vectors[2]);
}

// No lane's work depends on another's.
template <class Work>
[[gnu::always_inline]] inline void each(std::ptrdiff_t count, Work work) {
  for (std::ptrdiff_t lane = 0; lane < count; lane += doubles) work(lane);
}
template <class Work>
[[gnu::always_inline]] inline void fill(std::ptrdiff_t count, Lanes<double>& values, Work work) {
  for (std::ptrdiff_t lane = 0; lane < count; lane += doubles) put(values, lane, work(lane));
}
template <class Test>
[[gnu::always_inline]] inline LaneMask lanes_where(std::ptrdiff_t count, Test holds) {
  LaneMask lanes = 0;
  for (std::ptrdiff_t lane = 0; lane < count; lane += doubles)
    lanes |= LaneMask{lanes_of(Longs(holds(lane)))} << lane;
  return lanes;
}
// For each register that has some of these lanes.
template <class Work>
[[gnu::always_inline]] inline void each_with(LaneMask lanes, Work work) {
  while (lanes != 0) {
    const std::ptrdiff_t lane = __builtin_ctzll(lanes) & -doubles;
    lanes &= ~(((LaneMask{1} << doubles) - 1) << lane);
    work(lane);
  }
}
// One lane at a time.
template <class Work>
[[gnu::always_inline]] inline void each_of(LaneMask lanes, Work work) {
  for (; lanes != 0; lanes &= lanes - 1) work(__builtin_ctzll(lanes));
}

inline Doubles if_in(LaneMask lanes, std::ptrdiff_t lane, Doubles values, Doubles otherwise) {
  return chosen(static_cast<unsigned>(lanes >> lane), values, otherwise);
}
inline Longs is_finite(Doubles x) { return Longs(magnitude(x) < __builtin_inf()); }
inline Doubles sign_of(Doubles x) { return Doubles((Longs(x) & INT64_MIN) | Longs(all_of(1))); }
inline Doubles nearest_whole(Doubles x) { return (x + 0x1.8p52) - 0x1.8p52; }  // for |x| < 2^51

// Every other element of `a` and then of `b`, from the one with the number `first`.
template <int first, class Vector, int... n>
Vector alternate(Vector a, Vector b, std::integer_sequence<int, n...>) {
  return __builtin_shufflevector(a, b, (first + 2 * n)...);
}
template <int first, class Vector>
Vector alternate(Vector a, Vector b) {
  return alternate<first>(a, b, std::make_integer_sequence<int, sizeof a / sizeof a[0]>());
}
// The first or the second half of a[0], b[0], a[1], b[1] and so on.
template <int half, class Vector, int... n>
Vector zipped(Vector a, Vector b, std::integer_sequence<int, n...>) {
  return __builtin_shufflevector(a, b, ((half * sizeof...(n) + n) / 2 + n % 2 * sizeof...(n))...);
}
template <int half, class Vector>
Vector zipped(Vector a, Vector b) {
  return zipped<half>(a, b, std::make_integer_sequence<int, sizeof a / sizeof a[0]>());
}
