#include "client/reader.hpp"

#include <random>

#include "client/verifier.hpp"
#include "store/log.hpp"
#include "unit/store/cluster.hpp"

namespace tidewright::client {
namespace {

using namespace std::chrono_literals;
using Extent = Reader::Extent;
using Tracks = std::vector<job::Track>;
namespace sample = store::sample;

// Shard n is on nodes n and n + 2. The parameter says whether the holders are asked for excerpts, or for
// slices.
class Reading : public testing::TestWithParam<bool> {
 protected:
  void fill(job::Job job = sample::make_job()) {
    cluster.job = std::move(job);
    for (std::uint32_t shard = 0; shard < cluster.job.shards(); ++shard) cluster.keep_shard(shard % 4, shard);
    survey();
  }

  void survey() {
    locations = {};
    for (NodeId node = 0; node < 4; ++node) {
      locations.nodes[node] = cluster.view.members[node];
      for (const store::Holding& held : cluster[node].holdings()) {
        locations.copies.push_back({held.shard, held.first_leg, held.end_leg, node});
      }
    }
  }

  Result<Tracks> read(job::TrajectoryRange range, Extent extent, sim::Duration limit = 1s) {
    const job::Job& job = cluster.job;
    if (GetParam()) {
      job::Selection selection = job::Selection::all_of(job);
      selection.trajectories = job::Trajectories({range});
      return select(selection, extent, limit);
    }
    Reader reader(client.clock, client.network, sample::id, job, range, extent, &confirmed);
    return drive(reader, limit, [&] { return reader.take(); });
  }

  Result<Tracks> select(const job::Selection& selection, Extent extent, sim::Duration limit = 1s) {
    const auto question = store::query::Question::about(cluster.job, selection);
    Inquiry inquiry(cluster.job, selection.trajectories, question);
    inquiry.answer_bytes = selection.records_max(cluster.job.timeline) * question.kept_bytes();
    Reader reader(client.clock, client.network, sample::id, cluster.job, inquiry, extent, &confirmed);
    Tracks batch;
    return drive(reader, limit, [&] {
      return reader.take_answers()
          .and_then([&](const Answers& answers) {
            return assemble(inquiry, answers, question.kept_bytes(), batch);
          })
          .map([&] { return std::span<const job::Track>(batch); });
    });
  }

  Result<Tracks> drive(Reader& reader, sim::Duration limit,
                       const std::function<Result<std::span<const job::Track>>()>& take) {
    const sim::Duration deadline = cluster.world.now() + limit;
    Tracks tracks;
    while (!reader.finished()) {
      if (!cluster.world.run_until([&] { return reader.ready() || reader.wanted(); },
                                   deadline - cluster.world.now())) {
        return failure("too slow");
      }
      if (!reader.ready()) {
        reader.locate(*reader.wanted(), locations);
        if (after_locating) std::exchange(after_locating, {})();
        continue;
      }
      const auto more = take();
      TW_TRY(more);
      tracks.insert(tracks.end(), more->begin(), more->end());
    }
    return tracks;
  }

  // Gives each node these chunks of shard 0, and no others.
  void plant(const std::array<std::vector<SharedBytes>, 4>& chunks) {
    for (NodeId node = 0; node < 4; ++node) {
      cluster.machine(node).kill();
      Bytes log;
      for (const SharedBytes& chunk : chunks[node]) append(log, *chunk);
      append(log, bytes_of(store::Mark{.offset = log.size()}));
      sim::Drive::Files files = cluster.drive(node).files();
      files["000000000000004d-00000001.chunks"] = {
          .bytes = log, .synced_bytes = log.size(), .name_synced = true};
      cluster.drive(node).replace_with(std::move(files));
      cluster.start(node);
    }
    survey();
  }

