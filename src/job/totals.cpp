#include "job/totals.hpp"

#include <algorithm>
#include <cmath>

#include "job/headings.hpp"

namespace tidewright::job {
namespace {

constexpr double rounding = 0.005;         // a spreadsheet may show two decimals
constexpr double unlabelled_rows_min = 8;  // a few round places may add up to another by chance
constexpr double labels_noted_max = 100;   // rows
constexpr auto sum_words = std::to_array<std::string_view>(
    {"total", "totals", "subtotal", "sum", "all", "summe", "gesamt", "somme", "suma"});
constexpr auto mean_words =
    std::to_array<std::string_view>({"total", "totals", "mean", "average", "avg", "mittelwert", "moyenne"});

}  // namespace

std::set<Totals::Label> Totals::labels_of(const Table* table, std::span<const std::string_view> words) {
  std::set<Label> labels;
  for (std::size_t column = 0; table && column < table->names().size(); ++column) {
    if (table->is_used(column)) continue;
    const Heading cell(table->cell(column));
    for (const std::string_view word : words)
      if (cell.has_any(word)) labels.emplace(column, word, table->cell(column).size() == word.size());
  }
  return labels;
}

bool Totals::is_summary(const field::Vec& place, const Table* table) {
  // A repeated place is its own mean, so at one mast only the heights can tell.
  const auto has_sums_over = [&](double divisor) {
    const auto fits = [&](int a) { return std::abs(place[a] - sums_[a] / divisor) <= rounding; };
    const bool is_repeated = !varies_[0] && !varies_[1] && place[0] == first_[0] && place[1] == first_[1];
    return rows_ > 1 && fits(0) && fits(1) && (!is_repeated || (varies_[2] && fits(2)));
  };
  const auto has_new_label = [&](std::span<const std::string_view> words) {
    return !std::ranges::includes(of_seeds_, labels_of(table, words));
  };
  const auto is_far = [&](int a) { return std::abs(place[a]) > 3 * largest_[a] + 100 * rounding; };
  if (has_sums_over(1) &&
      (has_new_label(sum_words) || (rows_ >= unlabelled_rows_min && (is_far(0) || is_far(1)))))
    return true;
  if (has_sums_over(rows_) && has_new_label(mean_words)) return true;
  if (rows_ < labels_noted_max) {
    of_seeds_.merge(labels_of(table, sum_words));
    of_seeds_.merge(labels_of(table, mean_words));
  }
  for (int a = 0; a < 3; ++a) {
    if (rows_ == 0) first_[a] = place[a];
    varies_[a] = varies_[a] || place[a] != first_[a];
    sums_[a] += place[a];
    largest_[a] = std::max(largest_[a], std::abs(place[a]));
  }
  ++rows_;
  return false;
}

}  // namespace tidewright::job
