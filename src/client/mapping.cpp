#include "client/mapping.hpp"

#include "client/inquiry.hpp"
#include "job/grid_of_records.hpp"
#include "job/grid_reach.hpp"

namespace tidewright::client {
namespace {

using store::query::Place;

constexpr std::uint64_t entries_at_once = 1 << 22;  // unless one sheet has more
constexpr std::size_t entry_bytes = 16;             // as it crosses the network

store::query::Map map_of(const job::Job& job) {
  const job::Grid& grid = job.grids.at(0);
  const std::vector<job::Column>& columns = job.physics.columns;
  const auto place_of = [&](const std::string& name) -> std::optional<Place> {
    if (name.empty()) return std::nullopt;
    return Place::of(job, std::ranges::find(columns, name, &job::Column::name) - columns.begin());
  };
  const auto axis = [&](int a) {
    return store::query::Map::Axis{grid.edges[a].front(), grid.edges[a].back(),
                                   static_cast<std::uint32_t>(grid.cells(a))};
  };
  const auto [x, y, z] = job::placing_columns(job, grid);
  return {.axes = {axis(0), axis(1)},
          .layers = job::counting_edges(job, grid),
          .classes = grid.classes,
          .every = grid.every,
          .steps = job.timeline.steps,
          .is_on_a_sphere = job.field.radius > 0,
          .is_by_height = z == "height",
          .doubts_landings = !grid.weight.empty() && job::is_layered_by_z(job, grid) &&
                             job.field.vertical.has_uneven_walls() &&
                             job.field.vertical.top_and_bottom == field::Boundary::leave,
          .x = place_of(x),
          .y = place_of(y),
          .vertical = place_of(z),
          .weight = place_of(grid.weight),
          .class_number = place_of(grid.class_column)};
}

// One pass over the records gives as many sheets as are sure to fit in memory.
class Sheets {
 public:
  Sheets(const Results& results, const job::Job& job, std::uint32_t first, std::uint32_t end)
      : results_(results), job_(job), grid_(job.grids.at(0)), end_member_(end) {
    const std::uint64_t records = job.seeding.count * divide_up(grid_.every, job.timeline.record_every);
    const std::uint64_t sheets =
        std::max<std::uint64_t>(entries_at_once / std::min(grid_.cells(), records), 1);
    members_at_once_ = std::min<std::uint64_t>(sheets, end - first);
    bins_at_once_ = std::min<std::uint64_t>(sheets / members_at_once_, cells_.bins(0));
  }

  Result<sums::Entries> operator()(sums::Sheet sheet) {
    if (!first_ || sheet.member - first_->member >= members_at_once_ ||
        sheet.bin - first_->bin >= bins_at_once_)
      TW_TRY(fetch(sheet));
    const std::span<const sums::Entry> entries = sums::within(entries_, cells_.range_of(sheet));
    return sums::Entries(entries.begin(), entries.end());
  }

 private:
  Result<> fetch(sums::Sheet first) {
    first_.reset();
    entries_ = sums::Entries();
    const std::uint64_t count = job_.seeding.count, end_bin = std::uint64_t{first.bin} + bins_at_once_;
    // The record at the period's first step adds nothing, but tells how long the next one stands for.
    const job::Selection selection{
        job::Trajectories(
            {{first.member * count, std::min(first.member + members_at_once_, end_member_) * count}}),
        {{first.bin * grid_.every,
          static_cast<Step>(std::min<std::uint64_t>(end_bin * grid_.every, job_.timeline.steps))}}};
    auto question = store::query::Question::about(job_, selection);
    question.kind = map_of(job_);
    Inquiry inquiry(job_, selection.trajectories, question);
    inquiry.carried_bytes = sizeof(store::query::Map::Carried);
    inquiry.answer_bytes = selection.records_max(job_.timeline) * entry_bytes;
    inquiry.answer_bytes_max =
        grid_.cells() * (bins_at_once_ + std::ranges::count(inquiry.wanted, 1)) * entry_bytes;
    sums::Table table;
    TW_TRY(results_.ask(inquiry, false, [&](const Answers& answers) -> Result<> {
      const auto member = static_cast<std::uint32_t>(first.member + answers.places.first / count);
      const sums::Cell offset = cells_.range_of({0, member, 0}).first;
      for (const Bytes& part : answers.parts) {
        const std::optional<sums::Entries> entries = sums::decode(part);
        if (!entries) return failure("a node's sums do not fit their grid");
        for (const auto& [cell, sum] : *entries) table.add(offset + cell, sum);
      }
      return {};
    }));
    entries_ = table.take_sorted();
    first_ = first;
    return {};
  }

  const Results& results_;
  const job::Job& job_;
  const job::Grid& grid_;
  const sums::Cells cells_{job_};
  const std::uint32_t end_member_;
  std::uint32_t members_at_once_ = 1, bins_at_once_ = 1;
  std::optional<sums::Sheet> first_;  // of those in hand
  sums::Entries entries_;
};

}  // namespace

sums::SheetSource sheets_of_records(const Results& results, const job::Job& mapped, std::uint32_t first,
                                    std::uint32_t end) {
  return Sheets(results, mapped, first, end);
}

}  // namespace tidewright::client
