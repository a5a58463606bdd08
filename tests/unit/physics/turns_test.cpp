// One-particle steps that read the field after a jump take turns, and nothing may show it.
#include <fmt/format.h>

#include "physics/compile/compiler.hpp"
#include "physics/compile/forms.hpp"
#include "physics/compile/sharing.hpp"
#include "unit/physics/harness.hpp"

namespace tidewright::physics::test {
namespace {

std::string jumper(std::string_view members, std::string_view statements) {
  return fmt::format(R"({}
    struct State {{ double sum; }};
    void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random& random) const {{
      const auto read = [&] {{ return field.scalar("t", p.position, p.time); }};
      const bool is_odd = p.id == 70 && p.time == 60;
      p.position[0] += 0.02 * random.normal();
      tw::rk4(p, field, dt);
      p.state.sum += read();
      {}
    }})",
                     members, statements);
}

Case case_of(const std::string& body) {
  Case test = gridded({even_axis(0, 1, 9), even_axis(0, 1, 9), even_axis(0, 1, 3)}, {0, 100}, {0, 1, 80, 20},
                      [](const Vec& p, double) {
                        return std::array<double, 4>{0.001 * p[1], 0.002, 0, p[0] > 7 ? NAN : p[0] * p[1]};
                      });
  std::vector<Vec> seeds;
  for (int i = 0; i < 300; ++i) seeds.push_back({0.5 + i % 67 / 10.0, 0.5 + i / 50.0, 1});
  test.start_at(seeds);
  test.use_physics(body);
  return test;
}

bool may_take_turns(const std::string& body) {
  Compilation compilation(fmt::format(R"(#include <tidewright/atmosphere.hpp>
    #include <vector>
    namespace tw = tidewright;
    struct P {{ {} }};
    TIDEWRIGHT_PHYSICS(P))",
                                      body),
                          "p.cpp");
  const ByteView library = form_for(field::InstructionSet::avx2, compilation.library().value());
  return !std::ranges::search(library, std::as_bytes(std::span(sharing_nothing))).empty();
}

TEST(Turns, AreOnlyForPhysicsWithoutStatics) {
  EXPECT_TRUE(may_take_turns(jumper(
      "tw::Atmosphere air; std::vector<double> table{1, 2}; P(const tw::Parameters& given) : air(given) {}",
      "static constexpr double sizes[] = {3, 4}; air.mix(p.position, p.time, field, dt, random);"
      "p.state.sum += tw::pow(tw::tanh(read()), sizes[p.id % 2]) + tw::floor(table.at(p.id % 2));")));
  for (const char* sharing : {"static double kept; kept = dt; p.state.sum += read(); p.state.sum += kept;",
                              "thread_local int calls = 1; p.state.sum += ++calls;", "srand(p.id);"})
    EXPECT_FALSE(may_take_turns(jumper("", sharing))) << sharing;
}

TEST(Turns, GiveTheBitsOfTheDefinition) {
  const Case test = case_of(jumper("mutable double kept[2] = {};", R"(
    kept[p.id % 2] = p.position[0];
    if (p.id % 3 == 0) tw::euler(p, field, p.id % 2 ? dt : -dt / 2);
    for (int i = 0; i < p.id % 4; ++i) p.state.sum += field.wind(p.position, p.time + i / 4.0)[0];
    if (p.id % 5 == 0) try { throw p.id; } catch (std::uint64_t& id) { p.state.sum += read(); p.state.sum += id; }
    if (is_odd) p.stop();
    p.state.sum += read();
    p.state.sum += kept[p.id % 2];)"));
  EXPECT_GT(std::ranges::count(trace(test).tracks, job::Ending::missing_data, &job::Track::ending), 0);
  expect_same_bits_however_traced(test);
}

TEST(Turns, LeaveAStepItsStackAndItsMemory) {
  for (const std::string& body :
       {jumper(
            "[[gnu::noinline]] static double deep(int i) { volatile char all[6 << 20]; return all[i] = 1; }",
            "if (is_odd) p.state.sum += deep(p.id);"),
        jumper("mutable char* table = nullptr;",
               "if (!table) table = new char[300 << 20]; table[p.id] = 1; p.state.sum += read();"),
        jumper("", "if (std::isnan(p.state.sum)) throw 1;")}) {
    Case test = case_of(body);
    const Outcome fast = trace(test);
    test.pace = Pace::plain;
    EXPECT_TRUE(trace(test) == fast) << body;
  }
}

TEST(Turns, BlameTheParticleAtFault) {
  for (const char* fault : {"throw 1;", "__builtin_trap();", "field.height(p.position, 0);"}) {
    const Case test = case_of(jumper("", fmt::format("if (is_odd) {}", fault)));
    EXPECT_TRUE(mentions(error_of(test), {"particle 70, step 60"})) << fault;
  }
}

}  // namespace
}  // namespace tidewright::physics::test
