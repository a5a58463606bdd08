// Nothing but the physics writes to a State, whatever its layout.
#include <fmt/format.h>

#include <random>

#include "unit/physics/harness.hpp"

namespace tidewright::physics::test {
namespace {

struct Layout {
  std::string members;
  std::string visit;  // calls each() for every number in `s`
};

Layout draw_layout(std::mt19937& random, const std::string& path, int depth) {
  constexpr std::array numbers = {"char", "short", "int", "float", "double", "long double"};
  Layout layout;
  for (unsigned i = 0, members = 2 + random() % 3; i < members; ++i) {
    const unsigned count = random() % 2 == 0 ? 1 : 2 + random() % 9;
    const std::string element = fmt::format("{}.m{}[i{}]", path, i, depth);
    Layout inner{numbers[random() % numbers.size()], fmt::format("each({});", element)};
    if (depth < 2 && random() % 2 == 0) {
      inner = draw_layout(random, element, depth + 1);
      layout.members += fmt::format("struct T{0}{1} {{ {2} }}; std::array<T{0}{1}, {3}> m{1}; ", depth, i,
                                    inner.members, count);
    } else {
      layout.members += fmt::format("{} m{}[{}]; ", inner.members, i, count);
    }
    layout.visit +=
        fmt::format("for (int i{0} = 0; i{0} < {1}; ++i{0}) {{ {2} }}", depth, count, inner.visit);
  }
  return layout;
}

// Each step rewrites every number, in a copy whose padding differs from call to call.
TEST(State, OfAnyLayoutKeepsEveryNumber) {
  std::mt19937 random(1);
  for (int round = 0; round < 12; ++round) {
    const Layout layout = draw_layout(random, "s", 0);
    Case test = synthetic("jet", {"field.members=1", "particles.count=40", "time.end=0.4"});
    test.use_physics(fmt::format(R"(
      struct State {{ {} int steps; }};
      static void visit(auto& s, auto each) {{ {} }}
      static void fill(State& state, int steps) {{
        static char junk;
        __builtin_memset(&state, ++junk, sizeof state);
        int n = state.steps = steps;
        visit(state, [&](auto& x) {{ x = static_cast<std::decay_t<decltype(x)>>(++n % 100 + 1.1); }});
      }}
      void seed(tw::Particle<State>& p, tw::Random&) const {{ fill(p.state, 0); }}
      void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random&) const {{
        tw::rk4(p, field, dt);
        int n = p.state.steps;
        visit(p.state, [&](auto x) {{ assert(x == static_cast<decltype(x)>(++n % 100 + 1.1)); }});
        fill(p.state, p.state.steps + 1);
      }}
      void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {{
        out("steps", 1.0 * p.state.steps);
      }})",
                                 layout.members, layout.visit));
    for (const Pace pace : {Pace::plain, Pace::fast}) {
      test.pace = pace;
      const Result<Outcome> outcome = try_trace(test);
      ASSERT_TRUE(outcome) << layout.members << outcome.error().message;
      EXPECT_EQ(outcome->last(0)[0], 40);
    }
  }
}

Result<Outcome> trace_changing(const std::string& members, const std::string& change) {
  Case test = synthetic("jet", {"field.members=1", "particles.count=40"});
  test.use_physics(fmt::format(R"(
    struct State {{ {} }};
    void step(tw::Batch<State>& batch, const tw::Field&, double) const {{
      static int calls;
      for (State& s : std::span(batch.state, batch.size)) {};
    }})",
                               members, change));
  return try_trace(test);
}

TEST(State, ThatDiffersBetweenRunsIsNoticedWhateverItsPadding) {
  for (const char* members :
       {"double x; int n;", "struct Bin { double m; int n; }; std::array<Bin, 8> bins; bool wet; float x;",
        "char c; long double x;", "char c; int x : 20;"}) {
    const Result<Outcome> outcome = trace_changing(members, "s.x = ++calls + 0.1L");
    EXPECT_TRUE(mentions(outcome ? "done" : outcome.error().message, {"not deterministic"})) << members;
  }
}

TEST(State, ThatDiffersBesideALongDoubleIsNoticedInAnyByte) {
  for (int byte = 0; byte < 8; ++byte) {
    const Result<Outcome> outcome = trace_changing("long double total; double age; long x;",
                                                   fmt::format("s.x = long(++calls % 100) << {}", 8 * byte));
    EXPECT_TRUE(mentions(outcome ? "done" : outcome.error().message, {"not deterministic"})) << byte;
  }
}

TEST(State, MayHaveAnythingInTheSpareBytesOfALongDouble) {
  for (const char* members : {"long double x;", "long double x[2]; double y, z;"})
    EXPECT_TRUE(trace_changing(members, "__builtin_memset((char*)&s + 10, ++calls, 6)")) << members;
}

TEST(State, TravelsAsThePhysicsLeftIt) {
  Case test = synthetic("jet", {"particles.count=3"});
  test.use_physics(R"(
    struct State { char small; int large; char last; };
    void step(tw::Batch<State>& batch, const tw::Field&, double) const {
      __builtin_memset(batch.state, 1, 12 * batch.size);
    })");
  const Bytes form = trace(test).last_forms[0];
  const std::uint8_t expected[] = {1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 0, 0, 0, 0};
  EXPECT_TRUE(std::ranges::equal(ByteView(form).subspan(sizeof(job::ParticleHeader)), bytes_of(expected)));
}

}  // namespace
}  // namespace tidewright::physics::test
