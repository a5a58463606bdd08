#include "ledger/ledger.hpp"

#include <gtest/gtest.h>

#include "job/plan.hpp"
#include "sim/world/world.hpp"

namespace tidewright::ledger {
namespace {

using namespace std::chrono_literals;
using job::Ending;
using job::ParticleHeader;

struct Disks final : store::Keeper {
  void keep(store::ChunkKey key, SharedBytes chunk, std::function<void()> done) override {
    chunks[key.leg] = std::move(chunk);
    done();
  }
  void fetch_checkpoint(store::ChunkKey key, std::vector<NodeId>,
                        std::function<void(Result<store::Checkpoint>)> done) override {
    done(store::read_checkpoint(*chunks.at(key.leg)));
  }
  std::map<std::uint32_t, SharedBytes> chunks;
};

// Two particles, and three legs of 10 steps with a record every 4.
struct OneShard : testing::Test {
  static constexpr NodeId self = 5;

  static job::Job make_job() {
    job::Job made;
    made.timeline = {.start = 0, .dt = 1, .steps = 30, .record_every = 4};
    made.seeding.count = 2;
    made.physics = {.builtin = "rk4", .columns = {{"x", job::Column::Type::f64}}};
    made.plan = {.shard_size = 2, .leg_steps = 10};
    return made;
  }

  // Returns what the home released.
  std::vector<ParticleHeader> begin(std::uint32_t first_leg = 0, std::uint32_t end_leg = 3,
                                    std::size_t memory_bytes = MiB) {
    ledger.emplace(process.platform(), disks, 7, job, self);
    ledger->trace({.job = 7, .first_leg = first_leg, .end_leg = end_leg});
    ledger->admit(memory_bytes);
    Ledger::Seeding seeding = ledger->next_seeding().value();
    for (const Trajectory id : {0, 1})
      append(seeding.particles, bytes_of(ParticleHeader{.trajectory = id, .step = releases[id]}));
    ledger->take_seeded(std::move(seeding));
    return take_released();
  }
  void finish(Sorting sorting) {
    sorting.run();
    ledger->take_sorted(std::move(sorting));
  }
  void finish(Posting posting) {
    posting.run();
    ledger->take_posted(posting);
    append(to_step, posting.released);
  }
  void run_tasks() {
    while (auto sorting = ledger->next_sorting(true)) finish(std::move(*sorting));
    while (auto posting = ledger->next_posting(true)) finish(std::move(*posting));
  }
  std::vector<ParticleHeader> take_released() {
    run_tasks();
    const Bytes released = std::exchange(to_step, {});
    std::vector<ParticleHeader> particles(released.size() / sizeof(ParticleHeader));
    for (std::size_t i = 0; i < particles.size(); ++i)
      particles[i] = load<ParticleHeader>(&released[i * sizeof(ParticleHeader)]);
    return particles;
  }
  void send(BundleHead head, ParticleId id, const auto&... parts) {
    Bytes item;
    append(item, bytes_of(id));
    (append(item, bytes_of(parts)), ...);
    ledger->take({head, item});
    if (!threads_are_busy) run_tasks();
  }
  void record(ParticleId id, std::uint32_t leg, std::initializer_list<Step> steps, double value = 1) {
    for (const Step step : steps) {
      step % 4 == 0 ? send({0, leg, step, ResultKind::record}, id, value)
                    : send({0, leg, 0, ResultKind::odd_record}, id, step, value);
    }
  }
  void pass(ParticleId id, std::uint32_t leg, ResultKind kind = ResultKind::checkpoint, double x = 0) {
    send({0, leg, 0, kind}, id, field::Vec{x, 0, 0});
  }
  void end(ParticleId id, std::uint32_t leg, Step step, Ending ending) {
    send({0, leg, 0, ResultKind::ending}, id, step, ending);
  }
  void trace_first_leg(ParticleId id, ResultKind kind = ResultKind::checkpoint) {
    record(id, 0, {0, 4, 8});
    pass(id, 0, kind);
  }
  // Returns how many legs are stored.
  std::size_t seal() {
    while (auto sealing = ledger->next_sealing()) {
      sealing->run();
      ledger->take_sealed(std::move(*sealing));
    }
    return disks.chunks.size();
  }
  store::Tally tally(std::uint32_t leg) { return store::check_chunk(*disks.chunks.at(leg)).value().tally; }
  std::vector<ParticleHeader> survey(std::optional<Step> frontier, int times = 1) {
    return frontier ? survey_of({{*frontier, 30}}, times) : survey_of({}, times);
  }
  std::vector<ParticleHeader> survey_of(std::initializer_list<job::Occupancy::Range> occupied, int times,
                                        bool are_copies = false) {
    job::Occupancy occupancy;
    for (const job::Occupancy::Range range : occupied) occupancy.add(0, range, are_copies);
    for (int i = 0; i < times; ++i) {
      world.run_for(1s);
      ledger->chase({occupancy, 200ms}, !to_step.empty());
      run_tasks();
    }
    return take_released();
  }
  bool blames(std::string_view words) {
    return ledger->failure() && ledger->failure()->message.find(words) != std::string::npos;
  }

