// A physics behaves as it would in a plain program, and what befalls its worker costs time only.
#include <fmt/format.h>

#include <sys/resource.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <thread>

#include "base/wire.hpp"
#include "physics/local_bricks.hpp"
#include "physics/prepare.hpp"
#include "physics/worker/pool.hpp"
#include "unit/physics/harness.hpp"

namespace tidewright::physics::test {
namespace {

using namespace std::chrono_literals;

// `code` follows rk4 in a one-particle step.
Case stepping(const std::string& members, const std::string& code,
              Case test = synthetic("jet", {"field.members=1"})) {
  test.use_physics(fmt::format(R"(
    struct State {{ double x; }};
    {};
    void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random& random) const {{
      tw::rk4(p, field, dt);
      {};
    }}
    void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {{
      out.position(p);
      out("state", p.state.x);
    }})",
                               members, code));
  test.job().physics.source.insert(0, R"(
    #include <fcntl.h>
    #include <signal.h>
    #include <sys/mman.h>
    #include <sys/socket.h>
    #include <xmmintrin.h>
    #include <cstdio>
    #include <ctime>
    #include <cstring>
    #include <filesystem>
    #include <map>
    #include <iostream>
    #include <thread>
    #include <vector>
  )");
  return test;
}

// Those that this thread has started.
std::vector<pid_t> workers_of(pid_t thread) {
  std::vector<pid_t> workers;
  for (const auto& process : std::filesystem::directory_iterator("/proc")) {
    std::string name, state;
    pid_t id = 0, parent = 0;
    std::ifstream(process.path() / "stat") >> id >> name >> state >> parent;
    if (parent == thread && name == "(physics-worker)" && state != "Z") workers.push_back(id);
  }
  return workers;
}

void signal_workers(int signal) {
  for (const pid_t worker : workers_of(getpid())) kill(worker, signal);
}

TEST(Guest, CachesSeeTheTrueFieldAndAreNeverLeftHalfBuilt) {
  const std::string sum = R"(static double sum(const tw::Field& field, double& to) {
    for (int j = 0; j < field.shape()[1]; ++j)
      for (int i = 0; i < field.shape()[0]; ++i) to += field.at("u", i, j, 3, 1);
    return to;
  })";
  const Case few = synthetic("jet", {"field.members=1", "particles.count=5", "time.end=0.1"});
  const Outcome expected = trace(stepping(sum, "double total = 0; p.state.x = sum(field, total)", few));
  EXPECT_NE(expected.last(0)[3], 0);
  for (const auto& [member, code] :
       {std::pair{"", "double zero = 0; static const double total = sum(field, zero)"},
        {"", "double zero = 0; thread_local const double total = sum(field, zero)"},
        {"mutable double total = 0; mutable bool built = false",
         "if (!built) built = true, sum(field, total)"},
        {"static inline double total; static inline int made; int mine = ++made",
         "if (total == 0) sum(field, total); total *= made"}}) {
    EXPECT_TRUE(trace(stepping(sum + member, fmt::format("{}; p.state.x = total", code), few)) == expected)
        << code;
  }
}

TEST(Guest, AnExceptionOfItsOwnAndTheCalendarWork) {
  const Case test = stepping("", R"(
    try { throw 2; } catch (int two) { p.state.x = two + std::uncaught_exceptions(); }
    const std::time_t day = 40 * 86400;
    p.state.x += std::gmtime(&day)->tm_yday + std::localtime(&day)->tm_hour)",
                             synthetic("jet", {"particles.count=1"}));
  EXPECT_EQ(trace(test).last(0)[3], 42);
}

TEST(Guest, ItsRoundingModeDoesNotReachTheField) {
  const std::string read = "p.state.x = field.scalar(\"v\", p.position, p.time); tw::euler(p, field, dt)";
  const Case rounding_up = stepping(
      "",
      fmt::format("const unsigned mode = _mm_getcsr(); _mm_setcsr(mode | _MM_ROUND_UP); {}; _mm_setcsr(mode)",
                  read));
  EXPECT_TRUE(trace(rounding_up) == trace(stepping("", read)));
}

