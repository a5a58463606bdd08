// A particle's first form: placed by the job, and then seeded by the physics.
#pragma once

#include <cmath>
#include <stop_token>

#include "physics/seeds/placing.hpp"
#include "physics/visits/visitor.hpp"

namespace tidewright::physics {

// It reads the field only for a ground, or for a physics that takes it. Then it leaves a brick in focus.
class Seeder {
 public:
  Seeder(const job::Job& job, const field::Bricks& bricks, Runner& runner, field::BrickProvider& provider)
      : job_(job), bricks_(bricks), runner_(runner), provider_(provider) {}

  // Leaves its State in lane 0 of the bunch. `row` is the particle's, if the job has any.
  Result<job::ParticleHeader> seed(Trajectory trajectory, const job::Seed* row, Bunch& bunch);
  // As Stepper::seed_some(). Where the ground is all that it needs, it reads sheets. It holds none
  // afterwards. Once `stop` is requested, it ends before the next particle, as `unavailable`.
  Result<> seed(job::TrajectoryRange range, std::span<const job::Seed> rows, std::byte* particles,
                SeedingTurn turn, const std::stop_token& stop = {});

 private:
  using Place = std::tuple<std::uint32_t, std::uint32_t, field::BrickIndex>;  // with its member and window

  bool needs_bricks(std::uint64_t id) const {
    return runner_.seeds_with_field() || placer_.needs_temperature(id);
  }
  Place place_of(Trajectory trajectory, const Vec& position, Step step, bool needs_bricks) const;
  Result<> read_at(Place place, const auto& code);
  Result<> use_sheets();
  void let_go();
  Result<> keep_above_ground(job::ParticleHeader& particle, const Bunch& bunch, bool was_moved);

  const job::Job& job_;
  const field::Bricks& bricks_;
  Runner& runner_;
  field::BrickProvider& provider_;
  const field::Edges edges_{bricks_};
  const job::Windows windows_{job_};
  const Placer placer_{job_};
  std::optional<field::Sampler> of_sheets_;
  std::optional<Place> focus_;
  struct {
    double time = NAN;
    Step step = 0;
  } last_release_;  // most particles are released with the one before
};

}  // namespace tidewright::physics
