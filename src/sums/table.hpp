// The sums of the cells that have any.
#pragma once

#include <functional>
#include <memory>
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
  Table();
  Table(Table&&) noexcept;
  Table& operator=(Table&&) noexcept;
  ~Table();

  void add(Cell cell, const Sum& sum);
  void add(std::span<const Entry> entries);
  std::size_t size() const;
  // These leave it empty.
  Entries take();  // in no order
  Entries take_sorted();

 private:
  struct Map;
  std::unique_ptr<Map> map_;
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
  std::array<std::string, 2 + Sum::places> columns_;  // like numbers side by side, where they compress well
  std::uint64_t count_ = 0;
  Cell last_ = 0;
};
// Nothing, if they are not such bytes. Safe on any input.
std::optional<Entries> decode(ByteView bytes);

// Gives a sheet's entries, sorted by cell, from a cluster or from the single-machine run.
using SheetSource = std::function<Result<Entries>(Sheet)>;

}  // namespace tidewright::sums
