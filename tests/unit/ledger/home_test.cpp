#include "ledger/home.hpp"

#include <gtest/gtest.h>

namespace tidewright::ledger {
namespace {

using namespace std::chrono_literals;
using job::Ending;
using job::ParticleHeader;

// Two particles, and three legs of 10 steps with a record every 4.
struct OneShard : testing::Test {
  static job::Job make_job() {
    job::Job made;
    made.timeline = {.start = 0, .dt = 1, .steps = 30, .record_every = 4};
    made.seeding.count = 2;
    made.physics.columns = {{"x", job::Column::Type::f64}};
    made.plan = {.shard_size = 2, .leg_steps = 10};
    return made;
  }
  static store::Checkpoint seeds() {
    store::Checkpoint checkpoint;
    for (const Trajectory trajectory : {0, 1})
      append(checkpoint.particles,
             bytes_of(ParticleHeader{.trajectory = trajectory, .flags = ParticleHeader::unrecorded}));
    return checkpoint;
  }

  std::vector<ParticleHeader> take_released() {
    std::vector<ParticleHeader> particles(released.size() / sizeof(ParticleHeader));
    for (std::size_t i = 0; i < particles.size(); ++i)
      particles[i] = load<ParticleHeader>(&released[i * sizeof(ParticleHeader)]);
    released.clear();
    return particles;
  }
  Result<> record(const ParticleHeader& particle, Step step, double value = 1) {
    Bytes records;
    append(records, bytes_of(static_cast<BundleIndex>(particle.trajectory)));
    append(records, bytes_of(value));
    return home.take_bundle({0, step, 1, particle.flags}, records, now);
  }
  Result<> arrive(ParticleHeader particle, Step step, Ending ending = Ending::not_yet) {
    particle.step = step;
    particle.ending = ending;
    particle.flags &= ~ParticleHeader::unrecorded;
    return home.take_arrival(bytes_of(particle), now);
  }
  void trace_first_leg(const ParticleHeader& particle) {
    for (const Step step : {0, 4, 8}) ASSERT_TRUE(record(particle, step));
    ASSERT_TRUE(arrive(particle, 10));
  }
  Result<store::Tally> seal() {
    Home::Closed closed = home.close(now);
    return closed.leg.seal(closed.tally).map([&](const SharedBytes& chunk) {
      home.note_sealed(closed.tally);
      return store::check_chunk(*chunk).value().tally;
    });
  }

