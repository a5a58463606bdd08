// What stepping a job takes. It never changes, and tasks share it, so it outlives a job that stops.
#pragma once

#include "job/windows.hpp"
#include "physics/stepper.hpp"

namespace tidewright::traversal {

// What a byte costs the nodes at both ends, in time of a thread. Eight threads wait 6 ns for one at 10
// Gbit/s.
constexpr double generated_byte_ns = 0.3, sent_byte_ns = 8;

struct Kit {
  Kit(JobId job_id, job::SharedJob definition, std::shared_ptr<const physics::Program> physics)
      : id(job_id), job(std::move(definition)), program(std::move(physics)) {}

  JobId id;
  job::SharedJob job;
  std::shared_ptr<const physics::Program> program;
  field::Bricks bricks{job->field, job->plan.bricks};
  job::Windows windows{*job};
  std::size_t particle_bytes = job->particle_bytes();
  std::size_t brick_floats = bricks.floats_max();

  bool from_files() const { return job->field.flow == field::Flow::files; }
  std::size_t brick_bytes() const { return brick_floats * sizeof(float); }
  double load_ns() const {  // of a brick
    return static_cast<double>(brick_bytes()) * (from_files() ? sent_byte_ns : generated_byte_ns);
  }
  std::uint32_t leg_of_window(std::uint32_t window) const { return job->leg_of(windows.begin(window)); }
};

}  // namespace tidewright::traversal
