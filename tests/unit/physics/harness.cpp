#include "unit/physics/harness.hpp"

#include <fmt/format.h>

#include "dataset/formula/flows.hpp"
#include "field/altitudes.hpp"
#include "job/job_file.hpp"
#include "job/windows.hpp"
#include "physics/prepare.hpp"
#include "unit/field/grid_points.hpp"

namespace tidewright::physics::test {
namespace {

class Provider final : public field::BrickProvider {
 public:
  Provider(const field::Bricks& bricks, Formula formula, field::InstructionSet set)
      : bricks_(bricks), formula_(std::move(formula)), set_(set) {}

  Result<field::BrickValues> get(field::BrickKey key) override {
    reads_of_others += key.brick != visited ? 1 : 0;
    bricks_read += key.brick < bricks_.count() ? 1 : 0;
    auto& values = made_[key];
    if (!values) {
      values = std::make_shared<float[]>(bricks_.floats_max());
      formula_ ? fill(key, values.get()) : dataset::generate_brick(bricks_, key, values.get());
    }
    return field::BrickValues(values, values.get());
  }

  field::BrickIndex visited = 0;
  std::uint64_t reads_of_others = 0, bricks_read = 0;  // sheets are no bricks

 private:
  void fill(field::BrickKey key, float* values) const {
    const field::Description& field = bricks_.field();
    const auto [cut, brick] = bricks_.find(key.brick);
    const field::Box box = cut.box(brick);
    for (std::size_t point = 0; point < box.points(); ++point) {
      const Vec position = field::test::position_of(field, box, point);
      const auto given = formula_(position, field.times[key.snapshot]);
      for (std::size_t v = 0; v < field.variables.size(); ++v) {
        if (!cut.holds(v)) continue;
        const std::size_t start = cut.start_of(v, box), size = cut.start_of(v + 1, box) - start;
        const std::size_t at =
            v < field.wind_components ? point * field.wind_components + v : start + point % size;
        values[at] = static_cast<float>(given[v]);
      }
    }
    if (key.brick < bricks_.count()) field::add_altitudes(bricks_, key.brick, values, set_);
  }

  const field::Bricks& bricks_;
  Formula formula_;
  const field::InstructionSet set_;
  std::map<field::BrickKey, std::shared_ptr<float[]>> made_;
};

struct Collector final : Outlet {
  Collector(const job::Job& traced, const field::Bricks& cut) : job(traced), bricks(cut) {
    outcome.tracks.resize(job.trajectories());
    outcome.last_forms.resize(job.trajectories());
  }

  void record(std::span<const RecordKey> keys, ByteView values) override {
    ASSERT_EQ(values.size(), keys.size() * job.record_bytes());
    for (const RecordKey& key : keys) {
      job::Track& track = outcome.tracks[key.trajectory];
      EXPECT_TRUE(track.steps.empty() || track.steps.back() < key.step);
      track.trajectory = key.trajectory;
      track.steps.push_back(key.step);
      append(track.values, values.first(job.record_bytes()));
      values = values.subspan(job.record_bytes());
    }
  }
  void depart(std::uint32_t window, field::BrickIndex brick, ByteView particles) override {
    for (std::size_t at = 0; at < particles.size(); at += job.particle_bytes())
      depart_one(window, brick, particles.subspan(at, job.particle_bytes()));
  }
  void arrive(ByteView particles) override {
    for (std::size_t at = 0; at < particles.size(); at += job.particle_bytes())
      arrive_one(particles.subspan(at, job.particle_bytes()));
  }

