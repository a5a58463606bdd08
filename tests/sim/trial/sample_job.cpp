#include "sim/trial/sample_job.hpp"

#include <fmt/format.h>

#include "base/stored.hpp"
#include "job/grids.hpp"
#include "job/job_file.hpp"
#include "physics/prepare.hpp"
#include "physics/reference.hpp"
#include "sim/trial/sea_files.hpp"
#include "unit/supply/wind_files.hpp"

namespace tidewright::sim {
namespace {

// It has state, chance, late release, early stops and leaps. Ballast makes a few particles fill queues.
constexpr std::string_view wanderer = R"(
#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Wanderer {
  struct State { double age; unsigned char ballast[BALLAST]; };
  double doomed_step;
  explicit Wanderer(const tw::Parameters& p) : doomed_step(p.number("doomed_step", -1)) {}
  void seed(tw::Particle<State>& p, tw::Random& random) const {
    if (random.uniform() < 0.03) p.stop();
  }
  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random& random) const {
    if (p.state.age++ == doomed_step) throw 0;
    tw::midpoint(p, field, dt);
    p.position[0] += (random.uniform() < 0.05 ? 0.3 : 0.005) * random.normal();
    p.state.ballast[random.bits() % BALLAST] += 1;
    if (random.uniform() < 0.01) p.stop();
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out.position(p);
    out("age", p.state.age + p.state.ballast[0]);
  }
};
TIDEWRIGHT_PHYSICS(Wanderer)
)";

// Each member has its own span of life within the run. In some, particles are released throughout that span.
constexpr std::string_view mayfly = R"(
#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Mayfly {
  struct State { double age, dies_at; };
  double length, turn;
  explicit Mayfly(const tw::Parameters& p) : length(p.number("length", 1)), turn(p.number("turn", 0)) {}
  void seed(tw::Particle<State>& p, tw::Random& random) const {
    // As parts of the run: the first release, the time over which they are spread, and the longest life.
    constexpr double lives[][3] = {{0, 0, 1}, {0, 0, 0.2}, {0.5, 0, 1}, {0, 0.95, 0.1},
                                   {0.2, 0.7, 1}, {0, 0, 0.5}, {0.9, 0.05, 0.02}};
    const auto [first, spread, life] = lives[(p.member + static_cast<unsigned>(turn)) % 7];
    p.time += length * (first + spread * random.uniform());
    p.state.dies_at = p.time + length * life * (0.7 + 0.4 * random.uniform());
  }
  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random& random) const {
    tw::euler(p, field, dt);
    p.position[0] += 0.005 * random.normal();
    p.state.age += 1;
    if (p.time >= p.state.dies_at) p.stop();
  }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const {
    out.position(p);
    out("age", p.state.age);
  }
};
TIDEWRIGHT_PHYSICS(Mayfly)
)";

