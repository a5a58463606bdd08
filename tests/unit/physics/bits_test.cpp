// No result depends on bricks, halos, legs, batches, time limits or the processor.
#include <fmt/format.h>

#include <cmath>
#include <latch>

#include "physics/prepare.hpp"
#include "physics/reference.hpp"
#include "physics/worker/pool.hpp"
#include "unit/physics/harness.hpp"

namespace tidewright::physics::test {
namespace {

// Uneven levels and times, converted units, steps that straddle snapshots, and a patch of fill values.
Case awkward_sphere(field::Axis longitudes, field::Axis latitudes) {
  Case test =
      gridded({longitudes, latitudes, field::Axis{{100, 150, 300, 500, 700, 850, 925, 1000}}},
              {0, 10'800, 20'000, 43'200, 90'000}, {0, 1800, 48, 5}, [](const Vec& p, double t) {
                const bool fill = p[2] > 900 && p[1] > 0 && p[1] < 50 && t > 0;
                return std::array<double, 4>{fill ? NAN : 60 * std::sin(p[1] / 20 + t / 3e4) + p[2] / 50,
                                             40 * std::cos(p[0] / 19), 0.6 * std::sin(p[0] / 30 + p[1] / 10),
                                             250 + p[1] + t / 1e4};
              });
  test.job().field.radius = 6.4e6;
  test.job().field.variables[2].to_grid_units = 0.01;
  test.job().seeding.count = 300;
  return test;
}

TEST(Bits, OfTheSyntheticFlows) {
  for (const char* flow : {"double-gyre", "jet", "vortices"})
    expect_same_bits_however_traced(synthetic(flow));
  expect_same_bits_however_traced(
      synthetic("jet", {"physics.name=midpoint", "time.start=2.4", "field.interval=0.033"}));
  expect_same_bits_however_traced(
      synthetic("vortices", {"physics.name=euler", "particles.release=[0.1, 1.2]"}));
}

TEST(Bits, OnTheSphere) {
  const Case global = awkward_sphere(even_axis(0, 10, 36, 360), even_axis(-90, 10, 19));
  EXPECT_GT(std::ranges::count(trace(global).tracks, job::Ending::missing_data, &job::Track::ending), 5);
  expect_same_bits_however_traced(global);
  const field::Axis uneven_longitudes{{-170, -120, -100, -30, 0, 5, 40, 90, 130, 175}, 360};
  expect_same_bits_however_traced(
      awkward_sphere(uneven_longitudes, field::Axis{{-80, -61, -40, -15, 15, 40, 61, 80}}));
  expect_same_bits_however_traced(
      awkward_sphere(even_axis(150, 5, 20), even_axis(10, 5, 16)));  // over the date line
}

// Whole batches begin on the polar plane, and some of their lanes leave it, the grid or the brick.
TEST(Bits, OfACrowdNearAPole) {
  for (const field::Axis& latitudes : {even_axis(-90, 2, 91), even_axis(-89, 2, 90)})
    for (const auto cap : {std::array{80.0, 90.0}, std::array{-90.0, -80.0}})
      for (const char* scheme : {"rk4", "midpoint", "euler"}) {
        Case test = awkward_sphere(even_axis(0, 10, 36, 360), latitudes);
        test.job().seeding.region[1] = cap;
        test.job().physics.builtin = scheme;
        expect_same_bits_however_traced(test);
      }
}

// The wind swings them across faces, the grid's seam and the date line, by a fraction of a cell.
TEST(Bits, OfParticlesThatLingerInTheHaloWithoutAHopOrAnotherBrick) {
  Case test = gridded({even_axis(0, 11.25, 32, 360), even_axis(-80, 10, 17), even_axis(0, 1, 17)},
                      {0, 1e5, 2e5}, {0, 1e4, 20, 5}, [](const Vec&, double t) {
                        const double swing = t == 1e5 ? -1 : 1;
                        return std::array<double, 4>{10 * swing, 10 * swing, 1e-5 * swing, 0};
                      });
  test.job().field.radius = 6.4e6;
  test.job().field.speed_max = {1e-5, 1e-5, 1e-5};
  test.job().plan.leg_steps = 20;
  test.start_at({{-0.1, -0.1, 7.99}, {89.9, 20, 3}, {179.9, -0.1, 3}, {-90.1, 20, 7.99}});
  const Outcome hopping = trace(test);
  test.may_linger = true;
  const Outcome lingering = trace(test);
  EXPECT_TRUE(lingering == hopping);
  EXPECT_EQ(hopping.hops_within_windows, 4);  // each comes back just as the first window ends
  EXPECT_EQ(lingering.hops_within_windows, 0);
  EXPECT_EQ(lingering.reads_of_other_bricks, 0);
}

TEST(Bits, WithTwoComponents) {
  Case test = awkward_sphere(even_axis(-180, 10, 36, 360), even_axis(-85, 10, 18));
  test.job().field.wind_components = 2;
  expect_same_bits_however_traced(test);
  test.job().field.axes[2].points = {950};
  expect_same_bits_however_traced(test);
}

constexpr auto walk_in_both_forms = R"(
  struct State { char tag; double path; short turns; float history[900]; };
  void seed(tw::Particle<State>& p, tw::Random& random) const {
    p.time += (p.id % 7) * 0.013 * (p.position[2] > 1 ? 1e5 : 1);
    p.state.path = random.uniform();
  }
  static bool walk(tw::Vec& at, double time, State& state, const tw::Field& field, tw::Random& random) {
    at = field.moved(at, {0.01 * random.normal(), 0.003 * random.normal(), 0});
    state.history[++state.turns] = field.scalar("u", at, time);
    state.path += tw::exp(-state.history[state.turns / 2] / 100) + field.at("v", 1, 2, 0, 0);
    return random.uniform() < 0.005;
  }
  void record(const tw::Particle<State>& p, const tw::Field& field, tw::Recorder& out) const {
    out.position<float>(p);
    out("path", p.state.path);
    out("turns", p.state.turns);
    out("u", field.wind(p.position, p.time)[0]);
  })";

TEST(Bits, AreTheSameInBothFormsOfStep) {
  for (Case one : {synthetic("jet", {"particles.count=50"}),
                   awkward_sphere(even_axis(0, 10, 36, 360), even_axis(-90, 10, 19))}) {
    Case batch = one;
    one.use_physics(walk_in_both_forms + std::string(R"(
      void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random& random) const {
        tw::rk4(p, field, dt);
        if (walk(p.position, p.time + dt, p.state, field, random)) p.stop();
      })"));
    batch.use_physics(walk_in_both_forms + std::string(R"(
      void step(tw::Batch<State>& batch, const tw::Field& field, double dt) const {
        tw::rk4(batch, field, dt);
        for (int i = 0; i < batch.size; ++i) {
          tw::Vec at = batch.position_of(i);
          if (walk(at, batch.time[i] + dt, batch.state[i], field, batch.random(i))) batch.stop(i);
          batch.set_position(i, at);
        }
      })"));
    EXPECT_TRUE(trace(one) == trace(batch));
    expect_same_bits_however_traced(one);
    expect_same_bits_however_traced(batch);
  }
}

TEST(Bits, OfScalars) {
  const Case global = awkward_sphere(even_axis(0, 10, 36, 360), even_axis(-90, 10, 19));
  Case flat = awkward_sphere(field::Axis{{-170, -120, -100, -30, 0, 5, 40, 90, 130, 175}, 360},
                             even_axis(-85, 10, 18));
  flat.job().field.wind_components = 2;
  flat.job().field.axes[2].points = {950};
  for (Case test : {global, flat, awkward_sphere(even_axis(150, 5, 20), even_axis(10, 5, 16))}) {
    test.use_physics(R"(
      struct State { double sum; };
      void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random&) const {
        p.state.sum += field.scalar(p.id % 5 ? "t" : "v", p.position, p.time);
        tw::rk4(p, field, dt);
        p.state.sum += field.scalar("t", p.position, p.time + dt) + field.scalar("u", p.position, p.time);
        if (p.id % 7 == 0) p.position[1] *= 0.99;
        p.state.sum += field.scalar("t", p.position, p.time + (p.id % 2 ? dt : dt / 2));
      }
      void record(const tw::Particle<State>& p, const tw::Field& field, tw::Recorder& out) const {
        const tw::Vec on_a_line = {p.position[0] + 360, 10 * tw::round(p.position[1] / 10), 1000};
        const tw::Vec at = p.id % 3 == 0 ? on_a_line : p.position;
        out("sum", p.state.sum);
        for (const char* name : {"u", "v", "w", "t"}) out(name, field.scalar(name, at, p.time));
        out("nowhere", field.scalar("t", {at[0], at[1], NAN}, p.time));
      })");
    expect_same_bits_however_traced(test);
  }
}

TEST(Bits, OfARandomThatIsKeptForLaterSteps) {
  Case test = synthetic("jet");
  test.use_physics(R"(
    struct State { tw::Random kept; int steps; };
    void step(tw::Particle<State>& p, const tw::Field&, double, tw::Random& random) const {
      if (++p.state.steps == 3) p.state.kept = random;
      if (p.state.steps > 3) p.position[0] += 1e-3 * p.state.kept.uniform();
    })");
  expect_same_bits_however_traced(test);
}

TEST(Bits, OfAHandWrittenRk4AreTheBuiltInsButForRounding) {
  Case test = synthetic("vortices");
  const Outcome built_in = trace(test);
  test.use_physics(R"(void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random&) const {
    const auto ahead = [&](const tw::Vec& k, double h) {
      return field.wind({p.position[0] + h * k[0], p.position[1] + h * k[1], p.position[2] + h * k[2]}, p.time + h);
    };
    const tw::Vec k1 = field.wind(p.position, p.time), k2 = ahead(k1, dt / 2), k3 = ahead(k2, dt / 2), k4 = ahead(k3, dt);
    for (int a = 0; a < 3; ++a) p.position[a] += dt / 6 * (k1[a] + 2 * k2[a] + 2 * k3[a] + k4[a]);
  })");
  expect_same_bits_however_traced(test);
  const Outcome by_hand = trace(test);
  // The flow stretches a difference, so the tolerance doubles from record to record.
  for (std::size_t n = 0; n < by_hand.tracks.size(); ++n)
    for (std::size_t record = 0; record < built_in.tracks[n].steps.size(); ++record)
      for (int a = 0; a < 3; ++a)
        EXPECT_NEAR(by_hand.row(n, record)[a], built_in.row(n, record)[a], std::ldexp(5e-8, record));
}

