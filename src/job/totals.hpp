// A spreadsheet's row of totals or means is no seed.
#pragma once

#include "field/description.hpp"
#include "job/table.hpp"

namespace tidewright::job {

class Totals {
 public:
  // For each row in turn. `table` is at that row, unless the row is packed.
  bool is_summary(const field::Vec& place, const Table* table);

 private:
  double rows_ = 0;
  std::array<double, 2> sums_{}, largest_{};
};

}  // namespace tidewright::job
