// Seeds whose holders are all cut off reach the coordinator by way of the registry.
#include "control/keys.hpp"
#include "store/seeds.hpp"
#include "unit/control/cluster.hpp"

namespace tidewright::control {
namespace {

constexpr std::uint32_t pieces = 4;

void submit_with_seeds(Cluster& cluster, JobId id) {
  job::Job job = Cluster::make_job(1, 2000);
  job.seeding.listed = true;
  job.seeding.columns.resize(8000);
  job.plan.shard_size = job.seeding.count = pieces * seeds_per_piece(job.seeding.columns.size());
  for (std::uint32_t piece = 0; piece < pieces; ++piece) {
    const ask::UploadSeeds upload{id, piece, Bytes(seed_piece_bytes), pieces};
    ASSERT_TRUE(std::holds_alternative<Accepted>(cluster.ask(upload)));
  }
  ASSERT_TRUE(std::holds_alternative<Accepted>(cluster.ask(ask::Submit{id, job})));
}

// The seeds of job 1 are lost for good, and those of job 2 are cut off `offset` later.
void expect_ferried(Duration offset, bool holders_restart) {
  Cluster cluster(7);
  const std::array holders{cluster.other(0), cluster.other(1)};
  submit_with_seeds(cluster, 1);
  submit_with_seeds(cluster, 2);
  for (const Cluster::Node& node : cluster.nodes) node.store->erase(store::seeds_id(1));
  cluster.world.run_for(offset);
  for (NodeId node = 0; node < 7; ++node) {
    if (std::ranges::count(holders, node) > 0) continue;
    cluster.nodes[node].store->erase(store::seeds_id(2));
    for (const NodeId holder : holders) cluster.cut(node, holder);
  }
  for (const NodeId holder : holders) {
    if (holders_restart) cluster.nodes[holder].machine->kill();
    if (holders_restart) cluster.start(holder);
  }

  const auto ferried_bytes = [&] {
    std::size_t bytes = 0;
    for (const auto& entry : cluster.world.registry.peek(keys::ferry)) bytes += entry.value.size();
    return bytes;
  };
  const auto have_crossed = [&] {
    EXPECT_LT(ferried_bytes(), seed_piece_bytes + KiB);
    return cluster.least_copies(store::seeds_id(2), pieces, 1) > std::ssize(holders);
  };
  ASSERT_TRUE(cluster.await(have_crossed, 1min)) << offset / 1ms;
  ASSERT_TRUE(std::holds_alternative<Accepted>(cluster.ask(ask::Cancel{1})));
  EXPECT_TRUE(cluster.await([&] { return ferried_bytes() == 0; }, 30s));
}

// The coordinator names each job's pieces once a second, and so not in the same pulse as another's.
TEST(SeedFerry, SeedsThatAreLostForGoodHoldUpNoOtherJobs) {
  for (Duration offset = 0s; offset < 1200ms; offset += 150ms) expect_ferried(offset, false);
}

TEST(SeedFerry, HoldersThatRestartWhileCutOffStillSend) { expect_ferried(0s, true); }

}  // namespace
}  // namespace tidewright::control
