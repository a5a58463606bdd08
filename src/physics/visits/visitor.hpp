// Makes visits with a physics that is in this process.
#pragma once

#include "field/edges.hpp"
#include "job/windows.hpp"
#include "physics/calls/runner.hpp"
#include "physics/visits/outcomes.hpp"

namespace tidewright::physics {

// What is worked out once for a job, and shared by all that step it in this process.
struct Stage {
  job::SharedJob job;
  Manner manner;
  field::InstructionSet set = manner.pace == Pace::plain ? field::InstructionSet::plain : manner.set;
  field::Bricks bricks{job->field, job->plan.bricks};
  field::Edges edges{bricks};
  job::Windows windows{*job};
};

// For one thread at a time. Its errors are a Stepper's. Its runner has been constructed.
class Visitor {
 public:
  virtual ~Visitor() = default;
  virtual Result<Visited> visit(const Task& task, const Visit& visit, field::BrickProvider& bricks,
                                const Outcomes& outcomes) = 0;
};

std::unique_ptr<Visitor> make_batch_visitor(const Stage& stage, Runner& runner);
std::unique_ptr<Visitor> make_plain_visitor(const Stage& stage, Runner& runner);

inline std::unique_ptr<Visitor> make_visitor(const Stage& stage, Runner& runner) {
  return stage.manner.pace == Pace::plain ? make_plain_visitor(stage, runner)
                                          : make_batch_visitor(stage, runner);
}

}  // namespace tidewright::physics