  sim::World world{1};
  sim::Process& process = world.add_machine("n:1").start();
  job::Job job = make_job();
  std::array<Step, 2> releases{};
  Disks disks;
  Bytes to_step;
  bool threads_are_busy = false;
  std::optional<Ledger> ledger;
};

TEST_F(OneShard, ALegIsSealedOnlyWhenEveryRecordIsInWhateverTheOrder) {
  EXPECT_EQ(begin().size(), 2U);
  trace_first_leg(0);
  pass(1, 0);
  record(1, 0, {8, 0, 0});
  EXPECT_EQ(seal(), 0U);
  record(1, 0, {4});
  ASSERT_EQ(seal(), 1U);
  EXPECT_EQ(tally(0).steps, 20U);
  EXPECT_TRUE(take_released().empty());  // they have carried on by themselves
}

TEST_F(OneShard, ResultsOfALaterLegMayComeFirst) {
  begin();
  for (const ParticleId id : {0, 1}) {
    record(id, 1, {12, 16, 20});
    pass(id, 1);
  }
  EXPECT_EQ(seal(), 0U);
  for (const ParticleId id : {0, 1}) trace_first_leg(id);
  ASSERT_EQ(seal(), 2U);
  EXPECT_EQ(tally(1).steps, 40U);
}

TEST_F(OneShard, ARecordTooManyDoesNotMakeUpForOneThatIsMissing) {
  begin();
  record(0, 0, {0, 4});
  pass(0, 0);
  record(1, 0, {0, 4, 8});
  end(1, 0, 4, Ending::stopped);
  EXPECT_EQ(seal(), 0U);
  EXPECT_TRUE(blames("particle 0"));
}

TEST_F(OneShard, AParticleThatHasEndedDoesNotStandInForOneThatIsAlive) {
  begin();
  trace_first_leg(0);
  record(1, 1, {12, 16, 20});
  record(1, 0, {0, 3});
  end(1, 0, 3, Ending::stopped);
  pass(1, 1);
  EXPECT_EQ(seal(), 1U);
  EXPECT_TRUE(blames("not deterministic"));
}

TEST_F(OneShard, AParticleThatIsKnownToHaveEndedFailsTheJobWithItsNextRecord) {
  begin();
  trace_first_leg(0);
  record(1, 0, {0, 3});
  end(1, 0, 3, Ending::stopped);
  record(1, 1, {12, 16, 20});
  EXPECT_TRUE(blames("not deterministic"));
  pass(1, 1);
  EXPECT_EQ(seal(), 0U);
}

TEST_F(OneShard, ResultsOfParticlesAndLegsThatDoNotExistAreIgnored) {
  begin();
  trace_first_leg(0);
  record(1, 0, {0, 4});
  pass(1, 0);
  record(3, 0, {8});
  record(1, 9, {8});
  EXPECT_EQ(seal(), 0U);
  EXPECT_FALSE(ledger->failure());
}

TEST_F(OneShard, ASecondCopyThatDiffersNamesTheParticle) {
  begin();
  trace_first_leg(1);
  trace_first_leg(1);
  EXPECT_FALSE(ledger->failure());
  record(1, 0, {4}, 2.0);
  EXPECT_TRUE(blames("particle 1"));

  begin();
  pass(0, 0);
  pass(0, 0, ResultKind::returned, 1.0);
  EXPECT_TRUE(blames("particle 0"));
}

TEST_F(OneShard, AReleaseAndAnEndingBetweenTheSameTwoRecordsAreBothKept) {
  releases = {5, 25};
  begin();
  record(0, 0, {5, 7});
  end(0, 0, 7, Ending::left_domain);
  ASSERT_EQ(seal(), 2U);  // nobody takes part in the second leg
  EXPECT_EQ(tally(1).steps, 2U);
  EXPECT_EQ(tally(1).finished, 1U);
  EXPECT_TRUE(store::read_checkpoint(*disks.chunks.at(0))->particles.empty());
}

TEST_F(OneShard, AnEndingAtTheStartOfALegIsNotTakenForOneAtTheEndOfTheLast) {
  begin();
  record(0, 1, {10});
  end(0, 1, 10, Ending::missing_data);
  for (const ParticleId id : {0, 1}) trace_first_leg(id);
  ASSERT_EQ(seal(), 1U);
  EXPECT_EQ(tally(0).finished, 0U);
}

TEST_F(OneShard, ANewHomeReleasesTheLivingFromTheCheckpointAndTheUnbornFromTheirSeeds) {
  releases = {0, 25};
  begin();
  record(0, 0, {0, 4, 8});
  pass(0, 0, ResultKind::checkpoint, 1.5);
  ASSERT_EQ(seal(), 1U);
  const std::vector<ParticleHeader> out = begin(1);
  ASSERT_EQ(out.size(), 2U);
  EXPECT_EQ(std::tuple(out[0].trajectory, out[0].step, out[0].home), std::tuple(1U, 25U, self));
  EXPECT_EQ(std::tuple(out[1].trajectory, out[1].step, out[1].position[0]), std::tuple(0U, 10U, 1.5));
}

TEST_F(OneShard, ALateParticleStartsAgainOnlyOnceTwoSurveysFindNoneWhereItWas) {
  begin();
  trace_first_leg(0);
  EXPECT_TRUE(survey(3, 10).empty()) << "nothing has come of it, but it may be queued at its start";
  record(1, 0, {0, 4});
  EXPECT_TRUE(survey(7, 10).empty());
  EXPECT_TRUE(survey(8).empty());
  const std::vector<ParticleHeader> again = survey(8);
  ASSERT_EQ(again.size(), 1U);
  EXPECT_EQ(std::tuple(again[0].trajectory, again[0].flags), std::tuple(1U, ParticleHeader::returns));
}

TEST_F(OneShard, ALostParticleIsFoundInTheGapBetweenOthersThatAreAheadAndBehind) {
  begin();
  record(0, 0, {0, 4, 8});
  record(1, 0, {0, 4});
  EXPECT_TRUE(survey_of({{0, 1}, {7, 9}}, 10).empty());
  const std::vector<ParticleHeader> again = survey_of({{0, 1}, {8, 9}}, 2);
  ASSERT_EQ(again.size(), 1U);
  EXPECT_EQ(again[0].trajectory, 1U);
  EXPECT_TRUE(survey_of({{0, 1}, {8, 9}}, 10).empty());  // its copy may be among those behind
  EXPECT_EQ(survey_of({{8, 9}}, 2).size(), 1U);
}

TEST_F(OneShard, CopiesHideTheLossOfACopyButNotThatOfAnOriginal) {
  begin();
  trace_first_leg(0);
  record(1, 0, {0, 4});
  const std::vector<ParticleHeader> again = survey_of({{0, 30}}, 3, true);
  EXPECT_EQ(std::ranges::count_if(again, [](const ParticleHeader& one) { return one.trajectory == 1; }), 1);
  EXPECT_TRUE(survey_of({{0, 30}}, 10, true).empty());
}

TEST_F(OneShard, NoneIsReleasedAgainBeforeTheLastHaveLeft) {
  begin();
  EXPECT_EQ(survey(std::nullopt, 30).size(), 2U);
  EXPECT_EQ(survey(std::nullopt, 30).size(), 2U);
}

TEST_F(OneShard, AParticleThatHasJustSentARecordIsNotLost) {
  begin();
  for (const ParticleId id : {0, 1}) record(id, 0, {0});
  EXPECT_TRUE(survey_of({{0, 3}}, 10).empty());
  for (const ParticleId id : {0, 1}) record(id, 0, {4});
  EXPECT_TRUE(survey_of({{0, 3}}, 1).empty());
  EXPECT_TRUE(survey_of({{4, 7}}, 10).empty());
}

TEST_F(OneShard, ParticlesLostInDifferentLegsStartAgainTogether) {
  begin();
  trace_first_leg(0);
  EXPECT_TRUE(survey(std::nullopt, 2).empty());  // the first may be older than the results
  const std::vector<ParticleHeader> again = survey(std::nullopt);
  ASSERT_EQ(again.size(), 2U);
  EXPECT_EQ(std::tuple(again[0].step, again[1].step), std::tuple(0U, 10U));
}

TEST_F(OneShard, OnlyTheFirstCopyToReturnGoesOnAndOnlyIfNoOtherHas) {
  begin();
  trace_first_leg(0, ResultKind::returned);
  trace_first_leg(0, ResultKind::returned);
  const std::vector<ParticleHeader> next = take_released();
  ASSERT_EQ(next.size(), 1U);
  EXPECT_EQ(std::tuple(next[0].step, next[0].flags), std::tuple(10U, 0));

  record(1, 1, {12});
  trace_first_leg(1, ResultKind::returned);
  EXPECT_TRUE(take_released().empty());
}

TEST_F(OneShard, ParticlesThatFillAHoleGoNoFurther) {
  EXPECT_EQ(begin(0, 1).at(0).flags, ParticleHeader::returns);
  for (const ParticleId id : {0, 1}) trace_first_leg(id, ResultKind::returned);
  EXPECT_TRUE(take_released().empty());
  EXPECT_EQ(seal(), 1U);
  EXPECT_TRUE(ledger->shards().empty());
}

TEST_F(OneShard, WithLittleMemoryParticlesMayBeOnlyOneLegAheadOfTheOldest) {
  begin(0, 3, 1);
  EXPECT_EQ(ledger->leg_limits().at(0), job::open_legs_min);
  for (const ParticleId id : {0, 1}) trace_first_leg(id);
  seal();
  EXPECT_EQ(ledger->leg_limits().at(0), job::open_legs_min + 1);
}

TEST_F(OneShard, FewLegsAreOpenForAWhileAfterARollCall) {
  job.plan.sum_legs = 4;
  begin();
  const std::uint32_t usual = ledger->leg_limits().at(0);
  EXPECT_GT(usual, 4U);
  ledger->begin_roll(1, [](std::uint32_t) { return true; });
  world.run_for(std::chrono::seconds(20));
  EXPECT_EQ(ledger->leg_limits().at(0), 4U);
  world.run_for(std::chrono::seconds(20));
  EXPECT_EQ(ledger->leg_limits().at(0), usual);
}

TEST_F(OneShard, ALegThatKeepsGettingLostIsSteppedAtHomeAndThenSoIsTheNextAtOnce) {
  begin();
  const auto lose = [&] {
    std::vector<ParticleHeader> again;
    while (again.empty()) again = survey(std::nullopt);
    return again.back();
  };
  EXPECT_EQ(lose().flags & ParticleHeader::stays_home, 0);
  for (int attempt = 0; attempt < 2; ++attempt) lose();
  EXPECT_NE(lose().flags & ParticleHeader::stays_home, 0);

  for (const ParticleId id : {0, 1}) trace_first_leg(id, ResultKind::returned);
  ASSERT_EQ(seal(), 1U);
  EXPECT_EQ(take_released().back().flags, 0);
  const ParticleHeader late = lose();
  EXPECT_EQ(late.step, 10U);
  EXPECT_NE(late.flags & ParticleHeader::stays_home, 0);
}

TEST_F(OneShard, ResultsThatAreBeingSortedAreNotTakenForLost) {
  begin();
  EXPECT_TRUE(survey(3, 10).empty());
  threads_are_busy = true;
  for (const ParticleId id : {0, 1}) trace_first_leg(id);
  Sorting held_up = ledger->next_sorting(true).value();
  EXPECT_TRUE(survey(10, 10).empty());
  finish(std::move(held_up));
  EXPECT_TRUE(survey(10, 10).empty());
  EXPECT_EQ(seal(), 1U);
}

TEST_F(OneShard, SurveysThatCameWhileATaskWasReleasingAParticleDoNotCountAgainstIt) {
  begin();
  ASSERT_TRUE(survey(std::nullopt, 2).empty());
  world.run_for(1s);
  ledger->chase({}, false);
  Posting held_up = ledger->next_posting(false).value();
  world.run_for(1s);
  ledger->chase({}, false);
  finish(std::move(held_up));
  ASSERT_EQ(take_released().size(), 2U);
  EXPECT_TRUE(survey(std::nullopt).empty());
  EXPECT_EQ(survey(std::nullopt).size(), 2U);
}

TEST_F(OneShard, ALegDoesNotCloseAheadOfADifferingCopyThatCameEarlier) {
  begin();
  threads_are_busy = true;
  record(1, 0, {4}, 2.0);
  Sorting held_up = ledger->next_sorting(true).value();
  for (const ParticleId id : {0, 1}) trace_first_leg(id);
  run_tasks();
  EXPECT_EQ(seal(), 0U);
  finish(std::move(held_up));
  run_tasks();
  EXPECT_EQ(seal(), 0U);
  EXPECT_TRUE(blames("particle 1"));
}

TEST_F(OneShard, ResultsWaitForCompanyOnABusyNodeButNotForLong) {
  begin();
  threads_are_busy = true;
  record(0, 0, {0});
  EXPECT_FALSE(ledger->next_sorting(false));
  world.run_for(50ms);
  finish(ledger->next_sorting(false).value());
  EXPECT_FALSE(ledger->next_posting(false));
  world.run_for(100ms);
  EXPECT_TRUE(ledger->next_posting(false));
}

TEST_F(OneShard, RecordsWaitNoLongerThanTheEndOfALegDoes) {
  begin();
  threads_are_busy = true;
  trace_first_leg(0);
  world.run_for(50ms);
  finish(ledger->next_sorting(false).value());
  EXPECT_EQ(ledger->next_posting(false).value().parts.at(0).mail.bundles.size(), 2U);
}

TEST_F(OneShard, WhatWaitsIsCountedAndBounded) {
  begin();
  const std::size_t before = ledger->held_bytes();
  const Bytes items(96 * KiB);
  for (int i = 0; i < 1000; ++i) ledger->receive({0, 0, 0, ResultKind::record}, items);
  EXPECT_TRUE(ledger->is_swamped());
  EXPECT_GT(ledger->held_bytes(), 4 * MiB);
  EXPECT_LT(ledger->held_bytes(), 49 * MiB);
  run_tasks();
  EXPECT_LT(ledger->held_bytes(), before + KiB);
}

TEST_F(OneShard, AHomeThatIsAwayWhenItsShardBeginsAgainIsForgotten) {
  begin();
  threads_are_busy = true;
  for (const ParticleId id : {0, 1}) trace_first_leg(id);
  finish(ledger->next_sorting(true).value());
  Posting held_up = ledger->next_posting(true).value();
  ledger->abandon(0);
  ledger->trace({.job = 7, .end_leg = 3});
  ledger->admit(MiB);
  finish(std::move(held_up));
  EXPECT_EQ(seal(), 0U);
  EXPECT_EQ(ledger->held_bytes(), 0U);
  EXPECT_TRUE(ledger->is_starting());
}

}  // namespace
}  // namespace tidewright::ledger