// The wind blows towards a coast at x = 55.
Case by_a_coast() {
  return gridded({even_axis(0, 10, 11), even_axis(0, 10, 11), even_axis(0, 10, 11)}, {0, 5, 10},
                 {0, 1, 10, 4},
                 [](const Vec& p, double) { return std::array<double, 4>{p[0] > 55 ? NAN : 3.0}; });
}

TEST(Guest, WhatAStepDoesWithAFillValueIsNotItsFault) {
  Case coast = by_a_coast();
  coast.start_at({{1, 5, 5}, {25, 5, 5}, {31, 5, 5}, {2, 5, 5}, {31, 5, 5}, {90, 5, 5}});
  const std::string read = "double u = field.wind({p.position[0] + 4, 5, 5}, p.time)[0];";
  const Outcome expected = trace(stepping("", read + "p.state.x += u", coast));
  EXPECT_EQ(expected.tracks[2].ending, job::Ending::missing_data);
  for (const std::string misdeed :
       {"if (u != u) throw 1", "if (u != u) *(volatile int*)nullptr = 1", "while (u != u) {}",
        "while (!(field.wind({u, 5, 5}, 0)[0] < 9)) {}", "field.at(\"u\", std::int64_t(u), 0, 0, 0)",
        "static std::map<double, double> memo; const double x = p.position[0] + 4;"
        "if (!memo.contains(x)) memo[x] = field.wind({x, 5, 5}, p.time)[0];"
        "const double u = memo[x]"}) {
    const std::string code = (misdeed.starts_with("static") ? "" : read) + misdeed + "; p.state.x += u";
    EXPECT_TRUE(trace(stepping("", code, coast)) == expected) << misdeed;
  }

  Case batch = coast;
  batch.use_physics(R"(
    struct State { double x; };
    void step(tw::Batch<State>& batch, const tw::Field& field, double dt) const {
      tw::rk4(batch, field, dt);
      for (int i = 0; i < batch.size; ++i) {
        const double u = field.scalar("u", {batch.position[0][i] + 4, 5, 5}, batch.time[i]);
        assert(u == u || batch.id[i] == 1);
        batch.state[i].x += u;
      }
    }
    void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
      out.position(p);
      out("state", p.state.x);
    })");
  EXPECT_TRUE(trace(batch) == expected);
}

TEST(Guest, StepsThatCrashOnFillValuesDoNotKeepATaskBeyondItsTime) {
  constexpr int beached = 12;
  Case coast = by_a_coast();
  coast.start_at(std::vector<Vec>(beached, {90, 5, 5}));
  const std::string read = "double u = field.wind({p.position[0] + 4, 5, 5}, p.time)[0]; p.state.x += u;";
  Case test = stepping("", read + "assert(u == u)", coast);
  test.time_limit = 0ns;
  int tasks = 0;
  test.before_each_visit = [&](const Program&) { ++tasks; };
  EXPECT_TRUE(trace(test) == trace(stepping("", read, coast)));
  EXPECT_EQ(tasks, beached);

  std::vector<Vec> mixed(20);
  for (std::size_t i = 0; i < mixed.size(); ++i) mixed[i] = {static_cast<double>(i * 7 % 40), 5, 5};
  coast.start_at(mixed);
  test.start_at(mixed);
  const Outcome expected = trace(stepping("", read, coast));
  for (const std::chrono::nanoseconds limit : {0ns, std::chrono::nanoseconds::max()}) {
    test.time_limit = limit;
    EXPECT_TRUE(trace(test) == expected);
  }
}

