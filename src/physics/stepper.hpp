// Runs a job's physics on particles in their travelling form (job/particle.hpp).
#pragma once

#include <chrono>

#include "field/kernels/kernels.hpp"
#include "job/job.hpp"
#include "job/particle.hpp"
#include "job/track.hpp"
#include "sums/table.hpp"

namespace tidewright::physics {

// Whose record it is, and when it was made.
struct RecordKey {
  Trajectory trajectory = 0;
  Step step = 0;
  NodeId home = no_node;
  std::uint8_t flags = 0;  // the particle's, of ParticleHeader::journey
};

// Takes what a stepper produces, in runs. It has all been checked. Views end with the call.
class Outlet {
 public:
  virtual ~Outlet() = default;
  // Job::record_bytes() of values for each key. A particle's records come in order, and before it does.
  virtual void record(std::span<const RecordKey> keys, ByteView values) = 0;
  // Their next steps begin in another brick or window, or the stepper ran out of time.
  virtual void depart(std::uint32_t window, field::BrickIndex brick, ByteView particles) = 0;
  // They have ended, or reached the end of their leg. A particle that has ended was last recorded at its
  // `step`. If that is where its leg began (missing_data), an earlier leg may have made that record.
  virtual void arrive(ByteView particles) = 0;
  // What steps added to the job's grids, before their particles depart or arrive. A cell may come many times.
  virtual void add(std::span<const sums::Entry>) { TW_CHECK(false); }
};

// Particles whose next steps begin in one window and, as far as speed goes, one brick.
struct Visit {
  std::uint32_t window = 0;
  field::BrickIndex brick = 0;
  ByteView particles;
  // Until its window ends, a particle stays for as long as the halo should serve its next step. One that
  // wanders along a face then does not hop to and fro, with the whole window waiting for it.
  bool may_linger = false;
  // Particles depart at this step, if their window has not ended by then. All of them are before it.
  Step until = ~Step{0};
};

// Visits of one member. A worker is given them all at once, so a millisecond's worth hides the hand-over.
struct Task {
  std::uint32_t member = 0;
  std::span<const Visit> visits;
  // Particles still in a visit after about this much time depart for the same brick.
  std::chrono::nanoseconds visit_time_max = std::chrono::nanoseconds::max();
  bool is_overdue = false;  // so they do at once. A stepper sets this for the later visits of a long task.
};

struct Visited {
  std::uint64_t steps = 0;      // one that ends as missing_data does not count
  bool strayed = false;         // it read another brick
  std::uint64_t worker_ns = 0;  // of processor time, if another process did the stepping

  void serialize(auto& archive) { archive(steps, strayed, worker_ns); }
};

// When to stop seeding. One particle at least is seeded, if any is left.
struct SeedingTurn {
  std::uint64_t count_max = ~std::uint64_t{0};
  std::int64_t ns_max = std::chrono::nanoseconds::max().count();

  void serialize(auto& archive) { archive(count_max, ns_max); }
};

// The place of a particle that is still to be seeded holds zeros, and every seed has a flag.
inline bool is_seeded(const std::byte* particle) { return load<job::ParticleHeader>(particle).flags != 0; }
inline std::uint64_t count_unseeded(ByteView particles, std::size_t particle_bytes) {
  std::uint64_t count = 0;
  for (std::size_t at = 0; at < particles.size(); at += particle_bytes)
    count += is_seeded(&particles[at]) ? 0 : 1;
  return count;
}

// For one thread at a time. If the physics throws, crashes, hangs, yields NaN or differs between
// runs, the error names the particle and the step. A provider's errors are passed on unchanged.
// An `unavailable` error is not the physics' fault. After any error, what the outlet was given must
// be thrown away.
class Stepper {
 public:
  explicit Stepper(std::size_t particle_bytes) : particle_bytes_(particle_bytes) {}
  virtual ~Stepper() = default;
  // Places and seeds some of those that are not yet, in any order. `particles` has a place for each of the
  // range, and `rows` are theirs, if the job has any. After an error, those that are seeded are still sound.
  // It reads bricks, a few at a time, only if the field has a ground or the physics' seed() takes the field.
  virtual Result<> seed_some(job::TrajectoryRange range, std::span<const job::Seed> rows,
                             field::BrickProvider& bricks, std::span<std::byte> particles,
                             SeedingTurn turn) = 0;
  // Appends them all.
  Result<> seed(job::TrajectoryRange range, std::span<const job::Seed> rows, field::BrickProvider& bricks,
                Bytes& particles) {
    const std::size_t before = particles.size();
    particles.resize(before + range.size() * particle_bytes_);
    return seed_some(range, rows, bricks, std::span(particles).subspan(before), {});
  }
  // The processor time that another process says it spent on the last such call.
  virtual double worker_seeding_s() const { return 0; }
  // Every particle departs or arrives, exactly once. Returns what came of each visit.
  // It may hold the two bricks of every visit at once, and a few more. It holds none once it returns.
  virtual Result<std::vector<Visited>> advance(const Task& task, field::BrickProvider& bricks,
                                               Outlet& outlet) = 0;

 protected:
  const std::size_t particle_bytes_;
};

enum class Pace : std::uint8_t {
  fast,
  plain  // one particle at a time, through the scalar sampler
};
// Of the worker processes in which a user's physics runs.
enum class Confinement : std::uint8_t {
  strict,  // as docs/security.md says
  none     // and what it prints goes to standard error
};
// How a physics is run. No result depends on it.
struct Manner {
  field::InstructionSet set = field::best_instruction_set();
  Pace pace = Pace::fast;
  Confinement confinement = Confinement::strict;

  void serialize(auto& archive) { archive(set, pace, confinement); }
};

// A job's physics, loaded. Safe on any thread; it must outlive its steppers.
class Program {
 public:
  // The job is prepared, and has its plan. None of a user's code runs in this process, now or later.
  static Result<std::shared_ptr<const Program>> load(job::SharedJob job, Manner manner = {});
  virtual ~Program() = default;
  virtual std::unique_ptr<Stepper> stepper() const = 0;
  // For a job that has stopped. Calls to a user's physics, now and later, end at once as `unavailable`.
  // One that is waiting in its provider ends when that returns. A Python physics finishes its particle's
  // seed, or its task of steps.
  virtual void interrupt() const {}
  // Call it every so often. It ends idle workers that have grown beyond their memory.
  virtual void look_at_idle() const {}
  // A few KiB of what the physics has printed: the beginning, and what came just before a fault.
  virtual std::string printed() const { return {}; }
};

}  // namespace tidewright::physics
