#include "store/query/excerpt.hpp"
#include "sums/table.hpp"
#include "unit/store/cluster.hpp"

namespace tidewright::store::query {
namespace {

// Met once the sum of a trajectory's y so far is above its x. `last` is its last operation.
Condition summing(const std::string& last = "stop") {
  return {.program = R"({"version":1,"setup":[],"seed":[],"record":[],"columns":[],"tables":[],"texts":[""],
      "keywords":["=x","=y","sum"],"step":[["keyword",[],0,0,0],["keyword",[],1,0,0],["keyword",[],2,0,0],
      ["add",[1,2],0,0,0],["set_keyword",[3],2,0,0],["less",[0,3],0,0,0],["block",[],0,0,0],
      ["leave_unless",[4],0,0,0],[")" +
                     last + R"(",[],0,0,0],["end",[],0,0,0]]})",
          .inputs = {{0}, {8}},
          .state_words = 1,
          .particles = 100};
}

const Map counting{
    .axes = {{{0, 100, 10}, {0, 40, 4}}}, .every = 60, .steps = 120, .x = Place{0}, .y = Place{8}};

class Querying : public testing::Test {
 protected:
  Querying() {
    for (std::uint32_t leg = 0; leg < job.legs(); ++leg) {
      const SharedBytes chunk = sample::chunk(job, {sample::id, 0, leg});
      const std::vector<std::uint32_t> at = slice_offsets(*chunk);
      legs.push_back({leg, {at[1] - at[0], at[2] - at[1]}, {chunk->begin() + at[0], chunk->begin() + at[2]}});
    }
  }

  Query query_of(decltype(Question::kind) kind) const {
    auto question = Question::about(job, job::Selection::all_of(job));
    question.kind = std::move(kind);
    return {.job = sample::id,
            .wanted = {1, 1, 1, 1},
            .end_slice = 2,
            .trajectories = 100,
            .chosen = std::vector<std::uint8_t>(13, 0xff),
            .question = wire::encode(question)};
  }

  // As if one holder had the legs before `cut`, and another the rest.
  std::array<Bytes, 2> in_two_runs(Query query, std::uint32_t cut) const {
    const Finding first = answer(query, std::span(legs).first(cut));
    query.first_leg = cut;
    query.carried = first.carried;
    return {first.answer, answer(query, std::span(legs).subspan(cut)).answer};
  }

  const job::Job job = sample::make_job(100, 100);
  std::vector<Slices::Leg> legs;
};

TEST_F(Querying, AConditionsStateIsCarriedFromHolderToHolder) {
  for (std::uint32_t cut = 1; cut <= 4; ++cut) {
    std::vector<job::Track> tracks(100);
    for (const Bytes& part : in_two_runs(query_of(summing()), cut))
      ASSERT_TRUE(read_excerpt(part, 24, tracks));
    for (std::size_t n = 0; n < tracks.size(); ++n) {
      Step step = 0;
      for (double sum = 0; sum <= n + 0.5; sum += 0.25 * step) step += 10;
      ASSERT_EQ(tracks[n].steps, std::vector{step}) << n;
    }
  }
}

TEST_F(Querying, AMapCountsEveryStepOnceWhereverTheLegsAreCut) {
  for (std::uint32_t cut = 1; cut <= 3; ++cut) {
    double steps = 0;
    for (const Bytes& part : in_two_runs(query_of(counting), cut)) {
      const sums::Entries entries = sums::decode(part).value();
      for (const sums::Entry& entry : entries) steps += entry.sum.value();
    }
    EXPECT_EQ(steps, 100 * 120);
  }
}

TEST_F(Querying, AProgramThatNeedsAFieldOrRandomNumbersIsRefused) {
  for (const char* operation : {"radius", "shape", "uniform", "check_metres"})
    EXPECT_TRUE(answer(query_of(summing(operation)), legs)
                    .error.value()
                    .message.starts_with("a condition sees only"));
}

TEST_F(Querying, AMangledQueryIsRefusedOrHasAnAnswerOfBoundedSize) {
  sim::Dice dice(1);
  int refused = 0;
  const std::vector<Query> queries = {query_of(AllRecords{}), query_of(summing()), query_of(counting)};
  for (int i = 0; i < 30'000; ++i) {
    Bytes bytes = wire::encode(queries[i % 3]);
    for (auto changes = dice.between(1, 3); changes > 0; --changes)
      bytes[dice.below(bytes.size())] = std::byte(dice.one_of<std::uint64_t>({0, 1, '2', 0xff, dice.bits()}));
    const Finding finding = answer(wire::decode<Query>(bytes).value_or(Query()), legs);
    refused += finding.error ? 1 : 0;
    ASSERT_LT(finding.answer.size() + finding.carried.size(), 100 * KiB);
  }
  EXPECT_TRUE(refused > 3000 && refused < 27'000) << refused;
}

TEST_F(Querying, ANodeTakesOnlySoManyAndStillServesReads) {
  Cluster cluster(2);
  cluster.job = job;
  cluster.keep_shard(0, 0);
  struct : platform::Network::Receiver {
    void on_frame(platform::Peer, ByteView frame) override { ++replies[decode_message(frame)->index()]; }
    void on_broken(platform::Peer) override {}
    std::map<std::size_t, int> replies;
  } asker;
  platform::Network& network = cluster.world.add_machine("client:0").start_client().network;
  network.listen(platform::Channel::store, asker);
  for (int i = 0; i < 200; ++i) send(network, network.peer("n0:1"), query_of(summing()));
  send(network, network.peer("n0:1"), ReadSlices{1, sample::id, 0, 0, 4, 0, 2});
  cluster.world.run_for(1s);
  const auto count = [&](const Message& kind) { return asker.replies[kind.index()]; };
  EXPECT_EQ(count(Slices{}), 1);
  EXPECT_GT(count(Busy{}), 100);
  EXPECT_EQ(count(Busy{}) + count(Found{}), 200);
}

}  // namespace
}  // namespace tidewright::store::query
