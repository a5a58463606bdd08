#include "job/release_table.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <cmath>
#include <utility>

#include "job/flux/map.hpp"
#include "job/headings.hpp"
#include "job/table.hpp"
#include "job/totals.hpp"
#include "job/written_dates.hpp"

namespace tidewright::job {
namespace {

constexpr std::array<std::string_view, 10> roles = {"name", "x",    "y",     "z",     "height",
                                                    "time", "from", "until", "count", "mass"};

std::string role_of(const std::string& heading, const field::Description& field) {
  const std::string name = boost::to_lower_copy(heading);
  if (field.radius > 0 && (name == "lon" || name == "longitude")) return "x";
  return field.radius > 0 && (name == "lat" || name == "latitude") ? "y" : name;
}

class Rows {
 public:
  Rows(const std::string& path, const Job& job)
      : table(
            path,
            [&](const Table::Names& names) {
              const auto role = [&](const std::string& name) { return role_of(name, job.field); };
              return std::ranges::count(names, "x", role) > 0 && std::ranges::count(names, "y", role) > 0;
            },
            job.field.radius > 0 ? "has no columns lon and lat" : "has no columns x and y"),
        job_(job) {
    const field::Description& field = job.field;
    using enum Table::Content;
    for (const std::string& heading : table.names()) {
      const std::string role = role_of(heading, field);
      if (heading.empty()) continue;
      if (has(role)) refuse_column(heading);
      if (std::ranges::count(roles, role) == 0) continue;
      const bool is_date = has_dates() && (role == "time" || role == "from" || role == "until");
      const bool is_angle = field.radius > 0 && (role == "x" || role == "y");
      columns_[role] = table.use(heading, role == "name" || is_date ? text
                                          : is_angle                ? degrees
                                                                    : numbers)
                           .value_or(0);
    }
    if (has("from") != has("until") || (has("from") && has("time")))
      table.refuse("give either a column time, or both from and until");
    if (has("name")) totals_ = Totals(columns_["name"]);
  }

  // The only column that may lack a heading is the first, if it numbers the rows as a data frame's does.
  bool next() {
    if (!table.next_row()) {
      check_heading_total();
      if (const auto line = totals_.summary_at_the_top()) table.refuse(*line, Totals::refusal_at_the_top);
      return false;
    }
    for (std::size_t column = 0; column < table.names().size(); ++column) {
      if (table.is_used(column) || table.cell(column).empty()) continue;
      if (const std::string& heading = table.names()[column]; !heading.empty()) {
        if (!is_remark(heading, table.cell(column))) refuse_column(heading);
        continue;
      }
      const double value = number_in(table.cell(column)).value_or(-1);
      if (column == 0 && value == std::floor(value) && value > std::exchange(row_number_, value)) continue;
      table.refuse(fmt::format("column {} has no heading; remove it, or call it one of {}", column + 1,
                               fmt::join(roles, ", ")));
    }
    if (is_summary()) table.refuse(Totals::refusal);
    return true;
  }

  toml::table keys() const {
    toml::table keys;
    toml::array place{number("x"), number("y")};
    if (has("z")) place.push_back(number("z"));
    keys.insert("place", std::move(place));
    if (has("name") && cell("name").empty())
      table.refuse("its name is empty; give it one, or remove the column");
    if (has("name")) keys.insert("name", cell("name"));
    for (const char* role : {"height", "count", "mass"})
      if (has(role)) keys.insert(role, number(role));
    toml::array period;
    for (const char* role : {"time", "time", "from", "until"}) {
      if (!has(role)) continue;
      const Result<double> time = time_in(cell(role), job_);
      if (!time) table.refuse(time.error().message);
      has_dates() ? period.push_back(in_iso_order(cell(role))) : period.push_back(number(role));
    }
    if (!period.empty()) keys.insert("period", std::move(period));
    return keys;
  }

  Table table;

