#include "physics/prepare.hpp"

#include <fmt/format.h>

#include "base/wire.hpp"
#include "job/atmosphere.hpp"
#include "job/grids.hpp"
#include "job/job_file.hpp"
#include "job/starting_units.hpp"
#include "job/windows.hpp"
#include "physics/builtin/builtin.hpp"
#include "physics/compile/compiler.hpp"
#include "physics/local_bricks.hpp"
#include "physics/program/python.hpp"
#include "physics/seeds/carry_over.hpp"
#include "physics/seeds/footprint_classes.hpp"
#include "physics/seeds/release_check.hpp"
#include "physics/seeds/station_check.hpp"
#include "physics/worker/pool.hpp"

namespace tidewright::physics {
namespace {

constexpr std::uint64_t tries_max = 3;  // a fault of one particle is left for the job to report
// A physics that needs more goes without a trial.
constexpr double trial_seconds_max = 0.5;
constexpr std::size_t trial_bytes_max = 512 * KiB;
constexpr std::size_t starting_values_max = 4096;

std::optional<job::Seed> row_of(const job::Submission& submission, Trajectory trajectory) {
  return submission.job.seeding.listed
             ? std::optional(submission.rows_of({trajectory, trajectory + 1}).front())
             : std::nullopt;
}

// Keeps a copy of each brick that is read.
class TrialRecorder final : public field::BrickProvider {
 public:
  TrialRecorder(const field::Bricks& bricks, field::BrickProvider& source, Trial& trial)
      : floats_(bricks.floats_max()), source_(source), trial_(trial) {}

  Result<field::BrickValues> get(field::BrickKey key) override {
    Result<field::BrickValues> values = source_.get(key);
    TW_TRY(values);
    const ByteView bytes = std::as_bytes(std::span(values->get(), floats_));
    trial_.bricks[key].assign(bytes.begin(), bytes.end());
    if (trial_.bricks.size() * bytes.size() > trial_bytes_max) return failure("the trial is too large");
    return values;
  }

