// Chance, from a seed. It uses none of the standard distributions, which differ between libraries.
#pragma once

#include <algorithm>
#include <cstdint>
#include <initializer_list>
#include <iterator>
#include <utility>
#include <vector>

#include "platform/clock.hpp"

namespace tidewright::sim {

using platform::Duration;

// The finalizer of SplitMix64.
constexpr std::uint64_t mix(std::uint64_t bits) {
  bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
  return bits ^ bits >> 31;
}

inline Duration scaled(Duration duration, double factor) {
  return Duration{static_cast<Duration::rep>(duration.count() * factor)};
}

class Dice {
 public:
  explicit Dice(std::uint64_t seed) : state_(mix(seed)) {}

  std::uint64_t bits() { return mix(state_ += 0x9e3779b97f4a7c15); }
  // Dice of their own, so that one part's throws do not shift another's.
  Dice fork() { return Dice(bits()); }

  double fraction() { return (bits() >> 11) * 0x1p-53; }
  bool chance(double probability) { return probability > 0 && fraction() < probability; }
  std::uint64_t below(std::uint64_t end) { return bits() % end; }
  // Both ends are included.
  std::uint64_t between(std::uint64_t least, std::uint64_t most) { return least + below(most - least + 1); }
  Duration between(Duration least, Duration most) { return least + scaled(most - least, fraction()); }
  // Each power of two in the range is about as likely as the next.
  Duration any_scale(Duration least, Duration most) {
    unsigned doublings = 0;
    while (least * (std::int64_t{2} << doublings) < most) ++doublings;
    const Duration from = least * (std::int64_t{1} << below(doublings + 1));
    return between(from, std::min(2 * from, most));
  }

  template <class T>
  T one_of(std::initializer_list<T> values) {
    return std::data(values)[below(values.size())];
  }
  template <class T>
  T one_of(const std::vector<T>& values) {
    return values[below(values.size())];
  }
  template <class T>
  void shuffle(std::vector<T>& values) {
    for (std::size_t left = values.size(); left > 1; --left) std::swap(values[left - 1], values[below(left)]);
  }

 private:
  std::uint64_t state_;
};

}  // namespace tidewright::sim
