#include "ledger/leg.hpp"

#include <gtest/gtest.h>

#include <random>

namespace tidewright::ledger {
namespace {

using job::Ending;

// The second leg of a job with any timeline, whose particles have sent any part of their results.
struct PartlyHeard {
  static constexpr std::size_t count = 64;

  explicit PartlyHeard(std::uint32_t seed) : random(seed) {
    job.plan = {.shard_size = count, .leg_steps = 1 + below(12)};
    job.timeline = {.dt = 1, .steps = job.plan.leg_steps + 1 + below(30), .record_every = 1 + below(8)};
    job.seeding.count = count;
    job.physics = {.builtin = "rk4", .columns = {{"x", job::Column::Type::f64}}};
    begin = job.leg_begin(1);
    end = job.leg_end(1);

    const auto releases = std::make_shared<Releases>();
    ParticleSet all(count);
    for (std::size_t i = 0; i < count; ++i) all.insert(i);
    const auto before = std::make_shared<Arrivals>(all, checkpoint_bytes(job), begin);
    const Step latest = std::array{Step{0}, begin, end - 1}[below(3)];
    for (std::size_t i = 0; i < count; ++i) {
      const Step step = releases->steps.emplace_back(below(2) == 0 ? latest : below(latest + 1));
      releases->last = std::max(releases->last, step);
      if (step < begin) before->add(i, begin, Ending::not_yet, bytes_of(position));
    }
    leg.emplace(job, store::ChunkKey{1, 0, 1}, releases, count - before->alive(), before, all);
    for (std::size_t i = 0; i < count; ++i) hear_of(i, releases->steps[i]);
  }

  void hear_of(std::size_t i, Step release) {
    const Step first = std::max(release, begin), every = job.timeline.record_every;
    const bool ends = below(3) == 0;
    const Step last = ends ? first + below(end - first + 1) : end;
    for (Step step = first; step <= last; ++step) {
      const bool is_due = step == release || (step > first && step % every == 0) ||
                          (ends && step == last && step % every != 0);
      if (!is_due || below(4) == 0) continue;
      Bytes item;
      append(item, bytes_of(static_cast<ParticleId>(i)));
      append(item, bytes_of(step));
      append(item, bytes_of(1.0));
      std::vector<Step> reached;
      EXPECT_FALSE(leg->take_records(0, item, reached));
      EXPECT_EQ(reached, std::vector{std::min<Step>(divide_up(step, every) * every, job.timeline.steps)});
    }
    if (below(2) == 0)
      leg->take_arrival(i, last, ends ? Ending::stopped : Ending::not_yet,
                        ends ? ByteView() : bytes_of(position));
  }
  Step below(Step limit) { return random() % limit; }

  std::mt19937 random;
  job::Job job;
  Step begin, end;
  field::Vec position{};
  std::optional<Leg> leg;
};

TEST(Leg, TheQuickLookMissesNoParticleThatIsOwed) {
  std::size_t owed = 0, passed_over = 0;
  for (std::uint32_t seed = 0; seed < 3000; ++seed) {
    const PartlyHeard heard(seed);
    for (Step step = heard.begin; step <= heard.end; ++step) {
      const std::uint64_t bits = heard.leg->may_be_owed_from(0, step, step);
      passed_over += std::popcount(~bits);
      for (std::size_t i = 0; i < PartlyHeard::count; ++i) {
        if (heard.leg->owed_from(i) != step) continue;
        ++owed;
        ASSERT_TRUE(bits >> i & 1) << "seed " << seed << ", particle " << i << ", step " << step;
      }
    }
  }
  EXPECT_GT(owed, 50'000U);
  EXPECT_GT(passed_over, 50'000U);
}

}  // namespace
}  // namespace tidewright::ledger
