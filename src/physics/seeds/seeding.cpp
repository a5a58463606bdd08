#include "physics/seeds/seeding.hpp"

#include <fmt/format.h>

#include <boost/unordered/unordered_flat_map.hpp>

#include "job/buried.hpp"
#include "job/places.hpp"
#include "physics/visits/stint.hpp"

namespace tidewright::physics {

Seeder::Place Seeder::place_of(Trajectory trajectory, const Vec& position, Step step,
                               bool needs_bricks) const {
  return {trajectory / job_.seeding.count, windows_.containing(step),
          needs_bricks || !of_sheets_ ? bricks_.containing(position)
                                      : bricks_.count() + bricks_.sheets()->containing(position)};
}

Result<> Seeder::use_sheets() {
  if (!bricks_.sheets()) return {};
  const auto fetch = [this](field::BrickKey key) {
    Result<field::BrickValues> values =
        provider_.get({key.member, key.snapshot, bricks_.count() + key.brick});
    if (!values) throw Complaint::NoBrick{values.error()};
    return std::move(*values);
  };
  return runner_.read([&](field::Sampler& own) { of_sheets_.emplace(*bricks_.sheets(), own.set(), fetch); });
}

void Seeder::let_go() {
  runner_.let_go();
  if (of_sheets_) of_sheets_->let_go();
  focus_.reset();
}

Result<> Seeder::read_at(Place place, const auto& code) {
  const std::uint32_t member = std::get<0>(place), window = std::get<1>(place), brick = std::get<2>(place);
  const bool is_new = focus_ != place, is_sheet = brick >= bricks_.count();
  if (is_new) let_go();
  if (is_new && !is_sheet) TW_TRY(runner_.focus_on(provider_, member, brick, windows_.snapshots(window)));
  const auto read = [&](field::Sampler& own) {
    if (is_new && is_sheet) of_sheets_->focus_on(member, brick - bricks_.count(), windows_.snapshots(window));
    focus_ = place;
    code(is_sheet ? *of_sheets_ : own);
  };
  return runner_.read(std::ref(read));
}

Result<job::ParticleHeader> Seeder::seed(Trajectory trajectory, const job::Seed* row, Bunch& bunch) {
  const std::uint64_t id = trajectory % job_.seeding.count;
  job::Seed seed = placer_.place(id, row);
  const bool has_ended = seed.has_ended(), was_lost = seed.release == job::Seed::ended_missing;
  if (has_ended) seed.release = 0;
  Placer::Fit fit = Placer::Fit::in_the_air;
  if (const bool fits = placer_.needs_ground(id); fits || runner_.seeds_with_field()) {
    TW_TRY(read_at(place_of(trajectory, seed.position, seed.release, needs_bricks(id)),
                   [&](field::Sampler& sampler) {
                     if (fits) fit = placer_.fit(id, seed, sampler);
                   }));
    if (fit == Placer::Fit::no_air) {
      return failure(fmt::format(
          "particle {} cannot start: its place, region or height is under the ground, or above the top "
          "level; move it, or give a height that is between them",
          id));
    }
  }
  edges_.wrap(seed.position);
  bunch.seed = job_.seeding.seed;
  bunch.member = static_cast<std::uint32_t>(trajectory / job_.seeding.count);
  bunch.first_trajectory = trajectory - id;
  bunch.id[0] = id;
  bunch.step[0] = seed.release;
  bunch.time[0] = job_.timeline.time_at(seed.release);
  bunch.stopped[0] = false;
  bunch.starting_values = seed.values;
  set_lane(bunch.position, 0, seed.position);
  std::memset(bunch.state(0), 0, bunch.state_size());
  TW_TRY(runner_.seed(bunch));
  if (id < job_.seeding.continued) {  // it goes on as it was, though the physics may scatter or stop new ones
    set_lane(bunch.position, 0, seed.position);
    bunch.time[0] = job_.timeline.start;
    bunch.stopped[0] = has_ended && !was_lost;
  }

  job::ParticleHeader header{.position = lane_of(bunch.position, 0), .trajectory = trajectory};
  if (!is_finite(header.position)) return tl::unexpected(runner_.blame_position(bunch, 0, Function::seed));
  if (bunch.time[0] != last_release_.time) {
    const std::optional<Step> release = job_.timeline.release_step(bunch.time[0]);
    if (!release) {
      return tl::unexpected(runner_.blame(
          bunch, 0, Function::seed,
          fmt::format("set the release time to {}, outside the run from {} to {}", bunch.time[0],
                      job_.timeline.start, job_.timeline.time_at(job_.timeline.steps))));
    }
    last_release_ = {bunch.time[0], *release};
  }
  edges_.wrap(header.position);
  header.step = last_release_.step;
  const double z = header.position[2];
  const std::uint8_t fate = bunch.stopped[0] ? job::ParticleHeader::stopped_by_seed
                            : was_lost || (fit == Placer::Fit::gap && z == seed.position[2])
                                ? job::ParticleHeader::placeless
                                : job::ParticleHeader::sets_out;
  header.flags = job::ParticleHeader::at_release | fate;
  if (fate != job::ParticleHeader::sets_out) return header;
  if (job_.field.vertical.has_uneven_walls()) {
    if (header.position != seed.position || header.step != seed.release)
      TW_TRY(keep_above_ground(header, bunch, header.position != seed.position));
  } else if (z != seed.position[2] && !job::covers(job_.field, 2, {z, z})) {
    return tl::unexpected(runner_.blame(bunch, 0, Function::seed,
                                        fmt::format("put it at z = {}, outside {}; start it within that", z,
                                                    job::extent_text(job_.field, 2))));
  }
  return header;
}

// A physics that only puts off the release cannot know how the ground will have moved, so that is no fault.
Result<> Seeder::keep_above_ground(job::ParticleHeader& particle, const Bunch& bunch, bool was_moved) {
  std::optional<job::Airspace> air, asked;
  double& z = particle.position[2];
  TW_TRY(read_at(place_of(particle.trajectory, particle.position, particle.step, needs_bricks(bunch.id[0])),
                 [&](field::Sampler& sampler) {
                   air.emplace(sampler, particle.position, job_.timeline.time_at(particle.step));
                   asked.emplace(sampler, particle.position, bunch.time[0]);
                 }));
  if (was_moved && air->is_above_top(z) && asked->is_above_top(z)) {
    return tl::unexpected(runner_.blame(
        bunch, 0, Function::seed, fmt::format("put it at z = {}, above the top level; start it lower", z)));
  }
  if (was_moved && air->is_under_ground(z) && asked->is_under_ground(z)) {
    return tl::unexpected(runner_.blame(
        bunch, 0, Function::seed,
        fmt::format(
            "put it at z = {}, under the ground at {}; use field.z_at_height() or field.surface_pressure()",
            z, air->ground())));
  }
  if (air->is_under_ground(z, 0)) z = air->ground();
  return {};
}

Result<> Seeder::seed(job::TrajectoryRange range, std::span<const job::Seed> rows, std::byte* particles,
                      SeedingTurn turn, const std::stop_token& stop) {
  TW_CHECK(rows.size() == (job_.seeding.listed ? range.size() : 0));
  const auto row_of = [&](std::uint64_t i) { return rows.empty() ? nullptr : &rows[i]; };
  const auto particle_at = [&](std::uint64_t i) { return particles + i * job_.particle_bytes(); };
  TW_TRY(use_sheets());
  // Brick by brick, if it may read any.
  boost::unordered_flat_map<Place, std::vector<std::uint64_t>, boost::hash<Place>> by_place;
  for (std::uint64_t i = 0;
       i < range.size() && (job_.field.vertical.has_uneven_walls() || runner_.seeds_with_field()); ++i) {
    if (is_seeded(particle_at(i))) continue;
    const std::uint64_t id = (range.first + i) % job_.seeding.count;
    const job::Seed seed = placer_.place(id, row_of(i));
    by_place[place_of(range.first + i, seed.position, seed.release, needs_bricks(id))].push_back(i);
  }
  std::vector<Place> places;
  for (const auto& [place, some] : by_place) places.push_back(place);
  std::ranges::sort(places);
  std::vector<std::uint64_t> order;
  for (const Place& place : places) std::ranges::copy(by_place.at(place), std::back_inserter(order));

  Bunch one(runner_.state_size(), 1);
  Result<job::ParticleHeader> header;
  Stint stint{std::chrono::nanoseconds(turn.ns_max)};
  for (std::uint64_t nth = 0; nth < (order.empty() ? range.size() : order.size()); ++nth) {
    const std::uint64_t i = order.empty() ? nth : order[nth];
    std::byte* const place = particle_at(i);
    if (is_seeded(place)) continue;
    header =
        stop.stop_requested() ? unavailable("the job has stopped") : seed(range.first + i, row_of(i), one);
    if (!header) break;
    std::memcpy(place, &*header, sizeof *header);
    copy_small({one.state(0), one.state_size()}, place + sizeof *header);
    if (--turn.count_max == 0 || stint.is_over()) break;
  }
  let_go();
  TW_TRY(header);
  return {};
}

}  // namespace tidewright::physics
