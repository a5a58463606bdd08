// Jobs that share a node must each get the wind that they would get alone, and not wait for each other's
// trouble.
#include <fstream>

#include "cluster.hpp"

namespace tidewright::supply {
namespace {

namespace fs = std::filesystem;

struct Sharing : SupplyTest {
  // Those of the first brick, whose last scalar's values come last.
  std::vector<float> values_of(JobId id, std::uint32_t snapshot = 0) {
    const field::BrickKey key{0, snapshot, 0};
    const auto lease = wind(0, id).hold(key, 0);
    if (!world_.run_until([&] { return lease->ready(); }, 60s)) return {};
    const field::BrickValues values = wind(0, id).provider().get(key).value();
    return {values.get(), values.get() + WindFiles::variables * bricks_->box(0).points()};
  }
  void change_job(const auto& change) {
    const auto changed = std::make_shared<job::Job>(*job_);
    change(*changed);
    keep_.push_back(std::exchange(job_, changed));
  }
  void close(JobId id) {
    for (const auto& node : nodes_) node->jobs.erase(id);
  }
  // Writes one file's bytes into another, which keeps its size and time.
  static void overwrite(const fs::path& path, const fs::path& from) {
    const auto time = fs::last_write_time(path);
    std::ofstream(path.string() + ".new") << std::ifstream(from).rdbuf();
    fs::rename(path.string() + ".new", path);
    fs::last_write_time(path, time);
  }

  std::vector<job::SharedJob> keep_;
};

TEST_F(Sharing, RandomReadingsOfOneFileDoNotMix) {
  const WindFiles files(1, {1, 6, 19, 36});
  start(files, 2, 200);
  const field::Box box = bricks_->box(0);
  const int lengths[] = {WindFiles::nx, WindFiles::ny, WindFiles::nz};
  for (JobId id = 100; id < 140; ++id) {
    const double factor = 1 + random_() % 2;
    const std::uint32_t record = random_() % 2, scalar = random_() % 4;
    change_job([&](job::Job& job) {
      for (field::Axis& axis : job.field.axes) axis.reversed = random_() % 2 == 1;
      for (field::Layout& layout : job.field.files.layouts) layout.to_common_units = factor;
      job.field.files.members[0][3][0].first_record = record;
      job.field.variables[3].name = {"uvwq"[scalar]};
    });
    open(id);
    const std::vector<float> values = values_of(id);
    for (std::size_t point = 0; point < box.points(); ++point) {
      int at[3];
      for (int a = 0, rest = static_cast<int>(point); a < 3; rest /= box.size[a++]) {
        at[a] = (lengths[a] + box.first[a] + rest % box.size[a]) % lengths[a];
        if (job_->field.axes[a].reversed) at[a] = lengths[a] - 1 - at[a];
      }
      const std::size_t level = (scalar * WindFiles::snapshots + record) * WindFiles::nz + at[2];
      ASSERT_EQ(values.at(3 * box.points() + point),
                factor * ((level * lengths[1] + at[1]) * lengths[0] + at[0]));
    }
  }
}

TEST_F(Sharing, AFileThatIsReplacedWithItsSizeAndTimeIsReadAgainForANewJob) {
  const WindFiles files(2, {});
  start(files, 1, 200);
  const float before = values_of(job_id).at(0);
  overwrite(files.path(0), files.path(1));
  keep_.push_back(std::exchange(job_, files.job()));
  open(job_id + 1);
  EXPECT_GT(values_of(job_id + 1).at(0), before);
}

// As when only the node's own copy was replaced, which `submit` does not see.
TEST_F(Sharing, WhatAJobThatHasEndedReadIsNotServed) {
  const WindFiles files(2, {}), others(1, {});
  start(files, 1, 200);
  const auto unrelated = nodes_[0]->supply.open(99, others.job());
  close(job_id);
  change_job([](job::Job& job) {
    for (field::File& file : job.field.files.files) {  // these would fail the job
      file.object.checksums = {};
      file.object.sighting.reset();
    }
  });
  open(job_id + 1);
  const float before = values_of(job_id + 1).at(0);
  close(job_id + 1);
  overwrite(files.path(0), files.path(1));
  open(job_id + 2);
  EXPECT_GT(values_of(job_id + 2).at(0), before);
}

// The real files, but a read of one whose path begins with `hangs` takes a day.
struct Hanging final : platform::Objects {
  Hanging(sim::World& its_world, std::string path) : world(its_world), hangs(std::move(path)) {}

  Result<std::optional<platform::Object>> stat(const std::string& path) override { return real->stat(path); }
  Result<platform::Globbed> glob(const std::string& pattern) override { return real->glob(pattern); }
  Result<> read(const platform::Object& object, std::uint64_t offset, std::span<std::byte> to) override {
    if (object.path.starts_with(hangs)) world.background_wait = 24h;
    return real->read(object, offset, to);
  }

  sim::World& world;
  std::string hangs;
  std::unique_ptr<platform::Objects> real = platform::make_objects();
};

TEST_F(Sharing, TheHungReadsOfDeletedJobsDoNotStopOthers) {
  const WindFiles away(4, {}), sound(1, {});
  world_.objects = std::make_shared<Hanging>(world_, away.path(0).parent_path());
  start(away, 1, 2000, false, 64);
  for (JobId id = job_id; id < job_id + 6; open(++id)) {
    for (std::uint32_t snapshot = 0; snapshot < WindFiles::snapshots; ++snapshot)
      fetch_snapshot(snapshot, id);
    run_for(12s);
    ASSERT_TRUE(wind(0, id).trouble());
    wanted_.clear();
    close(id);
  }
  keep_.push_back(std::exchange(job_, sound.job()));
  open(99);
  EXPECT_FALSE(values_of(99).empty());
}

TEST_F(Sharing, OfAPieceThatHoldsManyTimesOnlyThoseOfTheRunAreKept) {
  const WindFiles files(1, {WindFiles::snapshots, 6, 19, 36});
  start(files, 1, 200);
  change_job([](job::Job& job) { job.timeline = {6, 1, 2}; });
  open(99);
  values_of(99, 7);
  EXPECT_LE(wind(0, 99).counts().bytes_loaded, 5 * WindFiles::snapshot_bytes);
}

}  // namespace
}  // namespace tidewright::supply
