// Known bytes on either side of a bunch's States, for the length of a call.
#pragma once

#include "physics/calls/bunch.hpp"

namespace tidewright::physics {

class Guards {
 public:
  explicit Guards(const Bunch& bunch) : places_{bunch.state(0) - Bunch::margin, bunch.state(bunch.size)} {
    for (int side = 0; side < 2; ++side) {
      std::memcpy(covered_[side].data(), places_[side], Bunch::margin);
      std::memcpy(places_[side], pattern.data(), Bunch::margin);
    }
  }
  Guards(const Guards&) = delete;
  ~Guards() {
    for (int side = 0; side < 2; ++side) std::memcpy(places_[side], covered_[side].data(), Bunch::margin);
  }

  bool are_intact() const {
    return std::ranges::all_of(places_, [](const std::byte* place) {
      return std::memcmp(place, pattern.data(), Bunch::margin) == 0;
    });
  }

 private:
  using Margin = std::array<std::byte, Bunch::margin>;
  // As floats these are tiny, so that adding to one shows.
  static constexpr Margin pattern = [] {
    Margin bytes{};
    bytes.fill(std::byte{5});
    return bytes;
  }();

  const std::array<std::byte*, 2> places_;
  std::array<Margin, 2> covered_;  // lanes that are not in use may lie there
};

}  // namespace tidewright::physics