  job::Job job = make_job();
  Bytes released;
  platform::Instant now{};
  Home home{job, {7, 0, 0}, 3, 5, seeds(), released, now};
  std::vector<ParticleHeader> out = take_released();
};

TEST_F(OneShard, ALegIsSealedOnlyWhenEveryRecordIsInWhateverTheOrder) {
  trace_first_leg(out[0]);
  ASSERT_TRUE(arrive(out[1], 10));
  for (const Step step : {8, 0, 0}) ASSERT_TRUE(record(out[1], step));
  EXPECT_FALSE(home.can_close());
  ASSERT_TRUE(record(out[1], 4));
  ASSERT_TRUE(home.can_close());
  EXPECT_EQ(seal().value().steps, 20U);
}

TEST_F(OneShard, ARecordTooManyDoesNotMakeUpForOneThatIsMissing) {
  for (const Step step : {0, 4}) ASSERT_TRUE(record(out[0], step));
  ASSERT_TRUE(arrive(out[0], 10));
  for (const Step step : {0, 4, 8}) ASSERT_TRUE(record(out[1], step));
  ASSERT_TRUE(arrive(out[1], 4, Ending::stopped));
  ASSERT_TRUE(home.can_close());
  const Result<store::Tally> sealed = seal();
  ASSERT_FALSE(sealed);
  EXPECT_NE(sealed.error().message.find("particle 1"), std::string::npos);
}

TEST_F(OneShard, TheNextLegWaitsForTheTallyOfOneThatIsBeingSealed) {
  for (const ParticleHeader& particle : out) trace_first_leg(particle);
  for (const ParticleHeader& particle : take_released()) {
    for (const Step step : {12, 16, 20}) ASSERT_TRUE(record(particle, step));
    ASSERT_TRUE(arrive(particle, 20));
  }
  Home::Closed first = home.close(now);
  EXPECT_FALSE(home.can_close());
  ASSERT_TRUE(first.leg.seal(first.tally));
  home.note_sealed(first.tally);
  ASSERT_TRUE(home.can_close());
  EXPECT_EQ(seal().value().steps, 40U);
}

TEST_F(OneShard, ARecordOfAParticleBeyondTheShardFillsNoPlace) {
  trace_first_leg(out[0]);
  for (const Step step : {0, 4}) ASSERT_TRUE(record(out[1], step));
  ASSERT_TRUE(arrive(out[1], 10));
  ASSERT_TRUE(record({.trajectory = 3}, 4));
  EXPECT_FALSE(home.can_close());
}

TEST_F(OneShard, WithTwoOpenLegsParticlesWaitForTheFirstToBeClosed) {
  std::destroy_at(&home);
  std::construct_at(&home, job, store::ChunkKey{7, 0, 0}, 3, 5, seeds(), released, now, 2);
  for (const ParticleHeader& particle : take_released()) trace_first_leg(particle);
  for (const ParticleHeader& particle : take_released()) ASSERT_TRUE(arrive(particle, 20));
  EXPECT_TRUE(released.empty());
  ASSERT_TRUE(seal());
  EXPECT_EQ(take_released().size(), 2U);
}

TEST_F(OneShard, ASecondCopyOfAParticleGoesNoFurther) {
  trace_first_leg(out[0]);
  trace_first_leg(out[0]);
  EXPECT_EQ(take_released().size(), 1U);
}

TEST_F(OneShard, TheMarksOfOneJourneyAreNotComparedAndDoNotGoOnTheNext) {
  ParticleHeader marked = out[0];
  marked.flags |= ParticleHeader::stays_home | ParticleHeader::audit;
  marked.home = 9;
  trace_first_leg(marked);
  trace_first_leg(out[0]);
  const ParticleHeader next = take_released().at(0);
  EXPECT_EQ(next.flags, ParticleHeader::odd_leg);
  EXPECT_EQ(next.home, 5);
  marked.position[1] = 1;
  EXPECT_FALSE(arrive(marked, 10));
}

TEST_F(OneShard, ASecondCopyThatDiffersNamesTheParticleAndStep) {
  trace_first_leg(out[1]);
  const Result<> result = record(out[1], 4, 2.0);
  ASSERT_FALSE(result);
  EXPECT_NE(result.error().message.find("particle 1"), std::string::npos);
  EXPECT_NE(result.error().message.find("step 4"), std::string::npos);
}

TEST_F(OneShard, AnEndingAtTheStartOfALegIsNotTakenForOneAtTheEndOfTheLast) {
  ParticleHeader from_an_earlier_home = out[0];
  from_an_earlier_home.flags = ParticleHeader::odd_leg;
  ASSERT_TRUE(record(from_an_earlier_home, 10));
  ASSERT_TRUE(arrive(from_an_earlier_home, 10, Ending::missing_data));
  for (const ParticleHeader& particle : out) trace_first_leg(particle);
  EXPECT_EQ(seal().value().finished, 0U);
}

TEST_F(OneShard, ALateLegIsStartedAgainOnlyOnceNoNodeHasWorkForIt) {
  trace_first_leg(out[0]);
  take_released();
  for (int pulse = 0; pulse < 10; ++pulse) EXPECT_EQ(home.chase(5, 200ms, now += 1s), 0U);
  EXPECT_EQ(home.chase(10, 200ms, now += 1s), 0U);
  EXPECT_EQ(home.chase(10, 200ms, now += 1s), 1U);
  EXPECT_EQ(take_released().at(0).trajectory, 1U);
}

TEST_F(OneShard, DoubtfulLegsStartAgainTogetherOnceSpareTimeWouldPayForThem) {
  trace_first_leg(out[0]);
  take_released();
  EXPECT_EQ(home.spend(1000, now), 0U);  // and nothing is saved while nothing is in doubt
  home.doubt();
  EXPECT_EQ(home.spend(19, now), 0U);
  EXPECT_EQ(home.spend(1, now), 2U);
  const std::vector<ParticleHeader> resent = take_released();
  EXPECT_EQ(resent.at(0).step, 0U);
  EXPECT_EQ(resent.at(1).step, 10U);
  EXPECT_EQ(home.spend(1000, now), 0U);
}

TEST_F(OneShard, AParticleThatComesHomeIsNoLongerInDoubtAndNorIsItsNextLeg) {
  home.doubt();
  trace_first_leg(out[0]);
  take_released();
  EXPECT_EQ(home.spend(10, now), 1U);
  EXPECT_EQ(take_released().at(0).trajectory, 1U);
}

TEST_F(OneShard, AParticleLostAgainAfterAFailureIsSoonDoubtedWhateverTheFrontierButOnlyOnce) {
  home.doubt();
  ASSERT_EQ(home.spend(20, now), 2U);
  home.chase(0, 200ms, now += 1s);
  EXPECT_EQ(home.spend(1000, now), 0U);  // too many are away for silence to mean much
  trace_first_leg(out[0]);
  home.chase(0, 200ms, now += 100ms);
  EXPECT_EQ(home.spend(1000, now), 0U);
  home.chase(0, 200ms, now += 100ms);
  EXPECT_EQ(home.spend(1000, now), 2U);  // the last of the first leg, and the only one in the second
  home.chase(0, 200ms, now += 1s);
  EXPECT_EQ(home.spend(1000, now), 0U);
}

TEST_F(OneShard, LegsCountAsShortOnlyWhileTheyKeepBeingClosed) {
  EXPECT_FALSE(home.has_short_legs(300ms, now));
  for (const ParticleHeader& particle : out) trace_first_leg(particle);
  now += 1s;
  ASSERT_TRUE(seal());
  EXPECT_TRUE(home.has_short_legs(300ms, now + 2s));
  EXPECT_FALSE(home.has_short_legs(300ms, now + 10s));
}

TEST_F(OneShard, ALongLegIsNotShortJustAfterItIsClosed) {
  for (const ParticleHeader& particle : out) trace_first_leg(particle);
  now += 20s;
  ASSERT_TRUE(seal());
  EXPECT_FALSE(home.has_short_legs(300ms, now));
}

TEST_F(OneShard, ALegThatKeepsGettingLostIsSteppedAtHome) {
  for (int attempt = 0; attempt < 6; ++attempt) home.chase(std::nullopt, 200ms, now += 10s);
  const std::vector<ParticleHeader> resent = take_released();
  EXPECT_EQ(resent.front().flags & ParticleHeader::stays_home, 0);
  EXPECT_NE(resent.back().flags & ParticleHeader::stays_home, 0);
}

TEST_F(OneShard, AfterALegHadToStayHomeTheNextOneThatIsLateStaysAtOnce) {
  const auto resend = [&] {
    while (home.chase(std::nullopt, 1s, now += 1s) == 0) {
    }
    return take_released();
  };
  while ((resend().back().flags & ParticleHeader::stays_home) == 0) {
  }
  for (const ParticleHeader& particle : out) trace_first_leg(particle);
  ASSERT_TRUE(seal());
  EXPECT_EQ(take_released().back().flags & ParticleHeader::stays_home, 0);
  const ParticleHeader late = resend().back();
  EXPECT_EQ(late.step, 10U);
  EXPECT_NE(late.flags & ParticleHeader::stays_home, 0);
}

}  // namespace
}  // namespace tidewright::ledger
