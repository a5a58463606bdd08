#include "job/totals.hpp"

#include <cmath>

#include "job/headings.hpp"

namespace tidewright::job {
namespace {

constexpr double rounding = 0.005;         // a spreadsheet may show two decimals
constexpr double unlabelled_rows_min = 8;  // a few round places may add up to another by chance

bool has_label(const Table* table, std::string_view words) {
  for (std::size_t column = 0; table && column < table->names().size(); ++column)
    if (!table->is_used(column) && Heading(table->cell(column)).has_any(words)) return true;
  return false;
}

}  // namespace

bool Totals::is_summary(const field::Vec& place, const Table* table) {
  const auto has_sums_over = [&](double divisor) {
    return rows_ > 1 && std::abs(place[0] - sums_[0] / divisor) <= rounding &&
           std::abs(place[1] - sums_[1] / divisor) <= rounding;
  };
  const auto is_far = [&](int a) { return std::abs(place[a]) > 3 * largest_[a] + 100 * rounding; };
  if (has_sums_over(1) && (has_label(table, "total totals subtotal sum all summe gesamt somme suma") ||
                           (rows_ >= unlabelled_rows_min && (is_far(0) || is_far(1)))))
    return true;
  if (has_sums_over(rows_) && has_label(table, "total totals mean average avg mittelwert moyenne"))
    return true;
  ++rows_;
  for (int a = 0; a < 2; ++a) sums_[a] += place[a], largest_[a] = std::max(largest_[a], std::abs(place[a]));
  return false;
}

}  // namespace tidewright::job
