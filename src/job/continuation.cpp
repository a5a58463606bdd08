#include "job/continuation.hpp"

#include <bit>

#include "dataset/cf/datum.hpp"
#include "dataset/cf/units.hpp"
#include "job/buried.hpp"
#include "job/carried_rows.hpp"
#include "job/carried_values.hpp"
#include "job/outsiders.hpp"
#include "job/places.hpp"
#include "job/times.hpp"
#include "job/windows.hpp"

namespace tidewright::job {
namespace {

constexpr std::size_t values_at_once = 1 << 22;
constexpr double unnamed_sources_max = 20'000;
// Particles that lay on the ground may be this far from it, if their place was recorded as floats, or the
// next files are packed differently. It is some metres.
constexpr double packing_slack = 1e-3;

bool is_job_id(const std::string& text) {
  return text.size() == 16 && text.find_first_not_of("0123456789abcdef") == std::string::npos;
}

// Returns how many particles each member has.
std::uint64_t check_members(const Origin& earlier, const LastRecords& last, const Job& job) {
  const std::vector<double>& members = last.members;
  const std::uint64_t rows = last.rows_before + members.size() + last.rows_after,
                      count = rows / job.field.members;
  for (std::uint64_t row = 0; row < members.size(); ++row) {
    if (count > 0 && members[row] == static_cast<double>(std::min<std::uint64_t>(
                                         (last.rows_before + row) / count, job.field.members)))
      continue;
    earlier.refuse(
        fmt::format("it does not hold the same particles for each of this job's {} members; go on from the "
                    "whole of a job with as many",
                    job.field.members));
  }
  if (count * job.field.members != rows)
    earlier.refuse("it has more members than this job; give the winds of them all");
  return count;
}

// The variables that give each coordinate, and the factors to the field's units.
struct Coordinates {
  std::array<const char*, 3> names;
  field::Vec factors{};
};

Coordinates check_positions(const Origin& earlier, const LastRecords& last, const Job& job) {
  const bool sphere = job.field.radius > 0;
  const std::array names = {sphere ? "lon" : "x", sphere ? "lat" : "y", "z"};
  Coordinates coordinates{names};
  for (int a = 0; a < 3; ++a) {
    const auto found = std::ranges::find(last.variables, names[a], &LastRecords::Variable::name);
    if (found == last.variables.end())
      earlier.refuse(fmt::format("it has no {}; its physics must record the position", names[a]));
    for (const double value : found->values)
      if (const std::string_view flaw = Seed::flaw_of(value); !flaw.empty())
        earlier.refuse(fmt::format("its '{}' {}", names[a], flaw));
    const std::string theirs = found->units.empty() ? "1" : found->units, &ours = job.field.axes[a].units;
    const std::optional<double> factor = dataset::cf::conversion(theirs, ours.empty() ? "1" : ours);
    if (!factor)
      earlier.refuse(fmt::format("its {} is in {}, but the field's in {}; use winds of the same kind",
                                 names[a], theirs, ours));
    coordinates.factors[a] = *factor;
  }
  return coordinates;
}

// It takes the coordinates out of the variables, since they are no starting values.
std::vector<Seed> seeds_from(LastRecords& last, const Coordinates& coordinates) {
  std::vector<Seed> seeds(last.members.size());
  for (int a = 0; a < 3; ++a) {
    const auto found = std::ranges::find(last.variables, coordinates.names[a], &LastRecords::Variable::name);
    for (std::size_t row = 0; row < seeds.size(); ++row)
      seeds[row].position[a] = found->values[row] * coordinates.factors[a];
    last.variables.erase(found);
  }
  for (std::size_t row = 0; row < seeds.size(); ++row) {
    if (last.endings[row] != static_cast<double>(Ending::reached_end)) seeds[row].release = Seed::ended;
    if (last.endings[row] == static_cast<double>(Ending::missing_data))
      seeds[row].release = Seed::ended_missing;
    seeds[row].values.reserve(last.variables.size());
    for (const LastRecords::Variable& variable : last.variables)
      seeds[row].values.push_back(variable.values[row]);
  }
  return seeds;
}

// Of rows that have been checked. `stopped` has those that were then found outside the grid, in order.
CarriedRows::Fetch fetch_again(DoneJob done, Coordinates coordinates,
                               std::shared_ptr<const std::vector<std::size_t>> stopped) {
  return [done = std::move(done), coordinates, stopped = std::move(stopped)](
             std::uint64_t first, std::uint64_t end) -> Result<std::vector<Seed>> {
    Result<LastRecords> last = last_records_of_job(done, {first, end});
    if (!last) return tl::unexpected(Error{last.error().kind, "particles.from: " + last.error().message});
    std::vector<Seed> seeds = seeds_from(*last, coordinates);
    for (auto row = std::ranges::lower_bound(*stopped, first); row != stopped->end() && *row < end; ++row)
      seeds[*row - first].release = Seed::ended;
    return seeds;
  };
}

void check_direction(const Origin& earlier, const LastRecords& last, const Job& job,
                     std::span<const Seed> seeds) {
  const std::string &theirs = last.z_positive, &ours = job.field.z_positive;
  const bool are_opposed = (theirs == "up" && ours == "down") || (theirs == "down" && ours == "up");
  if (are_opposed && !dataset::cf::conversion(job.field.axes[2].units, "Pa") &&
      std::ranges::any_of(seeds, [](const Seed& seed) { return seed.position[2] != 0; }))
    earlier.refuse(
        fmt::format("its z is positive {}, but the field's {}; use winds of the same kind, or negate its z "
                    "and change its `positive`",
                    theirs, ours));
}

void match_datum(const Origin& earlier, const LastRecords& last, field::Description& field) {
  const std::optional<field::Datum> theirs = last.z_datum, ours = field.vertical.datum();
  if (!theirs || theirs == ours) return;
  if (field.axes[2].points.size() == 1)
    field.vertical.datum_of_labels = theirs;  // it serves any z, and leaves that as it is
  else if (ours == field::Datum::either)
    earlier.refuse(fmt::format("its z is counted from {}, but the field's may be from either; {}",
                               name_of(*theirs), dataset::cf::how_to_say_the_datum));
  else if (ours && theirs == field::Datum::either)
    earlier.refuse(fmt::format(
        R"(its z may be counted from the sea or the ground, but the field's is from {}; if its own is too, give an )"
        R"(export's z the long_name "height above {}", and go on from that)",
        name_of(*ours), ours == field::Datum::sea ? "sea level" : "ground"));
  else if (ours)
    earlier.refuse(fmt::format(
        R"(its z is counted from {}, but the field's from {}; use winds of the same kind, or {} the ground's )"
        R"(height and give its z the standard_name "{}")",
        name_of(*theirs), name_of(*ours), ours == field::Datum::sea ? "add" : "subtract",
        ours == field::Datum::sea ? "altitude" : "height"));
}

// Times are seconds since 1970, which calendars count differently. The two Gregorian ones do not.
void check_calendar(const Origin& earlier, const LastRecords& last, const Job& job, double time) {
  using enum field::Calendar;
  const auto theirs = field::calendar_named(last.calendar), ours = field::calendar_named(job.field.calendar);
  if (last.calendar.empty() || job.field.calendar.empty() || !theirs || !ours) return;
  const auto counted = [](field::Calendar each) { return each == proleptic_gregorian ? standard : each; };
  if (counted(*theirs) == counted(*ours) ||
      to_string(date_at(time, *theirs)) == to_string(date_at(time, *ours)))
    return;
  earlier.refuse(
      fmt::format("its calendar is {}, but the field's is {}; use winds of the same calendar, or if they are "
                  "mislabelled, set field.calendar",
                  last.calendar, job.field.calendar));
}

// A new release must not get a number that an old particle has, even one that never had a name.
std::vector<std::string> sources_of(const Origin& earlier, const LastRecords& last, bool has_releases,
                                    std::vector<std::string> names) {
  const auto numbers = std::ranges::find(last.variables, "source", &LastRecords::Variable::name);
  if (numbers == last.variables.end()) return {};
  for (const double number : numbers->values) {
    if (!has_releases || !(number >= static_cast<double>(names.size()))) continue;
    if (number >= unnamed_sources_max)
      earlier.refuse(
          fmt::format("a particle's source is {}, which is too large to number releases after it; "
                      "record it under another name, or remove the releases",
                      number));
    while (static_cast<double>(names.size()) <= number)
      names.push_back(fmt::format("(unnamed {})", names.size()));
  }
  return names;
}

// The status tells how a trajectory ended, which may have been after the records that a user has kept. It had
// ended by the new start only if its job had, or if padding stands for a record that was due by then.
void check_uncut(const Origin& earlier, const LastRecords& last, const Timeline& timeline) {
  const auto intervals_to = [&](double time) { return (time - last.start) / last.every; };
  const double slack = 1e-6 + rounding_slack(timeline) / std::abs(last.every),
               now = intervals_to(timeline.start) + slack;
  if (!(now < intervals_to(last.end))) return;
  for (std::size_t row = 0; row < last.times.size(); ++row) {
    if (last.endings[row] > static_cast<double>(Ending::reached_end) &&
        (last.is_full[row] || std::floor(intervals_to(last.times[row]) + slack) + 1 > now))
      earlier.refuse(fmt::format(
          "it is cut before its job's end, and does not say whether trajectory {} had ended by this job's "
          "start; go on from the end of all of it, or trace up to that time first",
          row));
  }
}

void check_endings(const Origin& earlier, const LastRecords& last, const Job& job,
                   std::span<const Seed> seeds) {
  const std::vector<double>&times = last.times, &endings = last.endings;
  bool has_dated = false;
  for (std::size_t row = 0; row < seeds.size(); ++row) {
    const Seed& seed = seeds[row];
    if (endings[row] == 0 || !std::isfinite(seed.position[0] + seed.position[1] + seed.position[2]))
      earlier.refuse("its job had not finished; export it again once it is done");
    if (std::isnan(times[row]))
      earlier.refuse(fmt::format("trajectory {} has no time; restore it, or export the job again", row));
    if (endings[row] != static_cast<double>(Ending::reached_end)) continue;
    if (!std::exchange(has_dated, true)) check_calendar(earlier, last, job, times[row]);
    if (std::abs(times[row] - job.timeline.start) >
        1e-6 * std::abs(job.timeline.dt) + rounding_slack(job.timeline))
      earlier.refuse(fmt::format("it ends at {}; make that time.start", moment_text(times[row], job.field)));
  }
}

// Returns those that it stops.
// A wind that nobody named must be the nearest, as for any seed, unless it is the one that brought them here.
void check_chosen_wind(const Origin& earlier, const LastRecords& last, const Job& job,
                       std::span<const Seed> seeds) {
  const field::Description& field = job.field;
  const auto is_key = [](const field::Decision& each) { return each.evidence == "[field] wind"; };
  if (!field.vertical.height_apart || field.axes[2].points.size() > 1 ||
      std::ranges::any_of(field.decisions, is_key) || last.wind.empty() ||
      last.wind == field.variables[0].name)
    return;
  for (std::size_t row = 0; row < seeds.size(); ++row)
    if (const double z = seeds[row].position[2]; !seeds[row].has_ended() && !covers(field, 2, {z, z}))
      earlier.refuse(fmt::format(R"(trajectory {} was traced with "{}", and ends at z = {}, outside {})",
                                 last.rows_before + row, last.wind, z, extent_text(field, 2)));
}

std::vector<std::size_t> refuse_or_stop_outsiders(const Origin& earlier, Job& job, bool drops,
                                                  std::span<Seed> seeds, std::uint64_t rows_before) {
  std::vector<std::size_t> stopped;
  const auto leave_out = [&](std::size_t row, const std::string& why, const Buried* buried = nullptr) {
    if (!drops)
      earlier.refuse(
          fmt::format(R"(trajectory {}{}; use winds that cover it, or set particles.outside = "drop")",
                      rows_before + row, why));
    note_outsider(job, seeds[row], (rows_before + row) / job.seeding.continued, buried);
    seeds[row].release = Seed::ended;
    stopped.push_back(rows_before + row);
  };
  // A single level serves a particle that is under way at any z, as it would in one run.
  const int bounded_axes = job.field.axes[2].points.size() == 1 ? 2 : 3;
  for (std::size_t row = 0; row < seeds.size(); ++row) {
    const Seed& seed = seeds[row];
    for (int a = 0; a < bounded_axes && !seed.has_ended(); ++a) {
      if (const double x = seed.position[a]; !covers(job.field, a, {x, x}))
        leave_out(row, fmt::format(" ends at {}, outside {}", x, extent_text(job.field, a)));
    }
    if (seed.has_ended()) continue;
    const auto [x, y, z] = seed.position;
    if (const std::string why = why_off_grid(job.field, {x, x}, {y, y}); !why.empty())
      leave_out(row, ": " + why);
  }
  const Result<std::vector<Buried>> buried = find_buried(job, seeds, packing_slack, rows_before);
  if (!buried) earlier.refuse(buried.error().message);
  for (const Buried& one : *buried) leave_out(one.row, ": " + why_buried(job, seeds[one.row], one), &one);
  std::ranges::sort(stopped);
  return stopped;
}

}  // namespace

std::vector<std::size_t> read_continuation(const Section& particles, const std::filesystem::path& folder,
                                           const JobReader& read_job, bool has_releases, bool drops,
                                           Submission& submission) {
  Job& job = submission.job;
  Seeding& seeding = job.seeding;
  const std::string from = particles.text("from", "\"january.nc\"");
  std::error_code ignored;
  const bool is_job = is_job_id(from) && !std::filesystem::exists(folder / from, ignored);
  const Origin earlier{particles, is_job ? from : (folder / from).string()};
  seeding.listed = true;
  // Steps are counted from 0 again, so with the same seed each particle would repeat its random walk.
  seeding.seed += (std::bit_cast<std::uint64_t>(job.timeline.start) | 1) * 0x9e3779b97f4a7c15 +
                  (std::bit_cast<std::uint64_t>(job.timeline.start) >> 32);

  const auto checked = [](auto result) {
    if (!result) throw Mistake{"particles.from: " + result.error().message, result.error().kind};
    return std::move(*result);
  };
  if (is_job && !read_job) earlier.refuse("there is no such file, and no cluster to ask for such a job");
  const DoneJob done = is_job ? checked(read_job(from)) : DoneJob();

  bool has_departures = false;
  std::shared_ptr<CarriedRows> carried;
  const auto stopped = std::make_shared<std::vector<std::size_t>>();
  const auto take = [&](LastRecords last) {
    seeding.count = seeding.continued = check_members(earlier, last, job);
    const Coordinates coordinates = check_positions(earlier, last, job);
    std::vector<Seed> seeds = seeds_from(last, coordinates);
    check_direction(earlier, last, job, seeds);
    match_datum(earlier, last, job.field);
    seeding.earlier_sources =
        sources_of(earlier, last, has_releases, carried ? seeding.earlier_sources : last.sources);
    check_values(earlier, last, job.physics);
    if (!carried) {
      name_values(earlier, last, submission);
      submission.carried = carried =
          std::make_shared<CarriedRows>(last.variables.size(), job.trajectories(),
                                        is_job ? fetch_again(done, coordinates, stopped) : nullptr);
    }
    check_endings(earlier, last, job, seeds);
    check_uncut(earlier, last, job.timeline);
    check_chosen_wind(earlier, last, job, seeds);
    for (std::size_t row = 0; row < seeds.size(); ++row) {
      if (last.endings[row] != static_cast<double>(Ending::left_domain)) continue;
      note_departure(job, seeds[row], (last.rows_before + row) / seeding.continued, last.handover,
                     coordinates.factors[2]);
      has_departures = true;
    }
    if (last.rows_after == 0 && last.handover)
      take_over(job, *last.handover, has_departures, coordinates.factors[2]);
    std::ranges::copy(refuse_or_stop_outsiders(earlier, job, drops, seeds, last.rows_before),
                      std::back_inserter(*stopped));
    carried->append(seeds);
  };
  if (!is_job) {
    take(last_records_of_export(earlier));
    return *stopped;
  }
  const std::uint64_t rows = done.job->trajectories(),
                      rows_at_once = values_at_once / (done.job->physics.columns.size() + 8);
  for (Trajectory first = 0; first < rows; first += rows_at_once)
    take(checked(last_records_of_job(done, {first, std::min(first + rows_at_once, rows)})));
  return *stopped;
}

Trajectory nearest_at_hand(const Submission& submission, Trajectory trajectory) {
  const Seeding& seeding = submission.job.seeding;
  const std::uint64_t member = trajectory / seeding.count, id = trajectory % seeding.count;
  if (id >= seeding.continued) return trajectory;
  return trajectory - std::min(id, submission.carried->distance_to_kept(member * seeding.continued + id));
}

}  // namespace tidewright::job
