#include "export/footprint.hpp"

#include <gtest/gtest.h>

#include <cmath>

#include "base/schema.hpp"

namespace tidewright::exports {
namespace {

// With a grid as it was stored up to 0.8.0: a weight, and no word on what that is.
job::Job stored_job(const std::string& weight) {
  job::Job job;
  job.seeding.count = 4;
  job.timeline = {.dt = -1, .steps = 1};
  job.physics.columns = {{weight, job::Column::Type::f64}};
  job.grids = {*schema::decode<job::Grid>(schema::encode(job::Grid{.name = "near", .weight = weight}))};
  return job;
}

bool gives_footprint(const job::Job& job, double first) {
  job::Track track{.ending = job::Ending::reached_end, .steps = {0, 1}};
  append(track.values, bytes_of(first));
  append(track.values, bytes_of(1.0));
  const job::Grid& grid = job.grids[0];
  return check_footprint(job, grid) &&
         (!needs_first_weights(job, grid) || check_first_weights(job, grid, {&track, 1}));
}

TEST(Footprint, AJobOfAnEarlierReleaseMustBeToldWhatItsWeightIs) {
  job::Job job = stored_job("left");
  for (const double first : {1.0, 0.0, double{NAN}, 5.0, 0.5})
    EXPECT_FALSE(gives_footprint(job, first)) << first;
  EXPECT_NE(check_footprint(job, job.grids[0]).error().message.find("--weight-is amount"), std::string::npos);
  job.seeding.releases = {{.count = 4, .mass = 5.3}};
  EXPECT_FALSE(gives_footprint(job, 0));
  job.grids[0].weight_is = job::Grid::WeightKind::factor;
  EXPECT_TRUE(gives_footprint(job, 0));
  EXPECT_EQ(released(job, job.grids[0]), 4);
  job.grids[0].weight_is = job::Grid::WeightKind::amount;
  EXPECT_TRUE(gives_footprint(job, 0));
  EXPECT_EQ(released(job, job.grids[0]), 5.3);
}

TEST(Footprint, ItsReleasesMassIsAnAmountAsBefore) {
  job::Job job = stored_job("mass");
  EXPECT_FALSE(gives_footprint(job, 0));
  job.seeding.releases = {{.count = 4, .mass = 20}};
  EXPECT_EQ(released(job, job.grids[0]), 20);
  EXPECT_TRUE(gives_footprint(job, 5));
  EXPECT_FALSE(gives_footprint(job, 1));
}

}  // namespace
}  // namespace tidewright::exports
