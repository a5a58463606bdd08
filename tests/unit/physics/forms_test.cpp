// A physics is compiled for each instruction set, and every form must have the bits of the first.
#include "physics/compile/forms.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>
#include <random>

#include "physics/compile/compiler.hpp"
#include "unit/physics/harness.hpp"

namespace tidewright::physics::test {
namespace {

using field::InstructionSet;

// Whether it has a form of its own for AVX2, and for AVX-512.
std::array<bool, 2> wide_forms_of(const std::string& statement) {
  Compilation compilation(fmt::format(R"(#include <tidewright/physics.hpp>
    namespace tw = tidewright;
    struct P {{ void step(tw::Batch<>& b, const tw::Field& field, double dt) const {{
      for (int i = 0; i < b.size; ++i) {{ {} }} }} }};
    TIDEWRIGHT_PHYSICS(P))",
                                      statement),
                          "p.cpp");
  const Bytes& all = compilation.library().value();
  const auto start = [&](InstructionSet set) { return form_for(set, all).data(); };
  return {start(InstructionSet::avx2) != start(InstructionSet::plain),
          start(InstructionSet::avx512) != start(InstructionSet::avx2)};
}

TEST(Forms, AreMadeUnlessTheyMightDiffer) {
  EXPECT_EQ(wide_forms_of("b.position[0][i] += tw::exp(b.random(i).normal());"), (std::array{true, true}));
  EXPECT_EQ(wide_forms_of("b.position[2][i] = std::uint64_t(b.position[0][i]) % 7;"),
            (std::array{true, false}));
}

// Writes a random step for g++. tests/differential/simple_kernels.py writes those that clang takes.
class Writer {
 public:
  explicit Writer(unsigned seed) : engine_(seed) {}

  std::string physics() {
    std::string loops;
    for (int loop = 0; loop < 6; ++loop) {
      loops +=
          "for (int i = 0; i < b.size; ++i) { State& s = b.state[i]; tw::Random& r = b.random(i);\n"
          "const double u = r.uniform(), n = r.normal(); double v = u;\n";
      for (int line = 0; line < 3; ++line) loops += fill(statements[engine_() % statements.size()], 3) + "\n";
      loops += "}\n";
    }
    return R"(struct State { double a, c; float f; int k; };
      static double tame(double x) { return tw::abs(x) < 1e3 ? x : 0.5; }
      void step(tw::Batch<State>& b, const tw::Field& field, double dt) const { tw::rk4(b, field, dt);)" +
           loops + "}";
  }

 private:
  // Each $ becomes a number.
  std::string fill(std::string_view pattern, int depth) {
    std::string text;
    for (const char c : pattern) {
      if (c != '$')
        text += c;
      else if (depth == 0 || engine_() % 5 == 0)
        text += leaves[engine_() % leaves.size()];
      else
        text += fill(branches[engine_() % branches.size()], depth - 1);
    }
    return text;
  }

