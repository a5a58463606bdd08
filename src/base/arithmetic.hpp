// Arithmetic on whole numbers that the standard library lacks.
#pragma once

#include <cstdint>

namespace tidewright {

// How many pieces of size `piece` it takes to cover `whole`.
constexpr std::uint64_t divide_up(std::uint64_t whole, std::uint64_t piece) {
  return (whole + piece - 1) / piece;
}

}  // namespace tidewright
