// Makes visits with a physics that is in this process.
#pragma once

#include "field/edges.hpp"
#include "job/windows.hpp"
#include "physics/library.hpp"
#include "physics/outcomes.hpp"

namespace tidewright::physics {

// What is worked out once for a job, and shared by all that step it in this process.
struct Stage {
  job::SharedJob job;
  field::InstructionSet set;
  field::Bricks bricks{job->field, job->plan.bricks};
  field::Edges edges{bricks};
  job::Windows windows{*job};
};

// For one thread at a time. Its errors are a Stepper's.
class Visitor {
 public:
  virtual ~Visitor() = default;
  virtual Result<> seed(job::TrajectoryRange range, std::span<const job::Seed> rows, Bytes& particles) = 0;
  virtual Result<Visited> visit(const Task& task, const Visit& visit, field::BrickProvider& bricks,
                                const Outcomes& outcomes) = 0;
};

// Steps a visit's particles a batch at a time.
std::unique_ptr<Visitor> make_batch_visitor(const Stage& stage, const Library& library);

}  // namespace tidewright::physics