  static constexpr std::array statements = {
      "s.a = tame($);",
      "s.c += tame($) / 9;",
      "s.f = float(tame($));",
      "s.k = int(tame($));",
      "v = $;",
      "if ($ > 0.5) s.a = tame(v * s.c);",
      "if (tame($) > 900) b.stop(i);",
      "v += r.uniform() * r.normal();",
      "b.set_position(i, field.moved(b.position_of(i), {900 * tame($), 1e4 * n, 0}));"};
  static constexpr std::array leaves = {"u",
                                        "n",
                                        "v",
                                        "s.a",
                                        "s.c",
                                        "double(s.f)",
                                        "double(s.k)",
                                        "dt",
                                        "2.0",
                                        "0.5",
                                        "-0.0",
                                        "b.position[0][i]",
                                        "b.position[1][i]",
                                        "b.time[i]",
                                        "double(b.id[i] % 5)"};
  static constexpr std::array branches = {
      "($ + $)",          "($ - $)",           "($ * $)",
      "($ / $)",          "($ * $ + $)",       "tw::sqrt($)",
      "tw::abs($)",       "std::exp($)",       "tw::exp2($)",
      "tw::log($)",       "tw::sin($)",        "tw::cos($)",
      "std::pow($, $)",   "std::pow($, 2)",    "tw::floor($)",
      "tw::trunc($)",     "std::max($, $)",    "std::min($, $)",
      "($ < $ ? u : n)",  "std::fma($, u, $)", "double(float($) * float($) + 0.1f)",
      "(std::exp(1) * $)"};
  std::mt19937 engine_;
};

// The same step, for one particle.
std::string for_one(std::string text) {
  for (const auto [batch, one] : std::initializer_list<std::array<const char*, 2>>{
           {"tw::Batch<State>& b, const tw::Field& field, double dt",
            "tw::Particle<State>& b, const tw::Field& field, double dt, tw::Random& random"},
           {"for (int i = 0; i < b.size; ++i)", ""},
           {"[i]", ""},
           {"b.random(i)", "random"},
           {"stop(i)", "stop()"},
           {"b.set_position(i, ", "b.position = ("},
           {"b.position_of(i)", "b.position"}})
    boost::replace_all(text, batch, one);
  return text;
}

TEST(Forms, OfRandomPhysicsHaveTheBitsOfTheDefinition) {
  for (unsigned seed = 0; seed < 6; ++seed) {
    const std::string written = Writer(seed).physics();
    Case test =
        gridded({even_axis(0, 10, 36, 360), even_axis(-90, 10, 19), even_axis(0, 1, 3)}, {0, 1e5},
                {0, 1800, 20, 5}, [](const Vec& p, double) {
                  return std::array<double, 4>{30 * std::sin(p[1] / 20), 9 * std::cos(p[0] / 19), 0, 0};
                });
    test.job().field.radius = seed % 3 == 0 ? 0 : 6.4e6;
    test.job().timeline.dt = seed % 3 == 0 ? 0.01 : 1800;
    test.job().seeding.count = 300;
    test.use_physics(written);
    Case definition = test;
    definition.pace = Pace::plain;
    const Outcome wanted = trace(definition);
    for (const std::string& physics : {written, for_one(written)}) {
      test.use_physics(physics);
      for (const Form& form : forms) {
        if (form.set > field::best_instruction_set()) continue;
        test.set = form.set;
        EXPECT_TRUE(trace(test) == wanted) << seed << form.options << '\n' << physics;
      }
    }
  }
}

// By then its steps are taken as a batch's are, and it has never read anything but its RK4 step.
TEST(Forms, AOneParticleStepMayTurnOddLate) {
  const auto odd = [](const std::string& statement) {
    Case test = gridded({even_axis(0, 1, 9), even_axis(0, 1, 9), even_axis(0, 1, 3)}, {0, 100}, {0, 1, 20, 5},
                        [](const Vec& p, double) {
                          return std::array<double, 4>{0.01, 0.02, 0, p[0] < 2 ? NAN : 1};
                        });
    test.job().seeding.count = 300;
    test.use_physics(
        fmt::format(R"(void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random&) const {{
      const bool is_odd = p.id == 70 && p.time == 10;
      if (p.id == 71 && p.time == 9) p.position[0] = 4;
      tw::rk4(p, field, dt);
      if (is_odd) {{ {} }} }})",
                    statement));
    return test;
  };
  const Case gap = odd(R"(p.position[0] += field.scalar("t", {1, 1, 1}, 0);)");
  EXPECT_EQ(trace(gap).tracks[70].ending, job::Ending::missing_data);
  expect_same_bits_however_traced(gap);
  for (const char* fault : {"throw 1;", "__builtin_trap();", "__builtin_ia32_ldmxcsr(0x9fc0);"})
    EXPECT_TRUE(mentions(error_of(odd(fault)), {"particle 70, step 10"})) << fault;
}

}  // namespace
}  // namespace tidewright::physics::test