TEST(Bits, OfSubstepsWhoseNumberDiffers) {
  Case test = awkward_sphere(even_axis(0, 10, 36, 360), even_axis(-90, 10, 19));
  test.use_physics(R"(void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random&) const {
    for (int count = p.id % 9 == 0 ? 2 : 3, k = 0; k < count; ++k, p.time += dt / count) tw::rk4(p, field, dt / count);
    p.position[2] += field.wind(p.position, p.time)[0] / 100;
  })");
  expect_same_bits_however_traced(test);
}

TEST(Bits, OfAStepThatNoBatchCouldForesee) {
  Case flat = awkward_sphere(even_axis(-180, 10, 36, 360), even_axis(-85, 10, 18));
  flat.job().field.wind_components = 2;
  flat.job().field.axes[2].points = {950};
  for (Case test : {synthetic("jet"), synthetic("double-gyre"), flat,
                    awkward_sphere(even_axis(0, 10, 36, 360), even_axis(-90, 10, 19))}) {
    test.use_physics(
        R"(void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random& random) const {
      p.position[2] += 0.01 * random.normal();
      tw::rk4(p, field, dt);
      p.position[1] += 1e-3 * field.wind(p.position, p.time + dt)[0];
    })");
    expect_same_bits_however_traced(test);
  }
}

