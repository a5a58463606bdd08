// A table to which many threads add at once.
#pragma once

#include <mutex>

#include "sums/table.hpp"

namespace tidewright::sums {

class SharedTable {
 public:
  void add(std::span<const Entry> entries);
  // Once all have finished.
  void move_to(Table& table);

 private:
  struct alignas(64) Part {
    std::mutex mutex;
    Table table;
  };
  std::array<Part, 64> parts_;
};

}  // namespace tidewright::sums