  Tracks expected(job::TrajectoryRange range, std::optional<std::uint32_t> legs = {}) const {
    Tracks tracks;
    for (Trajectory trajectory = range.first; trajectory < range.end; ++trajectory) {
      tracks.push_back(sample::track(cluster.job, trajectory, legs.value_or(cluster.job.legs())));
    }
    return tracks;
  }

  Verification verify() {
    Verifier verifier(client.clock, client.network,
                      {sample::id, cluster.job.shards(), cluster.job.legs(), cluster.job.copies},
                      {{0, {"n0:1"}}, {1, {"n1:1"}}, {2, {"n2:1"}}, {3, {"n3:1"}}});
    EXPECT_TRUE(cluster.world.run_until([&] { return verifier.finished(); }, 10s));
    return verifier.result();
  }

  store::Cluster cluster{4};
  sim::Process& client = cluster.world.add_machine("client:0").start_client();
  control::Locations locations;
  store::Outcomes confirmed;
  std::function<void()> after_locating;  // called once
};

TEST_P(Reading, GivesAnyRangeInOrder) {
  fill();
  for (const job::TrajectoryRange range :
       {job::TrajectoryRange{0, 1000}, {0, 0}, {999, 1000}, {85, 86}, {399, 801}}) {
    EXPECT_EQ(read(range, Extent::whole), expected(range));
  }
}

TEST_P(Reading, GivesAFewTrajectoriesAtATimeIfOneSliceOfEveryLegIsTooMuch) {
  fill(sample::make_job(150, 150, 5000));
  EXPECT_TRUE(read({3, 149}, Extent::whole, 100s) == expected({3, 149}));
  EXPECT_TRUE(read({7, 8}, Extent::prefixes, 100s) == expected({7, 8}));
}

TEST_P(Reading, TakesOnlyLegsThatLeadToWhatWasConfirmedOrFails) {
  cluster.job = sample::make_job(8, 8, 5);
  const std::vector<SharedBytes> truth = sample::run(cluster.job, 0);
  confirmed = {store::Outcomes::encode(
                   std::array{store::outcome_of(0, load<store::ChunkHeader>(truth.back()->data()).tally)}),
               1};
  std::mt19937 random(1);
  int refusals = 0;
  for (int trial = 0; trial < 200; ++trial) {
    std::array<std::vector<SharedBytes>, 4> chunks;
    std::set<std::uint32_t> true_legs;
    for (std::vector<SharedBytes>& held : chunks) {
      for (std::uint32_t leg = 0; leg < 5; ++leg) {
        if (random() % 4 == 0) continue;
        if (*held.emplace_back(sample::run(cluster.job, 0, random() % 7)[leg]) == *truth[leg])
          true_legs.insert(leg);
      }
    }
    plant(chunks);
    const Result<Tracks> got = read({2, 3}, Extent::whole, 100s);
    if (true_legs.size() == 5) {
      ASSERT_EQ(got, expected({2, 3})) << trial;
    } else {
      ASSERT_FALSE(got) << trial;
      EXPECT_NE(got.error().message.find("no node can serve"), std::string::npos) << got.error().message;
      ++refusals;
    }
  }
  EXPECT_TRUE(refusals > 20 && refusals < 180) << refusals;
}

TEST_P(Reading, APrefixEndsWhereTwoRunsMeet) {
  cluster.job = sample::make_job(8, 8, 4);
  const std::vector<SharedBytes> one = sample::run(cluster.job, 0), other = sample::run(cluster.job, 0, 1);
  plant({{{one[0], one[1], other[2]}}});
  EXPECT_EQ(read({2, 3}, Extent::prefixes), expected({2, 3}, 2));
}

TEST_P(Reading, OneTrajectoryTakesOneRequest) {
  fill();
  EXPECT_EQ(read({500, 501}, Extent::whole), expected({500, 501}));
  EXPECT_EQ(client.network.frames_sent(), 1);
}

TEST_P(Reading, SpansManyBatchesAndManyShards) {
  fill(sample::make_job(60'000, 30'000, 6));
  EXPECT_EQ(read({0, 60'000}, Extent::whole), expected({0, 60'000}));
  EXPECT_GT(client.network.frames_sent(), 10);
}

TEST_P(Reading, LocatesShardsAFewHundredAtATime) {
  fill(sample::make_job(1200, 1, 1));
  EXPECT_EQ(read({0, 1200}, Extent::whole), expected({0, 1200}));
}

TEST_P(Reading, AsksAgainForLegsThatDidNotFitInAReply) {
  fill(sample::make_job(100, 100, 700));
  EXPECT_EQ(read({0, 1}, Extent::whole), expected({0, 1}));
  EXPECT_GT(client.network.frames_sent(), 1);
}

TEST_P(Reading, APausedOrDeadHolderCostsAFractionOfASecond) {
  fill();
  cluster.machine(0).running()->loop.pause();
  cluster.machine(3).kill();
  for (int i = 0; i < 10; ++i) {
    EXPECT_EQ(read({0, 1000}, Extent::whole, 250ms), expected({0, 1000}));
    EXPECT_EQ(read({0, 1000}, Extent::prefixes, 250ms), expected({0, 1000}));
  }
}

TEST_P(Reading, FollowsNumbersThatPassToOtherMachinesWhileItsSinkIsSlow) {
  fill();
  control::Locations former = locations;
  for (auto& [node, member] : former.nodes)
    member.address = cluster.world.add_machine("gone" + member.address).address;
  const auto stall = [&] {
    client.loop.pause();
    cluster.world.run_for(1min);
    client.loop.resume();
    survey();
  };
  for (const Extent extent : {Extent::whole, Extent::prefixes, Extent::surviving}) {
    locations = former;
    after_locating = stall;
    EXPECT_TRUE(read({0, 1000}, extent, 100s) == expected({0, 1000}));
  }
}

TEST_P(Reading, PiecesTogetherWhatEachHolderStillHas) {
  fill();
  cluster.damage(0, {sample::id, 0, 1});
  cluster.damage(2, {sample::id, 0, 2});
  EXPECT_EQ(read({0, 400}, Extent::whole), expected({0, 400}));
}

TEST_P(Reading, SurvivesFramesThatAreLostOrGarbled) {
  fill();
  cluster.world.conditions.network.loss_chance = 0.2;
  cluster.world.fabric.tap = [&](auto, auto, auto, Bytes& frame) {
    if (frame.size() > KiB && cluster.world.dice.chance(0.5)) frame[frame.size() / 2] ^= std::byte{1};
    return true;
  };
  for (int i = 0; i < 10; ++i) EXPECT_EQ(read({0, 1000}, Extent::whole, 60s), expected({0, 1000}));
}

TEST_P(Reading, APrefixStopsAtAHole) {
  for (const std::uint32_t leg : {0, 1, 3}) ASSERT_TRUE(cluster.keep(0, {sample::id, 0, leg}));
  survey();
  EXPECT_EQ(read({0, 400}, Extent::prefixes), expected({0, 400}, 2));
  EXPECT_EQ(read({400, 500}, Extent::prefixes), expected({400, 500}, 0));
  for (const NodeId node : {0, 2}) cluster.damage(node, {sample::id, 0, 1});
  EXPECT_EQ(read({0, 1}, Extent::prefixes), expected({0, 1}, 1));
}

TEST_P(Reading, AWholeReadWaitsForARepairOrFails) {
  fill();
  constexpr store::ChunkKey last = {sample::id, 0, 3};
  for (const NodeId node : {0, 2}) cluster.damage(node, last);
  const Result<Tracks> refused = read({0, 1}, Extent::whole, 70s);
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().kind, Error::Kind::unavailable);

