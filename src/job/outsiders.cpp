#include "job/outsiders.hpp"

#include "job/places.hpp"

namespace tidewright::job {
namespace {

bool is_past_the_levels(const field::Description& field, double z, const Buried* buried) {
  if (!buried && covers(field, 2, {z, z})) return false;
  const bool is_higher = z > (buried ? buried->wall : extent_of(field, 2)[0]);
  return !field.vertical.has_ground() || is_higher == field.vertical.heights.has_value();
}

}  // namespace

void note_outsider(Job& job, const Seed& seed, std::optional<std::uint32_t> member, const Buried* buried) {
  Seeding& seeding = job.seeding;
  if (!seeding.outsiders) seeding.outsiders = {.counts = std::vector<std::uint64_t>(job.field.members)};
  Outsiders& outsiders = *seeding.outsiders;
  if (member)
    ++outsiders.counts[*member];
  else
    for (std::uint64_t& count : outsiders.counts) ++count;

  Step release = seed.has_ended() ? 0 : seed.release;
  if (seeding.release)  // it has no place in the order, so it could have left first
    release = std::min(job.timeline.release_step((*seeding.release)[0]).value_or(0),
                       job.timeline.release_step((*seeding.release)[1]).value_or(0));
  outsiders.first_release = std::min(outsiders.first_release, release);
  if (!outsiders.is_past_the_levels && !seeding.rows_have_heights)
    outsiders.is_past_the_levels = is_past_the_levels(job.field, seed.position[2], buried);
}

}  // namespace tidewright::job