template <class T>
T must(Result<T> result) {
  if (!result) throw std::runtime_error("a drawn job was refused: " + result.error().message);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

job::Physics compile(std::string source) {
  job::Submission submission = must(job::parse_job(R"(
      field = {source = "jet", cells = [4, 4, 4], interval = 1}
      time = {start = 0, end = 1, step = 1, record_every = 1}
      particles.count = 1
      physics.name = "rk4")"));
  submission.job.physics = {.source = std::move(source)};
  must(physics::prepare(submission));
  submission.job.physics.trial.clear();  // it holds for this job alone
  return submission.job.physics;
}

job::Physics compile_wanderer(std::size_t ballast_bytes) {
  return compile(fmt::format("#define BALLAST {}\n{}", ballast_bytes, wanderer));
}

const job::Physics& compiled_mayfly() {
  static const job::Physics physics = compile(std::string(mayfly));
  return physics;
}

const job::Physics& light_wanderer() {
  static const job::Physics physics = compile_wanderer(5);
  return physics;
}

const job::Physics& heavy_wanderer() {
  static const job::Physics physics = compile_wanderer(24 * KiB);
  return physics;
}

const supply::WindFiles& wind_files() {
  static const supply::WindFiles files(2, {1, 3, 10, 18});
  return files;
}

// Each is read in its own way: in small pieces, plain, by whole levels, and with several times in a piece.
const std::array<const supply::WindFiles*, 4>& wind_files_of_each_layout() {
  static const supply::WindFiles plain(2, {}), levels(2, {1, 1, 19, 36}), times(2, {3, 3, 10, 18});
  static const std::array all{&wind_files(), &plain, &levels, &times};
  return all;
}

class JobText {
 public:
  JobText(Dice& dice, const std::string& name, bool on_a_mesh) : dice_(dice) {
    set("name", fmt::format("'{}'", name));
    steps_ = dice.between(1, dice.one_of({8, 60, 60, 200}));
    on_a_mesh ? draw_sea() : dice.chance(0.06) ? draw_files() : draw_flow();
    if (dice.chance(0.3)) set("field.top_and_bottom", "'leave'");
    const std::uint64_t count = dice.between(1, dice.one_of({3, 40, 120, 300}) / members_ + 1);
    set("particles.count", count);
    set("particles.seed", dice.below(1000));
    set("physics.name", dice.one_of({"'rk4'", "'midpoint'", "'euler'"}));
    if (dice.chance(0.9)) set("tuning.shard_size", dice.between(count / 12 + 1, count / 2 + 1));
    if (dice.chance(0.9)) set("tuning.leg_steps", dice.between(steps_ / 16 + 1, steps_ / 2 + 1));
    if (steps_ % 3 == 0) set("tuning.teams", 1 + count % 2);
    if (steps_ % 8 < 4) set("tuning.pool_nodes", 1 + count % 4);
  }
  const std::string& text() const { return text_; }

 private:
  void set(std::string_view key, const auto& value) { text_ += fmt::format("{} = {}\n", key, value); }

  std::string sizes(int axes, std::uint64_t least, std::uint64_t most) {
    std::vector<std::uint64_t> values(axes);
    for (std::uint64_t& value : values) value = dice_.between(least, most);
    return fmt::format("[{}]", fmt::join(values, ", "));
  }

  void draw_flow() {
    const std::string_view flow = dice_.one_of({"double-gyre", "jet", "vortices"});
    const int axes = flow == "double-gyre" ? 2 : 3;
    const double step = dice_.one_of({1.0 / 128, 1.0 / 32, 1.0 / 32, 1.0 / 8}), length = steps_ * step;
    const bool backward = dice_.chance(0.15);
    members_ = dice_.one_of({1, 1, 1, 2, 3, 5});
    set("field.source", fmt::format("'{}'", flow));
    set("field.cells", sizes(axes, 4, axes == 2 ? 32 : 10));
    set("field.interval", length / dice_.one_of({0.5, 1.0, 2.7, 6.0}));
    set("field.members", members_);
    set("time.start", backward ? length : 0);
    set("time.end", backward ? 0 : length);
    set("time.step", step);
    set("time.record_every", step * dice_.between(1, dice_.one_of({1, 7, 70})));
    if (dice_.chance(0.25))
      set("particles.region",
          fmt::format("[{}]", fmt::join(std::vector<std::string>(axes, "[0.3, 0.31]"), ", ")));
    if (dice_.chance(0.3)) set("particles.release", fmt::format("[0, {}]", length));
    if (dice_.chance(0.9)) set("tuning.brick", sizes(axes, 2, axes == 2 ? 12 : 6));
  }

  void draw_files() {
    const std::uint64_t seconds = dice_.between(1, 4);
    steps_ = 4 * seconds;
    members_ = 2;
    set("field.source", "'netcdf'");
    set("field.files",
        fmt::format("['{}', '{}']", wind_files().path(0).string(), wind_files().path(1).string()));
    set("field.wind", "['u', 'v', 'w']");
    set("field.fastest", 1e6);  // each value is its own index
    set("time.start", "1970-01-01T00:00:00Z");
    set("time.end", fmt::format("1970-01-01T00:00:0{}Z", seconds));
    set("time.step", 0.25);
    set("time.record_every", 0.25 * dice_.between(1, 5));
    set("tuning.brick", sizes(3, 5, 14));
  }

  void draw_sea() {
    const bool backward = dice_.chance(0.15);
    const std::string files = fmt::format("'{}/sea.nc'", sea_folder().string());
    members_ = dice_.between(1, 2);
    set("field.source", "'netcdf'");
    set("field.files", fmt::format("[{}]", fmt::join(std::vector(members_, files), ", ")));
    set("field.wind", "['u', 'v']");
    set("field.mesh", fmt::format("'{}/mesh.nc'", sea_folder().string()));
    set("field.coordinates", "['glamf', 'gphif']");
    set("field.staggering", dice_.one_of({"'nemo'", "'mitgcm'", "'none'"}));
    set("field.wind_along", "'grid'");
    set("time.start", backward ? "1970-01-02T00:00:00Z" : "1970-01-01T00:00:00Z");
    set("time.runtime", (backward ? -400.0 : 400.0) * steps_);
    set("time.step", 400);
    set("time.record_every", 400 * dice_.between(1, dice_.one_of({1, 7, 70})));
    set("particles.region", "[[-180, 180], [-44, 48]]");
    set("tuning.brick", sizes(2, 3, 12));
  }

  Dice& dice_;
  std::string text_;
  std::uint64_t steps_ = 0, members_ = 1;
};

// A job's text, with grids that miss a part of its domain.
std::string with_grids_drawn(Dice dice, std::string text) {
  const job::Job job = must(job::parse_job(text)).job;
  text += fmt::format("tuning.sum_parts = {}\n", dice.one_of({0, 1, 2, 5}));
  for (std::uint64_t grid = dice.between(1, 2); grid-- > 0;) {
    text += fmt::format(
        "[[grid]]\nname = 'grid{}'\nevery = {}\n", grid,
        std::abs(job.timeline.dt) * dice.between(1 + job.timeline.steps / 12, job.timeline.steps));
    for (int axis = 0; axis < 2; ++axis) {
      const auto [low, high] = job.seeding.region[axis];
      text += fmt::format("{} = [{}, {}, {}]\n", "xy"[axis], low + (high - low) / 16, high,
                          dice.between(1, dice.one_of({4, 200})));
    }
    if (job.field.flow != field::Flow::files && dice.chance(0.5)) text += "weight = 'x'\n";
  }
  return text;
}

// As if they had come from a seed file.
void list_seeds(Dice& dice, job::Submission& submission) {
  job::Job& job = submission.job;
  job.seeding.listed = true;
  job.seeding.release.reset();
  submission.seeds.resize(job.seeding.count);
  for (job::Seed& seed : submission.seeds) {
    for (int axis = 0; axis < 3; ++axis) {
      const auto [low, high] = job.seeding.region[axis];
      seed.position[axis] = low + dice.fraction() * (high - low);
    }
    seed.release = dice.chance(0.5) ? 0 : dice.between(0, job.timeline.steps);
  }
  job.text += "# with listed seeds\n";
}

SampleJob trace_alone(job::Submission submission) {
  must(submission.job.physics.builtin.empty() ? job::complete_grids(submission.job)
                                              : physics::prepare(submission));
  SampleJob sample{std::move(submission)};
  const job::Job& job = sample.submission.job;
  sums::SharedTable table;
  must(must(physics::reference(sample.submission, physics::Pace::plain, &table))(
      {0, job.trajectories()}, [&](auto tracks) -> Result<> {
        sample.tracks.insert(sample.tracks.end(), tracks.begin(), tracks.end());
        return {};
      }));
  sample.sums = table.within({0, ~sums::Cell{0}});
  for (const job::Track& track : sample.tracks) {
    sample.steps += track.steps.back() - track.steps.front();
    for (std::size_t record = 0; record < track.steps.size(); ++record) {
      const ByteView values = ByteView(track.values).subspan(record * job.record_bytes(), job.record_bytes());
      sample.digest.add(track.trajectory, job.timeline.time_at(track.steps[record]), values);
    }
  }
  return sample;
}

// The names, times and inodes of temporary files differ between processes, and so does the room that they
// take in a job. The size of a frame decides when it arrives, so the job's text makes up the difference.
void even_out_size(job::Job& job, std::size_t room_for_files = 2 * KiB) {
  if (job.field.flow != field::Flow::files) return;
  job::Job bare = job;
  bare.field.files = {};
  bare.field.mesh.reset();
  const std::size_t taken = stored::encode(job).size() - stored::encode(bare).size();
  TW_CHECK(taken < room_for_files);
  job.text += std::string(room_for_files - taken - 1, ' ') + '\n';
}

void doom(Dice& dice, SampleJob& sample) {
  const job::Track& track = sample.tracks[dice.below(sample.tracks.size())];
  if (track.steps.back() == track.steps.front()) return;
  const double step = dice.below(track.steps.back() - track.steps.front());
  sample.submission.job.physics.parameters["doomed_step"] = step;
  sample.submission.job.text += fmt::format("# which throws at an age of {} steps\n", step);
  sample.doomed = true;
}

}  // namespace

SampleJob draw_job(Dice dice, const std::string& name, bool with_grids, bool on_a_mesh) {
  const std::string text = JobText(dice, name, on_a_mesh).text();
  job::Submission submission = must(job::parse_job(with_grids ? with_grids_drawn(dice.fork(), text) : text));
  job::Job& job = submission.job;
  if (dice.chance(0.15)) list_seeds(dice, submission);
  const bool wanders = dice.chance(0.15) && job.field.flow != field::Flow::files;
  if (wanders) {
    job.physics = job.timeline.steps <= 30 && dice.chance(0.15) ? heavy_wanderer() : light_wanderer();
    job.text += fmt::format("# with the wandering physics, and {} bytes of state\n", job.physics.state_bytes);
  }
  // These fields are so small that the usual tiles would be one or two.
  for (int axis = 0; axis < 3 && job.field.flow == field::Flow::files && job.seeding.seed % 4 != 0; ++axis)
    job.plan.grid.tile[axis] = std::max(job.plan.bricks.cells[axis], 1)
                               << (job.seeding.seed >> (2 + axis) & 1);
  SampleJob sample = trace_alone(std::move(submission));
  if (wanders && dice.chance(0.15)) doom(dice, sample);
  even_out_size(sample.submission.job);
  return sample;
}

SampleJob draw_unequal_job(Dice dice, bool with_grids) {
  const std::uint64_t steps = dice.between(40, 160), members = dice.between(1, 6);
  const std::uint64_t count = dice.between(4, 240 / members), brick = dice.between(2, 5);
  const double step = 1.0 / 32, length = steps * step;
  std::string text =
      fmt::format("field = {{source = '{}', cells = [8, 8, 8], interval = {}, members = {}}}\n",
                  dice.one_of({"jet", "vortices"}), length / dice.one_of({1, 3, 8}), members);
  text += fmt::format("time = {{start = 0, end = {}, step = {}, record_every = {}}}\n", length, step,
                      step * dice.one_of({1, 3, 7, 50}));
  text += fmt::format("particles.count = {}\nphysics.name = 'euler'\n", count);
  text += fmt::format("tuning.brick = [{0}, {0}, 8]\n", brick);
  text += fmt::format("tuning.shard_size = {}\n", dice.between(count / 6 + 1, count));
  text += fmt::format("tuning.leg_steps = {}\n", dice.between(steps / 30 + 1, steps / 4));
  text += fmt::format("tuning.teams = {}\n", dice.one_of<std::uint64_t>({1, 2, members, members}));
  if (steps % 3 == 0) text += fmt::format("tuning.pool_nodes = {}\n", 1 + count % 4);
  // A worker for each node is slow to simulate, so most have only a release that goes on.
  const bool has_lives = dice.chance(0.4);
  if (!has_lives) text += fmt::format("particles.release = [0, {}]\n", length * dice.one_of({0.1, 0.6, 1.0}));
  if (with_grids) text = with_grids_drawn(dice.fork(), text);

  job::Submission submission = must(job::parse_job(text));
  if (has_lives) {
    const double turn = dice.below(7);
    submission.job.physics = compiled_mayfly();
    submission.job.physics.parameters["length"] = length;
    submission.job.physics.parameters["turn"] = turn;
    submission.job.text += fmt::format("# with members of unequal lives, from the one of turn {}\n", turn);
  }
  return trace_alone(std::move(submission));
}

SampleJob draw_job_with_owners(Dice dice, const std::string& name) {
  const std::uint64_t seconds = dice.between(4, 15), steps = 8 * seconds, members = dice.between(1, 2);
  const std::uint64_t count = dice.between(40, 600 / members), side = dice.one_of({4, 4, 8});
  const bool backward = dice.chance(0.2);
  const supply::WindFiles& winds =
      *wind_files_of_each_layout()[dice.below(wind_files_of_each_layout().size())];
  std::vector<std::string> files;
  for (std::uint32_t member = 0; member < members; ++member)
    files.push_back(fmt::format("'{}'", winds.path(member).string()));
  std::string text = fmt::format("name = '{}'\n", name);
  text += fmt::format("field = {{files = [{}], wind = ['u', 'v', 'w'], fastest = 1e6}}\n",
                      fmt::join(files, ", "));
  text += fmt::format("time.start = 1970-01-01T00:00:{:02}Z\ntime.runtime = {}{}\n", backward ? seconds : 0,
                      backward ? "-" : "", seconds);
  text += fmt::format("time.step = 0.125\ntime.record_every = {}\n", dice.one_of({0.125, 1.0, 4.0}));
  text += fmt::format("particles.count = {}\nphysics.name = 'euler'\n", count);
  if (dice.chance(0.5)) text += "particles.region = [[100, 140], [10, 40], [300, 400]]\n";
  text += fmt::format("tuning.brick = [{0}, {0}, 2]\n", side);
  text += fmt::format("tuning.shard_size = {}\n", dice.between(count / 30 + 1, count / 4));
  text += fmt::format("tuning.leg_steps = {}\n", dice.between(steps / 30 + 1, steps / 3));
  if (dice.chance(0.5)) text += fmt::format("tuning.pool_nodes = {}\n", dice.between(2, 8));
  if (dice.chance(0.3)) text = with_grids_drawn(dice.fork(), text);

  job::Submission submission = must(job::parse_job(text));
  if (dice.chance(0.25)) list_seeds(dice, submission);
  for (int axis = 0; axis < 3; ++axis)
    submission.job.plan.grid.tile[axis] = submission.job.plan.bricks.cells[axis] << dice.below(2);
  SampleJob sample = trace_alone(std::move(submission));
  even_out_size(sample.submission.job, 6 * KiB);
  return sample;
}

SampleJob draw_bulky_job(Dice dice, const std::string& name, Bulk bulk) {
  const double step = 1.0 / 32, length = bulk.steps * step;
  const std::uint64_t members = dice.one_of({1, 1, 1, 2, 5}), leg_steps = bulk.steps / bulk.legs + 1;
  std::string text = fmt::format("name = '{}'\n", name);
  text += fmt::format("field = {{source = '{}', cells = [8, 8, 8], interval = {}, members = {}}}\n",
                      dice.one_of({"jet", "vortices"}), step * dice.between(1, 2), members);
  text += fmt::format("time = {{start = 0, end = {}, step = {}, record_every = {}}}\n", length, step,
                      step * dice.one_of({bulk.steps, leg_steps, leg_steps / 5 + 1}));
  text += fmt::format("particles.count = {}\nphysics.name = 'euler'\n", bulk.particles / members + 1);
  if (dice.chance(0.3)) text += fmt::format("particles.release = [0, {}]\n", length);
  text += fmt::format("tuning.brick = [4, 4, {}]\n", dice.one_of({4, 8}));
  text += fmt::format("tuning.shard_size = {}\ntuning.leg_steps = {}\n", bulk.shard_size, leg_steps);
  text += fmt::format("tuning.teams = {}\n", dice.one_of<std::uint64_t>({1, members}));
  if (dice.chance(0.5)) text = with_grids_drawn(dice.fork(), text);

  job::Submission submission = must(job::parse_job(text));
  if (dice.chance(0.15)) list_seeds(dice, submission);
  return trace_alone(std::move(submission));
}

SampleJob sample_job(std::string_view text) { return trace_alone(must(job::parse_job(text))); }

SampleJob listed_sample_job(Dice dice, std::string_view text) {
  job::Submission submission = must(job::parse_job(text));
  list_seeds(dice, submission);
  return trace_alone(std::move(submission));
}

SampleJob heavy_sample_job(std::string_view text) {
  job::Submission submission = must(job::parse_job(text));
  submission.job.physics = heavy_wanderer();
  return trace_alone(std::move(submission));
}

void prepare_job_inputs(bool unequal) {
  if (unequal) compiled_mayfly();
  light_wanderer();
  heavy_wanderer();
  wind_files_of_each_layout();
  sea_folder();
}

}  // namespace tidewright::sim
