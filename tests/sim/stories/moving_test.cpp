// A cluster that never gets the same machines twice. Each allocation is a world of its own, with an empty
// registry, and only the data folders go from one to the next.
#include "client/results.hpp"
#include "sim/cluster/begun.hpp"
#include "sim/stories/story.hpp"
#include "store/log.hpp"
#include "store/regroup.hpp"
#include "store/seeds.hpp"

namespace tidewright::sim {
namespace {

using control::JobState;
using Folders = std::vector<Drive::Files>;

constexpr store::ClusterId cluster_id = 7;

// The move is stopped once it has made `changes_left` changes. An append is then torn.
class Folder final : public store::IdleFolder {
 public:
  Folder(Drive::Files& files, std::int64_t& changes_left) : files_(files), changes_left_(changes_left) {}

  std::string name() const override { return "a folder"; }
  Result<std::vector<platform::Disk::File>> list() const override {
    std::vector<platform::Disk::File> all;
    for (const auto& [name, file] : files_) all.push_back({name, file.bytes.size()});
    return all;
  }
  Result<Bytes> read(const std::string& file) const override { return files_.at(file).bytes; }
  Result<> append(const std::string& name, ByteView bytes) override {
    Result<> whole = change();
    Drive::File& file = files_[name];
    tidewright::append(file.bytes, whole ? bytes : bytes.first(bytes.size() / 2));
    file.synced_bytes = file.bytes.size();
    file.name_synced = true;
    return whole;
  }
  Result<> remove(const std::string& file) override {
    return change().map([&] { files_.erase(file); });
  }
  Result<> give(const std::string& file, IdleFolder& to, const std::string& as) override {
    return change().map([&] { dynamic_cast<Folder&>(to).files_[as] = files_.extract(file).mapped(); });
  }

 private:
  Result<> change() { return changes_left_-- > 0 ? Result<>() : failure("stopped"); }

