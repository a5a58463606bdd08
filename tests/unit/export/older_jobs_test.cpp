#include <cmath>

#include "export/starts_among_records.hpp"
#include "fixture.hpp"

namespace tidewright::exports {
namespace {

// Jobs of 0.11.0, with records at the steps 0 and 1.
class OlderJobs : public Export {
 protected:
  using PlaceAt = std::function<double(Trajectory, Step)>;
  static constexpr std::uint64_t count = 100;

  OlderJobs() {
    older.engine = "0.11.0";
    older.seeding = {.count = count, .listed = true};
    older.timeline = {.start = 10, .dt = 0.5, .steps = 1};
    older.physics.columns = {{"x"}, {"y"}};
  }

  static double first_run(Trajectory n, Step step) { return std::sqrt(2.5 + n) + step * 0.31; }

  static job::TrackSource tracks(const PlaceAt& place, const job::Periods& periods) {
    return [=](job::TrajectoryRange range, const job::TrackSink& sink) {
      std::vector<job::Track> all;
      for (Trajectory n = range.first; n < range.end; ++n) {
        job::Track& track = all.emplace_back(n, job::Ending::stopped);
        for (Step step = periods[0].first; step <= periods[0].last; ++step) {
          track.steps.push_back(step);
          for (const double x : {place(n, step), -place(n, step)}) append(track.values, bytes_of(x));
        }
      }
      return sink(all);
    };
  }

  void export_first_run(job::Period period, std::optional<JobId> id = {}, const PlaceAt& place = first_run) {
    job::Selection selection = job::Selection::all_of(older);
    selection.periods = {period};
    ASSERT_TRUE(write(older, tracks(place, {period}),
                      {.out = folder / "a.nc", .range = {0, count}, .selection = &selection, .id = id}));
  }

  bool may_replace(const PlaceAt& place, JobId id = 2) {
    const auto select = [&](const job::Selection& selection) { return tracks(place, selection.periods); };
    return check_gave_no_start(folder / "a.nc", older, id, select).has_value();
  }

  job::Job older;
};

TEST_F(OlderJobs, SpareTheResultBehindInexactSeeds) {
  export_first_run({0, 1});
  EXPECT_FALSE(may_replace([](Trajectory n, Step) { return static_cast<float>(first_run(n, 1)); }));
  EXPECT_FALSE(may_replace([](Trajectory n, Step) { return std::rint(first_run(n, 1) * 100) / 100; }));
  EXPECT_TRUE(may_replace([](Trajectory n, Step) { return static_cast<float>(first_run(n, 0)); }));
  EXPECT_TRUE(may_replace([](Trajectory n, Step) { return std::cbrt(2.5 + n); }));
}

TEST_F(OlderJobs, TakeASelectionsRecordsAtItsStartForReleases) {
  export_first_run({0, 0});
  EXPECT_TRUE(may_replace(first_run));
  export_first_run({1, 1});
  EXPECT_FALSE(may_replace([](Trajectory n, Step) { return first_run(n, 1); }));
}

TEST_F(OlderJobs, KnowTheirOwnSelectionOfParticlesAtRest) {
  const auto at_rest = [](Trajectory n, Step) { return first_run(n, 0); };
  export_first_run({1, 1}, 1, at_rest);
  EXPECT_TRUE(may_replace(at_rest, 1));
  EXPECT_FALSE(may_replace(at_rest, 2));
}

}  // namespace
}  // namespace tidewright::exports
