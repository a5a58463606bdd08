#include "export/partial_grid.hpp"

#include <fmt/format.h>

#include "job/grids.hpp"
#include "job/times.hpp"

namespace tidewright::exports {
namespace {

// A particle that ends at that step or later has been in all the steps before it.
job::TrackSource without_endings_from(Step step, const job::TrackSource& tracks) {
  return [&tracks, step](job::TrajectoryRange range, const job::TrackSink& sink) {
    return tracks(range, [&](std::span<const job::Track> some) {
      std::vector<job::Track> copies(some.begin(), some.end());
      for (job::Track& track : copies)
        if (!track.steps.empty() && track.steps.back() >= step) track.ending = job::Ending::not_yet;
      return sink(copies);
    });
  };
}

}  // namespace

Result<job::Digest> write_partial_grid(const job::Job& job, const job::TrackSource& tracks,
                                       const sums::SheetSource& source, const GridRequest& request) {
  TW_TRY(check(job, request));
  const job::Grid& grid = job.grids[*job::grid_named(job, request.grid)];
  // What the classes of any other job are, or have released, may show only in its last records.
  if (request.quantity == Quantity::footprint && grid.classes > 1 &&
      (!job::has_sources_as_classes(job, grid) || job.seeding.releases.empty()))
    return bad_input(
        R"(--partial: until the job is done, a footprint has classes only if they are the releases of "atmosphere"; )"
        "export the sums, or wait");
  const Step stored = request.stored_steps.value_or(0);
  const Step steps = grid.samples || stored == job.timeline.steps ? stored : stored / grid.every * grid.every;
  if (steps == 0)
    return failure(
        fmt::format(R"(nothing of "{}" is complete, since all its sums are stored only as far as {})",
                    grid.name, job::moment_text(job.timeline.time_at(stored), job.field)));
  if (steps == job.timeline.steps || grid.samples) return write_grid(job, tracks, source, request);

  // It is the grid of a job that ends there, whose cells have other numbers.
  job::Job shorter = job;
  shorter.timeline.steps = steps;
  const sums::SheetSource renumbered = [&](sums::Sheet sheet) {
    const sums::Cell from = sums::Cells(job).range_of(sheet).first,
                     to = sums::Cells(shorter).range_of(sheet).first;
    return source(sheet).map([&](sums::Entries entries) {
      for (sums::Entry& entry : entries) entry.cell = entry.cell - from + to;
      return entries;
    });
  };
  return write_grid(shorter, without_endings_from(steps, tracks), renumbered, request);
}

}  // namespace tidewright::exports
