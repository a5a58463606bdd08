// A table to which many threads add at once.
#pragma once

#include <mutex>

#include "sums/table.hpp"

namespace tidewright::sums {

class SharedTable {
 public:
  void add(std::span<const Entry> entries);
  // Sorted by cell. What is added after the first call is not seen.
  Entries within(CellRange range);

 private:
  struct alignas(64) Part {
    std::mutex mutex;
    Table table;
    std::optional<Entries> sorted;
  };
  std::array<Part, 64> parts_;
};

}  // namespace tidewright::sums