TEST(Bits, OfAStepWhoseQuestionsDifferFromParticleToParticle) {
  for (Case test :
       {synthetic("vortices"), awkward_sphere(even_axis(0, 10, 36, 360), even_axis(-90, 10, 19))}) {
    test.use_physics(R"(
      struct State { double sum; };
      void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random& random) const {
        for (int turn = 0; turn < 1 + p.id % 11; ++turn) {
          p.state.sum += random.uniform();
          p.position[0] += 1e-3 * random.normal();
          if (random.uniform() < 0.3) tw::midpoint(p, field, p.id % 2 ? dt / 9 : dt / 7);
          else p.state.sum += field.wind(p.position, p.time + dt / 3)[1];
        }
      }
      void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
        out.position(p);
        out("sum", p.state.sum);
      })");
    expect_same_bits_however_traced(test);
  }
}

// A Random that is used in one step alone takes short cuts, and one that is made by hand cannot.
TEST(Bits, OfRandomNumbersAreThoseOfTheirSeedTrajectoryAndStep) {
  Case test = synthetic("vortices", {"field.members=1"});
  test.use_physics(R"(
    struct State { std::uint64_t step; tw::Random last; double next; };
    void seed(tw::Particle<State>& p, tw::Random& random) const {
      p.state = {0, random, tw::Random(random).uniform()};
    }
    void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random& random) const {
      tw::Random own(5, p.id, p.state.step++);
      for (int i = 0; i <= p.id % 11; ++i) assert(random.bits() == own.bits() && random.normal() == own.normal());
      assert(p.state.last.uniform() == p.state.next);
      p.state.last = random;
      p.state.next = own.uniform();
      tw::rk4(p, field, dt);
    })");
  EXPECT_GT(trace(test).steps, 10'000);
}

