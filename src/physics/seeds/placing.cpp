#include "physics/seeds/placing.hpp"

#include <cmath>

#include "job/buried.hpp"
#include "job/release_times.hpp"
#include "job/surface_inputs.hpp"

namespace tidewright::physics {
namespace {

namespace maths = field::maths;
using job::Uniform;

constexpr std::uint64_t attempts_max = 2000;

double between(job::Span span, double fraction) { return span[0] + fraction * (span[1] - span[0]); }

// SplitMix64's, as in bench/yardstick/flows.hpp.
std::uint64_t mixed(std::uint64_t z) {
  z = (z ^ (z >> 30)) * 0xbf58476d1ce4e5b9;
  z = (z ^ (z >> 27)) * 0x94d049bb133111eb;
  return z ^ (z >> 31);
}

}  // namespace

Placer::Placer(const job::Job& job)
    : job_(job),
      mesh_(job.field.mesh ? field::Grid::of(job.field) : nullptr),
      whole_{.count = job.seeding.count,
             .region = job.seeding.region,
             .height = job.seeding.height,
             .uniform = job.seeding.uniform} {
  for (std::uint64_t first = job.seeding.continued; const job::Release& release : job.seeding.releases)
    firsts_.push_back(std::exchange(first, first + release.count));
  for (const job::Release& release :
       firsts_.empty() ? std::span(&std::as_const(whole_), 1) : std::span(job.seeding.releases))
    sines_.push_back(
        {maths::sin(release.region[1][0] * maths::degree), maths::sin(release.region[1][1] * maths::degree)});
  if (job.seeding.earlier_sources.empty()) return;
  std::map<std::string, std::size_t> numbers;
  for (std::size_t number = 0; const std::string& name : job.seeding.sources()) numbers[name] = number++;
  for (const job::Release& release : job.seeding.releases) sources_.push_back(numbers.at(release.name));
}

const job::Release& Placer::release_of(std::uint64_t id) const {
  return firsts_.empty() ? whole_
                         : job_.seeding.releases[std::ranges::upper_bound(firsts_, id) - firsts_.begin() - 1];
}

double Placer::fraction(std::uint64_t id, int axis, std::uint64_t attempt) const {
  const std::uint64_t bits =
      mixed(job_.seeding.seed + mixed(attempt) + (3 * id + axis + 1) * 0x9e3779b97f4a7c15);
  return static_cast<double>(bits >> 11) * 0x1p-53;
}

field::Vec Placer::draw(const job::Release& release, std::uint64_t id, std::uint64_t attempt) const {
  field::Vec position;
  for (int a = 0; a < 3; ++a) position[a] = between(release.region[a], fraction(id, a, attempt));
  const auto [south, north] = release.region[1];
  if (release.uniform == Uniform::coordinates || job_.field.radius == 0 || south == north) return position;
  const double sine = between(sines_[firsts_.empty() ? 0 : &release - job_.seeding.releases.data()],
                              fraction(id, 1, attempt));
  position[1] =
      std::clamp(maths::atan2(sine, std::sqrt((1 - sine) * (1 + sine))) / maths::degree, south, north);
  return position;
}

// A mesh need not fill the box round it, and may have holes too small for the check of a region to find.
std::uint64_t Placer::next_on_grid(const job::Release& release, std::uint64_t id,
                                   std::uint64_t attempt) const {
  for (; mesh_ && attempt + 1 < attempts_max; ++attempt)
    if (const field::Vec at = draw(release, id, attempt); mesh_->has_cell_at(at[0], at[1])) break;
  return attempt;
}

field::Vec Placer::draw_on_grid(const job::Release& release, std::uint64_t id) const {
  return draw(release, id, next_on_grid(release, id, 0));
}

// By Box and Muller, from numbers that no attempt at a place uses.
double Placer::draw_diameter(job::Span sizes, std::uint64_t id) const {
  const double normal = std::sqrt(-2 * maths::log(1 - fraction(id, 0, ~std::uint64_t{0}))) *
                        maths::cos(2 * maths::pi * fraction(id, 1, ~std::uint64_t{0}));
  return std::clamp(sizes[0] * maths::pow(sizes[1], normal), job::diameter_min, job::diameter_max);
}

job::Seed Placer::place(std::uint64_t id, const job::Seed* row) const {
  const job::Seeding& seeding = job_.seeding;
  if (id < seeding.continued) return *row;
  if (firsts_.empty()) {
    job::Seed seed = row ? *row : job::Seed{draw_on_grid(whole_, id)};
    if (seeding.release)
      seed.release = job::release_step_in(job_.timeline, *seeding.release, id, seeding.count);
    return seed;
  }
  const job::Release& release = release_of(id);
  const std::size_t nth = &release - seeding.releases.data();
  const std::size_t source = sources_.empty() ? nth : sources_[nth];
  job::Seed seed =
      release.is_drawn
          ? job::Seed{{row->position[0], row->position[1], between(release.region[2], fraction(id, 2, 0))},
                      row->release}
          : job::Seed{draw_on_grid(release, id),
                      job::release_step_in(job_.timeline, release.period, id - firsts_[nth], release.count,
                                           release.phase)};
  for (const std::string& column : seeding.columns) {
    seed.values.push_back(column == "mass"
                              ? (release.is_drawn ? row->values[seed.values.size()]
                                                  : release.mass / static_cast<double>(release.count))
                          : column == "source"                       ? static_cast<double>(source)
                          : column == "diameter" && release.diameter ? draw_diameter(*release.diameter, id)
                                                                     : NAN);
  }
  return seed;
}

bool Placer::needs_ground(std::uint64_t id) const {
  const job::Seeding& seeding = job_.seeding;
  return job_.field.vertical.has_uneven_walls() &&
         (!seeding.listed || seeding.rows_have_heights || (!firsts_.empty() && id >= seeding.continued));
}

// Where the field has a gap, the particle is left as it was placed.
Placer::Fit Placer::fit(std::uint64_t id, job::Seed& seed, field::Sampler& sampler) const {
  const job::Release& release = release_of(id);
  const double time = job_.timeline.time_at(seed.release);
  double& z = seed.position[2];
  if (const std::optional<job::Span> height =
          job_.seeding.rows_have_heights ? job::Span{z, z} : release.height) {
    const field::Air air(job_.field, sampler);
    const auto z_at = [&](double metres) { return air.z_at_height(seed.position, time, metres); };
    const auto [low, high] = *height;
    const double part = fraction(id, 2, 0);
    const double found = release.uniform == Uniform::air_mass ? between({z_at(low), z_at(high)}, part)
                                                              : z_at(between({low, high}, part));
    if (!std::isfinite(found)) return Fit::gap;
    z = found;
    return job::Airspace(sampler, seed.position, time).is_above_top(z) ? Fit::no_air : Fit::in_the_air;
  }
  for (std::uint64_t attempt = next_on_grid(release, id, 0) + 1; attempt < attempts_max; ++attempt) {
    const field::Walls walls = sampler.walls(seed.position, time);
    if (std::isnan(walls.high) || (z >= walls.low && z <= walls.high)) return Fit::in_the_air;
    // By air mass, a column with less air gets fewer. Otherwise each keeps its share, if it has any air at
    // all.
    const job::Span air = {std::max(release.region[2][0], walls.low),
                           std::min(release.region[2][1], walls.high)};
    if (release.uniform != Uniform::air_mass && air[0] <= air[1]) {
      z = std::min(between(air, fraction(id, 2, attempt)), air[1]);
      return Fit::in_the_air;
    }
    attempt = next_on_grid(release, id, attempt);
    seed.position = draw(release, id, attempt);
  }
  return Fit::no_air;
}

}  // namespace tidewright::physics
