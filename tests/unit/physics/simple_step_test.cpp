#include "physics/compile/simple_step.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "physics/compile/tokens.hpp"

namespace tidewright::physics {
namespace {

Result<SimpleStep> parse(std::string_view in_loop, std::string_view members = "") {
  return parse_simple_step(fmt::format(R"(namespace tw = tidewright;
# 7 "p.cpp"
constexpr double k = 2;
struct P {{
  struct State {{ double a = 1, c; }};
  double rate; bool flag; int count;
  void step(tw::Batch<State>& b, const tw::Field& field, double dt) const {{
    tw::rk4(b, field, dt);
    for (int i = 0; i < b.size; ++i) {{ State& s = b.state[i]; tw::Random& r = b.random(i); {} }}
  }}
  {}
}};
extern "C" [[gnu::visibility("default")]] const ::tidewright::detail::Entry* tidewright_physics() {{
  static constexpr auto entry = ::tidewright::detail::entry_of<P>(); return &entry; }})",
                                       in_loop, members));
}

TEST(SimpleStep, TakesArithmeticOnDoubles) {
  for (const char* statement :
       {"s.a *= tw::exp(-dt / rate) * 2 + 3 * k;",
        "const double x = b.time[i], y = - -x; b.position[2][i] = y;", "if (s.a < 1e-3) b.stop(i);"}) {
    const Result<SimpleStep> step = parse(statement);
    ASSERT_TRUE(step) << statement;
    EXPECT_FALSE(step->draws);
  }
  for (const char* statement :
       {"s.a += b.random(i).normal();",
        "b.set_position(i, field.moved(b.position_of(i), {r.normal(), k * r.uniform(), 0}));"})
    EXPECT_TRUE(parse(statement).value().draws) << statement;
}

TEST(SimpleStep, RefusesWhatCompilersMayTakeDifferently) {
  for (const char* statement : {"s.a = r.normal() - r.normal();",
                                "s.a = tw::exp(r.normal()) * (k + b.random(i).uniform());",
                                "if (r.uniform() < r.uniform()) b.stop(i);",
                                "s.a = s.c * --s.c;",
                                "s.a = s.c = 1;",
                                "const double x = x;",
                                "const double k = k;",
                                "double x; s.a = x;",
                                "s.a = 2000000 * 2000000;",
                                "s.a = 1 / (0);",
                                "s.a = tw::exp(1);",
                                "s.a = 1.5f;",
                                "s.a = 1.5L;",
                                "s.a = 010;",
                                "s.a = flag;",
                                "s.a = count;",
                                "s.a = i;",
                                "s.a = int(s.c);",
                                "s.a = tw::copysign(1.0, s.c);",
                                "s.a = tw::fabs(s.c);",
                                "s.a = s.c < 0 ? 0.0 : 1.0;",
                                "b.position[3][i] = 0;",
                                "b.state[i + 1].a = 0;",
                                "b.state[0].a = 0;",
                                "tw::rk4(b, field, dt);",
                                "for (int j = 0; j < b.size; ++j) s.a += 1;"})
    EXPECT_FALSE(parse(statement)) << statement;
}

TEST(SimpleStep, KeepsOtherFunctionsFromClang) {
  const Result<SimpleStep> step =
      parse("", R"(explicit P(const tw::Parameters& p) : flag(p.flag("secret}")) {}
    void seed(tw::Particle<State>& p, tw::Random& r) const { p.state.a = r.normal() - r.normal(); }
    void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
      out.position<float>(p), out("secret", float(p.state.a), "kg"); })");
  ASSERT_TRUE(step);
  for (const char* word : {"secret", "seed", "record"}) EXPECT_EQ(step->source.find(word), std::string::npos);
}

TEST(SimpleStep, RefusesMembersThatCouldChangeItsMeaning) {
  for (const char* member :
       {"double k;", "mutable double x;", "unsigned x : 3;", "double x[2];", "double f() const { return 1; }",
        R"(P() { asm(""); })", "P() { __builtin_ia32_ldmxcsr(0); }", "P() { %> double k; void f() <% }",
        "P() { '{'; } double k; void f() { '}'; }", R"x(P() { R"("{)"; } double k; void f() { R"("})"; })x",
        R"(P() { "\"{"; } double k; void f() { "\"}"; })", "\n#pragma pack(1)\n",
        R"(void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
             out("a", std::signbit(p.state.a)); })"})
    EXPECT_FALSE(parse("", member)) << member;
}

TEST(SimpleStep, RefusesALongFile) {
  std::string deep;
  for (int i = 0; i < 1'000'000; ++i) deep += "(\n";
  EXPECT_FALSE(parse("s.a = " + deep));
}

TEST(SimpleStep, FollowsOnlyTheSameHeaders) {
  EXPECT_EQ(text_after("# 1 \"a\"\nint x;\n\n", "\n# 2 \"b\"\nint x;\nrest"), "rest");
  EXPECT_FALSE(text_after("int x;\n", "int y;\nint x;\n"));
  EXPECT_FALSE(text_after("int x;\n", "#pragma pack(1)\nint x;\n"));
}

}  // namespace
}  // namespace tidewright::physics
