#include "job/samples/sample_table.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <regex>
#include <unordered_map>

#include "field/grids/grid.hpp"
#include "job/grid_reach.hpp"
#include "job/headings.hpp"
#include "job/places.hpp"
#include "job/table.hpp"
#include "job/toml_text.hpp"
#include "job/totals.hpp"
#include "job/unused_columns.hpp"
#include "job/written_dates.hpp"

namespace tidewright::job {
namespace {

using Row = Samples::Row;
using enum Table::Content;

constexpr double kernel_max = 100;
constexpr std::size_t kernel_values_max = 1 << 24;

std::string role_of(const std::string& heading) {
  const std::string name = boost::to_lower_copy(heading);
  return name == "longitude" ? "lon" : name == "latitude" ? "lat" : name;
}

class Reader {
 public:
  Reader(const std::string& path, const Job& job, bool drops, Samples& samples)
      : table_(
            path,
            [](const Table::Names& names) {
              return std::ranges::count(names, "lon", role_of) > 0 &&
                     std::ranges::count(names, "lat", role_of) > 0;
            },
            "has no columns lon and lat"),
        job_(job),
        drops_(drops),
        samples_(samples) {
    static const std::regex of_kernel(R"(kernel_?(\d{1,4}))");
    for (const std::string& heading : table_.names()) {
      const std::string role = role_of(heading);
      const auto use = [&](auto& columns, const auto& key, Table::Content content) {
        if (!columns.try_emplace(key, table_.use(heading, content).value_or(0)).second)
          table_.refuse(fmt::format("the column `{}` is given twice; remove one", heading));
      };
      if (role == "name" || role == "time") use(columns_, role, text);
      if (role == "lon" || role == "lat") use(columns_, role, degrees);
      if (role == "height") use(columns_, role, numbers);
      if (std::smatch found; role.size() < 20 && std::regex_match(role, found, of_kernel))
        use(kernel_columns_, std::stoi(found.str(1)), degrees);
    }
    check_kernel_columns();
    for (std::size_t column = 0; column < table_.names().size(); ++column)
      if (!table_.is_used(column)) check_unused(table_.names()[column]);
    if (lacks_a_kernel()) samples_.kernels.assign(samples_.levels.size(), 1);
  }

  void read() {
    const SeedColumns columns{.place = {column_of("lon"), column_of("lat")}, .time = column_of("time")};
    UnusedColumns unused(table_, columns, job_);
    Totals totals(column_of("name"));
    while (table_.next_row()) {
      unused.check_row();
      Row row{number("lon", -360, 720), number("lat", -90, 90)};
      if (has("height") && !cell("height").empty()) row.height = number("height", 0, start_height_max);
      if (has("name")) row.site = site_of(std::string(cell("name")), row.is_column());
      if (has("time")) row.time = time_of(cell("time"));
      if (const std::string why = why_outside(row); !why.empty()) {
        if (!drops_) table_.refuse(why + R"(; move or remove that row, or set outside = "drop")");
        row.is_dropped = true;
      }
      const field::Vec place = {row.lon, row.lat, row.is_column() ? 0 : row.height};
      unused.note_place(place);
      if (totals.judge(place, &table_) != Totals::Row::seed && !row.is_dropped)
        table_.refuse(Totals::refusal);
      const Timeline& timeline = job_.timeline;
      const std::size_t times = has("time") ? 1 : timeline.steps / samples_.window;
      if (samples_.rows.size() + times > samples_max ||
          samples_.kernels.size() + times * kernel_columns_.size() > kernel_values_max)
        table_.refuse(
            fmt::format("there may be {} samples at most, with {} values of kernels; give fewer rows{}",
                        samples_max, kernel_values_max, has("time") ? "" : ", or a longer window"));
      for (std::size_t nth = 0; nth < times; ++nth) {
        if (!has("time"))
          row.time = timeline.start + (static_cast<double>(nth) + 0.5) * samples_.window * timeline.dt;
        samples_.rows.push_back(row);
        for (const auto& [level, column] : kernel_columns_)
          samples_.kernels.push_back(row.is_column() ? number(column, -kernel_max, kernel_max) : 1);
      }
    }
    if (const auto line = totals.summary_at_the_top();
        line && !samples_.rows.empty() && !samples_.rows[0].is_dropped)
      table_.refuse(*line, Totals::refusal_at_the_top);
    unused.finish([&](double seconds) {
      return std::ranges::all_of(samples_.rows,
                                 [&](const Row& row) { return std::fmod(row.time, seconds) == 0; });
    });
  }

 private:
  bool lacks_a_kernel() const { return kernel_columns_.empty() && samples_.kernels.empty(); }

  // Whether there is a numbered column for each level, such as avk1 and avk2, which may be a kernel.
  bool has_a_column_for_each_level() const {
    std::map<std::string, std::size_t> by_stem;
    return std::ranges::any_of(table_.names(), [&](const std::string& name) {
      const std::size_t digits = name.find_first_of("0123456789");
      return digits != name.npos && ++by_stem[name.substr(0, digits)] == samples_.levels.size();
    });
  }

