// Whenever a cluster says that it is healthy, etcd may be lost with any `copies - 1` drives, and nothing else
// is. Nor do all of etcd's own drives take a deed or any seeds.
#include "sim/stories/operator.hpp"
#include "sim/trial/disaster.hpp"
#include "sim/trial/warden.hpp"

namespace tidewright::sim {
namespace {

constexpr std::size_t nodes = 6, members = 3, jobs = 12;

Scenario with_small_jobs(std::uint64_t seed) {
  Scenario scenario = in_zones(nodes, 0);
  for (std::size_t node = 0; node < members; ++node)
    scenario.nodes[node].settings.etcd_room = [] { return control::EtcdRoom{GiB, members}; };
  scenario.errands.clear();
  for (std::size_t number = 0; number < jobs; ++number) {
    const std::string text = fmt::format("name = 'j{}'", number) + R"(
        field = {source = "vortices", cells = [8, 8, 8], interval = 0.5}
        time = {start = 0, end = 1, step = 0.5, record_every = 0.5}
        particles.count = 2
        physics.name = "rk4"
        tuning.shard_size = 2)";
    SampleJob job = number % 3 == 0 ? listed_sample_job(Dice(seed), text) : sample_job(text);
    job.submission.job.copies = 2 + number % 2;
    scenario.errands.push_back({.job = std::move(job), .submitted_at = 1s});
  }
  return scenario;
}

void expect_safety(Operator& it) {
  const Durability& durability = it.stage.durability;
  std::set<store::ChunkKey> outside;
  for (std::size_t node = members; node < nodes; ++node) outside.merge(durability.all_on(node));
  for (const auto& [id, status] : it.stage.onlooker.jobs()) {
    EXPECT_GE(durability.cover(id).drives, durability.copies_wanted(id)) << status.name;
    EXPECT_GE(durability.input_copies(id), durability.copies_wanted(id)) << status.name;
    EXPECT_TRUE(std::ranges::includes(outside, durability.inputs_of(id))) << status.name;
  }
}

void restart_without(Operator& it, std::size_t node, std::string_view suffix) {
  it.stage.cluster.machine(node).lose_power();
  it.stage.durability.damage(node, [&](Drive& drive) {
    Drive::Files files = drive.files();
    std::erase_if(files, [&](const auto& file) { return file.first.ends_with(suffix); });
    drive.replace_with(files);
  });
  it.stage.cluster.start(node);
}

TEST(Healthy, MeansThatEtcdAndAllButOneCopyMayBeLost) {
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    SCOPED_TRACE(seed);
    operate(with_small_jobs(seed), [seed](Operator& it) {
      const auto is_done = [](const auto& job) { return job.second.state == control::JobState::done; };
      ASSERT_TRUE(it.await([&] { return std::ranges::count_if(it.stage.onlooker.jobs(), is_done) == jobs; }));
      Dice dice(seed);
      for (int round = 0; round < 8; ++round) {
        ASSERT_TRUE(it.await_health());
        expect_safety(it);
        const std::size_t node = dice.below(nodes);
        const auto incarnation = [&] {
          const auto all = it.client.cluster_status().value().view.members;
          return std::ranges::find(all, it.addresses({node})[0], &membership::Member::address)->incarnation;
        };
        const std::uint64_t before = incarnation();
        restart_without(it, node, std::array{".job", ".seeds", ".chunks", ""}.at(dice.below(4)));
        ASSERT_TRUE(it.await([&] { return incarnation() != before; }));
      }
    });
  }
}

// Up to 0.11.0, deeds were not counted.
TEST(Healthy, TheWardenCatchesAHealthThatCountsOnlyChunks) {
  operate(with_small_jobs(0), [](Operator& it) {
    sleep(it.client, 20s);
    it.stage.world.conditions.disk.sync_latency = 300ms;
    for (std::size_t node = 1; node < nodes; ++node) {
      it.stage.cluster.machine(node).kill();
      it.stage.durability.damage(node, [&](Drive& drive) {
        for (const auto& [id, status] : it.stage.onlooker.jobs())
          drive.remove(fmt::format("{:016x}.job", id));
      });
      it.stage.cluster.start(node);
    }
    Findings by_chunks, by_all;
    for (int look = 0; look < 1000; ++look, sleep(it.client, 20ms)) {
      const Result<control::ClusterStatus> status = it.client.cluster_status();
      if (!status) continue;
      const control::Health health = control::Health::of(*status);
      if (health.shortage && health.shortage->missing + health.shortage->under_replicated == 0)
        judge_health(it.stage, *status, by_chunks);
      if (health.is_healthy) judge_health(it.stage, *status, by_all);
    }
    EXPECT_NE(by_chunks.how.find("healthy, with its deed on"), std::string::npos) << by_chunks.how;
    EXPECT_SOUND(by_all);
    EXPECT_GT(by_all.marks["health was judged after damage"], 0U);
  });
}

// Seeds that were out of sight come back on one drive, and clients ask before the coordinator's next pulse.
TEST(Healthy, NotWhileSeedsThatHaveJustComeBackHaveOneCopy) {
  Scenario scenario = in_zones(3, 0);
  scenario.errands[0].job = listed_sample_job(Dice(1), scenario.errands[0].job.submission.job.text);
  operate(scenario, [](Operator& it) {
    ASSERT_TRUE(it.await_done());
    for (const std::size_t node : {0, 1, 2}) restart_without(it, node, ".seeds");
    sleep(it.client, 10s);
    ASSERT_TRUE(it.stage.durability.put_seeds_back({1, 0, 2}, {}));
    while (!control::Health::of(it.client.cluster_status().value()).is_healthy) sleep(it.client, 1ms);
    EXPECT_GE(it.stage.durability.input_copies(it.id), 2U);
  });
}

// The files go from all drives but the first behind the nodes' backs, so "healthy" is a lie.
Findings disaster_after_hiding(std::string_view suffix) {
  const Scenario scenario = with_small_jobs(0);
  std::optional<Disaster> disaster;
  operate(
      scenario,
      [&](Operator& it) {
        sleep(it.client, 10s);
        ASSERT_TRUE(it.await_health());
        const control::ClusterStatus status = it.client.cluster_status().value();
        std::vector<Drive> drives;
        for (std::size_t node = 1; node < nodes; ++node) {
          Drive& drive = it.stage.cluster.machine(node).drive;
          for (const auto& [name, file] : drives.emplace_back(drive).files())
            if (name.ends_with(suffix)) drive.remove(name);
        }
        disaster.emplace(it.stage, status, std::set<std::size_t>{0});
        for (std::size_t node = 1; node < nodes; ++node)
          it.stage.cluster.machine(node).drive = drives[node - 1];
      },
      20s);
  Findings findings;
  disaster.value().play_out(scenario, Dice(1), false, findings);
  return findings;
}

TEST(Healthy, ADisasterShowsWhateverHadOnlyOneCopy) {
  EXPECT_SOUND(disaster_after_hiding(".nothing"));
  for (const char* suffix : {".job", ".seeds", ".chunks"})
    EXPECT_EQ(disaster_after_hiding(suffix).broken, Promise::safe_when_healthy) << suffix;
}

}  // namespace
}  // namespace tidewright::sim