  void depart_one(std::uint32_t window, field::BrickIndex brick, ByteView particle) {
    const auto header = load<job::ParticleHeader>(particle.data());
    EXPECT_EQ(window, windows.containing(header.step));
    const bool put_off_while_lingering = visit.may_linger && window == visit.window && brick == visit.brick &&
                                         time_limit != std::chrono::nanoseconds::max();
    if (!put_off_while_lingering) {
      EXPECT_EQ(brick, bricks.containing(header.position));
    }
    outcome.hops_within_windows += window == visit.window && !visit.particles.empty() ? 1 : 0;
    append(waiting[{header.trajectory / job.seeding.count, window, brick}], particle);
  }
  void arrive_one(ByteView particle) {
    const auto header = load<job::ParticleHeader>(particle.data());
    if (header.ending == job::Ending::not_yet) {
      EXPECT_EQ(header.step % job.plan.leg_steps, 0u);
      return release(particle);
    }
    job::Track& track = outcome.tracks[header.trajectory];
    EXPECT_EQ(std::exchange(track.ending, header.ending), job::Ending::not_yet);
    EXPECT_EQ(track.steps.back(), header.step);
    append(outcome.last_forms[header.trajectory], particle);
  }
  void release(ByteView particle) {
    const auto header = load<job::ParticleHeader>(particle.data());
    depart(windows.containing(header.step), bricks.containing(header.position), particle);
  }

  const job::Job& job;
  const field::Bricks& bricks;
  const job::Windows windows{job};
  std::map<std::tuple<std::uint32_t, std::uint32_t, field::BrickIndex>, Bytes> waiting;
  Visit visit;  // the one being made
  std::chrono::nanoseconds time_limit{};
  Outcome outcome;
};

// There are no files to read, so the probe is shown a synthetic flow on the same grid.
Result<> prepare_without_files(job::Submission& submission) {
  field::Description& field = submission.job.field;
  const field::Flow flow = field.flow;
  if (flow == field::Flow::files)
    field.flow = field.wind_components == 2 ? field::Flow::double_gyre : field::Flow::jet;
  const Result<> prepared = prepare(submission);
  field.flow = flow;
  return prepared;
}

}  // namespace

void Case::start_at(const std::vector<Vec>& positions) {
  job().seeding = {.count = positions.size(), .listed = true};
  submission.seeds.clear();
  for (const Vec& position : positions) submission.seeds.push_back({position});
}

void Case::use_physics(const std::string& body) {
  job().physics.builtin.clear();
  job().physics.path = "mine.cpp";
  job().physics.source = fmt::format(R"(#include <tidewright/physics.hpp>
#include <cassert>
#include <cstdlib>
#include <stdexcept>
#include <unistd.h>
namespace tw = tidewright;
struct Mine {{ {} }};
TIDEWRIGHT_PHYSICS(Mine))",
                                     body);
}

Case synthetic(const std::string& flow, std::vector<std::string> settings) {
  const std::string text = fmt::format(R"(
    field = {{ source = "{}", cells = {}, interval = 0.25, members = 3 }}
    time = {{ start = 0.0, end = 1.2, step = 0.01, record_every = 0.1 }}
    particles = {{ count = 200, seed = 5 }}
    physics = {{ name = "rk4" }}
    tuning = {{ brick = [8, 8, 8], halo = [1, 1, 1], leg_steps = 35 }})",
                                       flow, flow == "double-gyre" ? "[40, 20]" : "[24, 20, 18]");
  return {job::parse_job(text, "job.toml", settings).value()};
}

Case gridded(std::array<field::Axis, 3> axes, std::vector<double> times, job::Timeline timeline,
             Formula formula) {
  Case test{.formula = std::move(formula)};
  test.job() = {.engine = TIDEWRIGHT_VERSION,
                .field = {.axes = axes, .times = times, .variables = {{"u"}, {"v"}, {"w"}, {"t"}}},
                .timeline = timeline,
                .seeding = {.count = 100},
                .physics = {.builtin = "rk4"},
                .plan = {.bricks = {{8, 8, 8}, {1, 1, 1}}, .leg_steps = 7}};
  for (int a = 0; a < 3; ++a) test.job().seeding.region[a] = {axes[a].points.front(), axes[a].points.back()};
  return test;
}

field::Axis even_axis(double first, double spacing, int points, double period) {
  field::Axis axis{.period = period};
  for (int i = 0; i < points; ++i) axis.points.push_back(first + i * spacing);
  return axis;
}

