#include "store/messages.hpp"
#include "unit/store/cluster.hpp"

namespace tidewright::store {
namespace {

void mangle(Bytes& bytes, sim::Dice& dice) {
  for (auto changes = dice.between(1, 4); changes > 0 && !bytes.empty(); --changes) {
    const std::size_t at =
        dice.below(dice.chance(0.7) ? std::min<std::size_t>(bytes.size(), 200) : bytes.size());
    bytes[at] = std::byte(dice.one_of<std::uint64_t>({0, 1, 0xff, dice.bits()}));
    if (dice.chance(0.1)) bytes.resize(at);
  }
}

TEST(Garbage, MangledFramesHarmNothingThatIsStored) {
  Cluster cluster(2);
  cluster.job = sample::make_job(100, 100);
  cluster.keep_shard(0, 0);
  const std::vector<Holding> holdings = cluster[1].holdings();

  const ChunkKey key = {sample::id, 0, 1};
  const SharedBytes chunk = sample::chunk(cluster.job, key);
  const Ticket ticket = {0, key, read_header(*chunk)->fingerprint, std::uint32_t(chunk->size())};
  const std::vector<Message> messages = {
      Put{ticket, *chunk}, Ask{ticket},          Answer{ticket, *cluster[0].disk(), {Verdict::Kind::stored}},
      Fetch{key},          Fetched{key, *chunk}, ReadSlices{1, sample::id, 0, 0, 4, 0, 2},
      Verify{1, key}};
  platform::Network& network = cluster.machine(0).running()->network;
  sim::Dice dice(1);
  for (int i = 0; i < 20'000; ++i) {
    Bytes frame = wire::encode(dice.one_of(messages));
    mangle(frame, dice);
    network.send(network.peer("n1:1"), platform::Channel::store, std::move(frame));
    cluster.world.run_for(200us);
  }
  cluster.world.run_for(1s);
  EXPECT_EQ(cluster[1].holdings(), holdings);
}

TEST(Garbage, AMangledLogYieldsOnlyTrueChunks) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    Cluster cluster(2, 1, seed);
    cluster.job = sample::make_job(3, 3, 8);
    cluster.keep_shard(0, 0);
    cluster.machine(1).kill();
    cluster.tamper(1, [&](Bytes& bytes) { mangle(bytes, cluster.world.dice); });
    cluster.start(1);
    for (std::uint32_t leg = 0; leg < cluster.job.legs(); ++leg) {
      ASSERT_EQ(cluster.holders({sample::id, 0, leg}), cluster.durable_on({sample::id, 0, leg})) << seed;
    }
  }
}

}  // namespace
}  // namespace tidewright::store
