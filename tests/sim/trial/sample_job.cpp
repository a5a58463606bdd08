#include "sim/trial/sample_job.hpp"

#include <fmt/format.h>

#include "job/job_file.hpp"
#include "physics/prepare.hpp"
#include "physics/reference.hpp"

namespace tidewright::sim {
namespace {

std::string sizes(Dice& dice, int axes, std::uint64_t least, std::uint64_t most) {
  std::vector<std::uint64_t> values(axes);
  for (std::uint64_t& value : values) value = dice.between(least, most);
  return fmt::format("[{}]", fmt::join(values, ", "));
}

std::string draw_text(Dice& dice, const std::string& name) {
  const std::string_view flow = dice.one_of({"double-gyre", "jet", "vortices"});
  const int axes = flow == "double-gyre" ? 2 : 3;
  const std::uint64_t members = dice.one_of({1, 1, 1, 2, 3, 5});
  const std::uint64_t count = dice.between(1, dice.one_of({3, 40, 120}) / members + 1);
  const std::uint64_t steps = dice.between(1, dice.one_of({8, 60, 60}));
  const double step = dice.one_of({1.0 / 128, 1.0 / 32, 1.0 / 32, 1.0 / 8});
  const bool backward = dice.chance(0.15);
  const double start = backward ? steps * step : 0, end = backward ? 0 : steps * step;

  std::string text = fmt::format("name = '{}'\n", name);
  const auto set = [&](std::string_view key, const auto& value) {
    text += fmt::format("{} = {}\n", key, value);
  };
  set("field.source", fmt::format("'{}'", flow));
  set("field.cells", sizes(dice, axes, 4, axes == 2 ? 32 : 10));
  set("field.interval", step * steps / dice.one_of({0.5, 1.0, 2.7, 6.0}));
  set("field.members", members);
  if (dice.chance(0.3)) set("field.top_and_bottom", "'leave'");
  set("time.start", start);
  set("time.end", end);
  set("time.step", step);
  set("time.record_every", step * dice.between(1, dice.one_of({1, 7, 70})));
  set("particles.count", count);
  set("particles.seed", dice.below(1000));
  if (dice.chance(0.25))
    set("particles.region",
        axes == 2 ? "[[0.3, 0.31], [0.3, 0.31]]" : "[[0.3, 0.31], [0.3, 0.31], [0.3, 0.31]]");
  if (dice.chance(0.3)) set("particles.release", fmt::format("[0, {}]", steps * step));
  set("physics.name", dice.one_of({"'rk4'", "'midpoint'", "'euler'"}));
  if (dice.chance(0.9)) set("tuning.brick", sizes(dice, axes, 2, axes == 2 ? 12 : 6));
  if (dice.chance(0.9)) set("tuning.shard_size", dice.between(count / 8 + 1, count / 2 + 1));
  if (dice.chance(0.9)) set("tuning.leg_steps", dice.between(steps / 8 + 1, steps / 2 + 1));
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
}

template <class T>
T must(Result<T> result) {
  if (!result) throw std::runtime_error("a drawn job was refused: " + result.error().message);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

void trace_alone(SampleJob& sample) {
  const job::Job& job = sample.submission.job;
  must(must(physics::reference(sample.submission))({0, job.trajectories()}, [&](auto tracks) -> Result<> {
    sample.tracks.insert(sample.tracks.end(), tracks.begin(), tracks.end());
    return {};
  }));
  for (const job::Track& track : sample.tracks) {
    sample.steps += track.steps.back() - track.steps.front();
    for (std::size_t record = 0; record < track.steps.size(); ++record) {
      const ByteView values = ByteView(track.values).subspan(record * job.record_bytes(), job.record_bytes());
      sample.digest.add(track.trajectory, job.timeline.time_at(track.steps[record]), values);
    }
  }
}

}  // namespace

SampleJob draw_job(Dice dice, const std::string& name) {
  SampleJob sample{must(job::parse_job(draw_text(dice, name)))};
  if (dice.chance(0.15)) list_seeds(dice, sample.submission);
  must(physics::prepare(sample.submission));
  trace_alone(sample);
  return sample;
}

}  // namespace tidewright::sim
