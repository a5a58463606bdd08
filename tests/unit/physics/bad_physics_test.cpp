// Whatever a physics does, there is an error that names the particle, and this process carries on.
#include <thread>

#include "physics/prepare.hpp"
#include "unit/physics/harness.hpp"

namespace tidewright::physics::test {
namespace {

constexpr auto misdeeds = R"(
  struct State { double x; };
  std::string_view where, what;
  double kept = 0;  // or a division whose result nobody uses would be left out
  explicit Mine(const tw::Parameters& p) : where(p.text("where")), what(p.text("what")) {
    if (where == "constructor") misbehave(kept);
  }
  static int descend(int depth) {
    volatile char frame[20000];
    frame[0] = depth;
    return descend(depth + 1) + frame[0];
  }
  void misbehave(double& x) const {
    static int calls = 0;
    volatile int zero = 0;
    if (what == "throw") throw std::runtime_error("too hot");
    if (what == "segfault") *reinterpret_cast<volatile int*>(long(zero)) = 1;
    if (what == "overflow") x = descend(0);
    if (what == "divide") x = 7 / zero;
    if (what == "abort") std::abort();
    if (what == "exit") std::exit(0);
    if (what == "assert") assert(zero > 1);
    if (what == "spin") for (;;) {}
    if (what == "allocate") for (void* volatile memory;; std::free(memory)) memory = std::malloc(100000);
    if (what == "sleep") for (;;) sleep(1);
    if (what == "process") x += 1e-9 * getpid();
    if (what == "nan") x = NAN;
    if (what == "vary") x += 1e-9 * ++calls;
  }
  bool is_due(std::string_view here, std::uint64_t id, double time) const {
    if (where != here || what == "process") return where == here;
    return what == "vary" ? id > 0 : id == 17 && (here == "seed" || std::abs(time - 0.3) < 1e-9);
  }
  void seed(tw::Particle<State>& p, tw::Random&) const {
    if (is_due("seed", p.id, p.time)) misbehave(p.position[0]);
  }
  void record(const tw::Particle<State>& p, const tw::Field& field, tw::Recorder& out) const {
    double x = p.position[0];
    const bool due = is_due("record", p.id, p.time);
    if (due) misbehave(x);
    out(due && what == "rename" ? "y" : "x", x);
    if (!(due && what == "omit")) out("u", field.scalar(due && what == "unknown" ? "salt" : "u", p.position, p.time));
    if (due && what == "add") out("more", 1);
  })";

constexpr auto one_at_a_time = R"(
  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random&) const {
    tw::rk4(p, field, dt);
    if (is_due("step", p.id, p.time)) misbehave(p.position[1]);
  })";

constexpr auto in_batches = R"(
  void step(tw::Batch<State>& batch, const tw::Field& field, double dt) const {
    for (int i = 0; i < batch.size; ++i) {
      if (is_due("step", batch.id[i], batch.time[i])) misbehave(batch.position[1][i]);
      if (what == "lean") batch.state[i].x = batch.size;
    }
    tw::rk4(batch, field, dt);
  })";

Case misbehaving(const char* step, std::string where, std::string what) {
  Case test = synthetic("jet", {"field.members=1", "tuning.brick=[99,99,99]"});
  test.use_physics(std::string(misdeeds) + step);
  test.job().physics.parameters = {{"where", where}, {"what", what}};
  if (what == "spin" || what == "allocate" || what == "sleep") test.job().physics.step_seconds_max = 0.3;
  return test;
}

const std::pair<const char*, const char*> crashes[] = {
    {"throw", "too hot"},     {"segfault", "segmentation"}, {"overflow", "stack overflow"},
    {"divide", "by zero"},    {"abort", "aborted"},         {"exit", "exit()"},
    {"assert", "zero > 1"},   {"spin", "endless loop"},     {"allocate", "endless loop"},
    {"sleep", "endless loop"}};

TEST(BadPhysics, InAStep) {
  for (const char* form : {one_at_a_time, in_batches}) {
    for (const auto& [what, words] : crashes) {
      EXPECT_TRUE(
          mentions(error_of(misbehaving(form, "step", what)), {"particle 17, step 30", "step()", words}));
    }
    EXPECT_TRUE(mentions(error_of(misbehaving(form, "step", "nan")), {"particle 17, step 30", "NaN"}));
    EXPECT_TRUE(mentions(error_of(misbehaving(form, "step", "vary")), {"step()", "not deterministic"}));
    EXPECT_TRUE(mentions(error_of(misbehaving(form, "step", "process")), {"differ between processes"}));
    EXPECT_EQ(error_of(misbehaving(form, "nowhere", "throw")), "no error");
  }
  EXPECT_TRUE(mentions(error_of(misbehaving(in_batches, "step", "lean")), {"must not depend on each other"}));
}

