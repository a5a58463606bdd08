#include "physics/stepper.hpp"

#include <fmt/format.h>

#include "physics/visitor.hpp"

namespace tidewright::physics {
namespace {

class LocalStepper final : public Stepper {
 public:
  LocalStepper(std::unique_ptr<Visitor> visitor, std::size_t particle_bytes)
      : visitor_(std::move(visitor)), particle_bytes_(particle_bytes), delivery_(particle_bytes) {}

  Result<> seed(job::TrajectoryRange range, std::span<const job::Seed> rows, Bytes& particles) override {
    return visitor_->seed(range, rows, particles);
  }

  Result<std::vector<Visited>> advance(const Task& task, field::BrickProvider& bricks,
                                       Outlet& outlet) override {
    std::vector<Visited> visited;
    for (const Visit& visit : task.visits) {
      const std::span particles = room_in(particles_, visit.particles.size());
      const std::span destinations = room_in(destinations_, particles.size() / particle_bytes_);
      records_.clear();
      const Result<Visited> made =
          visitor_->visit(task, visit, bricks, {particles.data(), destinations.data(), records_});
      TW_TRY(made);
      visited.push_back(*made);
      delivery_.make(particles, destinations, records_, outlet);
    }
    return visited;
  }

 private:
  const std::unique_ptr<Visitor> visitor_;
  const std::size_t particle_bytes_;
  Bytes particles_;
  std::vector<Destination> destinations_;
  Records records_;
  Delivery delivery_;
};

class LocalProgram final : public Program {
 public:
  LocalProgram(job::SharedJob job, std::unique_ptr<Library> library, field::InstructionSet set)
      : stage_{std::move(job), set}, library_(std::move(library)) {}

  std::unique_ptr<Stepper> stepper() const override {
    return std::make_unique<LocalStepper>(make_batch_visitor(stage_, *library_),
                                          stage_.job->particle_bytes());
  }

 private:
  Stage stage_;
  std::unique_ptr<Library> library_;
};

}  // namespace

Result<std::shared_ptr<const Program>> Program::load(job::SharedJob job, field::InstructionSet set) {
  if (job->engine != TIDEWRIGHT_VERSION) {
    return failure(fmt::format("the job is for version {} and this is {}; submit it again", job->engine,
                               TIDEWRIGHT_VERSION));
  }
  Result<std::unique_ptr<Library>> library = Library::open(job->physics);
  TW_TRY(library);
  if ((*library)->state_bytes() != job->physics.state_bytes || job->physics.columns.empty()) {
    return failure("the job's physics was not prepared");
  }
  return std::make_shared<LocalProgram>(std::move(job), std::move(*library), set);
}

}  // namespace tidewright::physics
