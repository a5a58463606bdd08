// The rules of docs/physics.md: records, edges, fill values, raw values, random numbers and maths.
#include <cmath>
#include <set>

#include "field/maths.hpp"
#include "unit/physics/harness.hpp"

namespace tidewright::physics::test {
namespace {

using job::Ending;
using Steps = std::vector<Step>;

// A box from 0 to 100 each way, with ten steps of 1 and a record every 4.
Case box(Formula formula) {
  return gridded({even_axis(0, 10, 11), even_axis(0, 10, 11), even_axis(0, 10, 11)}, {0, 5, 10},
                 {0, 1, 10, 4}, formula);
}

Formula steady(double u, double v, double w) {
  return [=](const Vec&, double) { return std::array<double, 4>{u, v, w}; };
}

TEST(Records, AreAtReleaseAtMultiplesAndAtTheEnd) {
  Case test = box(steady(1, 0, 0));
  test.start_at(std::vector<Vec>(7, {1, 1, 1}));
  test.use_physics(R"(
    void seed(tw::Particle<>& p, tw::Random&) const {
      p.time = std::array{0.0, 2.5, 4.0, 10.0, 0.0, 0.0, 3.0}[p.id];
      if (p.id == 6) p.stop();
    }
    void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random&) const {
      tw::euler(p, field, dt);
      if ((p.id == 4 && p.time == 3) || (p.id == 5 && p.time == 5)) p.stop();
    })");
  const Outcome outcome = trace(test);
  const Steps expected[] = {{0, 4, 8, 10}, {3, 4, 8, 10}, {4, 8, 10}, {10}, {0, 4}, {0, 4, 6}, {3}};
  for (int id = 0; id < 7; ++id) {
    EXPECT_EQ(outcome.tracks[id].steps, expected[id]);
    EXPECT_EQ(outcome.tracks[id].ending, id < 4 ? Ending::reached_end : Ending::stopped);
    EXPECT_EQ(outcome.last(id)[0], 1 + expected[id].back() - expected[id].front());
  }
  EXPECT_EQ(outcome.steps, 10u + 7 + 6 + 4 + 6);
}

TEST(Records, OfABackwardRunWaitForTheNextStepBack) {
  Case test = box(steady(2, 0, 0));
  test.job().timeline = {10, -1, 10, 4};
  test.start_at(std::vector<Vec>(2, {50, 1, 1}));
  test.job().seeding.release = {{7.5, 7.5}};
  const Outcome outcome = trace(test);
  EXPECT_EQ(outcome.tracks[1].steps, (Steps{3, 4, 8, 10}));  // released at 7.5
  EXPECT_EQ(outcome.last(0)[0], 36);
}

TEST(Edges, ASideWallEndsAParticleAndTheTopHoldsIt) {
  Case test = box(steady(3, 0, 2));
  test.start_at({{95, 5, 5}, {5, 5, 95}});
  Outcome outcome = trace(test);
  EXPECT_EQ(outcome.tracks[0].ending, Ending::left_domain);
  EXPECT_EQ(outcome.last(0), (std::vector<double>{101, 5, 9}));
  EXPECT_EQ(outcome.tracks[1].ending, Ending::reached_end);
  EXPECT_EQ(outcome.last(1), (std::vector<double>{35, 5, 100}));

  test.job().field.vertical.top_and_bottom = field::Boundary::leave;
  outcome = trace(test);
  EXPECT_EQ(outcome.tracks[1].ending, Ending::left_domain);
  EXPECT_EQ(outcome.last(1), (std::vector<double>{14, 5, 101}));
}

TEST(FillValues, UndoTheStepThatSampledOne) {
  Case test =
      box([](const Vec& p, double) { return std::array<double, 4>{p[0] > 55 || p[1] > 15 ? NAN : 3.0}; });
  test.start_at({{30, 5, 5}, {37, 5, 5}, {49, 5, 5}, {1, 10, 5}});
  test.use_physics(R"(
    struct State { double steps; };
    void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random&) const {
      ++p.state.steps;
      try { tw::rk4(p, field, dt); } catch (...) { p.stop(); }
    }
    void record(const tw::Particle<State>& p, const tw::Field& field, tw::Recorder& out) const {
      out("x", p.position[0]);
      out("steps", p.state.steps);
      out("ahead", -field.wind({59, 5, 5}, p.time)[0]);
    })");
  const Outcome outcome = trace(test);
  const Steps expected[] = {{0, 4, 6}, {0, 4}, {0}};
  for (int id = 0; id < 3; ++id) {
    EXPECT_EQ(outcome.tracks[id].ending, Ending::missing_data);
    EXPECT_EQ(outcome.tracks[id].steps, expected[id]);
    EXPECT_EQ(outcome.last(id)[0], test.submission.seeds[id].position[0] + 3 * expected[id].back());
    EXPECT_EQ(outcome.last(id)[1], expected[id].back());
    EXPECT_EQ(std::bit_cast<std::uint64_t>(outcome.last(id)[2]), 0x7ff8'0000'0000'0000u);
  }
  EXPECT_EQ(outcome.tracks[3].ending, Ending::reached_end);  // it runs along the last good row
  EXPECT_EQ(outcome.steps, 6u + 4 + 0 + 10);
}

TEST(FillValues, OfTheNextSnapshotAreNotSampledOnReachingThisOne) {
  Case test = box([](const Vec&, double t) { return std::array<double, 4>{t > 5 ? NAN : 1.0}; });
  test.start_at({{5, 5, 5}});
  EXPECT_EQ(trace(test).tracks[0].steps, (Steps{0, 4, 5}));
}

TEST(RawValues, AreIndexedAsTheFilesStoreThem) {
  Case test = box([](const Vec& p, double t) {
    return std::array<double, 4>{0, 0, p[2], p[0] + p[1] / 10 + 1000 * t};
  });
  test.job().field.axes[1].reversed = true;
  test.job().field.variables[2].to_grid_units = 0.01;
  test.start_at({{5, 5, 5}, {5, 5, 5}});
  test.use_physics(R"(
    double reach;
    explicit Mine(const tw::Parameters& p) : reach(p.number("reach", 0)) {}
    void step(tw::Particle<>& p, const tw::Field& field, double, tw::Random&) const { field.at("u", p.id * reach, 0, 0, 0); }
    void record(const tw::Particle<>&, const tw::Field& field, tw::Recorder& out) const {
      out("t", field.at("t", field.shape()[0] - 1, 2, 10, field.snapshots() - 1));
      out("w", field.at("w", 0, 0, 7, 1));
      out("y", field.coordinate(1, 2));
      out("converted", field.wind({0, 0, 70}, field.snapshot_time(1))[2]);
    })");
  EXPECT_EQ(trace(test).last(0), (std::vector<double>{10'108, 70, 80, 70 * 0.01}));
  test.job().physics.parameters["reach"] = 11.0;
  EXPECT_TRUE(mentions(error_of(test), {"particle 1, step 0", "x index 11", "0 to 10"}));
}

TEST(Random, DependsOnSeedTrajectoryAndStepAlone) {
  Case test = synthetic("jet", {"time.record_every=0.01"});
  test.use_physics(R"(
    struct State { double seeded, uniform, normal; };
    void seed(tw::Particle<State>& p, tw::Random& random) const {
      p.state.seeded = random.uniform();
      if (p.position[0] > 0.5) p.time = 0.5;
    }
    void step(tw::Particle<State>& p, const tw::Field&, double, tw::Random& random) const {
      for (int i = 0; i < 5; ++i) p.state.uniform = random.uniform();
      p.state.normal = random.normal();
    }
    void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
      out("seeded", p.state.seeded), out("uniform", p.state.uniform), out("normal", p.state.normal);
    })");
  const Outcome outcome = trace(test);
  std::set<double> distinct;
  double count = 0, uniform = 0, normal = 0, square = 0, fourth = 0;
  for (int trajectory = 0; trajectory < 600; ++trajectory) {
    EXPECT_EQ(outcome.row(trajectory, 0)[0], outcome.row(trajectory % 200, 0)[0]);
    for (std::size_t record = 1; record < outcome.tracks[trajectory].steps.size(); ++record, ++count) {
      const std::vector<double> row = outcome.row(trajectory, record);
      distinct.insert(row[1]);
      uniform += row[1], normal += row[2], square += std::pow(row[2], 2), fourth += std::pow(row[2], 4);
    }
  }
  EXPECT_EQ(distinct.size(), count);
  EXPECT_NEAR(uniform / count, 0.5, 0.005);
  EXPECT_NEAR(normal / count, 0, 0.02);
  EXPECT_NEAR(square / count, 1, 0.03);
  EXPECT_NEAR(fourth / count, 3, 0.2);

  test.job().seeding.region[0] = {0, 0.5};  // so none is released late
  const Outcome early = trace(test);
  for (int trajectory = 0; trajectory < 600; ++trajectory)
    EXPECT_EQ(early.last(trajectory), outcome.last(trajectory));
  ++test.job().seeding.seed;
  EXPECT_NE(trace(test).last(0), outcome.last(0));
}

// musl is an ulp from the correctly rounded value for some of these, and the compiler never is.
TEST(Maths, IsNeitherFoldedNorTheSystemLibrarys) {
  Case test = box(steady(0, 0, 0));
  test.start_at({{1, 1, 1}});
  test.use_physics(R"(
    void step(tw::Particle<>&, const tw::Field&, double, tw::Random&) const {}
    template <int... n> static double folded(std::integer_sequence<int, n...>) {
      volatile int zero = 0;
      return (0 + ... + ((std::sin(1.0 * n) != tw::sin(1.0 * (n + zero))) + (std::sin(n) != std::sin(n + zero)) +
                         (std::tanh(0.03f * n) != std::tanh(0.03f * (n + zero)))));
    }
    void record(const tw::Particle<>&, const tw::Field&, tw::Recorder& out) const {
      out("folded", folded(std::make_integer_sequence<int, 100>()));
      double sum = 0;
      for (int n = 0; n < 100; ++n) sum += std::sin(n) - tw::cos(n) + std::floor(std::sqrt(n));
      out("sum", sum);
    })");
  double sum = 0;
  for (int n = 0; n < 100; ++n) sum += field::maths::sin(n) - field::maths::cos(n) + std::floor(std::sqrt(n));
  EXPECT_EQ(trace(test).last(0), (std::vector<double>{0, sum}));
}

}  // namespace
}  // namespace tidewright::physics::test
