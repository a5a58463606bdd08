// Damage that nobody has noticed: `verify` and `drain` must go by what the drives hold, and not by claims.
#include "client/results.hpp"
#include "sim/cluster/begun.hpp"
#include "sim/stories/operator.hpp"
#include "store/seeds.hpp"

namespace tidewright::sim {
namespace {

Scenario with_seeds(std::size_t nodes) {
  Scenario scenario = in_zones(nodes, 0);
  scenario.errands[0].job = listed_sample_job(Dice(1), scenario.errands[0].job.submission.job.text);
  return scenario;
}

void rot(Operator& it, const Indices& nodes, std::string_view suffix) {
  for (const std::size_t node : nodes) {
    it.stage.durability.damage(node, [&](Drive& drive) {
      Drive::Files files = drive.files();
      for (auto& [name, file] : files) {
        if (name.ends_with(suffix)) std::ranges::fill(file.bytes, std::byte{0});
        file.synced_bytes = file.bytes.size();  // a file that lost its last mark would be noticed at once
      }
      drive.replace_with(files);
    });
  }
}

// Every node then has everything, and the job's owner has read it.
bool settle(Operator& it) {
  const bool is_done = it.await_done();
  sleep(it.client, 25s);
  return is_done && it.copies() == 3;
}

bool verifies(Operator& it) {
  return client::Results::open(it.client, it.id).value().verify().value().sound();
}

TEST(Rereading, ARestoreWaitsForANodeThatChecksItsDisk) {
  World world(1);
  begin_in(world.registry);
  Cluster cluster(world, {});
  for (std::size_t node = 0; node < 4; ++node) {
    const std::string host = fmt::format("h{}", node);
    cluster.add({.address = host + ":1", .host = host, .field_memory_bytes = MiB});
    cluster.start(node);
  }
  User user(world, cluster, "user", [&](client::Client& client) {
    sleep(client, 5s);
    const JobId id = client.submit(plain_scenario({"a"}).errands[0].job.submission).value();
    ASSERT_TRUE(client.wait(id, [](const auto&) { return true; }));
    client::Client::Snapshot other = client.snapshot(id).value();
    other.status.id += 1;
    sleep(client, 10s);
    const std::size_t node = (client.view().value().coordinator + 1) % 4;
    cluster.machine(node).kill();
    world.conditions.disk.bytes_per_second = 1000;
    cluster.start(node);
    sleep(client, 5s);
    const Duration began = world.now();
    const Result<JobId> restored = client.submit_backed_up(id + 2, other.job, other.status);
    ASSERT_TRUE(restored) << restored.error().message;
    EXPECT_GT(world.now() - began, 15s);
  });
  user.start();
  EXPECT_TRUE(world.run_until([&] { return user.finished(); }, 20min));
  world.end();
}

TEST(Rereading, VerifyFailsUntilRottenSeedsAndDeedsAreMadeAgain) {
  for (const char* suffix : {".seeds", ".job"}) {
    operate(with_seeds(3), [suffix](Operator& it) {
      ASSERT_TRUE(settle(it) && verifies(it));
      rot(it, {0, 1}, suffix);
      EXPECT_FALSE(verifies(it)) << suffix;
      sleep(it.client, 5s);
      EXPECT_TRUE(verifies(it)) << suffix;
    });
  }
}

TEST(Rereading, VerifyWaitsForANodeThatHasYetToFindItsCopies) {
  operate(in_zones(2, 0), [](Operator& it) {
    ASSERT_TRUE(it.await_done());
    sleep(it.client, 5s);
    const double speed = std::exchange(it.stage.world.conditions.disk.bytes_per_second, 2e4);
    it.stage.cluster.machine(1).kill();
    it.stage.cluster.start(1);
    sleep(it.client, 3s);
    it.stage.world.conditions.disk.bytes_per_second = speed;
    ASSERT_FALSE(it.client.cluster_status().value().nodes[1].ready);
    EXPECT_TRUE(verifies(it));
  });
}

TEST(Rereading, NodesThatCannotReadTheOnlyCopiesAreNotSafeToStop) {
  operate(with_seeds(3), [](Operator& it) {
    ASSERT_TRUE(settle(it));
    rot(it, {0, 1}, ".seeds");
    Drive& drive = it.stage.cluster.machine(2).drive;
    for (const auto& [name, file] : drive.files())
      if (name.ends_with(".seeds")) drive.bad_sectors[name] = 0;
    ASSERT_FALSE(verifies(it));
    ASSERT_TRUE(it.set({2}, membership::Service::draining));
    EXPECT_FALSE(it.await_drained({2}, 15s));
    drive.bad_sectors.clear();
    ASSERT_TRUE(it.await_drained({2}));
    for (const std::size_t node : {0, 1})
      EXPECT_TRUE(it.stage.durability.chunks_on(node).contains({store::seeds_id(it.id)}));
  });
}

TEST(Rereading, TheOnlySoundCopyIsNotSafeToStopUntilItHasBeenCopied) {
  for (const char* suffix : {".chunks", ".seeds"}) {
    operate(with_seeds(3), [suffix](Operator& it) {
      ASSERT_TRUE(settle(it));
      const std::set<store::ChunkKey> all = it.stage.durability.chunks_on(2);
      rot(it, {0, 1}, suffix);
      ASSERT_TRUE(it.set({2}, membership::Service::draining) && it.await_drained({2}));
      for (const std::size_t node : {0, 1}) EXPECT_TRUE(it.stage.durability.chunks_on(node) == all) << suffix;
    });
  }
}

}  // namespace
}  // namespace tidewright::sim
