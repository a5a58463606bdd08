#include "export/csv.hpp"

#include <gtest/gtest.h>

namespace tidewright::exports {
namespace {

using Type = job::Column::Type;

std::string csv_of(const job::Job& job, const std::vector<job::Track>& tracks) {
  char* data = nullptr;
  std::size_t size = 0;
  std::FILE* out = open_memstream(&data, &size);
  EXPECT_TRUE(print_csv(
      job, [&](auto, const job::TrackSink& sink) { return sink(tracks); }, {}, out));
  std::fclose(out);
  std::string text(data, size);
  std::free(data);
  return text;
}

TEST(Csv, PrintsEachTypeInItsShortestForm) {
  job::Job job{.timeline = {.start = 10, .dt = -0.5}};
  job.physics.columns = {{"x"}, {"t", Type::f32}, {"n", Type::i64}, {"a,b", Type::i32}};
  job::Track track{.trajectory = 7, .steps = {3}};
  append(track.values, bytes_of(-2.2250738585072014e-308));
  append(track.values, bytes_of(0.1f));
  append(track.values, bytes_of(std::numeric_limits<std::int64_t>::min()));
  append(track.values, bytes_of(-1));
  EXPECT_EQ(csv_of(job, {{.trajectory = 6}, track}),
            "trajectory,time,x,t,n,\"a,b\"\n7,8.5,-2.2250738585072014e-308,0.1,-9223372036854775808,-1\n");
}

TEST(Csv, KeepsTheOrderOfALargeBatch) {
  const job::Job job{.timeline = {.dt = 1}};
  std::vector<job::Track> tracks;
  std::string expected = "trajectory,time\n";
  for (Trajectory trajectory = 0; trajectory < 50'001; ++trajectory) {
    tracks.push_back({.trajectory = trajectory, .steps = {0, 1}});
    expected += std::to_string(trajectory) + ",0\n" + std::to_string(trajectory) + ",1\n";
  }
  EXPECT_TRUE(csv_of(job, tracks) == expected);
}

TEST(Csv, ReportsAFullDisk) {
  std::FILE* out = std::fopen("/dev/full", "w");
  ASSERT_NE(out, nullptr);
  EXPECT_FALSE(print_csv(
      {}, [](auto, const auto&) { return Result<>{}; }, {}, out));
  std::fclose(out);
}

}  // namespace
}  // namespace tidewright::exports
