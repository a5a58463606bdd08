// The loops of functions.cpp, for one instruction set (base/vectors.hpp).

#include "field/vectors/lanes.hpp"
#include "field/vectors/maths.hpp"
#include "field/vectors/randoms.hpp"

// Idle lanes are given ones, since what they hold might take the slow way.
inline Doubles argument(const Call& call, const Register* registers, LaneMask lanes, int nth,
                        std::ptrdiff_t lane) {
  return if_in(lanes, lane, get(registers[call.from[nth]].real, lane), all_of(1));
}

// A register with no active lane is left as it was.
inline bool is_idle(LaneMask lanes, std::ptrdiff_t lane) {
  return (lanes >> lane & ((1U << doubles) - 1)) == 0;
}

template <Formula formula>
void work_out(const Call& call, Register* registers, LaneMask lanes) {
  for (std::ptrdiff_t lane = 0; lane < batch_size_max; lane += doubles) {
    if (is_idle(lanes, lane)) continue;
    Doubles x = argument(call, registers, lanes, 0, lane);
    if constexpr (formula == Formula::exp) x = detail::exp(x);
    if constexpr (formula == Formula::exp2) x = detail::exp2(x);
    if constexpr (formula == Formula::log) x = detail::log(x);
    if constexpr (formula == Formula::sin) x = detail::sin(x);
    if constexpr (formula == Formula::cos) x = detail::cos(x);
    if constexpr (formula == Formula::pow) x = detail::pow(x, argument(call, registers, lanes, 1, lane));
    put(registers[call.to[0]].real, lane, x);
  }
}

// As Field::moved().
inline void move(const Call& call, Register* registers, LaneMask lanes, double degrees_per_metre) {
  for (std::ptrdiff_t lane = 0; lane < batch_size_max; lane += doubles) {
    if (is_idle(lanes, lane)) continue;
    Doubles given[6];
    for (int n = 0; n < 6; ++n) given[n] = argument(call, registers, lanes, n, lane);
    const auto& [x, y, z, east, north, up] = given;
    put(registers[call.to[0]].real, lane, detail::moved_x(x, y, east, north, all_of(degrees_per_metre)));
    put(registers[call.to[1]].real, lane, detail::moved_y(y, east, north, all_of(degrees_per_metre)));
    put(registers[call.to[2]].real, lane, z + up);
  }
}

// `count` is whole eights.
inline void draw_uniforms(LaneMask lanes, int count, Random* randoms, Lanes<double>& numbers) {
  for (std::ptrdiff_t lane = 0; lane < count; lane += doubles) {
    Randoms these(randoms + lane);
    put(numbers, lane, these.uniform(lanes, lane));
    these.store(randoms + lane);
  }
}

// Copies are as wide as the loads that will follow them, which would otherwise stall.
inline void copy_all(const Lanes<double>& from, Lanes<double>& to) {
#pragma GCC unroll 16
  for (std::ptrdiff_t lane = 0; lane < batch_size_max; lane += doubles) put(to, lane, get(from, lane));
}

inline void gather(const Register* registers, const Call& call, Vecs& positions) {
  for (int a = 0; a < 3; ++a) copy_all(registers[call.from[a]].real, positions[a]);
}

inline void scatter(const Vecs& results, const Call& call, Register* registers) {
  for (int a = 0; a < 3; ++a) copy_all(results[a], registers[call.to[a]].real);
}

inline LaneMask lanes_equal(const Register& x, Word word) {
  LaneMask lanes = 0;
#pragma GCC unroll 16
  for (std::ptrdiff_t lane = 0; lane < batch_size_max; lane += doubles)
    lanes |= LaneMask{lanes_of(Longs(get(x.word, lane) == word))} << lane;
  return lanes;
}
