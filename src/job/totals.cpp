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
    {"total", "totals", "subtotal", "sum", "all", "summe", "gesamt", "somme", "suma", "gesamtergebnis",
     "gesamtsumme", "totale", "totales", "totaal", "eindtotaal"});
constexpr auto mean_words =
    std::to_array<std::string_view>({"total", "totals", "mean", "average", "avg", "mittelwert", "moyenne",
                                     "gesamtergebnis", "totale", "totales", "totaal", "eindtotaal"});

// With only these, a label names nothing but a summary.
constexpr std::string_view summary_words =
    "total totals subtotal sub sum all summe gesamt somme suma mean average avg mittelwert moyenne grand "
    "gesamtergebnis gesamtsumme totale totales totaal eindtotaal complessivo overall "
    "general of the in row rows";

}  // namespace

bool Totals::names_only_a_summary(std::string_view label) {
  const Heading words(label);
  return words.has_only(summary_words) &&
         std::ranges::any_of(sum_words, [&](std::string_view word) { return words.has_any(word); });
}

std::set<Totals::Label> Totals::labels_of(const Table* table, std::span<const std::string_view> words) const {
  std::set<Label> labels;
  for (std::size_t column = 0; table && column < table->names().size(); ++column) {
    if (table->is_used(column) && column != names_) continue;
    const Heading cell(table->cell(column));
    for (const std::string_view word : words)
      if (cell.has_any(word))
        labels.emplace(column, word, cell.has_only(summary_words) ? table->cell(column) : "");
  }
  return labels;
}

// "Total refinery" may be followed by "Total depot". But among other names, "Total emissions" is a summary's.
bool Totals::has_a_label_of_its_own(const Table* table) const {
  return std::ranges::any_of(labels_of(table, sum_words), [&](const Label& label) {
    const std::size_t column = std::get<0>(label);
    return have_plain_labels_.contains(column) &&
           !cells_.contains({column, std::string(table->cell(column))});
  });
}

void Totals::note_labels(const Table& table) {
  const std::set<Label> labels = labels_of(&table, sum_words);
  for (std::size_t column = 0; column < table.names().size(); ++column) {
    if (std::ranges::any_of(labels, [&](const Label& label) { return std::get<0>(label) == column; }))
      cells_.emplace(column, table.cell(column));
    else
      have_plain_labels_.insert(column);
  }
  of_seeds_.insert(labels.begin(), labels.end());
  of_seeds_.merge(labels_of(&table, mean_words));
}

// Among seeds, which have no names, a "mean" may well be the centre round which the others were drawn.
void Totals::note_top_label(const Table& table) {
  if (rows_ == 0) {
    top_line_ = table.line();
    of_the_top_ = labels_of(&table, sum_words);
    if (names_) of_the_top_.merge(labels_of(&table, mean_words));
  }
  std::erase_if(of_the_top_, [&](const Label& label) {
    const auto& [column, word, cell] = label;
    return cell.empty() || (rows_ > 0 && table.cell(column) == cell);
  });
}

std::optional<std::uint32_t> Totals::summary_at_the_top() const {
  if (rows_ < 3 || (!varies_[0] && !varies_[1])) return {};
  const auto holds = [&](std::span<const std::string_view> words, double divisor) {
    const auto fits = [&](int a) {
      return std::abs(first_[a] - (sums_[a] - first_[a]) / divisor) <= rounding;
    };
    return fits(0) && fits(1) && std::ranges::any_of(of_the_top_, [&](const Label& label) {
             return std::ranges::count(words, std::get<1>(label)) > 0;
           });
  };
  return holds(sum_words, 1) || holds(mean_words, rows_ - 1) ? std::optional(top_line_) : std::nullopt;
}

Totals::Row Totals::judge(const field::Vec& place, const Table* table) {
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
  if (has_sums_over(1) && (has_new_label(sum_words) || has_a_label_of_its_own(table))) return Row::summary;
  if (has_sums_over(rows_) && has_new_label(mean_words)) return Row::summary;
  const bool is_suspect = has_sums_over(1) && rows_ >= unlabelled_rows_min && (is_far(0) || is_far(1));
  if (table && rows_ < labels_noted_max) note_labels(*table);
  if (table) note_top_label(*table);
  for (int a = 0; a < 3; ++a) {
    if (rows_ == 0) first_[a] = place[a];
    varies_[a] = varies_[a] || place[a] != first_[a];
    sums_[a] += place[a];
    largest_[a] = std::max(largest_[a], std::abs(place[a]));
  }
  ++rows_;
  return is_suspect ? Row::summary_unless_repeated : Row::seed;
}

}  // namespace tidewright::job
