#include "physics/program/fusion.hpp"

namespace tidewright::physics::program {
namespace {

std::optional<Then> then_for(Operation operation, std::optional<int> fed) {
  if (!fed) return std::nullopt;
  if (operation == Operation::add) return Then::r_plus_y;
  if (operation == Operation::subtract) return fed == 0 ? Then::r_minus_y : Then::y_minus_r;
  if (operation == Operation::multiply) return Then::r_times_y;
  if (operation == Operation::multiply_add && fed != 2) return Then::r_times_y_plus_z;
  return std::nullopt;
}

}  // namespace

void fuse(std::span<Instruction> code, std::span<const std::optional<int>> fed) {
  const auto is_product = [&](std::size_t i) { return code[i].operation == Operation::multiply_add; };
  for (std::size_t i = 0; i + 1 < code.size();) {
    std::uint32_t length = 1;
    while (is_product(i) && is_product(i + length) && fed[i + length] == 2) ++length;  // `finish` ends this
    Instruction &first = code[i], &second = code[i + 1];
    const auto* const kind = std::ranges::find(first_of_pairs, first.operation);
    if (length > 1) {
      first.operation = Operation::add_products;
      first.next = length;
    } else if (const auto then = then_for(second.operation, fed[i + 1]);
               then && kind != first_of_pairs.end()) {
      first.operation = pair_of(static_cast<int>(kind - first_of_pairs.begin()), *then);
      if (fed[i + 1] == 1) std::swap(second.from[0], second.from[1]);
      length = 2;
    }
    i += length;
  }
}

}  // namespace tidewright::physics::program
