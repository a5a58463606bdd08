#include "job/flux/on_grid.hpp"

namespace tidewright::job::flux {
namespace {

constexpr double slack_degrees = 1e-4;

Span ends_of(const std::vector<double>& edges) { return {edges.front(), edges.back()}; }

Release whole_of(const Job& job, const Grid& grid) {
  Release whole{.region = {ends_of(grid.edges[0]), ends_of(grid.edges[1])},
                .period = {job.timeline.start, job.timeline.time_at(job.timeline.steps)}};
  std::ranges::sort(whole.period);
  return whole;
}

bool covers(const Axis& axis, const std::vector<double>& edges) {
  double covered = 0;
  for (const Cell& cell : axis.cells) covered += cell.degrees[1] - cell.degrees[0];
  return covered > edges.back() - edges.front() - slack_degrees;
}

}  // namespace

OnGrid::OnGrid(const Section& keys, const std::filesystem::path& folder, const Job& job, const Grid& grid,
               std::size_t bytes_max)
    : grid_(grid),
      map_(keys, folder, job.field, whole_of(job, grid)),
      along_x_(shares_of(map_.columns(), grid.edges[0], false)),
      along_y_(shares_of(map_.rows(), grid.edges[1], true)),
      records_max_(std::max<std::size_t>(
          bytes_max / (sizeof(double) * grid.cells(0) * (map_.rows().cells.size() + grid.cells(1))), 1)) {}

std::vector<OnGrid::Share> OnGrid::shares_of(const Axis& axis, const std::vector<double>& edges,
                                             bool is_latitude) {
  const dataset::cf::Role role = is_latitude ? dataset::cf::y : dataset::cf::x;
  std::vector<Share> shares;
  for (std::size_t from = 0; from < axis.cells.size(); ++from) {
    const auto [low, high] = axis.cells[from].degrees;
    for (std::size_t to = std::ranges::upper_bound(edges, low) - edges.begin() - 1;
         to + 1 < edges.size() && edges[to] < high; ++to) {
      const Span common = {std::max(low, edges[to]), std::min(high, edges[to + 1])};
      shares.push_back({from, to, size_of(common, role) / axis.cells[from].size});
    }
  }
  return shares;
}

bool OnGrid::covers_the_grid() const {
  return covers(map_.columns(), grid_.edges[0]) && covers(map_.rows(), grid_.edges[1]);
}

// Rows come on several threads, so each keeps its own sums until all are there. The bits then never differ.
void OnGrid::read_back_from(std::size_t period) {
  const std::size_t width = grid_.cells(0);
  records_.clear();
  for (std::size_t p = period + 1; p-- > 0 && records_.size() < records_max_;)
    records_[map_.periods()[p].record].assign(map_.rows().cells.size() * width, 0);
  map_.read_and_check(
      [&](std::size_t record, std::size_t row, std::span<const double> kg) {
        double* const sums = &records_.at(record)[row * width];
        for (const auto& [from, to, part] : along_x_) sums[to] += kg[from] * part;
      },
      [&](std::size_t record) { return records_.contains(record); });
  for (auto& [record, rows] : records_) {
    std::vector<double> cells(grid_.layer_cells());
    for (const auto& [from, to, part] : along_y_)
      for (std::size_t i = 0; i < width; ++i) cells[to * width + i] += rows[from * width + i] * part;
    rows = std::move(cells);
  }
}

std::vector<double> OnGrid::emitted(Span time) {
  const std::vector<Period>& periods = map_.periods();
  std::vector<double> kg(grid_.layer_cells());
  const auto begins_earlier = [&](const Period& period) { return period.time[0] < time[1]; };
  for (std::size_t p = std::ranges::partition_point(periods, begins_earlier) - periods.begin();
       p-- > 0 && periods[p].time[1] > time[0];) {
    const auto& [file, record, own, share] = periods[p];
    if (!records_.contains(record)) read_back_from(p);
    const double units = share * (std::min(own[1], time[1]) - std::max(own[0], time[0])) / (own[1] - own[0]);
    const std::vector<double>& rates = records_.at(record);
    for (std::size_t i = 0; i < kg.size(); ++i) kg[i] += units * rates[i];
  }
  return kg;
}

}  // namespace tidewright::job::flux
