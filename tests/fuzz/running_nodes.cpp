// Whole nodes, in the simulator, whose frames to each other are damaged while they trace a job. The input
// says which frames, where and how. The job may then go wrong, since TLS would have stopped this; but no node
// may crash.
#include <fmt/format.h>

#include "sim/cluster/begun.hpp"
#include "sim/cluster/user.hpp"
#include "sim/trial/sample_job.hpp"

namespace tidewright::sim {
namespace {

constexpr std::string_view job_text = R"(
    field = {source = "vortices", cells = [8, 8, 8], interval = 0.5}
    time = {start = 0, end = 1, step = 0.125, record_every = 0.25}
    particles.count = 16
    physics.name = "euler"
    tuning = {brick = [4, 4, 4], shard_size = 6, leg_steps = 4})";

struct Damage {
  std::uint8_t channel, frame;  // the frame's number on that channel, counted from the submission
  std::uint8_t offset_low, offset_high;
  std::uint8_t flipped;  // 0 cuts the frame short there

  void inflict(Bytes& bytes) const {
    if (bytes.empty()) return;
    const std::size_t offset = (offset_high * 256 + offset_low) % bytes.size();
    bytes[offset] ^= std::byte(flipped);
    if (flipped == 0) bytes.resize(offset);
  }
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, std::size_t size) {
  static const job::Submission submission = sample_job(job_text).submission;
  std::array<std::size_t, platform::channel_count> frames{};
  World world(1);
  begin_in(world.registry);
  Cluster cluster(world, {});
  for (std::size_t node = 0; node < 3; ++node) {
    cluster.add({.address = fmt::format("node{}:1", node), .host = std::to_string(node)});
    cluster.start(node);
  }
  world.run_for(1s);

  world.fabric.tap = [&](std::size_t from, std::size_t to, platform::Channel channel, Bytes& frame) {
    if (std::max(from, to) >= cluster.size()) return true;  // the user's
    const std::size_t number = frames[std::size_t(channel)]++;
    for (std::size_t at = 0; at + sizeof(Damage) <= size; at += sizeof(Damage)) {
      const auto damage = load<Damage>(data + at);
      if (damage.channel % frames.size() == std::size_t(channel) && damage.frame % 64 == number)
        damage.inflict(frame);
    }
    return true;
  };
  User user(world, cluster, "user", [](client::Client& client) { std::ignore = client.submit(submission); });
  user.start();
  TW_CHECK(world.run_until([&] { return user.finished(); }, 10min));
  world.run_for(1s);
  TW_CHECK(size > 0 || frames[std::size_t(platform::Channel::store)] > 0);
  world.end();
  return 0;
}

}  // namespace tidewright::sim