  Drive::Files& files_;
  std::int64_t& changes_left_;
};

void move_to(Folders& folders, std::size_t nodes, std::int64_t changes = INT64_MAX) {
  folders.resize(std::max(folders.size(), nodes));
  std::deque<Folder> each;
  std::vector<store::IdleFolder*> all;
  for (Drive::Files& files : folders) all.push_back(&each.emplace_back(files, changes));
  if (store::regroup(std::span(all).first(nodes), std::span(all).subspan(nodes), cluster_id))
    folders.resize(nodes);
}

// The power goes as soon as the script has ended. Returns the steps that were taken.
std::uint64_t allocate(Dice& dice, Folders& folders, Duration lateness_max, const User::Script& script,
                       Duration limit = 5min) {
  World world(dice.bits());
  if (std::getenv("TIDEWRIGHT_SHOW_LOGS") != nullptr) world.show_logs();
  if (std::ranges::all_of(folders, &Drive::Files::empty)) begin_in(world.registry);
  Cluster cluster(world, {.step_ns = 4e5 * folders.size(), .task_max = 100ms});
  for (std::size_t node = 0; node < folders.size(); ++node) {
    const std::string host = fmt::format("m{}", dice.bits());
    node::Settings settings{
        .address = host + ":1", .host = host, .cluster_id = cluster_id, .field_memory_bytes = MiB};
    cluster.add(settings);
    cluster.machine(node).drive.replace_with(folders[node]);
    world.after(dice.between(0s, lateness_max), [&cluster, node] { cluster.start(node); });
  }
  User user(world, cluster, "user", script);
  user.start();
  EXPECT_TRUE(world.run_until([&] { return user.finished(); }, limit));
  for (std::size_t node = 0; node < folders.size(); ++node) {
    cluster.machine(node).lose_power();
    folders[node] = cluster.machine(node).drive.files();
  }
  world.end();
  return cluster.effort().steps;
}

auto insist(client::Client& client, const auto& ask) {
  for (;; sleep(client, 100ms))
    if (auto answer = ask(); answer || answer.error().kind != Error::Kind::unavailable) return answer;
}

JobId submit(client::Client& client, const SampleJob& job) {
  return insist(client, [&] { return client.submit(job.submission); }).value();
}

Result<control::JobStatus> status_of(client::Client& client, JobId id) {
  return insist(client, [&] { return client.status(id); });
}

void expect_whole(client::Client& client, JobId id, const SampleJob& job) {
  while (status_of(client, id).value().state != JobState::done) sleep(client, 200ms);
  EXPECT_EQ(status_of(client, id)->digest, job.digest);
  const client::Results results = client::Results::open(client, id).value();
  std::vector<job::Track> tracks;
  EXPECT_TRUE(results.source()({0, job.tracks.size()}, [&](std::span<const job::Track> some) {
    tracks.insert(tracks.end(), some.begin(), some.end());
    return Result<>();
  }));
  EXPECT_TRUE(tracks == job.tracks);
  EXPECT_TRUE(results.verify().value().sound());
}

const SampleJob& sample() {
  static const SampleJob job = listed_sample_job(Dice(1), R"(
      field = {source = "vortices", cells = [8, 8, 8], interval = 0.5}
      time = {start = 0, end = 8, step = 0.03125, record_every = 0.125}
      particles.count = 96
      physics.name = "rk4"
      tuning = {brick = [4, 4, 4], shard_size = 8, leg_steps = 16})");
  return job;
}

// The emptiest folders take what those that leave have held, and here only they come in time.
TEST(MovedSeeds, AreKeptThoughTheFirstThreeFoldersAreLate) {
  Dice dice(1);
  Folders held(2);
  JobId id = 0;
  allocate(dice, held, 10ms, [&](client::Client& client) { id = submit(client, sample()); });
  Folders folders(5);
  for (std::size_t late = 0; late < 3; ++late) folders[late]["ballast"].bytes.resize(1);
  folders.insert(folders.end(), held.begin(), held.end());
  move_to(folders, 5);

  Folders early(folders.begin() + 3, folders.end());
  allocate(
      dice, early, 10ms,
      [](client::Client& client) {
        forget_lost_disks(client, 2);
        sleep(client, 11min);
        submit(client, sample());  // which syncs any removal
      },
      12min);
  std::ranges::copy(early, folders.begin() + 3);
  for (const Drive::Files& files : early)
    ASSERT_TRUE(std::ranges::any_of(files, [&](const auto& file) {
      return file.first.ends_with(".seeds") && store::job_named_by(file.first) == store::seeds_id(id);
    }));
  allocate(dice, folders, 10ms, [&](client::Client& client) { expect_whole(client, id, sample()); });
}

class Moves : public testing::TestWithParam<int> {};

TEST_P(Moves, LoseNoJobAndBringNoneBack) {
  Dice dice(GetParam());
  Folders folders(dice.between(2, 9)), old;
  std::vector<JobId> kept, deleted;
  bool is_one_lost = false;
  for (int allocation = 0; allocation < 6; ++allocation) {
    allocate(dice, folders, dice.one_of<Duration>({10ms, 20s}), [&](client::Client& client) {
      if (is_one_lost) forget_lost_disks(client, folders.size());
      for (const JobId id : deleted) EXPECT_FALSE(status_of(client, id));
      for (const JobId id : kept) EXPECT_TRUE(status_of(client, id));
      sleep(client, dice.between(0s, 4s));
      if (allocation == 5) {
        for (const JobId id : kept) expect_whole(client, id, sample());
      } else if (kept.size() < 2) {
        kept.push_back(submit(client, sample()));
      } else {
        EXPECT_TRUE(client.erase(deleted.emplace_back(kept.back())));
        kept.pop_back();
      }
    });
    const Folders now = folders;
    is_one_lost = !old.empty() && dice.chance(0.5);
    if (is_one_lost) folders[dice.below(folders.size())] = old[dice.below(old.size())];
    if (!old.empty() && dice.chance(0.5)) folders.push_back(old[dice.below(old.size())]);
    old.insert(old.end(), now.begin(), now.end());
    dice.shuffle(folders);
    while (dice.chance(0.6)) move_to(folders, dice.between(2, 9), dice.below(30));
    move_to(folders, dice.between(2, 9));
  }
}

TEST_P(Moves, TraceNothingAgainThatWasStoredThoughNodesComeLate) {
  Dice dice(GetParam());
  Folders folders(dice.between(2, 9));
  JobId id = 0;
  std::uint64_t stored = 0;
  allocate(dice, folders, 10ms, [&](client::Client& client) {
    id = submit(client, sample());
    while ((stored = status_of(client, id).value().steps) < sample().steps / 2) sleep(client, 100ms);
  });
  ASSERT_LT(stored, sample().steps);
  move_to(folders, dice.between(2, 9));
  const std::uint64_t steps =
      allocate(dice, folders, 30s, [&](client::Client& client) { expect_whole(client, id, sample()); });
  EXPECT_LE(steps, sample().steps - stored);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Moves, testing::Range(1, 25));

}  // namespace
}  // namespace tidewright::sim