std::vector<double> Outcome::row(std::size_t trajectory, std::size_t record) const {
  const job::Track& track = tracks.at(trajectory);
  const std::size_t bytes = track.values.size() / track.steps.size();
  std::vector<double> values(bytes / sizeof(double));
  std::memcpy(values.data(), &track.values.at(record * bytes), values.size() * sizeof(double));
  return values;
}

Result<Outcome> try_trace(Case test) {
  TW_TRY(prepare_without_files(test.submission));
  const auto job = std::make_shared<const job::Job>(test.job());
  const auto program = Program::load(job, {test.set, test.pace});
  TW_TRY(program);
  const auto stepper = (*program)->stepper();
  const field::Bricks bricks(job->field, job->plan.bricks);
  Provider provider(bricks, test.formula, test.set);
  Collector collector(*job, bricks);

  const std::size_t bytes = job->particle_bytes();
  Bytes seeded;
  TW_TRY(stepper->seed({0, job->trajectories()}, test.submission.seeds, provider, seeded));
  collector.outcome.bricks_read_to_seed = provider.bricks_read;
  for (std::size_t at = 0; at < seeded.size(); at += bytes)
    collector.release(ByteView(seeded).subspan(at, bytes));
  while (!collector.waiting.empty()) {
    const auto taken = collector.waiting.extract(collector.waiting.begin());
    const auto [member, window, brick] = taken.key();
    for (ByteView rest = taken.mapped(); !rest.empty();) {
      const ByteView some = rest.first(std::min(rest.size(), test.visit_size_max * bytes));
      rest = rest.subspan(some.size());
      collector.visit = {window, brick, some, test.may_linger};
      collector.time_limit = test.time_limit;
      provider.visited = brick;
      if (test.before_each_visit) test.before_each_visit(**program);
      const auto visited =
          stepper->advance({member, {&collector.visit, 1}, test.time_limit}, provider, collector);
      TW_TRY(visited);
      collector.outcome.steps += visited->front().steps;
    }
  }
  collector.outcome.reads_of_other_bricks = provider.reads_of_others;
  return std::move(collector.outcome);
}

Outcome trace(const Case& test) {
  Result<Outcome> outcome = try_trace(test);
  if (!outcome) throw std::runtime_error(outcome.error().message);
  return std::move(*outcome);
}

std::string error_of(const Case& test) {
  const Result<Outcome> outcome = try_trace(test);
  return outcome ? "no error" : outcome.error().message;
}

void expect_same_bits_however_traced(const Case& test) {
  Case plain = test;
  plain.pace = Pace::plain;
  const Outcome expected = trace(plain);
  for (const job::Track& track : expected.tracks) ASSERT_NE(track.ending, job::Ending::not_yet);

  const field::BrickShape shapes[] = {{{1000, 1000, 1000}, {0, 0, 0}},
                                      {{1000, 1000, 1000}, {2, 2, 2}},
                                      {{5, 3, 2}, {0, 0, 0}},
                                      {{16, 7, 4}, {3, 1, 2}}};
  plain = test;
  plain.set = field::InstructionSet::plain;
  EXPECT_TRUE(trace(plain) == expected) << "in batches, with no kernels";
  for (const field::InstructionSet set : {field::InstructionSet::avx2, field::InstructionSet::avx512}) {
    Case other = test;
    other.set = std::min(set, field::best_instruction_set());
    for (int i = 0; i < 4; ++i) {
      other.job().plan.bricks = shapes[i];
      other.job().plan.leg_steps = std::array{1000, 13, 1, 50}[i];
      other.visit_size_max = std::array{1000, 21, 1000, 1}[i];
      other.time_limit = i == 1 ? std::chrono::nanoseconds(0) : std::chrono::nanoseconds::max();
      other.may_linger = false;
      EXPECT_TRUE(trace(other) == expected)
          << "with instruction set " << static_cast<int>(set) << " and plan " << i;
      if (set != field::InstructionSet::avx2) continue;
      other.may_linger = true;
      EXPECT_TRUE(trace(other) == expected) << "lingering, with plan " << i;
    }
  }
}

}  // namespace tidewright::physics::test
