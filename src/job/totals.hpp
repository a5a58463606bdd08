// A spreadsheet's row of totals or means is no seed.
#pragma once

#include <set>
#include <span>
#include <tuple>

#include "field/description.hpp"
#include "job/table.hpp"

namespace tidewright::job {

class Totals {
 public:
  // For each row in turn. `table` is at that row, unless the row is packed.
  bool is_summary(const field::Vec& place, const Table* table);

 private:
  using Label = std::tuple<std::size_t, std::string_view, bool>;  // a column, a word, whether it is alone
  static std::set<Label> labels_of(const Table* table, std::span<const std::string_view> words);

  double rows_ = 0;
  std::array<double, 3> sums_{}, largest_{}, first_{};
  std::array<bool, 3> varies_{};
  std::set<Label> of_seeds_;
};

}  // namespace tidewright::job
