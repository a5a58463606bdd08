#include "ledger/roster.hpp"

#include <gtest/gtest.h>

#include "ledger/leg.hpp"

namespace tidewright::ledger {
namespace {

constexpr std::size_t shard_size = 1000;
const std::vector<std::size_t> few{0, 63, 64, 500, 999};

ParticleSet set_of(const std::vector<std::size_t>& members) {
  ParticleSet set(shard_size);
  for (const std::size_t i : members) set.insert(i);
  return set;
}

ParticleSet whole_shard() {
  ParticleSet set(shard_size);
  for (std::size_t i = 0; i < shard_size; ++i) set.insert(i);
  return set;
}

TEST(Roster, AFewParticlesLieSideBySide) {
  const Roster roster(set_of(few));
  EXPECT_EQ(roster.places(), few.size());
  for (std::size_t place = 0; place < few.size(); ++place) EXPECT_EQ(roster.place_of(few[place]), place);
  EXPECT_FALSE(roster.has_place(65));
}

TEST(Roster, ManyParticlesKeepTheirOwnNumbers) {
  ParticleSet set = whole_shard();
  set.erase(3);
  const Roster roster(set);
  EXPECT_EQ(roster.places(), shard_size);
  EXPECT_EQ(roster.place_of(999), 999U);
}

// The first of two legs, in which only `few` are released.
struct SparseLeg {
  explicit SparseLeg(const ParticleSet& candidates) {
    job.plan = {.shard_size = shard_size, .leg_steps = 2};
    job.timeline = {.dt = 1, .steps = 4, .record_every = 2};
    job.seeding.count = shard_size;
    job.physics = {.builtin = "rk4", .columns = {{"x", job::Column::Type::f64}}};
    const auto releases = std::make_shared<Releases>(Releases{std::vector<Step>(shard_size, 3), 3});
    for (const std::size_t i : few) releases->steps[i] = 0;
    leg.emplace(job, store::ChunkKey{1, 0, 0}, releases, few.size(),
                std::make_shared<Arrivals>(ParticleSet(shard_size), checkpoint_bytes(job), 0), candidates);
  }

  bool takes_record(std::size_t i, Step step) {
    Bytes item;
    append(item, bytes_of(static_cast<ParticleId>(i)));
    append(item, bytes_of(step));
    append(item, bytes_of(static_cast<double>(10 * i + step)));
    std::vector<Step> reached;
    return !leg->take_records(0, item, reached);
  }

  // Those with even numbers end after one step.
  Bytes chunk() {
    for (const std::size_t i : few) {
      const bool ends = i % 2 == 0;
      const Step last = ends ? 1 : 2;
      const field::Vec position{static_cast<double>(i), 0, 0};
      EXPECT_TRUE(takes_record(i, 0) && takes_record(i, last));
      EXPECT_EQ(leg->take_arrival(i, last, ends ? job::Ending::stopped : job::Ending::not_yet,
                                  ends ? ByteView() : bytes_of(position)),
                Leg::Verdict::fresh);
    }
    EXPECT_FALSE(leg->is_owed_anything());
    store::Tally tally;
    return *leg->seal(tally).value();
  }

  job::Job job;
  std::optional<Leg> leg;
};

TEST(Roster, AChunkIsTheSameWhereverItsParticlesLay) {
  EXPECT_EQ(SparseLeg(set_of(few)).chunk(), SparseLeg(whole_shard()).chunk());
}

TEST(Roster, AResultOfAParticleWithNoPlaceDiffers) {
  SparseLeg sparse(set_of({0, 63, 64, 500}));
  EXPECT_FALSE(sparse.takes_record(999, 0));
  EXPECT_EQ(sparse.leg->take_arrival(999, 1, job::Ending::stopped, {}), Leg::Verdict::differs);
}

}  // namespace
}  // namespace tidewright::ledger
