// A client that reaches a coordinator which is cut off from etcd and from the other nodes.
#include "client/results.hpp"
#include "sim/stories/operator.hpp"

namespace tidewright::sim {
namespace {

constexpr std::size_t nodes = 6;

void with_the_coordinator_cut_off(const std::function<void(Operator&)>& script) {
  operate(in_zones(nodes, 0), [&](Operator& it) {
    ASSERT_TRUE(it.await_done() && it.await_health());
    sleep(it.client, 5s);
    it.stage.world.registry.down = true;
    for (std::size_t node = 0; node < nodes; ++node)
      if (node != it.coordinator()) cut_link(it.stage, node, it.coordinator());
    sleep(it.client, 8s);
    script(it);
    it.stage.world.fabric.mend_all();
    it.stage.world.registry.down = false;
  });
}

TEST(CutOff, ItHidesNoCopiesThatTheClientCanReach) {
  with_the_coordinator_cut_off([](Operator& it) {
    const client::Verification found = client::Results::open(it.client, it.id).value().verify().value();
    EXPECT_EQ(found.chunks_missing + found.chunks_on_one_disk, 0U);
  });
}

TEST(CutOff, ItsWordThatANodeIsServingIsNotTaken) {
  with_the_coordinator_cut_off([](Operator& it) { EXPECT_FALSE(it.set({3}, membership::Service::serving)); });
}

}  // namespace
}  // namespace tidewright::sim