 private:
  // The last row so far that is called a total, and the mass of those after it.
  struct HeadingTotal {
    std::uint32_t line;
    double mass, below;
  };

  static bool is_sum(double mass, double sum) { return std::abs(mass - sum) <= 0.01 * mass; }
  void check_heading_total() const {
    if (heading_total_ && is_sum(heading_total_->mass, heading_total_->below))
      table.refuse(heading_total_->line, Totals::refusal_at_the_top);
  }

  // Its place may be filled in by hand, and its mass still be the sum.
  bool is_summary() {
    const double mass = has("mass") ? number("mass") : 0, before = std::exchange(mass_, mass_ + mass);
    if (has("name") && mass > 0 && Totals::names_only_a_summary(cell("name"))) {
      if (is_sum(mass, before)) return true;
      check_heading_total();
      heading_total_ = HeadingTotal{table.line(), mass, 0};
    } else if (heading_total_) {
      heading_total_->below += mass;
    }
    const char* vertical = has("z") ? "z" : has("height") ? "height" : nullptr;
    return totals_.judge({number("x"), number("y"), vertical ? number(vertical) : 0}, &table) !=
           Totals::Row::seed;
  }

  // Any other column that was ignored might be meant for the time, the height or the mass, or for a sign.
  bool is_remark(const std::string& heading, std::string_view text) const {
    const Heading words(heading);
    if (words.has_only("remark remarks comment comments note notes description")) return true;
    return text.size() > 1 && text.find_first_of("0123456789") == text.npos && !words.names_a_time() &&
           !words.names_a_time_zone() && !words.names_a_hemisphere() &&
           !words.has_any("unit units datum ref reference") && has("name");
  }
  [[noreturn]] void refuse_column(const std::string& heading) const {
    table.refuse(fmt::format(
        "the column `{}` is unknown, or given twice; remove it, or call it one of {}, or `remarks`", heading,
        fmt::join(roles, ", ")));
  }
  bool has_dates() const { return job_.field.flow == field::Flow::files; }
  bool has(const std::string& role) const { return columns_.contains(role); }
  std::string_view cell(const char* role) const { return table.cell(columns_.at(role)); }
  double number(const char* role) const {
    const std::optional<double> value = number_in(cell(role));
    if (!value)
      table.refuse(fmt::format("{} is '{}'; make it a number", table.names()[columns_.at(role)], cell(role)));
    return *value;
  }

  const Job& job_;
  std::map<std::string, std::size_t> columns_;  // by role
  double row_number_ = -1;
  Totals totals_;
  std::optional<HeadingTotal> heading_total_;
  double mass_ = 0;  // of the rows so far
};

}  // namespace

void for_each_row(const Section& section, const std::filesystem::path& folder, const Job& job,
                  const std::function<void(const Section&)>& take) try {
  section.allow_only({"file", "height", "period", "mass", "rate", "count", "diameter"});
  const std::filesystem::path path = folder / section.text("file", "\"receptors.csv\"");
  if (flux::is_named_as_a_map(path))
    section.refuse(
        "file", fmt::format(R"({} is no table; give a map as flux = {{ files = ["{}"], variable = "co2" }})",
                            path.string(), section.text("file", "")));
  Rows rows(path, job);
  std::size_t count = 0;
  for (; rows.next(); ++count) {
    toml::table keys = rows.keys();
    keys.insert("name", fmt::format("{} {}", path.stem().string(), count));  // unless it has one
    for (const std::string& key : section.keys())
      if (key != "file" && !keys.insert(key, section.value(key, "")).second)
        section.refuse(key, fmt::format("{} gives it too; remove one or the other", path.string()));
    try {
      take(Section(keys));
    } catch (const Mistake& mistake) {
      rows.table.refuse(mistake.message);
    }
  }
  if (count == 0) section.refuse("file", fmt::format("{} has no rows; add some", path.string()));
} catch (const Table::Malformed& malformed) {
  section.refuse("file", malformed.message);
}

}  // namespace tidewright::job
