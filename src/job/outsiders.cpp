#include "job/outsiders.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cmath>
#include <sstream>

#include "job/grid_reach.hpp"
#include "job/places.hpp"

namespace tidewright::job {
namespace {

bool is_past_the_levels(const field::Description& field, double z, const Buried* buried) {
  if (!buried && covers(field, 2, {z, z})) return false;
  const bool is_higher = z > (buried ? buried->wall : extent_of(field, 2)[0]);
  return !field.vertical.has_ground() || is_higher == field.vertical.heights.has_value();
}

Outsiders& outsiders_of(Job& job) {
  std::optional<Outsiders>& outsiders = job.seeding.outsiders;
  if (!outsiders) outsiders = {.counts = std::vector<std::uint64_t>(job.field.members)};
  return *outsiders;
}

// Whether the later field has room that the earlier lacked.
bool is_wider(const Job& job, const Handover& earlier, double z_factor) {
  const Handover later = Handover::of(job);
  if (later.mesh != earlier.mesh) return true;
  for (int a = 0; a < 3; ++a) {
    const double factor = a == 2 ? z_factor : 1, low = earlier.extent[a][0] * factor,
                 high = earlier.extent[a][1] * factor;
    auto [from, to] = later.extent[a];
    if (low == high) continue;
    const auto slack = [&](double end) { return 1e-5 * (a == 2 ? std::abs(end) : high - low); };
    if (a == 0 && job.field.radius > 0) {
      if (high - low >= 360 - slack(0)) continue;
      const double turns = std::floor((from - low + slack(0)) / 360);
      from -= 360 * turns, to -= 360 * turns;
    }
    if (from < low - slack(low) || (to > high + slack(high) && !(a == 2 && job.field.vertical.has_ground())))
      return true;
  }
  return false;
}

}  // namespace

void note_outsider(Job& job, const Seed& seed, std::optional<std::uint32_t> member, const Buried* buried) {
  const Seeding& seeding = job.seeding;
  Outsiders& outsiders = outsiders_of(job);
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
    outsiders.is_past_the_levels = is_past_the_levels(job.field, seed.position[2], buried) ||
                                   (seed.has_ended() && has_open_walls(job.field) &&
                                    may_be_past_the_levels(job.field, seed.position[2]));
}

void note_departure(Job& job, const Seed& seed, std::uint32_t member, const std::optional<Handover>& handover,
                    double z_factor) {
  note_outsider(job, seed, member);
  if (!handover || !handover->clear) return;
  const auto [low, high] = *handover->clear;
  if (const double z = seed.position[2] / z_factor; !(z > low && z < high))
    outsiders_of(job).is_past_the_levels = true;
}

Handover Handover::of(const Job& job) {
  const field::Description& field = job.field;
  Handover handover{.mesh = field.mesh ? field.mesh->hash : 0, .outsiders = job.seeding.outsiders};
  for (int a = 0; a < 2 && !field.mesh && !field.axes[a].points.empty(); ++a)
    handover.extent[a] = extent_of(field, a);
  // Where each point has its own height, the axis is only one column's at one time.
  if (const std::vector<double>& levels = field.axes[2].points; !field.vertical.heights && levels.size() > 1)
    handover.extent[2] = {levels.front(), levels.back()};
  if (has_open_walls(field)) handover.clear = clear_of_the_walls(field);
  return handover;
}

std::string Handover::text() const {
  std::string line =
      fmt::format("{} {} {} {:d} {} {}", fmt::join(extent[0], " "), fmt::join(extent[1], " "),
                  fmt::join(extent[2], " "), clear.has_value(), fmt::join(clear.value_or(Span{}), " "), mesh);
  if (outsiders)
    line += fmt::format(" {:d} {:d} {}", outsiders->is_past_the_levels, outsiders->may_be_within.has_value(),
                        fmt::join(outsiders->counts, " "));
  return line;
}

std::optional<Handover> Handover::parse(const std::string& text) {
  std::istringstream words(text);
  Handover handover;
  for (Span& span : handover.extent) words >> span[0] >> span[1];
  bool is_open = false;
  Span clear{};
  if (!(words >> is_open >> clear[0] >> clear[1] >> handover.mesh)) return std::nullopt;
  if (is_open) handover.clear = clear;
  if (words.eof()) return handover;
  Outsiders& outsiders = handover.outsiders.emplace();
  bool may_be_within = false;
  words >> outsiders.is_past_the_levels >> may_be_within;
  if (may_be_within) outsiders.may_be_within = true;
  for (std::uint64_t count = 0; words >> count;) outsiders.counts.push_back(count);
  return words.eof() && !outsiders.counts.empty() ? std::optional(handover) : std::nullopt;
}

void take_over(Job& job, const Handover& handover, bool has_departures, double z_factor) {
  const std::optional<Outsiders>& earlier = handover.outsiders;
  if (!earlier && !has_departures) return;
  Outsiders& outsiders = outsiders_of(job);
  outsiders.first_release = 0;
  if (is_wider(job, handover, z_factor) || (earlier && earlier->may_be_within))
    outsiders.may_be_within = true;
  if (!earlier) return;
  outsiders.is_past_the_levels |= earlier->is_past_the_levels;
  // A user may have kept only some members of an export, and any of them.
  const bool are_all = earlier->counts.size() == outsiders.counts.size();
  const std::uint64_t most = std::ranges::max(earlier->counts);
  for (std::size_t member = 0; member < outsiders.counts.size(); ++member)
    outsiders.counts[member] += are_all ? earlier->counts[member] : most;
}

}  // namespace tidewright::job
