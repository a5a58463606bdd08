// Where and when [particles] or a [[release]] starts a particle, before the physics has seen it.
#pragma once

#include "field/air.hpp"
#include "job/job.hpp"

namespace tidewright::physics {

// It refers to the job.
class Placer {
 public:
  explicit Placer(const job::Job& job);

  // As if there were no ground. `row` is the particle's, if the job has any.
  job::Seed place(std::uint64_t id, const job::Seed* row) const;
  // Whether that is not its final place.
  bool needs_ground(std::uint64_t id) const;
  bool needs_temperature(std::uint64_t id) const {
    return job_.field.vertical.has_altitudes() && needs_ground(id) &&
           (job_.seeding.rows_have_heights || release_of(id).height);
  }
  // Moves it into the air. With a gap in the ground or the temperature, its height cannot be found.
  enum class Fit { in_the_air, no_air, gap };
  Fit fit(std::uint64_t id, job::Seed& seed, field::Sampler& sampler) const;

 private:
  const job::Release& release_of(std::uint64_t id) const;
  double fraction(std::uint64_t id, int axis, std::uint64_t attempt) const;
  double draw_diameter(job::Span sizes, std::uint64_t id) const;
  field::Vec draw(const job::Release& release, std::uint64_t id, std::uint64_t attempt) const;
  std::uint64_t next_on_grid(const job::Release& release, std::uint64_t id, std::uint64_t attempt) const;
  field::Vec draw_on_grid(const job::Release& release, std::uint64_t id) const;

  const job::Job& job_;
  std::unique_ptr<const field::Grid> mesh_;  // null if the grid has axes
  job::Release whole_;                       // for a job that has no releases
  std::vector<std::uint64_t> firsts_;        // each release's first id
  std::vector<job::Span> sines_;             // of its latitudes
  std::vector<std::size_t> sources_;         // and its number, if an earlier job has given some out
};

}  // namespace tidewright::physics
