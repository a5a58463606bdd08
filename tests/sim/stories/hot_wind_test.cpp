// Faults while a deputy is passing a crowd's wind on.
#include "sim/stories/story.hpp"
#include "supply/messages.hpp"
#include "unit/supply/wind_files.hpp"

namespace tidewright::sim {
namespace {

// One owner has all the wind, and its particles are dear enough to be shed to all the others.
Scenario crowd_on(const supply::WindFiles& files) {
  std::vector<std::string> hosts(14);
  for (std::size_t node = 0; node < hosts.size(); ++node) hosts[node] = fmt::format("h{}", node);
  Scenario scenario = plain_scenario(hosts);
  for (Scenario::Node& node : scenario.nodes) node.settings.field_memory_bytes = 4 * MiB;
  SampleJob& job = scenario.errands[0].job = sample_job(fmt::format(R"(
      field = {{source = "netcdf", files = ['{}'], wind = ["u", "v"], fastest = 1e6}}
      time = {{start = 1970-01-01T00:00:00Z, runtime = "15s", step = 0.25, record_every = 1.0}}
      particles = {{count = 400, region = [[0, 40], [-20, 20], [300, 400]]}}
      physics.name = "rk4"
      tuning = {{brick = [18, 9, 5], shard_size = 20, leg_steps = 16}})",
                                                                    files.path(0).string()));
  job.submission.job.plan.grid.tile = {36, 18, 5};
  scenario.costs.step_ns = 4e9 * hosts.size() / scenario.steps();
  return scenario;
}

using Fault = std::function<void(const Stage&, std::size_t deputy, std::size_t owner)>;

// Strikes as the third deputy asks for its slabs.
void tell_with(const Fault& fault) {
  static const supply::WindFiles files(1, {1, 3, 10, 36});
  int asked = 0;
  const Findings findings = tell(crowd_on(files), [&](const Stage& stage) {
    drop_frames(stage,
                [&, stage](std::size_t from, std::size_t to, platform::Channel channel, ByteView frame) {
                  if (channel != platform::Channel::wind) return false;
                  supply::Message message;
                  wire::Reader(platform::Overlay::contents_of(frame))(message);
                  const auto* ask = std::get_if<supply::Ask>(&message);
                  if (!ask || ask->kind != supply::Ask::Kind::by_a_deputy || ++asked != 3) return false;
                  const auto node_of = [&](std::size_t machine) {
                    std::size_t node = 0;
                    while (stage.cluster.machine(node).number != machine) ++node;
                    return node;
                  };
                  stage.world.after(
                      {}, [=, deputy = node_of(from), owner = node_of(to)] { fault(stage, deputy, owner); });
                  return false;
                });
  });
  EXPECT_SOUND(findings);
  EXPECT_GE(asked, 3);
}

void restart(const Stage& stage, std::size_t node) {
  stage.cluster.machine(node).kill();
  stage.world.after(2s, [stage, node] { stage.cluster.start(node); });
}

void pause(const Stage& stage, std::size_t node) {
  stage.cluster.machine(node).running()->loop.pause();
  stage.world.after(3s, [stage, node] { stage.cluster.machine(node).running()->loop.resume(); });
}

TEST(HotWind, TheDeputyIsKilled) {
  tell_with([](const Stage& stage, std::size_t deputy, std::size_t) { restart(stage, deputy); });
}

TEST(HotWind, TheOwnerIsKilled) {
  tell_with([](const Stage& stage, std::size_t, std::size_t owner) { restart(stage, owner); });
}

TEST(HotWind, TheDeputyPauses) {
  tell_with([](const Stage& stage, std::size_t deputy, std::size_t) { pause(stage, deputy); });
}

TEST(HotWind, TheOwnerPauses) {
  tell_with([](const Stage& stage, std::size_t, std::size_t owner) { pause(stage, owner); });
}

TEST(HotWind, TheLinkBetweenThemIsCutForGood) { tell_with(cut_link); }

}  // namespace
}  // namespace tidewright::sim