TEST(BadPhysics, ElsewhereAndOnAnotherThread) {
  std::jthread([] {
    const auto error = [](const char* where, const char* what) {
      return error_of(misbehaving(one_at_a_time, where, what));
    };
    for (const auto& [what, words] : crashes) {
      EXPECT_TRUE(mentions(error("constructor", what), {"mine.cpp", "constructor", words}));
      EXPECT_TRUE(mentions(error("seed", what), {"particle 17", "seed()", words}));
      EXPECT_TRUE(mentions(error("record", what), {"particle 17, step 30", "record()", words}));
    }
    EXPECT_TRUE(mentions(error("seed", "nan"), {"particle 17", "NaN"}));
    EXPECT_TRUE(mentions(error("seed", "vary"), {"seed()", "not deterministic"}));
    EXPECT_TRUE(mentions(error("record", "vary"), {"record()", "not deterministic"}));
    EXPECT_TRUE(mentions(error("record", "unknown"), {"particle 17", "salt", "field.scalars"}));
    for (const char* what : {"rename", "omit", "add"}) {
      EXPECT_TRUE(mentions(error("record", what), {"particle 17, step 30", "same columns"}));
    }
  });
}

TEST(BadPhysics, AProvidersErrorIsPassedOnAndTheStepperCarriesOn) {
  struct Fickle final : field::BrickProvider, Outlet {
    Result<field::BrickValues> get(field::BrickKey) override {
      if (--good < 0) return unavailable("the disk is away");
      return field::BrickValues(zeros, zeros.get());
    }
    void record(std::span<const RecordKey>, ByteView) override {}
    void depart(std::uint32_t, field::BrickIndex, ByteView) override {}
    void arrive(ByteView) override {}
    int good = 2;  // the visit's own
    std::shared_ptr<float[]> zeros = std::make_shared<float[]>(10'000);
  } fickle;
  Case test = misbehaving(in_batches, "nowhere", "nothing");
  test.job().plan.bricks.cells = {4, 4, 4};
  ASSERT_TRUE(prepare(test.submission));
  const auto program = Program::load(std::make_shared<job::Job>(test.job())).value();
  const auto stepper = program->stepper();
  Bytes particles;
  ASSERT_TRUE(stepper->seed({0, 100}, {}, fickle, particles));
  const Visit visit{.particles = particles};
  const Error error = stepper->advance({0, {&visit, 1}}, fickle, fickle).error();
  EXPECT_EQ(error.kind, Error::Kind::unavailable);
  EXPECT_EQ(error.message, "the disk is away");
  fickle.good = 1e6;
  EXPECT_TRUE(stepper->advance({0, {&visit, 1}}, fickle, fickle));
  EXPECT_EQ(fickle.zeros.use_count(), 1);
}

std::string refusal_of(const std::string& body, const std::string& after = "") {
  Case test = synthetic("jet");
  test.use_physics(body);
  test.job().physics.source += after;
  const Result<> prepared = prepare(test.submission);
  if (prepared) return "accepted";
  EXPECT_EQ(prepared.error().kind, Error::Kind::bad_input);
  EXPECT_LT(prepared.error().message.size(), 500u) << prepared.error().message;
  return prepared.error().message;
}

TEST(Submission, RefusesMistakesInFewWords) {
  const std::string step = "void step(tw::Particle<>& p, const tw::Field&, double, tw::Random&) const {}";
  EXPECT_TRUE(
      mentions(refusal_of(step + "int x = nonesuch;"), {"physics.source", "mine.cpp:7:", "nonesuch"}));
  EXPECT_TRUE(
      mentions(refusal_of("void step(tw::Particle<>&, double) const {}"), {"mine.cpp", "step must be"}));
  EXPECT_TRUE(
      mentions(refusal_of("void step(tw::Particle<>, const tw::Field&, double, tw::Random&) const {}"),
               {"step must be"}));
  EXPECT_TRUE(mentions(refusal_of(step + "void seed(tw::Particle<>&, tw::Random&) {}"), {"seed must be"}));
  EXPECT_TRUE(mentions(refusal_of(step + "void record(tw::Recorder&) const {}"), {"record must be"}));
  EXPECT_TRUE(mentions(refusal_of("struct State { std::string name; }; void step(auto&&...) const {}"),
                       {"trivially copyable"}));
  EXPECT_TRUE(
      mentions(refusal_of(step + "volatile long double x = 1, y = std::sin(x);"), {"sinl", "long double"}));
  EXPECT_TRUE(mentions(refusal_of(step + R"(Mine(const tw::Parameters& p) { p.number("rate"); })"),
                       {"physics.parameters.rate", "missing"}));
  EXPECT_TRUE(mentions(refusal_of(step + "void seed(tw::Particle<>& p, tw::Random&) const { p.time = 9; }"),
                       {"particle 0", "outside the run"}));
  EXPECT_TRUE(
      mentions(refusal_of(step, "int global = (std::abort(), 1);"), {"globals were initialised", "aborted"}));
}

TEST(Submission, RefusesTheSameMistakesInAFinalType) {
  const auto verdict_on = [](const std::string& members, const std::string& lacks) {
    Case test = synthetic("jet");
    test.use_physics(members + "void step(tw::Batch<>&, const tw::Field&, double) const {}");
    std::string& source = test.job().physics.source;
    source.insert(source.find("Mine {") + 4, " final");
    source.insert(source.rfind("Mine)") + 4, ", " + lacks);
    const Result<> prepared = prepare(test.submission);
    return prepared ? "accepted" : prepared.error().message;
  };
  for (const char* seed :
       {"void seed(tw::Particle<>&, tw::Random&) {}", "void seed(auto& p) const { p.time = 0; }",
        "void seed(tw::Random&, tw::Particle<>&) const {}",
        "void seed(tw::Particle<int>&, tw::Random&) const {}", "void seed(double*, tw::Random&) const {}",
        "private: void seed(tw::Particle<>&, tw::Random&) const {} public:",
        "protected: void seed(auto&, const tw::Field&, tw::Random&) const {} public:",
        "void seed(tw::Particle<>&, double) const {} void seed(tw::Batch<>&, double) const {}"})
    EXPECT_TRUE(mentions(verdict_on(seed, "tw::NoRecord"), {"seed must be"})) << seed;
  for (const char* record :
       {"void record(const tw::Particle<>&, tw::Recorder&) const {}",
        "private: void record(const tw::Particle<>&, const tw::Field&, tw::Recorder&) const {} public:"})
    EXPECT_TRUE(mentions(verdict_on(record, "tw::NoSeed"), {"record must be"})) << record;
  for (const char* sound :
       {"", "int seed = 3, record = 4;", "int seed(int id) const { return id; }",
        "private: int seed = 3, final = 4; void record(std::string_view) const {} public:",
        "struct Dice {}; static void seed(Dice&, int) {}"})
    EXPECT_EQ(verdict_on(sound, "tw::NoSeed, tw::NoRecord"), "accepted") << sound;
  EXPECT_EQ(verdict_on("auto seed(auto& p, tw::Random&) const { p.time = 0; }", "tw::NoRecord"), "accepted");
}

TEST(Submission, RefusesColumnsThatNoRecordCouldHave) {
  // It knows where a Packer keeps its RecordWriter, and where that keeps its columns.
  const auto forging = [](const std::string& change) {
    return refusal_of(R"(
      void step(tw::Batch<>&, const tw::Field&, double) const {}
      void record(const tw::Particle<>&, const tw::Field&, tw::Recorder& out) const {
        struct Column { std::string name; char type; };
        Column* volatile& first = reinterpret_cast<Column* volatile* volatile*>(&out)[1][7];
        if (first) *first = {"a", 1};
        out("a", 1.0f);
        Column& column = *first;
        assert(column.name == "a");
        )" + change + "; }");
  };
  EXPECT_EQ(forging(""), "accepted");
  for (const char* change : {"column.type = 7", "column.name = \"../a\"", "column.name = \"time\""})
    EXPECT_TRUE(mentions(forging(change), {"damaged its worker's memory"})) << change;
}

TEST(Submission, AllowsAParameterCalledSeed) {
  EXPECT_EQ(refusal_of("int seed = 3; void step(tw::Batch<>&, const tw::Field&, double) const {}"),
            "accepted");
}

}  // namespace
}  // namespace tidewright::physics::test
