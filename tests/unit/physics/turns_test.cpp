// Particles take turns whenever they can share nothing, and never otherwise. No result shows which.
#include <fmt/format.h>
#include <sanitizer/lsan_interface.h>

#include <sys/syscall.h>
#include <unistd.h>

#include <climits>

#include "unit/physics/harness.hpp"

namespace {

int calls_of_mprotect = 0;
std::optional<std::pair<int, int>> refused_calls;  // the first and the last

}  // namespace

// It takes the place of the C library's, for the engine and for any physics.
extern "C" int mprotect(void* address, std::size_t bytes, int access) noexcept {
  const int call = calls_of_mprotect++;
  if (!refused_calls || call < refused_calls->first || call > refused_calls->second)
    return static_cast<int>(syscall(SYS_mprotect, address, bytes, access));
  errno = ENOMEM;
  return -1;
}

namespace tidewright::physics::test {
namespace {

// A physics whose question cannot be guessed, with some more members, and more code round the question.
struct Variant {
  std::string_view members, before, after;
};

struct Traced {
  Result<Outcome> outcome;
  int overlaps;  // steps that came to their question while another was still at its own
};

Traced trace_variant(const Variant& variant, std::vector<std::string> settings = {}) {
  static volatile int counts[2];  // the physics may write here, since it is none of its own memory
  for (volatile int& count : counts) count = 0;
  settings.emplace_back("tuning.brick=[99,99,99]");
  Case test = synthetic("vortices", std::move(settings));
  test.use_physics(fmt::format(R"(
    {};
    void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random&) const {{
      volatile int* counts = reinterpret_cast<int*>({});
      const bool is_due = p.id == 117 && p.member == 0 && std::abs(p.time - 0.3) < 1e-9;
      {};
      p.position[0] += 1e-3;
      counts[1] = counts[1] + (counts[0] > 0);
      counts[0] = counts[0] + 1;
      tw::rk4(p, field, dt);
      counts[0] = counts[0] - 1;
      {};
    }})",
                               variant.members, std::bit_cast<std::uintptr_t>(&counts), variant.before,
                               variant.after));
  test.job().physics.source.insert(
      0, "#include <cstdio>\n#include <map>\n#include <memory>\n#include <string>\n#include <vector>\n");
  Result<Outcome> outcome = try_trace(test);
  return {std::move(outcome), counts[1]};
}

void expect_plain_results(std::initializer_list<Variant> variants, bool in_turns) {
  const Outcome plain = trace_variant({}).outcome.value();
  for (const Variant& variant : variants) {
    SCOPED_TRACE(fmt::format("{} | {}", variant.members, variant.before));
    const Traced traced = trace_variant(variant);
    ASSERT_TRUE(traced.outcome) << traced.outcome.error().message;
    EXPECT_TRUE(*traced.outcome == plain);
    EXPECT_EQ(traced.overlaps > 0, in_turns);
  }
}

TEST(Turns, AreTakenByStepsThatShareNothingWritable) {
  expect_plain_results(
      {{},
       {"", "if (dt < 0) throw std::runtime_error(\"backward\")"},
       {"", "if (dt < 0) throw std::runtime_error(\"dt is \" + std::to_string(dt))"},
       {"std::shared_ptr<double> one = std::make_shared<double>(1)", "p.position[1] *= *one"},
       {"", "if (dt < 0) std::fprintf(stderr, \"%g\", dt)"},
       {"std::vector<double> table = std::vector<double>(99999, 1.0)", "p.position[1] *= table[p.id]"},
       {"std::string name = std::string(99, 'a')", "p.position[1] *= name[p.id % 99] == 'a'"},
       {"std::map<std::string, std::vector<double>> tables = {{\"one\", {1.0}}}",
        "p.position[1] *= tables.at(\"one\")[0]"},
       {"", "try {", "} catch (...) {}"},
       {"", "static const std::vector<double> table(999, 1.0); p.position[1] *= table[p.id]"},
       {"", "std::vector<double> own(9, p.id)", "p.position[1] += own[p.id % 9] - p.id"},
       {"", "volatile double own = p.id", "p.position[1] += own - p.id"}},
      true);
}

// Each keeps something across its question, which another step would overwrite.
Variant scratch(std::string_view members) {
  return {members, "kept[0] = p.id % 100", "p.position[1] += kept[0] - int(p.id % 100)"};
}

TEST(Turns, AreTakenByStepsWhoseScratchMemoryEachLaneCanHave) {
  expect_plain_results(
      {scratch("mutable int kept[1]"),
       scratch("mutable std::vector<int> kept = std::vector<int>(9999)"),
       scratch("std::unique_ptr<int[]> kept = std::make_unique<int[]>(1)"),
       scratch("mutable std::string kept = std::string(99, ' ')"),
       scratch("static inline thread_local int kept[1]"),
       scratch("static inline thread_local std::vector<int> kept = std::vector<int>(9)"),
       scratch("static inline thread_local int room[1]; int* kept = room"),
       {"static inline thread_local int room; int* volatile kept = &room", "room = p.id % 100",
        "p.position[1] += *kept - int(p.id % 100)"},
       scratch("static inline std::vector<int> table = {1}; static inline thread_local int kept[1]"),
       {R"(alignas(256) static inline thread_local const char* volatile text = "\1")",
        "p.position[1] *= text[0]; assert(std::uintptr_t(&text) % 256 == 0)"}},
      true);
}

