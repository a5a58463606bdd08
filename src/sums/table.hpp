// The sums of the cells that have any.
#pragma once

#include <functional>
#include <string>

#include "base/bytes.hpp"
#include "sums/cells.hpp"
#include "sums/sum.hpp"

namespace tidewright::sums {

// A sum of weights. The step's length is left out, since it is the same for all.
struct Entry {
  Cell cell = 0;
  Sum sum;

  bool operator==(const Entry&) const = default;
};
using Entries = std::vector<Entry>;

class Table {
 public:
  void add(Cell cell, const Sum& sum);
  void add(std::span<const Entry> entries);
  std::size_t size() const { return entries_.size(); }
  // These leave it empty.
  Entries take();  // in no order
  Entries take_sorted();

 private:
  std::size_t first_slot(Cell cell) const;
  std::uint32_t& slot_for(Cell cell);
  void grow();

  // A library's map would miss the cache twice for each entry, and could not be told what comes next.
  Entries entries_;
  std::vector<std::uint32_t> slots_;  // by a hash of the cell: 1 + its place among the entries, or 0
};

// Of entries sorted by cell: those in the range.
std::span<const Entry> within(std::span<const Entry> sorted, CellRange range);

// For entries sorted by cell, with none twice. Equal entries give equal bytes.
Bytes encode(std::span<const Entry> sorted, bool hastily = false);
// The same, an entry at a time.
class Encoder {
 public:
  void add(const Entry& entry);
  bool empty() const { return count_ == 0; }
  // What is soon decoded again is better compressed `hastily`. A job's digest rests on the other bytes.
  Bytes finish(bool hastily = false) &&;

 private:
  struct Column {
    std::string room;
    std::size_t size = 0;
  };
  std::array<Column, 2 + Sum::places> columns_;  // like numbers side by side, where they compress well
  std::uint64_t count_ = 0;
  Cell last_ = 0;
};
// Nothing, if they are not such bytes. Safe on any input.
std::optional<Entries> decode(ByteView bytes);

// Gives a sheet's entries, sorted by cell, from a cluster or from the single-machine run.
using SheetSource = std::function<Result<Entries>(Sheet)>;

}  // namespace tidewright::sums
