#include "sums/accumulator.hpp"

#include "base/vectors.hpp"

namespace tidewright::sums {
namespace {

constexpr int slot_bits = 15, top_bits = 7;
constexpr std::size_t slot_count = 1 << slot_bits, used_max = slot_count / 4;
static_assert(2 * Sum::place_of_one <= 1 << top_bits);

// Two neighbours along x share a line of the cache.
std::size_t first_slot(std::uint64_t key) {
  return (std::rotr(key & ~(1ULL << top_bits), top_bits) * 0x9e3779b97f4a7c15 >> (64 - slot_bits)) ^
         (key >> top_bits & 1);
}

#define TW_VECTOR_LOOPS "sums/accumulator_loops.hpp"
#include "base/vectors/for_each_set.hpp"

}  // namespace

Accumulator::Accumulator(std::size_t streams, InstructionSet set)
    : set_(set),
      streams_(streams),
      slots_(streams == 0 ? 0 : slot_count),
      used_(streams == 0 ? 0 : used_max + field::lanes_max + 1) {}

void Accumulator::add(std::size_t stream, LaneMask lanes, const Lanes<Cell>& cells, Cell offset,
                      const Lanes<double>* weights) {
  is_empty_ = false;
  auto& [sums, before, changed] = streams_[stream];
  add_to_table(changed, before);
  changed = TW_IN_VECTORS(set_, add_in_lanes(lanes, cells, offset, weights, sums, before));
  for (LaneMask rest = changed; rest != 0; rest &= rest - 1)
    __builtin_prefetch(&slots_[first_slot(before.keys[std::countr_zero(rest)])]);
}

void Accumulator::add_to_table(LaneMask lanes, const LaneSums& sums) {
  if (used_count_ > used_max) empty_table(overflow_);
  Slot* const slots = slots_.data();
  std::uint16_t* used = &used_[used_count_];
  for (; lanes != 0; lanes &= lanes - 1) {
    const int lane = std::countr_zero(lanes);
    const std::uint64_t key = sums.keys[lane];
    // Whether a slot is free or has this key cannot be foreseen, so no branch depends on which.
    std::size_t at = first_slot(key);
    while (std::min(slots[at].key, slots[at].key ^ key) != 0) [[unlikely]] at = (at + 1) % slot_count;
    *used = static_cast<std::uint16_t>(at);
    used += std::exchange(slots[at].key, key) == 0;
#pragma GCC unroll 3
    for (int place = 0; place < Sum::places; ++place) slots[at].digits[place] += sums.digits[place][lane];
  }
  used_count_ = used - used_.data();
}

void Accumulator::empty_table(Entries& into) {
  if (into.empty()) into.reserve(used_count_);
  for (const std::uint16_t at : std::span(used_).first(std::exchange(used_count_, 0))) {
    const auto [key, digits] = std::exchange(slots_[at], {});
    into.push_back({(key >> top_bits) - 1, {static_cast<std::int64_t>(key % (1 << top_bits)), digits}});
  }
}

void Accumulator::take(Entries& into) {
  if (std::exchange(is_empty_, true)) return;
  for (auto& [sums, before, changed] : streams_) {
    add_to_table(std::exchange(changed, 0), before);
    LaneMask lanes = 0;
    for (int lane = 0; lane < field::lanes_max; ++lane) lanes |= LaneMask{sums.keys[lane] != 0} << lane;
    add_to_table(lanes, sums);
    sums.keys = {};
  }
  into.insert(into.end(), overflow_.begin(), overflow_.end());
  overflow_.clear();
  empty_table(into);
}

void Accumulator::clear() {
  Entries unwanted;
  take(unwanted);
}

}  // namespace tidewright::sums