TEST(Turns, AreNotTakenByStepsThatShareScratchMemory) {
  expect_plain_results(
      {scratch("static inline int kept[1]"),
       scratch("static inline int kept[1] = {7}"),
       scratch("static inline std::vector<int> kept = std::vector<int>(1)"),
       scratch("static inline int room[1]; int* kept = room"),
       scratch("static int* room() { static int* made = new int; return made; } int* kept = room()"),
       scratch(R"([[gnu::tls_model("initial-exec")]] static inline thread_local int kept[1])"),
       scratch("mutable int kept[99'999]"),
       scratch("static inline thread_local int kept[99'999]"),
       scratch("mutable std::vector<int> kept = std::vector<int>(3'000'000)"),
       // These keep the address of a thread's variable, from its loading or from its first step.
       scratch("static inline thread_local int room[1]; static inline int* volatile kept = room"),
       {"static inline thread_local int room[1]", "static int* volatile kept = room; kept[0] = p.id % 100",
        "p.position[1] += kept[0] - int(p.id % 100)"}},
      false);
#ifdef __SANITIZE_ADDRESS__
  const __lsan::ScopedDisabler
      leaks_allowed;  // globals are never destroyed, and this one has the node's memory
#endif
  expect_plain_results({scratch("static inline std::string kept = std::string(99, ' ')")}, false);
}

// No lane would have the value.
TEST(Turns, AreNotTakenIfAThreadLocalVariableIsSetOnlyOnce) {
  expect_plain_results(
      {{"static inline thread_local int one; int set = one = 1", "p.position[1] *= one"},
       {"static inline thread_local int one = 2; int set = one = 1", "p.position[1] *= one"},
       {"static inline thread_local int one; static int once() { static int set = one = 1; return set; }"
        "mutable int set = once()",
        "set = 1; p.position[1] *= one"},
       {"static inline thread_local int one",
        "[[maybe_unused]] static int set = one = 1; p.position[1] *= one"},
       {"static inline thread_local std::vector<int> ones; static inline bool set",
        "if (!set) set = true, ones.push_back(1); p.position[1] *= ones.size()"},
       {"static inline thread_local const int* one; static constexpr int values[2] = {1, 2}",
        "[[maybe_unused]] static auto set = one = values; if (!one) one = values + 1; p.position[1] *= "
        "*one"}},
      false);
}

TEST(Turns, EndWithoutHarmIfAStepNeedsMoreThanTheyAllow) {
  expect_plain_results(
      {{"mutable int written = 0", "", "if (is_due) written = 1"},
       {"[[gnu::noinline]] static void deep() { volatile char frame[3 << 20]; frame[0] = 0; }", "",
        "if (is_due) deep()"}},
      true);
}

// Whichever call is refused, and whether or not the later ones are too.
TEST(Turns, AreDoneWithoutIfTheSystemRefusesMemory) {
  const Outcome plain = trace_variant({}).outcome.value();
  const Variant variant = scratch("static inline thread_local int room[1]; int* kept = room");
  calls_of_mprotect = 0;
  ASSERT_GT(trace_variant(variant).overlaps, 0);
  const int calls = calls_of_mprotect;
  int without_turns = 0;
  for (int first = 0; first < calls; ++first) {
    for (const int last : {first, INT_MAX}) {
      calls_of_mprotect = 0;
      refused_calls = {first, last};
      const Traced traced = trace_variant(variant);
      refused_calls = {};
      ASSERT_TRUE(traced.outcome) << first << ": " << traced.outcome.error().message;
      EXPECT_TRUE(*traced.outcome == plain) << first;
      without_turns += traced.overlaps == 0;
    }
  }
  EXPECT_GT(without_turns, calls);
}

TEST(Turns, EndAsAStepEntersAHandler) {
  expect_plain_results({{"", "", R"(
    if (p.time > 0.3) try { throw p.id; } catch (const std::uint64_t& thrown) {
      field.wind(p.position, p.time);
      try { throw; } catch (std::uint64_t again) { assert(again == p.id && thrown == p.id); }
    })"}},
                       true);
}

TEST(Turns, LeaveTheBlameWithTheRightParticle) {
  for (const auto& [misdeed, message] :
       {std::pair{"if (is_due) throw std::runtime_error(\"too hot\")", "too hot"},
        {"if (is_due) *reinterpret_cast<volatile int*>(long(dt)) = 1", "segmentation fault"},
        {"if (is_due) field.wind({NAN, 0, 0}, p.time)", "NaN"},
        {"if (is_due) { std::vector<double> few(4); ((volatile double*)few.data())[4] = 1; }",
         "past the end"},
        {"while (is_due) field.wind(p.position, p.time)", "endless loop"}}) {
    const Traced traced = trace_variant({"", "", misdeed}, {"physics.step_seconds_max=0.5"});
    ASSERT_FALSE(traced.outcome) << misdeed;
    EXPECT_TRUE(mentions(traced.outcome.error().message, {"particle 117 ", "step 30", message}));
    EXPECT_GT(traced.overlaps, 0);
  }
}

}  // namespace
}  // namespace tidewright::physics::test
