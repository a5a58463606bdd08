#include "physics/prepare.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/wire.hpp"
#include "job/job_file.hpp"
#include "job/windows.hpp"
#include "physics/compiler.hpp"
#include "physics/fingerprint.hpp"
#include "physics/local_bricks.hpp"
#include "physics/seeding.hpp"

namespace tidewright::physics {
namespace {

constexpr std::uint64_t tries_max = 3;  // a fault of one particle is left for the job to report

struct Findings {
  std::uint32_t state_bytes = 0;
  std::vector<job::Column> columns;
  std::optional<std::uint64_t> fingerprint;
  std::vector<std::string> unread_parameters;
  std::optional<Error> error;

  void serialize(auto& archive) { archive(state_bytes, columns, fingerprint, unread_parameters, error); }
};

// Seeds and records a particle, to see what the columns are.
Result<> probe(const job::Submission& submission, Findings& findings) {
  const job::Job& job = submission.job;
  const Result<std::unique_ptr<Library>> library = Library::open(job.physics);
  TW_TRY(library);
  const field::Bricks bricks(job.field, {.cells = {4, 4, 4}});
  const field::Edges edges(bricks);
  const job::Windows windows(job);
  LocalBricks provider(bricks, 1 * MiB);
  Runner runner(job, bricks, **library, field::best_instruction_set());
  Bunch bunch((*library)->entry().state_size, 1);
  runner.forgive_indices();
  TW_TRY(runner.construct());

  const auto record_one = [&](Trajectory trajectory) -> Result<> {
    const job::Seed* row = job.seeding.listed ? &submission.seeds.at(trajectory) : nullptr;
    const Result<job::ParticleHeader> particle = seed_particle(job, trajectory, row, edges, runner, bunch);
    TW_TRY(particle);
    bunch.step[0] = particle->step;
    bunch.time[0] = job.timeline.time_at(particle->step);
    set_lane(bunch.position, 0, particle->position);
    if (job.physics.builtin.empty()) {  // a built-in record does not read the field
      TW_TRY(runner.focus_on(provider, 0, bricks.containing(particle->position),
                             windows.snapshots(windows.containing(particle->step))));
    }
    TW_TRY(runner.record(bunch, field::first_lanes(1)));
    return {};
  };
  const Result<> first = record_one(0);
  bool recorded = first.has_value();
  for (Trajectory next = 1; !recorded && next < std::min(tries_max, job.seeding.count); ++next) {
    recorded = record_one(next).has_value();
  }
  if (!recorded) return first;

  findings.state_bytes = (*library)->state_bytes();
  findings.columns = runner.columns();
  if (job.physics.builtin.empty()) findings.fingerprint = fingerprint(job, **library);
  for (const auto& [name, value] : job.physics.parameters) {
    if (!runner.parameters_asked().contains(name)) findings.unread_parameters.push_back(name);
  }
  return {};
}

Findings findings_of(const job::Submission& submission) {
  Findings findings;
  if (const Result<> probed = probe(submission, findings); !probed) findings.error = probed.error();
  return findings;
}

// Nothing, if the writer stays silent for too long. Time is counted in polls, so a pause does not count.
std::optional<Bytes> read_to_end(int file, double seconds_max) {
  Bytes bytes;
  for (double waited_s = 0; waited_s < seconds_max;) {
    pollfd ready{.fd = file, .events = POLLIN};
    if (poll(&ready, 1, 250) <= 0) {
      waited_s += 0.25;
      continue;
    }
    std::byte part[4096];
    const ssize_t size = read(file, part, sizeof part);
    if (size <= 0) return bytes;
    append(bytes, {part, static_cast<std::size_t>(size)});
  }
  return std::nullopt;
}

// The guard catches most faults. The child is for the rest, such as a crash while the library loads.
Result<Findings> findings_from_child(const job::Submission& submission) {
  int ends[2];
  if (pipe2(ends, O_CLOEXEC) != 0)
    return failure(fmt::format("cannot try the physics: {}", std::strerror(errno)));
  std::fflush(nullptr);
  const pid_t child = fork();
  if (child == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    dup2(STDERR_FILENO, STDOUT_FILENO);  // submit prints a job's id there, and nothing else
    const Bytes answer = wire::encode(findings_of(submission));
    _exit(write(ends[1], answer.data(), answer.size()) < 0 ? 1 : 0);
  }
  close(ends[1]);
  const std::optional<Bytes> answer = read_to_end(ends[0], 5 + 4 * submission.job.physics.step_seconds_max);
  close(ends[0]);
  if (child < 0) return failure("cannot try the physics: there is no room for another process");
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
  if (!answer) return bad_input("it never finished loading or seeding; look for an endless loop");
  std::optional<Findings> findings = wire::decode<Findings>(*answer);
  if (!findings) return bad_input("it crashed as it was loaded; look at how its globals are initialised");
  return std::move(*findings);
}

// None, for a built-in physics.
std::unique_ptr<Compilation> begin_compiling(const job::Physics& physics) {
  if (!physics.builtin.empty()) return nullptr;
  return std::make_unique<Compilation>(physics.source, physics.path.empty() ? "physics.cpp" : physics.path);
}

Result<> finish_preparing(job::Submission& submission, Compilation* compilation) {
  job::Physics& physics = submission.job.physics;
  physics.columns.clear();
  if (compilation) {
    const Result<Bytes>& library = compilation->library();
    if (!library)
      return tl::unexpected(Error{library.error().kind, "physics.source: " + library.error().message});
    physics.library = *library;
  }
  const Result<Findings> findings = compilation ? findings_from_child(submission) : findings_of(submission);
  if (const std::optional<Error> error = findings ? findings->error : findings.error()) {
    if (error->kind == Error::Kind::unavailable) return tl::unexpected(*error);
    return bad_input(fmt::format("physics.source: {}: {}", physics.path, error->message));
  }
  physics.state_bytes = findings->state_bytes;
  physics.columns = findings->columns;
  physics.fingerprint = findings->fingerprint;
  for (const std::string& name : findings->unread_parameters) {
    fmt::print(stderr, "tidewright: warning: the physics did not ask for physics.parameters.{}\n", name);
  }
  return {};
}

}  // namespace

Result<> prepare(job::Submission& submission) {
  return finish_preparing(submission, begin_compiling(submission.job.physics).get());
}

Result<job::Submission> read_and_prepare(const std::filesystem::path& job_file,
                                         const std::vector<std::string>& settings) {
  std::unique_ptr<Compilation> compilation;
  Result<job::Submission> submission = job::read_job_file(
      job_file, settings, [&](const job::Physics& physics) { compilation = begin_compiling(physics); });
  TW_TRY(submission);
  TW_TRY(finish_preparing(*submission, compilation.get()));
  return submission;
}

}  // namespace tidewright::physics
