// The usual way of Field::moved(), for a number or a register. The library's own formulas (src/field/maths)
// and maths.hpp each include this within a namespace, after defining Real, Word, Truth, fused() and `degree`.

[[gnu::always_inline]] inline Word bits_of(Real x) { return __builtin_bit_cast(Word, x); }
[[gnu::always_inline]] inline Real real_of(Word x) { return __builtin_bit_cast(Real, x); }
[[gnu::always_inline]] inline Real all(double x) { return x - Real{}; }
template <class Number>
[[gnu::always_inline]] inline Number size_of(Number x) {
  if constexpr (sizeof x == sizeof(double))
    return __builtin_fabs(x);  // a shift would take a single number through the integer registers
  else
    return real_of(bits_of(x) << 1 >> 1);
}

// The coefficients sign^i * unit^n / n!, for n = first + i * stride.
template <int count>
consteval std::array<double, count> taylor(int first, int stride, double sign, long double unit = 1) {
  std::array<double, count> terms{};
  long double term = 1;
  for (int i = 0, n = 0; i < count; ++i, term *= sign) {
    for (; n < first + i * stride; ++n) term *= unit / (n + 1);
    terms[i] = static_cast<double>(term);
  }
  return terms;
}

// Odd and even terms are two chains, which halves the wait for a single number.
template <auto terms>
[[gnu::always_inline]] inline Real polynomial(Real x) {
  constexpr int count = terms.size();
  const Real square = x * x;
  Real chains[2] = {all(terms[(count - 1) / 2 * 2]), all(terms[count / 2 * 2 - 1])};
#pragma GCC unroll 16
  for (int i = count - 3; i >= 0; --i) chains[i % 2] = fused(chains[i % 2], square, all(terms[i]));
  return fused(chains[1], x, chains[0]);
}

// A short way along a great circle, to second order. Lengths are in degrees of arc.
struct Arc {
  [[gnu::always_inline]] Arc(Real y, Real east_metres, Real north_metres, Real degrees_per_metre,
                             Truth& usual)
      : east(east_metres * degrees_per_metre), north(north_metres * degrees_per_metre) {
    const Real cosine = polynomial<taylor<10>(0, 2, -1, degree)>(y * y);
    usual = (size_of(east) + size_of(north) < cosine * (0.01 / degree)) & (size_of(y) <= 90);
    secant = 1 / cosine;
    bend = polynomial<taylor<7>(1, 2, -1, degree)>(y * y) * (y * degree) * secant;
  }
  [[gnu::always_inline]] Real moved_x(Real x) const {
    const Real along = east * secant;
    return x + fused(along, north * bend, along);
  }
  [[gnu::always_inline]] Real moved_y(Real y) const { return y + fused(east * east * -0.5, bend, north); }

  Real east, north, secant, bend;
};