 private:
  const std::size_t floats_;
  field::BrickProvider& source_;
  Trial& trial_;
};

// Asks a fresh worker, and shows what it printed if `echoes`.
Result<worker::Done> ask_worker(job::Job job, Confinement confinement, const worker::Request& request,
                                field::BrickProvider& bricks, bool echoes) {
  job.plan.bricks = probe_bricks;
  worker::Pool pool(std::make_shared<const job::Job>(std::move(job)), {.confinement = confinement});
  worker::Done done;
  const Result<> used = pool.use([&](worker::Worker& worker, const Precautions&) {
    return worker.carry_out(request, &bricks).map([&](worker::Done answer) { done = std::move(answer); });
  });
  if (echoes) fmt::print(stderr, "{}", pool.printed());
  return used.map([&] { return std::move(done); });
}

// They become part of the job, which nodes and clients believe.
Result<Findings> findings_in(const worker::Done& done) {
  std::optional<Findings> found = wire::decode<Findings>(done.findings);
  if (!found || found->state_bytes > 64 * KiB || found->state_bytes % 8 != 0 || !are_sound(found->columns))
    return tl::unexpected(worker::nonsense().value().error);
  return std::move(*found);
}

// Nothing, if the physics fails in it: the job itself will show that.
Bytes trial_of(const job::Submission& submission, Confinement confinement, const field::Bricks& bricks,
               field::BrickProvider& source) {
  job::Job job = submission.job;
  job.physics.step_seconds_max = std::min(job.physics.step_seconds_max, trial_seconds_max);
  Trial trial{row_of(submission, 0)};
  TrialRecorder recorder(bricks, source, trial);
  const Result<worker::Done> done =
      ask_worker(job, confinement, worker::ProbeStep{trial.row}, recorder, false);
  if (!done) return {};
  trial.hash = done->hash;
  return wire::encode(trial);
}

Result<Findings> probe(const job::Submission& submission, Trajectory trajectory, Confinement confinement,
                       const field::Bricks& bricks, field::BrickProvider& source, bool echoes) {
  const job::Job& job = submission.job;
  const std::optional<job::Seed> row = row_of(submission, trajectory);
  if (is_native(job.physics))
    return ask_worker(job, confinement, worker::ProbeRecord{trajectory, row}, source, echoes)
        .and_then(findings_in);
  const Result<std::shared_ptr<const detail::Entry>> entry = own_entry(job, field::best_instruction_set());
  TW_TRY(entry);
  Runner runner(job, bricks, **entry, field::best_instruction_set());
  TW_TRY(runner.construct());
  return Probe(job, bricks, runner, source).record(trajectory, row);
}

Result<Findings> probe_first(const job::Submission& submission, Confinement confinement,
                             const field::Bricks& bricks, field::BrickProvider& source) {
  Result<Findings> first = probe(submission, 0, confinement, bricks, source, true);
  if (first || !first.error().message.starts_with("particle")) return first;
  for (Trajectory next = 1; next < std::min(tries_max, submission.job.seeding.count); ++next) {
    if (Result<Findings> findings = probe(submission, next, confinement, bricks, source, false))
      return findings;
  }
  return first;
}

Error blamed_on(const job::Physics& physics, const Error& error) {
  if (error.kind == Error::Kind::unavailable) return error;
  return {Error::Kind::bad_input,
          physics.builtin.empty() ? fmt::format("physics.source: {}: {}", physics.path, error.message)
                                  : fmt::format("physics.name = \"{}\": {}", physics.builtin, error.message)};
}

// None, unless it is C++.
std::unique_ptr<Compilation> begin_compiling(const job::Physics& physics) {
  if (!is_native(physics)) return nullptr;
  return std::make_unique<Compilation>(physics.source, physics.path.empty() ? "physics.cpp" : physics.path);
}

// Those of a seed file would take room in the registry, and count against its limit on rows.
void drop_starting_values(job::Submission& submission) {
  job::Seeding& seeding = submission.job.seeding;
  if (seeding.continued > 0 || !seeding.releases.empty()) return;
  seeding.columns.clear();
  for (job::Seed& seed : submission.seeds) seed.values = std::vector<double>();
}

// A C++ physics that does so may have a law of its own. A program always has that keyword.
bool asks_for_diameter(const job::Job& job, const Findings& findings) {
  const std::vector<std::string>& columns = job.seeding.columns;
  const auto column = static_cast<std::size_t>(std::ranges::find(columns, "diameter") - columns.begin());
  return is_native(job.physics) &&
         ((column < findings.values_taken.size() && findings.values_taken[column] != 0) ||
          std::ranges::count(findings.parameters_asked, "diameter") > 0);
}

Result<> finish_preparing(job::Submission& submission, Compilation* compilation, Confinement confinement) {
  job::Physics& physics = submission.job.physics;
  physics.columns.clear();
  physics.trial.clear();
  if (compilation) {
    const Result<Bytes>& library = compilation->library();
    if (!library)
      return tl::unexpected(Error{library.error().kind, "physics.source: " + library.error().message});
    physics.library = *library;
  }
  const field::Bricks bricks(submission.job.field, probe_bricks);
  // Even one point needs a whole piece of each variable.
  const bool has_large_pieces =
      std::ranges::any_of(submission.job.field.files.layouts,
                          [](const field::Layout& layout) { return layout.scratch_bytes > MiB; });
  LocalBricks source(bricks, (has_large_pieces ? 256 : 16) * MiB, has_large_pieces ? 8 : 1);
  if (const auto& files = submission.job.field.files.files;
      !files.empty() && platform::is_url(files[0].object.path))
    source.read_together(job::Windows(submission.job).snapshots(0));
  const auto blame = [&](const Error& error) { return blamed_on(physics, error); };
  const Result<Findings> findings = probe_first(submission, confinement, bricks, source).map_error(blame);
  TW_TRY(findings);
  TW_TRY(check_releases(submission, bricks, source));
  TW_TRY(check_stations(submission.job, bricks, source));
  physics.state_bytes = findings->state_bytes;
  physics.columns = findings->columns;
  const auto first_released = [&](const job::Submission& of) {
    return probe(of, of.job.seeding.continued, confinement, bricks, source, false).map_error(blame);
  };
  if (!is_native(physics) || findings->seeds_with_start) {
    TW_TRY(job::check_recorded_units(submission, findings->values_taken));
    TW_TRY(check_carry_over(submission, [&](Trajectory trajectory) {
      return probe(submission, trajectory, confinement, bricks, source, false).map_error(blame);
    }));
  }
  if (job::ignores_diameters(submission) && !asks_for_diameter(submission.job, *findings))
    return bad_input(fmt::format("physics.parameters: {}", job::lack_of_density));
  TW_TRY(job::complete_grids(submission.job));
  job::warn_of_unseen_decay(submission.job);
  for (const auto& [name, value] : physics.parameters) {
    // Python's compiler has taken them, and refuses any that no function names.
    if (!physics.program.empty() || std::ranges::count(findings->parameters_asked, name) > 0) continue;
    if (!physics.builtin.empty())
      return bad_input(fmt::format("physics.parameters.{}: it has no use here; remove it, or use one of {}",
                                   name, fmt::join(findings->parameters_asked, ", ")));
    fmt::print(stderr, "tidewright: warning: the physics did not ask for physics.parameters.{}\n", name);
  }
  if (is_native(physics) && physics.state_bytes > 0 && !submission.job.seeding.columns.empty() &&
      !findings->seeds_with_start) {
    fmt::print(stderr,
               "tidewright: warning: the physics' seed() takes no `const tw::Parameters& start`, so its "
               "State lacks: {}\n",
               fmt::join(submission.job.seeding.columns, ", "));
  }
  if (is_native(physics) && !findings->seeds_with_start) drop_starting_values(submission);
  if (submission.job.seeding.columns.size() > starting_values_max)
    return bad_input(
        fmt::format("particles.values: it names over {} columns; use fewer", starting_values_max));
  if (!is_native(physics)) return {};
  physics.carried_columns =
      carried_columns(submission.job, *findings, [&](Trajectory trajectory, std::optional<Trajectory> place) {
        worker::ProbeRecord request{trajectory, row_of(submission, trajectory)};
        if (place) request.in_place_of = {*place, row_of(submission, *place)};
        return ask_worker(submission.job, confinement, request, source, false).and_then(findings_in);
      });
  mark_worked_out_classes(submission, first_released);
  physics.trial = trial_of(submission, confinement, bricks, source);
  return {};
}

}  // namespace

Result<> prepare(job::Submission& submission, Confinement confinement) {
  return finish_preparing(submission, begin_compiling(submission.job.physics).get(), confinement);
}

Result<job::Submission> read_and_prepare(const std::filesystem::path& job_file,
                                         const std::vector<std::string>& settings,
                                         const job::JobReader& read_job, Confinement confinement,
                                         bool converses) {
  std::unique_ptr<Compilation> compilation;
  Result<job::Submission> submission = job::read_job_file(
      job_file, settings,
      [&](job::Physics& physics) -> Result<> {
        physics.converses = converses;
        if (program::is_python(physics)) return program::compile_python(physics);
        compilation = begin_compiling(physics);
        return {};
      },
      read_job);
  TW_TRY(submission);
  TW_TRY(finish_preparing(*submission, compilation.get(), confinement));
  return submission;
}

}  // namespace tidewright::physics
