#include "sim/scale/miniature.hpp"

#include <fmt/format.h>

#include <cmath>

#include "base/arithmetic.hpp"
#include "job/job_file.hpp"
#include "job/width.hpp"
#include "physics/prepare.hpp"
#include "physics/seed_sample.hpp"
#include "traversal/traversal.hpp"

namespace tidewright::sim {
namespace {

double load_weight = 1;

void thin_out_columns(field::Description& field, std::int32_t cells) {
  field::Axis& x = field.axes[0];
  const double first = x.points.front(), share = 1.0 * cells / x.cells();
  const double length = x.period > 0 ? x.period : x.points.back() - first;
  x.points.resize(cells + (x.period > 0 ? 0 : 1));
  for (std::size_t i = 0; i < x.points.size(); ++i) x.points[i] = first + length * i / cells;
  field.speed_max[0] *= share;
  for (field::Layout& layout : field.files.layouts) layout.slab[0] = std::ceil(layout.slab[0] * share);
}

// Unless `columns` is 0, real files are described as if they had only that many cells along x.
Result<job::Submission> planned(const std::string& job_file, const std::vector<std::string>& settings,
                                const job::ClusterShape& cluster, bool in_files, std::int32_t columns = 0) {
  Result<job::Submission> submission = job::read_job_file(job_file, settings);
  TW_TRY(submission);
  if (columns > 0) thin_out_columns(submission->job.field, columns);
  TW_TRY(physics::prepare(*submission));
  field::Flow& flow = submission->job.field.flow;
  field::Description& field = submission->job.field;
  if (field.mesh || submission->job.seeding.listed ||
      std::ranges::any_of(field.variables, &field::Variable::on_surface))
    return bad_input("a job with a mesh, a seed file or a variable on the surface cannot be shrunk");
  if (flow == field::Flow::files) {
    if (!in_files) return bad_input("a job on files needs --file-mb-s");
    submission->job.seeding.filled_cells = physics::find_filled_cells(*submission);
    TW_TRY(job::plan_on(submission->job, cluster));
    return submission;
  }
  const field::Flow formula = std::exchange(flow, in_files ? field::Flow::files : flow);
  if (in_files) {  // plain ones, as dataset::choose_layout() cuts them
    const auto row = static_cast<std::int32_t>(field.axes[0].points.size());
    field.files.layouts = {{.slab = {row, std::max(16384 / row, 1), 4}}};
    field.files.members = {{{field::Stretch{}}}};
  }
  TW_TRY(job::plan_on(submission->job, cluster));
  field.files = {};
  flow = formula;
  return submission;
}

double brick_floats(const job::Job& job) { return field::Bricks(job.field, job.plan.bricks).floats_max(); }

}  // namespace

double Miniature::particle_weight() const { return 1.0 * full.seeding.count / small.job.seeding.count; }

double Miniature::step_weight() const {
  return particle_weight() * full.timeline.steps / small.job.timeline.steps;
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

  std::optional<field::Description> coarse;
  if (full.field.flow == field::Flow::files) {
    std::vector<std::string> all = settings;
    all.insert(all.end(), shrinkage.coarse.begin(), shrinkage.coarse.end());
    TW_TRY(
        job::read_job_file(job_file, all).map([&](const job::Submission& its) { coarse = its.job.field; }));
    if (coarse->times != full.field.times || coarse->members != full.field.members ||
        coarse->variables.size() != full.field.variables.size())
      return bad_input("--coarse must leave the same members, snapshots and variables");
    shrinkage.only_along_x = true;
  }

  std::vector<std::uint64_t> cells, brick, halo;
  for (int axis = 0; axis < 3 && full.field.axes[axis].cells() > 0; ++axis) {
    const std::uint64_t whole_cells = full.field.axes[axis].cells(),
                        brick_cells = full.plan.bricks.cells[axis];
    brick.push_back(divide_up(brick_cells, axis > 0 && shrinkage.only_along_x ? 1 : shrinkage.cells));
    cells.push_back(divide_up(whole_cells * brick.back(), brick_cells));
    const double reach = full.field.speed_max[axis] * std::abs(full.timeline.dt) * shrinkage.steps;
    halo.push_back(std::max(1.0, std::ceil(reach * brick.back() / brick_cells)));
    if (coarse)
      halo.back() = divide_up(full.plan.bricks.halo[axis] * (shrinkage.steps * brick.back()), brick_cells);
  }
  const std::uint64_t shard_size = divide_up(full.plan.shard_size, shrinkage.particles);
  if (!coarse) set("field.cells", list(cells));
  set("tuning.brick", list(brick));
  set("tuning.halo", list(halo));
  const double step = std::abs(full.timeline.dt) * shrinkage.steps;
  full.field.calendar.empty() ? set("time.step", step) : set("time.step", fmt::format("'{}s'", step));
  set("tuning.leg_steps", divide_up(full.plan.leg_steps, shrinkage.steps));
  set("tuning.shard_size", shard_size);
  set("tuning.teams", full.plan.teams);
  set("particles.count", divide_up(full.seeding.count * shard_size, full.plan.shard_size));

  Result<job::Submission> small = planned(job_file, settings, cluster, in_files, cells[0]);
  TW_TRY(small);
  for (int axis = 0; axis < 3; ++axis)
    small->job.plan.grid.tile[axis] =
        plan.grid.tile[axis] * small->job.plan.bricks.cells[axis] / plan.bricks.cells[axis];
  small->job.plan.sum_parts = plan.sum_parts;
  small->job.plan.nodes = plan.nodes > 0 ? plan.nodes : cluster.nodes;
  const double field_byte_weight = brick_floats(full) / brick_floats(small->job);
  return Miniature{full, std::move(*small), field_byte_weight, std::move(coarse)};
}

void Miniature::weigh_loads() const { load_weight = field_byte_weight; }

using traversal::Kit, traversal::Surroundings, traversal::Traversal;

void shipped_make_traversal(Traversal*, Surroundings, std::shared_ptr<const Kit>,
                            NodeId) asm("__real_" MAKE_TRAVERSAL);
void make_traversal(Traversal*, Surroundings, std::shared_ptr<const Kit>,
                    NodeId) asm("__wrap_" MAKE_TRAVERSAL);

void make_traversal(Traversal* made, Surroundings around, std::shared_ptr<const Kit> kit, NodeId self) {
  std::const_pointer_cast<Kit>(kit)->brick_floats *= load_weight;
  shipped_make_traversal(made, around, std::move(kit), self);
}

}  // namespace tidewright::sim