  cluster.world.after(5s, [&] { cluster.begin_keep(1, last); });
  cluster.world.after(6s, [&] { survey(); });
  EXPECT_EQ(read({0, 1000}, Extent::whole, 7s), expected({0, 1000}));
}

INSTANTIATE_TEST_SUITE_P(Either, Reading, testing::Bool());

using Selecting = Reading;

TEST_F(Selecting, OnlyWhatIsSelectedCrossesTheNetwork) {
  fill(sample::make_job(20'000, 8000, 10));
  const job::Selection selection{
      job::Trajectories({{5, 6}, {7000, 9000}, {19'999, 20'000}}), {{60, 65}}, {0}};
  std::size_t bytes = 0;
  cluster.world.fabric.tap = [&](auto, auto, auto, Bytes& frame) { return bytes += frame.size(), true; };
  const Tracks tracks = select(selection, Extent::whole).value();
  ASSERT_EQ(tracks.size(), 2002);
  for (std::size_t place = 0; place < tracks.size(); ++place) {
    job::Track track{selection.trajectories.run_at(place).first, job::Ending::reached_end, {60}};
    append(track.values, bytes_of(track.trajectory + 0.5));
    ASSERT_EQ(tracks[place], track);
  }
  EXPECT_LT(bytes, tracks.size() * 14);
}

TEST_F(Selecting, FindsTrajectoriesThatLieManyShardsApart) {
  fill(sample::make_job(1200, 1, 1));
  const job::Selection selection{job::Trajectories({{1, 2}, {600, 601}, {1199, 1200}}), {{0, 30}}, {0, 1, 2}};
  EXPECT_EQ(select(selection, Extent::whole),
            (Tracks{expected({1, 2})[0], expected({600, 601})[0], expected({1199, 1200})[0]}));
}

TEST_F(Selecting, NoGarbledBitOfAQueryOrItsAnswerIsBelieved) {
  fill();
  cluster.world.fabric.tap = [&](auto, auto, auto, Bytes& frame) {
    sim::Dice& dice = cluster.world.dice;
    if (dice.chance(0.4)) frame[dice.below(frame.size())] ^= std::byte(1 << dice.below(8));
    return true;
  };
  const job::Selection selection{job::Trajectories({{398, 402}}), {{0, 120}}, {0, 1, 2}};
  for (int i = 0; i < 2000; ++i) ASSERT_EQ(select(selection, Extent::whole, 60s), expected({398, 402})) << i;
}

using Verifying = Reading;

TEST_F(Verifying, CountsIntactCopiesAndDropsTheOthers) {
  fill(sample::make_job(600, 1, 2));
  EXPECT_TRUE(verify().sound());
  EXPECT_EQ(verify().intact_copies, 2400);

  cluster.damage(0, {sample::id, 0, 0}, 150);
  for (const NodeId node : {1, 3}) cluster.damage(node, {sample::id, 597, 1}, 150);
  const Verification found = verify();
  EXPECT_FALSE(found.sound());
  EXPECT_EQ(found.damaged_copies, 3);
  EXPECT_EQ(found.chunks_on_one_disk, 1);
  EXPECT_EQ(found.chunks_missing, 1);
  EXPECT_EQ(cluster.holders({sample::id, 0, 0}), store::Nodes{2});
}

TEST_F(Verifying, TrustsNeitherASilentNodeNorAClonedDisk) {
  fill();
  cluster.machine(2).kill();
  EXPECT_EQ(verify().silent, std::vector<std::string>{"n2:1"});
  cluster.drive(2).replace_with(cluster.drive(0).files());
  cluster.start(2);
  EXPECT_EQ(verify().chunks_on_one_disk, 8);
}

TEST_F(Verifying, FindsCopiesThatDiffer) {
  fill();
  cluster.begin_keep(1, {sample::id, 0, 0}, 1);
  cluster.world.run_for(1s);
  EXPECT_EQ(verify().chunks_that_differ, 1);
}

}  // namespace
}  // namespace tidewright::client