// No particle is at fault, so the search for one would go through the whole task.
TEST(Guest, ABatchThatIsTooSlowDoesNotKeepATaskBeyondItsTime) {
  const auto steps_by_tasks = [](const std::string& code) {
    Case test = by_a_coast();
    test.start_at({{1, 5, 5}, {1, 5, 5}});
    test.use_physics(fmt::format(R"(
      struct State {{ double x; }};
      void step(tw::Batch<State>& batch, const tw::Field&, double) const {{
        for (int i = 0; i < batch.size; ++i) batch.state[i].x += 1;
        {};
      }})",
                                 code));
    test.job().physics.step_seconds_max = 0.2;
    test.time_limit = 0ns;
    int tasks = 0;
    test.before_each_visit = [&](const Program&) { ++tasks; };
    const Outcome outcome = trace(test);
    return std::pair(outcome, tasks);
  };
  const auto [expected, expected_tasks] = steps_by_tasks("");
  const auto [outcome, tasks] = steps_by_tasks("while (batch.size > 1 && batch.state[0].x == 1) {}");
  EXPECT_TRUE(outcome == expected);
  EXPECT_EQ(tasks, expected_tasks);
}

// The search is made in a new worker, which must first fill its table.
TEST(Guest, ABatchsCrashIsTracedToItsParticleHoweverLongThatTakes) {
  Case test = synthetic("jet", {"field.members=1", "tuning.brick=[99,99,99]"});
  test.use_physics(R"(
    struct State { double x; };
    static double table() {
      double sum = 0;
      for (int i = 1; i < 200000000; ++i) sum += __builtin_sqrt(i + sum);
      return sum;
    }
    void step(tw::Batch<State>& batch, const tw::Field&, double) const {
      static const double filled = table();
      for (int i = 0; i < batch.size; ++i)
        if (++batch.state[i].x == 30 && batch.id[i] == 17 && filled > 0) *(volatile int*)0 = 1;
    })");
  test.time_limit = 2ms;
  EXPECT_TRUE(mentions(error_of(test), {"particle 17, step", "segmentation"}));
}

TEST(Guest, ParticlesThatEndAtReleaseDoNotKeepATaskBeyondItsTime) {
  Case test = by_a_coast();
  test.start_at(std::vector<Vec>(12, {1, 5, 5}));
  test = stepping("void seed(tw::Particle<State>& p, tw::Random&) const { p.stopped = true; }", "", test);
  const Outcome expected = trace(test);
  test.time_limit = 0ns;
  int tasks = 0;
  test.before_each_visit = [&](const Program&) { ++tasks; };
  EXPECT_TRUE(trace(test) == expected);
  EXPECT_EQ(tasks, 12);
}

TEST(Guest, AModeThatIsLeftOnAfterAFillValueReachesNoOtherParticle) {
  Case coast = by_a_coast();
  coast.start_at({{1, 5, 5}, {90, 5, 5}, {2, 5, 5}, {31, 5, 5}, {3, 5, 5}, {91, 5, 5}});
  const std::string sum = "volatile double tiny = 1e-310; p.state.x += tiny * 0.5 * 1e300;";
  const std::string read = "if (std::isnan(field.wind(p.position, p.time)[0])) ";
  EXPECT_TRUE(trace(stepping("", sum + read + "_mm_setcsr(_mm_getcsr() | 0x8000)", coast)) ==
              trace(stepping("", sum + read + "{}", coast)));
  // Nor does a later particle's fill value excuse it.
  EXPECT_TRUE(mentions(error_of(stepping("", "if (p.id == 2) _mm_setcsr(_mm_getcsr() | 0x8000)", coast)),
                       {"particle 2, step 0", "flush-to-zero"}));
}

TEST(Guest, MayAskWhetherAFileExistsAndPrintAnError) {
  const Case test = stepping("", R"(
    namespace fs = std::filesystem;
    p.state.x = fs::exists("/") + 2 * fs::is_directory("/") + 4 * fs::exists("/none/such") + 8 * !access("/", R_OK);
    if (p.time == 0) std::perror("hello"))",
                             synthetic("jet", {"particles.count=1"}));
  EXPECT_EQ(trace(test).last(0)[3], 11);
}

