// A table that can give back most of its memory, by keeping what it has in sorted and encoded runs.
#pragma once

#include <deque>

#include "sums/table.hpp"

namespace tidewright::sums {

class PackedTable {
 public:
  void add(std::span<const Entry> entries) { loose_.add(entries); }
  // Each of these takes some 80 bytes, where a packed one takes about as much as in a chunk.
  std::size_t loose_cells() const { return loose_.size(); }
  void pack();
  // It has this many cells at least, and not many times more.
  std::size_t cells() const;
  // Gives each cell once, in order, and leaves it empty.
  void drain(const std::function<void(const Entry&)>& take);

 private:
  struct Run {
    std::deque<Bytes> blocks;
    std::size_t cells = 0;
  };
  class Reader;
  class Writer;

  void merge_last_two();

  Table loose_;
  std::vector<Run> runs_;  // each under half as long as the one before
};

}  // namespace tidewright::sums
