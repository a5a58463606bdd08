// Runs a job's physics on particles in their travelling form (job/particle.hpp).
#pragma once

#include <chrono>

#include "field/kernels/kernels.hpp"
#include "job/job.hpp"
#include "job/track.hpp"

namespace tidewright::physics {

// Takes what a stepper produces. Views end with the call.
class Outlet {
 public:
  virtual ~Outlet() = default;
  virtual void record(const job::ParticleHeader& particle, ByteView values) = 0;  // made at particle.step
  // Its next step begins in another brick or window, or the stepper ran out of time.
  virtual void depart(std::uint32_t window, field::BrickIndex brick, ByteView particle) = 0;
  // It has ended, or reached the end of its leg. A particle that has ended was last recorded at its
  // `step`. If that is where its leg began (missing_data), an earlier leg may have made that record.
  virtual void arrive(ByteView particle) = 0;
};

// Particles of one member whose next steps begin in one window and, as far as speed goes, one brick.
struct Visit {
  std::uint32_t member = 0;
  std::uint32_t window = 0;
  field::BrickIndex brick = 0;
  ByteView particles;
  // Particles still here after about this much time depart for the same brick.
  std::chrono::nanoseconds time_limit = std::chrono::nanoseconds::max();
  // Until its window ends, a particle stays for as long as the halo should serve its next step. One that
  // wanders along a face then does not hop to and fro, with the whole window waiting for it.
  bool may_linger = false;
};

// For one thread at a time. If the physics throws, crashes, hangs, yields NaN or differs between
// runs, the error names the particle and the step. A provider's errors are passed on unchanged.
// After an error, what the outlet was given must be thrown away.
class Stepper {
 public:
  virtual ~Stepper() = default;
  // Appends the particles, placed and seeded. `rows` are theirs, if the job has a seed file.
  virtual Result<> seed(job::TrajectoryRange range, std::span<const job::Seed> rows, Bytes& particles) = 0;
  // Every particle departs or arrives, exactly once. Returns the number of steps taken; a step
  // that ends as missing_data does not count. Holds no brick once it returns.
  virtual Result<std::uint64_t> advance(const Visit& visit, field::BrickProvider& bricks, Outlet& outlet) = 0;
};

// A job's physics, loaded. Safe on any thread; it must outlive its steppers.
class Program {
 public:
  // The job is prepared, and has its plan. No result depends on the instruction set.
  static Result<std::shared_ptr<const Program>> load(
      job::SharedJob job, field::InstructionSet set = field::best_instruction_set());
  virtual ~Program() = default;
  // Each has its own instance of the physics, so keep one for each thread.
  virtual std::unique_ptr<Stepper> stepper() const = 0;
};

}  // namespace tidewright::physics
