// Chunks that must not become copies: those that a disk garbles, and those that come to a draining node.
#include "unit/store/cluster.hpp"

namespace tidewright::store {
namespace {

TEST(GarbledWrites, ADisksVeryFirstOneIsNoCopy) {
  constexpr ChunkKey key{sample::id, 0, 0};
  Cluster cluster(2);
  cluster.world.run_for(1s);
  cluster.begin_keep(0, key);
  const auto is_synced = [](const auto& file) {
    return file.first.ends_with(".chunks") && file.second.synced_bytes > 0;
  };
  ASSERT_TRUE(
      cluster.world.run_until([&] { return std::ranges::any_of(cluster.drive(1).files(), is_synced); }, 1s));
  cluster.damage(1, key);
  cluster.world.run_for(1s);
  EXPECT_FALSE(cluster.kept.contains(key));
  ASSERT_TRUE(cluster.await(key, 1min));
  EXPECT_EQ(cluster.durable_on(key), (Nodes{0, 1}));
}

TEST(DrainingStore, RefusesTheChunksOfARestore) {
  constexpr ChunkKey key{sample::id, 0, 0};
  for (const bool is_draining : {false, true}) {
    Cluster cluster(3);
    ASSERT_TRUE(cluster.keep(0, key));
    const NodeId third = cluster.holders(key) == Nodes{0, 1} ? 2 : 1;
    auto later = std::make_shared<membership::View>(cluster.view);  // which the sender has not heard of
    if (is_draining) later->members[third].service = membership::Service::draining;
    cluster[third].set_view(later, third);
    cluster[0].copy({.job = sample::id, .end_leg = 1, .to = third, .confirmed = true});
    cluster.world.run_for(5s);
    EXPECT_EQ(cluster.holders(key).size(), is_draining ? 2U : 3U);
  }
}

}  // namespace
}  // namespace tidewright::store
