// A cluster whose machines have been replaced many times is as even as a new one.
#include "placement/owners.hpp"
#include "placement/pools.hpp"
#include "store/seeds.hpp"
#include "unit/control/cluster.hpp"

namespace tidewright::control {
namespace {

constexpr std::size_t size = 8, replacements = 40;

std::vector<NodeId> living(const Cluster& cluster) {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < cluster.nodes.size(); ++node)
    if (cluster.nodes[node].machine->running() != nullptr) nodes.push_back(node);
  return nodes;
}

// Nobody forgets the dead ones.
void replace_many(Cluster& cluster) {
  for (std::size_t turn = 0; turn < replacements; ++turn) {
    cluster.nodes[living(cluster)[2 + turn * turn % 6]].machine->kill();
    cluster.world.run_for(5s);
    cluster.add_node();
    ASSERT_TRUE(cluster.await([&] { return cluster.view().present(cluster.nodes.size() - 1); }, 30s));
  }
  cluster.world.run_for(5s);
}

std::pair<int, int> least_and_most(const Cluster& cluster, const std::function<int(NodeId)>& count) {
  std::vector<int> counts;
  for (const NodeId node : living(cluster)) counts.push_back(count(node));
  return {std::ranges::min(counts), std::ranges::max(counts)};
}

TEST(Replacements, LeaveHomesCopiesAndSeedsEven) {
  Cluster cluster(size);
  replace_many(cluster);
  job::Job job = Cluster::make_job(64, 2);
  job.seeding.listed = true;
  for (std::uint32_t piece = 0; piece < 80; ++piece)
    cluster.ask(ask::UploadSeeds{1, piece, job::pack_seeds(std::vector<job::Seed>(256)), 80});
  cluster.ask(ask::Submit{1, job});
  ASSERT_TRUE(cluster.await(1, JobState::done, 30s));

  const auto held = [&](JobId id) {
    return least_and_most(cluster, [&](NodeId node) {
      return std::ranges::count(cluster.nodes[node].store->holdings(), id, &store::Holding::job);
    });
  };
  EXPECT_EQ(least_and_most(cluster, [&](NodeId node) { return cluster.nodes[node].tracer->orders.size(); }),
            std::pair(8, 8));
  EXPECT_EQ(held(1), std::pair(16, 16));
  EXPECT_EQ(held(store::seeds_id(1)), std::pair(40, 40));
}

TEST(Replacements, LeaveSmallJobsHomesEven) {
  Cluster cluster(size);
  replace_many(cluster);
  for (JobId id = 1; id <= size + replacements; ++id) {
    cluster.submit(id, 1, 1);
    ASSERT_TRUE(cluster.await(id, JobState::done, 30s));
  }
  EXPECT_EQ(least_and_most(cluster, [&](NodeId node) { return cluster.nodes[node].tracer->orders.size(); }),
            std::pair(6, 6));
}

TEST(Replacements, LeaveTilesEvenInEveryNodesView) {
  Cluster cluster(size);
  replace_many(cluster);
  for (const NodeId viewer : living(cluster)) {
    const membership::View& view = *cluster.nodes[viewer].tracer->view;
    for (const std::uint32_t members : {1, 8, 32}) {
      std::map<NodeId, int> tiles;
      for (std::uint32_t member = 0; member < members; ++member) {
        const job::NodeSpan span = placement::Pool::of_all(members, view).first_spans().span_of(member);
        for (int row = 0; row < 32; ++row)
          ++tiles[placement::owner_of({.tile = {1, 1, 1}}, member, {0, row, 0}, {view.seats, span},
                                      [&](NodeId node) { return view.present(node); })];
      }
      const int share = static_cast<int>(members * 32 / size);
      ASSERT_EQ(least_and_most(cluster, [&](NodeId node) { return tiles[node]; }), std::pair(share, share))
          << members;
    }
  }
}

TEST(Replacements, ANodeKeepsItsSeatUntilItIsForgottenOrLongGoneAndGetsItBack) {
  Cluster cluster(size);
  const NodeId one = cluster.other(0), other = cluster.other(1);
  const auto seats_after = [&](Duration time) {
    return cluster.world.run_for(time), cluster.view().seats.holders.size();
  };
  for (const NodeId node : {one, other}) cluster.nodes[node].machine->kill();
  EXPECT_EQ(seats_after(5min), size);
  cluster.ask(ask::SetService{{cluster.nodes[one].machine->address}, membership::Service::forgotten});
  EXPECT_EQ(seats_after(2s), size - 1);
  EXPECT_EQ(seats_after(6min), size - 2);
  for (const NodeId node : {one, other}) cluster.start(node);
  EXPECT_EQ(seats_after(5s), size);
}

void forget(Cluster& cluster, NodeId node) {
  cluster.world.run_for(5s);
  ASSERT_TRUE(std::holds_alternative<Accepted>(
      cluster.ask(ask::SetService{{cluster.nodes[node].machine->address}, membership::Service::forgotten})));
}

TEST(Replacements, ANewcomerTakesAForgottenIdAndNoNodeBeginsAgainForThat) {
  Cluster cluster(size);
  cluster.submit(1, 16, 2);
  ASSERT_TRUE(cluster.await(1, JobState::done, 30s));
  const NodeId old = cluster.other(2), away = cluster.other(3);
  for (const NodeId node : {old, away}) cluster.nodes[node].machine->kill();
  forget(cluster, old);
  cluster.world.run_for(1min);
  const membership::View before = cluster.view();
  cluster.add_node();
  cluster.add_node();
  ASSERT_TRUE(cluster.await([&] { return cluster.present() == size; }, 30s));
  cluster.world.run_for(10s);

  ASSERT_EQ(cluster.view().members.size(), size + 1);
  EXPECT_EQ(cluster.nodes[size].tracer->self, old);
  EXPECT_EQ(cluster.view().members[old].service, membership::Service::serving);
  for (NodeId node = 0; node < size; ++node) EXPECT_FALSE(cluster.view().has_lost(node, before)) << node;
  cluster.submit(2, 16, 2);
  ASSERT_TRUE(cluster.await(2, JobState::done, 30s));
  EXPECT_FALSE(cluster.nodes[size].tracer->orders.empty());
  for (const JobId id : {1, 2}) EXPECT_GE(cluster.least_copies(id, 16, 2), 2);
}

TEST(Replacements, AProcessThatWakesToFindItsIdTakenJoinsUnderAnother) {
  Cluster cluster(size);
  const NodeId old = cluster.other(2);
  cluster.nodes[old].process().loop.pause();
  forget(cluster, old);
  cluster.world.run_for(1min);
  cluster.add_node();
  ASSERT_TRUE(cluster.await([&] { return cluster.present() == size; }, 30s));
  const membership::View before = cluster.view();
  cluster.submit(1, 16, 20);
  cluster.nodes[old].process().loop.resume();
  ASSERT_TRUE(cluster.await([&] { return cluster.is_whole(); }, 30s));

  EXPECT_EQ(cluster.nodes[old].tracer->self, size);
  EXPECT_EQ(cluster.nodes[size].tracer->self, old);
  for (NodeId node = 0; node < size; ++node) EXPECT_FALSE(cluster.view().has_lost(node, before)) << node;
  ASSERT_TRUE(cluster.await(1, JobState::done, 30s));
  EXPECT_GE(cluster.least_copies(1, 16, 20), 2);
}

// It must not take the id's new address for the sign of a new registry, or all would wait for the lost disk.
TEST(Replacements, ANodeThatMissedTheForgettingStopsNoJobWhileAnotherIsLost) {
  for (const bool is_its_own_id : {true, false}) {
    Cluster cluster(size);
    cluster.submit(1, 16, 2);
    ASSERT_TRUE(cluster.await(1, JobState::done, 30s));
    const NodeId sleeper = cluster.other(2), old = is_its_own_id ? sleeper : cluster.other(1),
                 lost = cluster.other(4);
    cluster.nodes[sleeper].process().loop.pause();
    const std::uint64_t incarnation = cluster.view().members[sleeper].incarnation;
    cluster.world.fabric.tap = [deaf = cluster.nodes[sleeper].machine->number](auto, std::size_t to, auto,
                                                                               auto&) {
      return to != deaf;  // so that no news awaits it
    };
    if (!is_its_own_id) cluster.nodes[old].machine->kill();
    forget(cluster, old);
    cluster.world.run_for(1min);
    cluster.add_node();
    ASSERT_TRUE(cluster.await([&] { return cluster.nodes[size].tracer->self == old; }, 30s));
    cluster.nodes[lost].machine->kill();
    cluster.submit(2, 16, 2000);
    cluster.world.fabric.tap = {};
    cluster.nodes[sleeper].process().loop.resume();
    EXPECT_TRUE(cluster.await([&] { return cluster.present() == size - (is_its_own_id ? 0 : 1); }, 30s));
    cluster.world.run_for(10s);
    const membership::View view = cluster.view();
    EXPECT_NE(view.members.at(cluster.nodes[sleeper].tracer->self).incarnation, incarnation) << is_its_own_id;
    const auto disks = cluster.world.registry.peek(keys::disks);
    EXPECT_TRUE(wire::decode<DiskRecord>(disks.at(0).value).value().is_settled) << is_its_own_id;
  }
}

}  // namespace
}  // namespace tidewright::control