TEST(Guest, CannotHoldMoreMemoryByMakingItReadOnly) {
  Case test = stepping("", R"(
    for (int held = 0; p.id == 1 && p.time == 0 && held < 10; ++held) {
      void* room = mmap(nullptr, 1 << 28, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
      madvise(room, 1 << 28, MADV_HUGEPAGE);
      mprotect(std::memset(room, 1, 1 << 28), 1 << 28, PROT_READ);
    }
    if (p.id == 1) sleep(20), std::abort())",
                       synthetic("jet", {"field.members=1", "particles.count=2"}));
  test.job().physics.step_seconds_max = 600;
  EXPECT_TRUE(mentions(error_of(test), {"particle 1, step 0", "out of memory"}));
}

// It forges an empty Done, and goes on running.
TEST(Guest, IsWeighedWhileItSeemsIdle) {
  const std::string gate = fmt::format("{}idle-{}", testing::TempDir(), getpid());
  const std::size_t bytes = wire::encode(worker::Answer(worker::Done{})).size();
  Case test = stepping("", "");
  std::string& source = test.job().physics.source;
  source.erase(source.find("TIDEWRIGHT_PHYSICS"));
  source += fmt::format(R"(
    static void forge(const void*, tw::detail::Bunch&, tw::detail::Cursor& desk, const tw::Field&, double) {{
      std::memset(reinterpret_cast<char*>(&desk) + {}, 0, {});
      const std::uint64_t notice[] = {{0, {}, 0}};
      sendto(3, notice, sizeof notice, 0, nullptr, 0);
      while (access("{}", F_OK) != 0) usleep(10000);
      for (int held = 0; held < 10; ++held) {{
        void* room = mmap(nullptr, 1 << 28, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        madvise(room, 1 << 28, MADV_HUGEPAGE);
        mprotect(std::memset(room, 1, 1 << 28), 1 << 28, PROT_READ);
      }}
      for (;;) pause();
    }}
    extern "C" [[gnu::visibility("default")]] const tw::detail::Entry* tidewright_physics() {{
      static auto entry = tw::detail::entry_of<Mine>();
      entry.step = forge;
      return &entry;
    }})",
                        64 * divide_up(sizeof(Progress), 64), bytes, bytes, gate);
  ASSERT_TRUE(prepare(test.submission));
  test.job().physics.trial.clear();
  test.job().plan.bricks = probe_bricks;
  worker::Pool pool(std::make_shared<job::Job>(test.job()), {});
  LocalBricks bricks(pool.stage().bricks, 16 * MiB);
  ASSERT_TRUE(pool.use([&](worker::Worker& worker, const Precautions&) {
    return worker.carry_out(worker::ProbeStep{}, &bricks).map([](const worker::Done&) {});
  }));
  pool.look_at_idle();
  ASSERT_EQ(workers_of(getpid()).size(), 1U);
  std::ofstream(gate).close();
  for (int looks = 0; looks < 3000 && !workers_of(getpid()).empty(); ++looks) {
    std::this_thread::sleep_for(100ms);
    pool.look_at_idle();
  }
  EXPECT_TRUE(workers_of(getpid()).empty());
  std::filesystem::remove(gate);
}

TEST(Guest, ALackOfDescriptorsPasses) {
  Case test = stepping("", "");
  ASSERT_TRUE(prepare(test.submission));
  const auto job = std::make_shared<job::Job>(test.job());
  const auto nothing = [](worker::Worker&, const Precautions&) { return worker::Served<>(); };
  ASSERT_TRUE(
      worker::Pool(job, {}).use(nothing));  // a sanitizer needs a pipe for each type that it first meets
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit none{0, usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &none);
  worker::Pool pool(job, {});
  const Result<> without = pool.use(nothing);
  setrlimit(RLIMIT_NOFILE, &usual);
  EXPECT_TRUE(!without && without.error().kind == Error::Kind::unavailable);
  EXPECT_TRUE(pool.use(nothing));
}

