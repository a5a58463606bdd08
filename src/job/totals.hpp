// A spreadsheet's row of totals or means is no seed, release or sample.
#pragma once

#include <set>
#include <span>
#include <tuple>

#include "field/description.hpp"
#include "job/table.hpp"

namespace tidewright::job {

class Totals {
 public:
  // Without a label, only its place speaks against a row. If the next two have that place too, it is a site.
  enum class Row { seed, summary, summary_unless_repeated };

  // Labels are looked for in the unused columns, and in that of the rows' names.
  explicit Totals(std::optional<std::size_t> names = {}) : names_(names) {}

  // For each row in turn. `table` is at that row, unless the row is packed.
  Row judge(const field::Vec& place, const Table* table);

  // After the last row: the line of the first, if that is called a summary and is one of all the others.
  std::optional<std::uint32_t> summary_at_the_top() const;

  static bool names_only_a_summary(std::string_view label);
  static constexpr std::string_view refusal =
      "this row holds the totals or the means of those above it; remove it, or if it is a place, put it "
      "first, and call it no total or mean";
  static constexpr std::string_view refusal_at_the_top =
      "this row holds the totals or the means of those below it; remove it, or if it is a place, call it no "
      "total or mean";

 private:
  // A column, a word, and the whole cell if that names nothing but a summary.
  using Label = std::tuple<std::size_t, std::string_view, std::string>;
  std::set<Label> labels_of(const Table* table, std::span<const std::string_view> words) const;
  bool has_a_label_of_its_own(const Table* table) const;
  void note_labels(const Table& table);
  void note_top_label(const Table& table);

  std::optional<std::size_t> names_;
  double rows_ = 0;
  std::array<double, 3> sums_{}, largest_{}, first_{};
  std::array<bool, 3> varies_{};
  std::set<Label> of_seeds_;
  std::set<Label> of_the_top_;  // those of the first row that name only a summary, and no other row has
  std::uint32_t top_line_ = 0;
  std::set<std::pair<std::size_t, std::string>> cells_;  // those with a word for a sum, by column
  std::set<std::size_t> have_plain_labels_;              // columns in which some seed has no such word
};

}  // namespace tidewright::job
