#include "control/coordinator/seating.hpp"

#include "placement/owners.hpp"
#include "placement/pools.hpp"
#include "unit/control/cluster.hpp"

namespace tidewright::control {
namespace {

using membership::Standing;

// Machines with disk caches, on which an ensemble has run.
struct Hall {
  Hall(
      std::size_t nodes, std::uint32_t members,
      const std::function<int(int)>& zone_of = [](int) { return 0; }) {
    job.field.members = members;
    job.plan.grid.tile = {1, 1, 1};
    while (view.members.size() < nodes) add(zone_of(static_cast<int>(view.members.size())));
    seat(false);
    seat(true);
  }

  void add(int zone = 0) {
    view.members.push_back(
        {.standing = Standing::present, .zone = std::to_string(zone), .has_disk_cache = true});
  }
  void forget(NodeId node) { view.members[node].standing = Standing::absent; }
  void seat(bool is_tracing = false) {
    seating = seat_nodes(
        seating, view, [this](NodeId node) { return !view.alive(node); }, is_tracing);
    view.seats = seating.seats;
  }
  std::vector<NodeId> owners() const {
    const placement::Pools pools(job, view);
    std::vector<NodeId> all;
    for (std::uint32_t member = 0; member < job.field.members; ++member) {
      const placement::Pool& pool = pools[pools.of_member(member)];
      const job::Ownership owners{pool.seats, pool.first_spans().span_of(pool.rank_of(member))};
      for (int tile = 0; tile < 3000; ++tile)
        all.push_back(placement::owner_of(job.plan.grid, member, {0, tile / 10, tile % 10}, owners,
                                          [this](NodeId node) { return view.present(node); }));
    }
    return all;
  }
  // The share of the tiles that have another owner after the change.
  double moved_by(const std::function<void()>& change) {
    const std::vector<NodeId> before = owners();
    change();
    seat();
    const std::vector<NodeId> after = owners();
    double moved = 0;
    for (std::size_t tile = 0; tile < before.size(); ++tile) moved += before[tile] != after[tile] ? 1 : 0;
    return moved / static_cast<double>(before.size());
  }

  job::Job job;
  membership::View view;
  Seating seating;
};

TEST(Seating, OneNodeLostReplacedOrAddedMovesLittleMoreThanItsOwnTiles) {
  for (const auto& [nodes, members] : {std::pair{4, 1U}, {8, 8}, {20, 1}, {32, 4}, {102, 7}, {240, 40}}) {
    SCOPED_TRACE(nodes);
    Hall hall(nodes, members);
    const double most = 2.0 / nodes;
    EXPECT_LT(hall.moved_by([&] { hall.forget(1), hall.add(); }), most);
    EXPECT_LT(hall.moved_by([&] { hall.forget(2); }), most);
    EXPECT_LT(hall.moved_by([&] { hall.add(); }), most);
    const double taken = hall.moved_by([&] { hall.add(); });
    EXPECT_LT(taken, most);
    EXPECT_GT(taken, most / 4);
  }
}

TEST(Seating, APoolIsSpreadOverTheZonesHoweverTheyAreNumbered) {
  for (const auto& zone_of : {+[](int node) { return node / 24; }, +[](int node) { return node % 8; }}) {
    const Hall hall(240, 40, zone_of);
    const placement::Pools pools(hall.job, hall.view);
    ASSERT_EQ(pools.count(), 8);
    for (std::uint32_t pool = 0; pool < pools.count(); ++pool) {
      std::map<int, int> by_zone;
      for (const NodeId node : pools[pool].nodes) EXPECT_LE(++by_zone[zone_of(node)], 4);
      EXPECT_EQ(pools[pool].nodes.size(), 30);
      EXPECT_EQ(pools[pool].places.size(), 5);
    }
  }
}

TEST(Seating, PoolsHaveNodesInProportionToTheirMembers) {
  for (const auto& [nodes, members] : {std::pair{70, 5U}, {102, 40}, {33, 41}, {4096, 40}}) {
    const Hall hall(nodes, members);
    const placement::Pools pools(hall.job, hall.view);
    for (std::uint32_t pool = 0; pool < pools.count(); ++pool)
      EXPECT_NEAR(pools[pool].nodes.size(), 1.0 * nodes * pools[pool].places.size() / members, 1) << nodes;
  }
}

TEST(Seating, SeatsAreDealtAnewOnceOverAThirdAreNewOrEmpty) {
  Hall hall(9, 1);
  hall.moved_by([&] { hall.add(), hall.add(), hall.add(); });
  EXPECT_EQ(hall.view.seats.dealt, 9);
  hall.moved_by([&] { hall.forget(0); });
  EXPECT_EQ(hall.view.seats.dealt, 11);
  EXPECT_EQ(hall.view.seats.holders.size(), 11);
}

TEST(Seating, WithoutCachesTheyAreDealtAnewBetweenJobs) {
  Hall hall(9, 1);
  hall.add();
  for (membership::Member& member : hall.view.members) member.has_disk_cache = false;
  hall.seating.is_cached = false;
  hall.seat(true);
  EXPECT_EQ(hall.view.seats.dealt, 9);
  hall.seat(false);
  EXPECT_EQ(hall.view.seats, Seats::in_order(10));
}

TEST(Seating, ItOutlivesARestartOfEveryNode) {
  Cluster cluster(6);
  const NodeId lost = cluster.other(1);
  cluster.nodes[lost].machine->kill();
  cluster.world.run_for(5s);
  cluster.add_node();
  cluster.world.run_for(5s);
  const Seats seats = cluster.view().seats;
  ASSERT_EQ(seats.holders.size(), 6);
  ASSERT_EQ(seats.holders[lost], 6);

  for (std::size_t node = 0; node < cluster.nodes.size(); ++node)
    if (node != lost) cluster.nodes[node].machine->kill();
  for (std::size_t node = 0; node < cluster.nodes.size(); ++node)
    if (node != lost) cluster.start(node);
  ASSERT_TRUE(cluster.await([&] { return cluster.present() == 6; }, 30s));
  cluster.world.run_for(5s);
  EXPECT_EQ(cluster.view().seats, seats);
}

}  // namespace
}  // namespace tidewright::control