TEST(Guest, IsConfined) {
  const std::pair<const char*, const char*> attempts[] = {
      {"std::fopen(\"/etc/passwd\", \"r\")", "open a file"},
      {"open(\"/proc/self/mem\", O_RDWR)", "open a file"},
      {"socket(AF_INET, SOCK_STREAM, 0)", "network"},
      {"fork()", "start a process"},
      {"std::thread([] {}).join()", "thread"},
      {"std::system(\"true\")", "start a process"},
      {"execl(\"/bin/true\", \"true\", nullptr)", "start a process"},
      {"kill(getppid(), SIGKILL)", "signal"},
      {"raise(SIGKILL)", "signal"},
      {"unlink(\"/nonesuch\")", "system call"},
      {"asm volatile(\"int $0x80\" : : \"a\"(2))", "step()"},
      {"mmap(nullptr, 1ul << 33, PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0)", "system call"},
      {"for (;;) *(volatile char*)new char[1 << 24] = 1", "out of memory"},
      {"close(3)", "system call"}};
  std::string cases;
  for (int i = 0; const auto& [attempt, words] : attempts)
    cases += fmt::format("case {}: {}; break;\n", i++, attempt);
  Case test = stepping("int which; Mine(const tw::Parameters& p) : which(p.number(\"which\")) {}",
                       "if (p.id == 17 && p.time == 0) switch (which) {" + cases + "}");
  for (double i = 0; const auto& [attempt, words] : attempts) {
    test.job().physics.parameters["which"] = i++;
    EXPECT_TRUE(mentions(error_of(test), {"particle 17, step 0", words})) << attempt;
  }
}

TEST(Guest, SoAreItsGlobals) {
  for (const auto& [global, words] :
       {std::pair{"static inline bool read = std::fopen(\"/etc/passwd\", \"r\")", "open a file"},
        {"static inline int x = (throw std::runtime_error(\"no rates\"), 1)", "no rates"},
        {"static inline int x = [] { for (;;) {} return 1; }()", "endless loop"}}) {
    Case test = stepping(global, "");
    test.job().physics.step_seconds_max = 0.3;
    EXPECT_TRUE(mentions(error_of(test), {"globals", words}));
  }
}

TEST(Guest, AWorkerThatIsKilledOrPausedCostsTimeOnly) {
  Case test = stepping("", "if (p.id == 0 && p.time < 0.05) usleep(20'000)");
  const Outcome expected = trace(test);
  test.job().physics.step_seconds_max = 0.2;  // far less than a pause lasts
  for (const int signal : {SIGKILL, SIGTERM, SIGSEGV, SIGABRT, SIGSTOP}) {
    int visits = 0;
    test.before_each_visit = [&](const Program&) {
      if (++visits == 30) signal_workers(signal);
    };
    EXPECT_TRUE(trace(test) == expected) << "between visits, by " << signal;
  }
  std::optional<std::jthread> killer;
  test.before_each_visit = [&](const Program&) {
    if (killer) return;
    killer.emplace([] {
      for (int i = 0; i < 5; ++i) std::this_thread::sleep_for(30ms), signal_workers(SIGKILL);
    });
  };
  EXPECT_TRUE(trace(test) == expected);
  EXPECT_TRUE(workers_of(getpid()).empty());
}

TEST(Guest, IsInterrupted) {
  Case test = stepping("", "while (p.id == 17) {}");
  test.job().physics.step_seconds_max = 3600;
  std::optional<std::jthread> canceller;
  test.before_each_visit = [&](const Program& program) {
    if (!canceller)
      canceller.emplace([&program] { std::this_thread::sleep_for(300ms), program.interrupt(); });
  };
  EXPECT_EQ(try_trace(test).error().kind, Error::Kind::unavailable);
}

TEST(Guest, WhatItPrintsIsBounded) {
  Case test = stepping("", "std::printf(\"at \"); std::cout << p.time << std::endl");
  std::string printed;
  test.before_each_visit = [&](const Program& program) { printed = program.printed(); };
  trace(test);
  EXPECT_TRUE(printed.starts_with("at 0\n") && printed.size() < 5000) << printed;
}

}  // namespace
}  // namespace tidewright::physics::test
