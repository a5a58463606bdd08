// Adds up a visit's terms, in two stages. A particle stays in a cell for several steps, so each lane has a
// sum of its own. When the lane changes cell, that goes into a table with room for the cells of a brick.
#pragma once

#include "field/kernels/kernels.hpp"
#include "sums/table.hpp"

namespace tidewright::sums {

using field::LaneMask, field::Lanes;

// For one thread.
class Accumulator {
 public:
  // A lane's terms of one stream, such as a grid's plain sums, tend to follow each other into one cell.
  explicit Accumulator(std::size_t streams, InstructionSet set = best_instruction_set());

  // Each lane adds its weight, or else 1, to its cell + `offset`.
  void add(std::size_t stream, LaneMask lanes, const Lanes<Cell>& cells, Cell offset,
           const Lanes<double>* weights);
  // Appends the sums, in no order and perhaps with a cell twice. Both leave it empty.
  void take(Entries& into);
  void clear();

  struct alignas(64) LaneSums {
    Lanes<std::uint64_t> keys;
    std::array<Lanes<std::int64_t>, Sum::places> digits;
  };

 private:
  // A key is a cell and a top place, or 0 for none. Terms of different sizes thus have different keys, and
  // adding never has to shift digits.
  struct alignas(32) Slot {
    std::uint64_t key = 0;
    std::array<std::int64_t, Sum::places> digits{};
  };
  struct Stream {
    LaneSums sums;
    // What lanes held before they last changed cell. It waits for a step, while its slots come into the
    // cache.
    LaneSums before;
    LaneMask changed = 0;
  };

  void add_to_table(LaneMask lanes, const LaneSums& sums);
  void empty_table(Entries& into);

  InstructionSet set_;
  std::vector<Stream> streams_;
  bool is_empty_ = true;
  std::vector<Slot> slots_;
  std::vector<std::uint16_t> used_;  // the first `used_count_`
  std::size_t used_count_ = 0;
  Entries overflow_;
};

}  // namespace tidewright::sums
