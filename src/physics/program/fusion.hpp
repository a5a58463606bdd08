// Joins neighbouring arithmetic, so that a result which only the next instruction needs is never stored.
// Each operation is still rounded by itself, so no bit changes.
#pragma once

#include "physics/program/program.hpp"

namespace tidewright::physics::program {

// A pair begins with one of these,
inline constexpr std::array first_of_pairs = {Operation::add, Operation::subtract, Operation::multiply,
                                              Operation::multiply_add};
// and goes on with its result, r, and the second instruction's from[1] and from[2].
enum class Then : std::uint8_t { r_plus_y, r_minus_y, y_minus_r, r_times_y, r_times_y_plus_z };
constexpr int then_count = 5;

constexpr Operation pair_of(int first, Then then) {
  return static_cast<Operation>(static_cast<int>(Operation::first_pair) + first * then_count +
                                static_cast<int>(then));
}

// `fed` says for each instruction which of its arguments is the last use of the result of the one before.
// No instruction moves, so jumps keep their targets.
void fuse(std::span<Instruction> code, std::span<const std::optional<int>> fed);

}  // namespace tidewright::physics::program
