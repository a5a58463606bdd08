#include "job/job_file.hpp"

#include <gtest/gtest.h>

#include <fstream>

#include "job/plan.hpp"
#include "job/sparse_plan.hpp"
#include "job/times.hpp"
#include "job/windows.hpp"

namespace tidewright::job {
namespace {

constexpr auto jet = R"(
name = "jet"
[field]
source = "jet"
cells = [32, 16, 8]
interval = 0.25
[time]
start = 0.0
end = 30
step = 0.00125
record_every = 0.5
[particles]
count = 1_000
seed = 1
[physics]
name = "rk4"
)";

Job job_of(const std::vector<std::string>& settings) {
  return parse_job(jet, "jet.toml", settings).value().job;
}

void expect_refusal(const Result<Submission>& result, std::initializer_list<std::string_view> parts) {
  ASSERT_FALSE(result) << *parts.begin();
  EXPECT_EQ(result.error().kind, Error::Kind::bad_input);
  for (const std::string_view part : parts) {
    EXPECT_NE(result.error().message.find(part), std::string::npos)
        << part << " is not in: " << result.error().message;
  }
}

TEST(JobFile, IsReadAndOverruled) {
  const Job job = job_of({"field.members=3", "time.end=1.1", "particles.count=1e4", "physics.name=euler",
                          "tuning.brick=[8,4,0]", "particles.region=[[0,1],[0.2,0.2],[0,0.5]]"});
  EXPECT_EQ(job.timeline.steps, 880u);
  EXPECT_EQ(job.timeline.record_every, 400u);
  EXPECT_EQ(job.trajectories(), 30'000u);
  EXPECT_EQ(job.physics.builtin, "euler");
  EXPECT_EQ(job.plan.bricks.cells, (field::Index{8, 4, 0}));
  EXPECT_EQ(job.seeding.region[2][1], 0.5);
  EXPECT_EQ(job.field_bytes(), 3u * 6 * 32 * 17 * 9 * 12);
  EXPECT_EQ(parse_job(job.text).value().job.trajectories(), 30'000u);
}

TEST(JobFile, ASettingThatNamesABuiltInPhysicsReplacesTheUsersOwn) {
  EXPECT_EQ(
      job_of({"physics.source=own.cpp", "physics.parameters.a=1", "physics.name=euler"}).physics.builtin,
      "euler");
}

TEST(JobFile, EachMistakeNamesTheFileAndTheKey) {
  for (const std::string setting : {"colour=1",
                                    "time.stepp=1",
                                    "time.step=0",
                                    "time.step=-0.1",
                                    "time.step=nan",
                                    "time.step=0.7",
                                    "time.step=1e-300",
                                    "time.step='3min'",
                                    "time.end=0",
                                    "time.end=inf",
                                    "time.start=2020-01-01T00:00:00Z",
                                    "time.record_every=0.001",
                                    "time.record_every=-0.5",
                                    "field=3",
                                    "field.source='wind'",
                                    "field.cells=[4,4]",
                                    "field.cells=[4,0,4]",
                                    "field.cells=[16384,16384,16384]",
                                    "field.interval=0",
                                    "field.interval=1e-9",
                                    "field.members=0",
                                    "field.top_and_bottom='bounce'",
                                    "field.wind=['u']",
                                    "particles.count=0",
                                    "particles.count=1.5",
                                    "particles.count=9e15",
                                    "particles.seed=-1",
                                    "particles.region=[[0,1],[0,2],[0,1]]",
                                    "particles.region=[[1,0],[0,1],[0,1]]",
                                    "particles.region=[[0,1],[0,1]]",
                                    "particles.region=[[0,nan],[0,1],[0,1]]",
                                    "particles.release=[0,31]",
                                    "particles.file='absent.csv'",
                                    "physics.name='rk5'",
                                    "physics.source='absent.cpp'",
                                    "physics.parameters.a=nan",
                                    "tuning.halo=[-1,0,0]"}) {
    expect_refusal(parse_job(jet, "jet.toml", {setting}),
                   {setting.substr(0, setting.find('=')) + ":", "jet.toml"});
  }
  expect_refusal(parse_job(jet, "jet.toml", {"time.end"}), {"--set time.end"});
  expect_refusal(parse_job("name = \n", "jet.toml"), {"jet.toml, line 1"});
  expect_refusal(parse_job("", "jet.toml"), {"is missing"});
  expect_refusal(read_job_file("/absent/jet.toml"), {"/absent/jet.toml"});
}

TEST(JobFile, ReadsSeedsFromCsv) {
  const std::string path = testing::TempDir() + "seeds-" + std::to_string(getpid()) + ".csv";
  const auto read = [&](const std::string& csv, const std::string& count) {
    std::ofstream(path) << csv;
    Result<Submission> submission =
        parse_job(jet, "jet.toml", {"particles.file=" + path, "particles.count=" + count});
    std::filesystem::remove(path);
    return submission;
  };
  const Submission submission =
      read("name,z,y,x,time\r\n\"a, b\", 0.3,0.2,0.1,\r\n\r\nc,1,1,0,0.002", "2").value();
  EXPECT_EQ(submission.seeds[0].position, (field::Vec{0.1, 0.2, 0.3}));
  EXPECT_EQ(submission.seeds[0].release, 0u);
  EXPECT_EQ(submission.seeds[1].release, 2u);

  expect_refusal(read("x,y,z\n0,0,0\n", "2"), {"particles.count", "1 rows"});
  expect_refusal(read("x,y\n0,0\n", "1"), {"no column z"});
  expect_refusal(read("x,y,z\n", "1"), {"no rows"});
  expect_refusal(read("x,y,z\n0,0\n", "1"), {"particles.file", "line 2"});
  expect_refusal(read("x,y,z\n0,0,0\n0,nan,0\n", "2"), {"line 3", "finite"});
  expect_refusal(read("x,y,z\n0,1.5,0\n", "1"), {"line 2", "outside the grid"});
  expect_refusal(read("x,y,z,time\n0,0,0,-1\n", "1"), {"line 2", "outside the run"});
}

TEST(Plan, HasFewCheckpointsWhereTheyWouldOutweighTheRecords) {
  const auto legs = [](const std::string& count, const std::string& every) {
    Job job =
        job_of({"particles.count=" + count, "time.end=1", "time.step=0.0005", "time.record_every=" + every});
    job.physics.columns.resize(3);
    EXPECT_TRUE(complete_plan(job, {100, 800, GiB, 2 * GiB}));
    return job.legs();
  };
  EXPECT_EQ(legs("5e7", "0.25"), 2);
  EXPECT_EQ(legs("5e7", "0.05"), 4);
  EXPECT_EQ(legs("1e5", "0.25"), 13);
}

TEST(Plan, TakesMembersInWavesOnlyIfTheFieldMemoryCannotHoldThemAll) {
  const auto teams = [](const std::string& members, std::uint32_t nodes) {
    Job job = job_of({"field.cells=[128,128,128]", "field.members=" + members});
    EXPECT_TRUE(complete_plan(job, {nodes, nodes, 64 * MiB}));
    return job.teams();
  };
  EXPECT_EQ(teams("40", 64), 40);
  EXPECT_EQ(teams("40", 32), 21);
  EXPECT_EQ(teams("3", 4), 2);
}

TEST(Plan, KeepsAShardsSeedRowsWithinAnOrderWhateverTheTuning) {
  for (const std::string setting : {"tuning.leg_steps=5", "tuning.shard_size=70000"}) {
    for (const std::size_t values : {0, 32, 240, 1024}) {
      Job job = job_of({"particles.count=1e6", setting});
      job.seeding.listed = true;
      job.seeding.columns.resize(values);
      ASSERT_TRUE(complete_plan(job, {2, 2}));
      EXPECT_LE(job.plan.shard_size * (32 + 8 * values), 4 * MiB) << setting << " " << values;
    }
  }
}

TEST(Plan, EnlargesASparseJobsShardsUnlessTheyAreFewOrWereGivenOrMemoryIsShort) {
  const auto growth = [](const std::string& count, const std::string& size, std::uint64_t memory_bytes) {
    Job job = job_of({"particles.count=" + count, "time.end=1", "time.step=0.00025",
                      "time.record_every=0.0005", "tuning.shard_size=" + size});
    job.physics.columns.resize(3);
    const ClusterShape cluster{8, 32, GiB, memory_bytes};
    const Plan asked = job.plan;
    EXPECT_TRUE(complete_plan(job, cluster));
    const Plan before = job.plan;
    enlarge_shards(job, asked, cluster);
    EXPECT_EQ(job.plan.leg_steps, before.leg_steps);
    return static_cast<double>(job.plan.shard_size) / before.shard_size;
  };
  EXPECT_GT(growth("1e7", "0", 4 * GiB), 2);
  EXPECT_EQ(growth("1e5", "0", 4 * GiB), 1);
  EXPECT_EQ(growth("1e7", "999", 4 * GiB), 1);
  EXPECT_EQ(growth("1e7", "0", 64 * MiB), 1);
}

TEST(Plan, LengthensLegsThatWouldBeTooMany) {
  for (const Step steps : {500'000U, 500'001U, 20'000'000U, 2'000'000'000U}) {
    Job job = job_of({"tuning.leg_steps=1"});
    job.timeline.steps = steps;
    ASSERT_TRUE(complete_plan(job, {2, 2}));
    EXPECT_LE(job.legs(), 500'000U);
    EXPECT_GT(job.legs(), 250'000U);
  }
}

// A job is durable before any node sees it, so one that crashed the nodes would do so after every restart.
TEST(Plan, ThatWouldOverwhelmANodeIsRefused) {
  const auto refusal = [](const std::string& setting) {
    Job job = job_of({"field.cells=[4096,4096,4096]", "particles.count=3e6", setting});
    const Result<> planned = complete_plan(job, {});
    return planned || planned.error().kind != Error::Kind::bad_input ? "" : planned.error().message;
  };
  EXPECT_EQ(refusal("tuning.shard_size=2"), "");
  EXPECT_TRUE(refusal("tuning.shard_size=1").starts_with("particles.count"));
  EXPECT_TRUE(refusal("tuning.brick=[1,1,1]").starts_with("tuning.brick"));
  EXPECT_TRUE(refusal("tuning.brick=[4096,4096,4096]").starts_with("tuning.brick"));
  EXPECT_TRUE(refusal("tuning.halo=[4096,4096,4096]").starts_with("tuning.brick"));
}

TEST(Times, AreDatesAndDurationsInTheFilesCalendar) {
  const auto read = [](const std::string& calendar, const std::string& text) {
    return timeline_in(Section(toml::parse(text)), field::Description{.calendar = calendar});
  };
  Timeline timeline =
      read("standard",
           "start = 2020-01-02T01:00:00+01:00\nend = 2020-01-01\nstep = '3min'\nrecord_every = '1h30min'");
  EXPECT_EQ(timeline.start, 1'577'923'200);
  EXPECT_EQ(timeline.dt, -180);
  EXPECT_EQ(timeline.steps, 480u);
  EXPECT_EQ(timeline.record_every, 30u);
  timeline = read("360_day", "start = '1970-02-30T00:00:00Z'\nend = 1970-03-01T00:00:00Z\nstep = 3600");
  EXPECT_EQ(timeline.start, 59 * 86'400);
  EXPECT_EQ(timeline.steps, 24u);
  EXPECT_THROW(read("noleap", "start = 2020-02-29\nend = 2020-03-02\nstep = '1d'"), Mistake);
  EXPECT_THROW(read("noleap", "start = 2020-02-20\nend = 2020-03-02\nstep = '1 fortnight'"), Mistake);
}

TEST(Windows, EndOnSnapshotsDespiteRounding) {
  const Windows windows(job_of({"field.interval=0.1", "time.step=0.01"}));
  ASSERT_EQ(windows.count(), 300u);
  for (std::uint32_t w = 0; w < 300; ++w) {
    EXPECT_EQ(windows.begin(w), 10 * w);
    EXPECT_EQ(windows.snapshots(w), (std::array{w, w + 1}));
    EXPECT_EQ(windows.containing(10 * w + 9), w);
  }
  EXPECT_EQ(windows.containing(3000), 299u);
}

TEST(Windows, RunBackwardAndSkipSnapshotsWithNoStep) {
  Job job;
  job.field.times = {0, 10, 11, 12, 30, 40};
  job.timeline = {30, -5, 5};
  const Windows windows(job);
  ASSERT_EQ(windows.count(), 2u);
  EXPECT_EQ(windows.snapshots(0), (std::array{4u, 3u}));
  EXPECT_EQ(windows.end(0), 4u);
  EXPECT_EQ(windows.snapshots(1), (std::array{1u, 0u}));
}

}  // namespace
}  // namespace tidewright::job