TEST(Bits, OfAStepThatReadsAndMovesFar) {
  Case test = synthetic("vortices", {"particles.count=40"});
  test.use_physics(
      R"(void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random& random) const {
    const tw::Vec far = field.wind({1e7 * random.normal(), -random.uniform(), 1e300}, 2 * random.uniform() - 0.5);
    for (int a = 0; a < 3; ++a) p.position[a] += far[a];
    tw::midpoint(p, field, -3 * dt);
  })");
  expect_same_bits_however_traced(test);
}

// Only where it has inlined the function does the compiler see the constants, and fold them to other bits.
TEST(Bits, DoNotDependOnWhatTheCompilerInlines) {
  Case test = synthetic("jet", {"field.members=1"});
  test.use_physics(R"(
    struct State { float size; };
    void seed(tw::Particle<State>& p, tw::Random& random) const { p.state.size = 1 + 30 * random.uniform(); }
    void step(tw::Particle<State>& p, const tw::Field&, double dt, tw::Random&) const {
      const float size = p.state.size *= 1.001f, density = 1.2 - 0.5 * p.position[1];
      p.position[1] -= dt * (size < 40 ? fall(size, 3e-5, 2, density) : fall(size, 8e-3, 0.5, density));
    })");
  std::string& source = test.job().physics.source;
  source.insert(source.find("struct Mine"), R"(
    static float fall(float size, float factor, float exponent, float density) {
      const float knudsen = 0.13f / size, slip = 1 + knudsen * (1.257f + 0.4f * std::exp(-1.1f / knudsen));
      return factor * std::pow(size, exponent) * slip * std::sqrt(1.2f / density);
    })");
  expect_same_bits_however_traced(test);
}

TEST(Bits, OfWideVectorsThatArePassedToAFunction) {
  Case test = synthetic("jet", {"field.members=1", "particles.count=40"});
  test.use_physics(R"(
    typedef double Four __attribute__((vector_size(32)));
    [[gnu::noinline]] static Four twice(Four x) { return x + x; }
    void step(tw::Particle<>& p, const tw::Field&, double dt, tw::Random&) const {
      p.position[0] += dt * twice(Four{1, p.position[1], 3, 4})[1];
    })");
  expect_same_bits_however_traced(test);
}

TEST(Bits, OfAZeroAtTheStartOfAnUnevenAxis) {
  Case test = gridded({field::Axis{{0, 1, 4, 9}}, even_axis(0, 1, 4), even_axis(0, 1, 4)}, {0, 10},
                      {0, 1, 2, 1}, [](const Vec& p, double t) {
                        return std::array<double, 4>{t > 0 || p[1] + p[2] > 0 ? -1 : p[0] == 0 ? -0.0 : 1};
                      });
  test.start_at({{1, 0, 0}});
  test.use_physics(R"(
    void step(tw::Particle<>&, const tw::Field&, double, tw::Random&) const {}
    void record(const tw::Particle<>& p, const tw::Field& field, tw::Recorder& out) const {
      for (const double x : {0.0, -0.0}) out(std::signbit(x) ? "minus" : "plus", field.wind({x, 0, 0}, 0)[0]);
    })");
  expect_same_bits_however_traced(test);
}

TEST(Reference, LosesNothingWithTheWorkersOfThreadsThatHaveEnded) {
  Case test = synthetic("jet", {"field.members=1", "particles.count=2"});
  test.use_physics("void step(tw::Particle<>&, const tw::Field&, double, tw::Random&) const {}");
  ASSERT_TRUE(prepare(test.submission));
  worker::Pool pool(std::make_shared<job::Job>(test.job()), {});
  constexpr int count = 30;
  std::latch all_have_one(count);
  {
    std::vector<std::jthread> threads;
    for (int i = 0; i < count; ++i) {
      threads.emplace_back([&] {
        EXPECT_TRUE(pool.use([&](worker::Worker&, const Precautions&) {
          all_have_one.arrive_and_wait();
          return worker::Served<>();
        }));
      });
    }
  }
  EXPECT_TRUE(pool.use([](worker::Worker& worker, const Precautions&) {
    return worker.carry_out(worker::Seed{{0, 2}}).map([](const worker::Done&) {});
  }));
}

TEST(Reference, GivesAnyRangeTheSameTracks) {
  Case test = synthetic("jet");
  const Outcome expected = trace(test);
  ASSERT_TRUE(prepare(test.submission));
  std::vector<job::Track> tracks;
  ASSERT_TRUE(reference(test.submission).value()({150, 420}, [&](std::span<const job::Track> some) {
    tracks.insert(tracks.end(), some.begin(), some.end());
    return Result<>();
  }));
  EXPECT_TRUE(std::ranges::equal(tracks, std::span(expected.tracks).subspan(150, 270)));
}

}  // namespace
}  // namespace tidewright::physics::test
