#include "physics/stepper.hpp"

#include <fmt/format.h>

#include "physics/builtin/builtin.hpp"
#include "physics/seeds/seeding.hpp"
#include "physics/visits/stint.hpp"
#include "physics/worker/program.hpp"

namespace tidewright::physics {
namespace {

// For the engine's own physics, which runs on the caller's thread.
class LocalStepper final : public Stepper {
 public:
  LocalStepper(const Stage& stage, const detail::Entry& entry, std::stop_token stop)
      : Stepper(stage.job->particle_bytes()),
        stage_(stage),
        stop_(std::move(stop)),
        runner_(*stage.job, stage.bricks, entry, stage.set),
        visitor_(make_visitor(stage, runner_)),
        delivery_(particle_bytes_) {}

  Result<> seed_some(job::TrajectoryRange range, std::span<const job::Seed> rows,
                     field::BrickProvider& bricks, std::span<std::byte> particles,
                     SeedingTurn turn) override {
    TW_TRY(runner_.construct());
    return Seeder(*stage_.job, stage_.bricks, runner_, bricks)
        .seed(range, rows, particles.data(), turn, stop_);
  }

  Result<std::vector<Visited>> advance(const Task& task, field::BrickProvider& bricks,
                                       Outlet& outlet) override {
    TW_TRY(runner_.construct());
    std::vector<Visited> visited;
    Task turn = task;
    Stint stint = Stint::of_task(task.visit_time_max);
    for (const Visit& visit : task.visits) {
      const std::span particles = room_in(particles_, visit.particles.size());
      const std::span destinations = room_in(destinations_, particles.size() / particle_bytes_);
      records_.clear();
      const Result<Visited> made =
          visitor_->visit(turn, visit, bricks, {particles.data(), destinations.data(), records_});
      TW_TRY(made);
      visited.push_back(*made);
      delivery_.make(particles, destinations, records_, outlet);
      turn.is_overdue = stint.is_over();
    }
    return visited;
  }

 private:
  const Stage& stage_;
  const std::stop_token stop_;
  Runner runner_;
  const std::unique_ptr<Visitor> visitor_;
  Bytes particles_;
  std::vector<Destination> destinations_;
  Records records_;
  Delivery delivery_;
};

class LocalProgram final : public Program {
 public:
  LocalProgram(job::SharedJob job, Manner manner, std::shared_ptr<const detail::Entry> entry,
               std::stop_source stop)
      : stage_{std::move(job), manner}, entry_(std::move(entry)), stop_(std::move(stop)) {}

  std::unique_ptr<Stepper> stepper() const override {
    return std::make_unique<LocalStepper>(stage_, *entry_, stop_.get_token());
  }
  void interrupt() const override { stop_.request_stop(); }

 private:
  const Stage stage_;
  const std::shared_ptr<const detail::Entry> entry_;
  mutable std::stop_source stop_;
};

}  // namespace

Result<std::shared_ptr<const Program>> Program::load(job::SharedJob job, Manner manner) {
  if (job->engine != TIDEWRIGHT_VERSION) {
    return failure(fmt::format("the job is for version {} and this is {}; submit it again", job->engine,
                               TIDEWRIGHT_VERSION));
  }
  const auto unprepared = failure("the job's physics was not prepared");
  if (job->physics.columns.empty()) return unprepared;
  if (is_native(job->physics)) return worker::make_program(std::move(job), manner);
  std::stop_source stop;
  Result<std::shared_ptr<const detail::Entry>> entry = own_entry(
      *job, manner.pace == Pace::plain ? field::InstructionSet::plain : manner.set, stop.get_token());
  TW_TRY(entry);
  if (8 * divide_up((*entry)->state_size, 8) != job->physics.state_bytes) return unprepared;
  return std::make_shared<LocalProgram>(std::move(job), manner, std::move(*entry), std::move(stop));
}

}  // namespace tidewright::physics
