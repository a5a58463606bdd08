#include "sim/scale/miniature.hpp"

#include <fmt/format.h>

#include <cmath>

#include "base/arithmetic.hpp"
#include "exchange/frame.hpp"
#include "job/job_file.hpp"
#include "physics/prepare.hpp"
#include "placement/router.hpp"
#include "store/chunk.hpp"
#include "supply/messages.hpp"
#include "traversal/messages.hpp"

namespace tidewright::sim {
namespace {

double load_weight = 1;

Result<job::Submission> planned(const std::string& job_file, const std::vector<std::string>& settings,
                                const job::ClusterShape& cluster, bool in_files) {
  Result<job::Submission> submission = job::read_job_file(job_file, settings);
  TW_TRY(submission);
  TW_TRY(physics::prepare(*submission));
  field::Flow& flow = submission->job.field.flow;
  if (flow == field::Flow::files || submission->job.physics.builtin.empty() ||
      submission->job.seeding.listed) {
    return bad_input("only a job with a synthetic field, a built-in physics and no seed file can be shrunk");
  }
  const field::Flow formula = std::exchange(flow, in_files ? field::Flow::files : flow);
  field::Description& field = submission->job.field;
  if (in_files) {  // plain ones, as dataset::choose_layout() cuts them
    const auto row = static_cast<std::int32_t>(field.axes[0].points.size());
    field.files.layouts = {{.slab = {row, std::max(16384 / row, 1), 4}}};
    field.files.members = {{{field::Stretch{}}}};
  }
  TW_TRY(job::complete_plan(submission->job, cluster));
  field.files = {};
  flow = formula;
  return submission;
}

double brick_floats(const job::Job& job) { return field::Bricks(job.field, job.plan.bricks).floats_max(); }

// What follows a supply message in its frame.
std::size_t wind_bytes(ByteView frame) {
  supply::Message head;
  wire::Reader reader(frame);
  reader(head);
  return reader.left();
}

}  // namespace

double Miniature::particle_weight() const { return 1.0 * full.seeding.count / small.job.seeding.count; }

double Miniature::step_weight() const {
  return particle_weight() * full.timeline.steps / small.job.timeline.steps;
}

// Particles, records and wind grow with their weights. The heads of frames, letters and chunks do not.
std::size_t Miniature::weigh(platform::Channel channel, ByteView frame) const {
  const auto beyond = [](std::size_t size, std::size_t head) { return size - std::min(size, head); };
  std::size_t cargo = 0, wind = 0;
  if (channel == platform::Channel::store) {
    cargo = beyond(frame.size(), sizeof(store::ChunkHeader) + 64);
  } else if (channel == platform::Channel::wind) {
    wind = wind_bytes(frame);
  } else if (channel == platform::Channel::exchange) {
    exchange::for_each_letter(frame, [&](const exchange::Envelope& envelope, ByteView letter) {
      const bool is_results = envelope.topic == exchange::Topic::results;
      cargo += beyond(letter.size(),
                      is_results ? sizeof(traversal::ResultsHead) : sizeof(traversal::ParticlesHead));
    });
  }
  return frame.size() + cargo * (particle_weight() - 1) + wind * (field_byte_weight - 1);
}

Result<Miniature> shrink(const std::string& job_file, std::vector<std::string> settings,
                         const job::ClusterShape& cluster, Shrinkage shrinkage, bool in_files) {
  const auto set = [&](std::string_view key, const auto& value) {
    settings.push_back(fmt::format("{}={}", key, value));
  };
  const auto list = [](const auto& values) { return fmt::format("[{}]", fmt::join(values, ",")); };

  Result<job::Submission> whole = planned(job_file, settings, cluster, in_files);
  TW_TRY(whole);
  const job::Plan plan = whole->job.plan;
  if (shrinkage.legs > 0 && shrinkage.legs < whole->job.legs()) {
    set("time.end", whole->job.timeline.time_at(shrinkage.legs * plan.leg_steps));
    whole = planned(job_file, settings, cluster, in_files);
    TW_TRY(whole);
    whole->job.plan = plan;
  }
  const job::Job& full = whole->job;
  if (full.timeline.record_every % shrinkage.steps != 0) {
    return bad_input(
        fmt::format("--step-weight must divide the {} steps between records", full.timeline.record_every));
  }

  std::vector<std::uint64_t> cells, brick, halo;
  for (int axis = 0; axis < 3 && full.field.axes[axis].cells() > 0; ++axis) {
    const std::uint64_t whole_cells = full.field.axes[axis].cells(),
                        brick_cells = full.plan.bricks.cells[axis];
    brick.push_back(divide_up(brick_cells, axis > 0 && shrinkage.only_along_x ? 1 : shrinkage.cells));
    cells.push_back(divide_up(whole_cells * brick.back(), brick_cells));
    const double reach = full.field.speed_max[axis] * std::abs(full.timeline.dt) * shrinkage.steps;
    halo.push_back(std::max(1.0, std::ceil(reach * brick.back() / brick_cells)));
  }
  const std::uint64_t shard_size = divide_up(full.plan.shard_size, shrinkage.particles);
  set("field.cells", list(cells));
  set("tuning.brick", list(brick));
  set("tuning.halo", list(halo));
  set("time.step", std::abs(full.timeline.dt) * shrinkage.steps);
  set("tuning.leg_steps", divide_up(full.plan.leg_steps, shrinkage.steps));
  set("tuning.shard_size", shard_size);
  set("tuning.teams", full.plan.teams);
  set("particles.count", divide_up(full.seeding.count * shard_size, full.plan.shard_size));

  Result<job::Submission> small = planned(job_file, settings, cluster, in_files);
  TW_TRY(small);
  for (int axis = 0; axis < 3; ++axis)
    small->job.plan.grid.tile[axis] =
        plan.grid.tile[axis] * small->job.plan.bricks.cells[axis] / plan.bricks.cells[axis];
  const double field_byte_weight = brick_floats(full) / brick_floats(small->job);
  return Miniature{full, std::move(*small), field_byte_weight};
}

void Miniature::weigh_loads() const { load_weight = field_byte_weight; }

using exchange::Exchange, placement::Router;

void shipped_make_router(Router*, const job::Job&, const Exchange&, std::mt19937_64&,
                         double) asm("__real_" MAKE_ROUTER);
void make_router(Router*, const job::Job&, const Exchange&, std::mt19937_64&,
                 double) asm("__wrap_" MAKE_ROUTER);

void make_router(Router* router, const job::Job& job, const Exchange& exchange, std::mt19937_64& random,
                 double load_us) {
  shipped_make_router(router, job, exchange, random, load_us * load_weight);
}

}  // namespace tidewright::sim