  void check_kernel_columns() const {
    const std::size_t count = kernel_columns_.size(), levels = samples_.levels.size();
    if (count > 0 && !samples_.kernels.empty())
      table_.refuse("it has columns of a kernel, and the job gives one too; remove one or the other");
    if (count == (samples_.kernels.empty() ? levels : 0) || (count == 0 && !has_a_column_for_each_level()))
      return;
    table_.refuse(
        fmt::format("it has {} columns such as kernel_0 and kernel_1, and the job's sigma or pressure has {} "
                    "levels; give one "
                    "level for each, in the order of their numbers, or else the key kernel, such as [1, 1]",
                    count, levels));
  }

  // Measured values and flags are ignored. A column that could change where or when a row lies is not.
  void check_unused(const std::string& name) const {
    const Heading heading(name);
    const char* part =
        heading.names_a_time() || heading.names_a_time_zone()
            ? "time; join the date, the hour and any zone in one column `time`, and remove it"
        : heading.names_a_hemisphere() ? "place; give lon and lat their signs, and remove it"
        : heading.has_any("kernel kernels ak avk") && lacks_a_kernel()
            ? "kernel; call its levels' columns kernel_0, kernel_1 and so on, or remove it"
        : !has("height") && samples_.levels.empty()
            ? "height, without which a row is a whole column; give stations a column `height`, in metres "
              "above the ground, or say that they are columns with sigma = [0, 1]"
            : nullptr;
    if (part) table_.refuse(fmt::format("the column `{}` may give a sample's {}", name, part));
  }

  // A circle that overhangs the field would seem to hold clean air.
  std::string why_outside(const Row& row) const {
    const field::Description& field = job_.field;
    if (has("time") && !job_.timeline.release_step(row.time))
      return fmt::format("the time {} is outside {}", cell("time"), run_text(job_));
    const auto [across, up] = samples_.reach_of(row, field);
    const double lon = row.lon - 360 * std::floor((row.lon + 180) / 360);
    const Region box = {Span{lon - across, lon + across},
                        Span{std::max(row.lat - up, -90.0), std::min(row.lat + up, 90.0)}};
    for (int a = 0; a < 2; ++a)
      if (!grid_->spans(a, box[a]))
        return fmt::format("({}, {}), or the circle round it, reaches outside {}", row.lon, row.lat,
                           extent_text(field, a));
    for (const double x : {box[0][0], lon, box[0][1]})
      for (const double y : {box[1][0], row.lat, box[1][1]})
        if (!grid_->has_cell_at(x, y))
          return fmt::format("({}, {}), or the circle round it, reaches outside the grid's cells", row.lon,
                             row.lat);
    return row.height > top_ ? fmt::format("the height {} is above the top level", row.height) : "";
  }

  std::uint32_t site_of(std::string name, bool is_column) {
    const auto [found, is_new] = sites_.try_emplace(name, sites_.size());
    if (is_new && (name.find_first_of("\r\n") != name.npos || !is_utf8(name)))
      table_.refuse("a name must be one line, in UTF-8; save the table as CSV in UTF-8");
    if (is_new) are_columns_.push_back(is_column);
    if (are_columns_[found->second] != is_column && !name.empty())
      table_.refuse(fmt::format(
          R"("{}" has a height in some rows, and none in others, which would be columns; give it one, or give the columns another name)",
          name));
    if (is_new) samples_.names.push_back(std::move(name));
    return found->second;
  }
  double time_of(std::string_view written) const {
    const Result<double> time =
        written.empty() ? bad_input("the time is empty; give each row one") : time_in(written, job_);
    if (!time) table_.refuse(time.error().message);
    return *time;
  }
  std::optional<std::size_t> column_of(const std::string& role) const {
    return has(role) ? std::optional(columns_.at(role)) : std::nullopt;
  }
  bool has(const std::string& role) const { return columns_.contains(role); }
  std::string_view cell(const char* role) const { return table_.cell(columns_.at(role)); }
  double number(const char* role, double least, double most) const {
    return number(columns_.at(role), least, most);
  }
  double number(std::size_t column, double least, double most) const {
    const double value = number_in(table_.cell(column)).value_or(NAN);
    if (!(value >= least && value <= most))
      table_.refuse(fmt::format("{} is '{}'; make it a number from {} to {}", table_.names()[column],
                                table_.cell(column), least, most));
    return value;
  }

  Table table_;
  const Job& job_;
  const bool drops_;
  Samples& samples_;
  const std::unique_ptr<const field::Grid> grid_ = field::Grid::of(job_.field);
  const double top_ = height_max(job_.field);
  std::map<std::string, std::size_t> columns_;  // by role
  std::map<int, std::size_t> kernel_columns_;   // by their numbers
  std::unordered_map<std::string, std::uint32_t> sites_;
  std::vector<bool> are_columns_;  // by site
};

}  // namespace

void read_sample_table(const std::string& path, const Job& job, bool drops, Samples& samples) {
  Reader(path, job, drops, samples).read();
}

}  // namespace tidewright::job
