#include "job/unused_columns.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <cmath>
#include <regex>

#include "job/written_dates.hpp"

namespace tidewright::job {
namespace {

constexpr int values_judged = 100;  // of each column; python/tidewright/seeds.py hands over as many
constexpr std::size_t letters_judged = 100;
constexpr double day_seconds = 86400;

bool has_digit(std::string_view text) { return text.find_first_of("0123456789") != text.npos; }
bool is_nonzero(std::string_view text) { return text.find_first_of("123456789") != text.npos; }

bool matches(std::string_view text, const std::regex& form) {
  return text.size() <= letters_judged && std::regex_match(text.begin(), text.end(), form);
}

bool is_a_clock(std::string_view text) {
  static const std::regex form(R"((0 days )?\d\d?([:h]\d\d(:\d\d(\.\d*)?)? ?([ap]m|Z|UTC)?| ?([ap]m|Z|UTC)))",
                               std::regex::icase);
  return matches(text, form);
}

bool is_another_zone(const Heading& heading, std::string_view text) {
  static const std::regex utc(R"((Etc/)?(UTC?|GMT|Z|Zulu)? ?([+-]?0+([:.]0+)?)?)", std::regex::icase),
      zone(
          R"((UTC|GMT) ?[+-].*|[+-]\d\d:\d\d|[A-Z]{1,2}[SDE]T|(Europe|America|Asia|Africa|Australia|Pacific)/.*)");
  return !matches(text, utc) &&
         (heading.names_a_time_zone() || (heading.has_any("zone offset") && matches(text, zone)));
}

bool has_its_zone(std::string_view time) {
  static const std::regex form(R"(.*(Z|UTC|GMT|:[\d.]+ ?[+-][\d:]+))", std::regex::icase);
  return matches(time, form);
}

// In capitals these are heights, diameters and salinities.
double seconds_in_unit(std::string_view heading) {
  return heading == "h" ? 3600 : heading == "d" ? day_seconds : heading == "s" ? 1 : 0;
}

// Whether a physics in C++ asks for this starting value in so many words.
bool asks_for(const Physics& physics, const std::string& name) {
  return physics.source.find(".number(\"" + name + '"') != std::string::npos &&
         !physics.parameters.contains(name);
}

bool may_reach(const field::Description& field, int a, double degrees) {
  const field::Axis& axis = field.axes[a];
  const auto has = [&](double point) { return point >= axis.points.front() && point <= axis.points.back(); };
  return field.mesh || axis.period > 0 || has(degrees) || (a == 0 && has(degrees + 360)) ||
         (a == 1 && field.axes[0].period > 0 && axis.points.front() < 0);
}

}  // namespace

UnusedColumns::UnusedColumns(const Section& particles, const Table& table, const SeedColumns& columns,
                             const Job& job)
    : table_(table),
      columns_(columns),
      job_(job),
      job_names_the_time_(particles.section("columns").has("time")) {
  for (std::size_t column = 0; column < table.names().size(); ++column) {
    if (!table.is_used(column) ||
        (particles.flag("offered") && std::ranges::count(columns.values, column) > 0 &&
         !asks_for(job.physics, table.names()[column])))
      watched_.push_back({.column = column,
                          .heading = Heading(table.names()[column]),
                          .left = values_judged,
                          .unit_seconds = job.field.flow == field::Flow::files
                                              ? seconds_in_unit(table.names()[column])
                                              : 0});
  }
}

UnusedColumns::UnusedColumns(const Table& table, const SeedColumns& columns, const Job& job)
    : table_(table), columns_(columns), job_(job), job_names_the_time_(true), is_of_seeds_(false) {
  for (std::size_t column = 0; column < table.names().size(); ++column)
    if (!table.is_used(column))
      watched_.push_back(
          {.column = column, .heading = Heading(table.names()[column]), .left = values_judged});
}

void UnusedColumns::check_row() {
  for (Watched& watched : watched_) {
    const std::size_t column = watched.column;
    const std::string_view text = table_.cell(column);
    if (watched.left == 0 || text.empty() || text == watched.last) continue;
    if (!columns_.time && !job_gives_the_times() && column + 2 < table_.names().size() &&
        !table_.is_used(column + 1) && !table_.is_used(column + 2) &&
        make_a_date({text, table_.cell(column + 1), table_.cell(column + 2)}, job_))
      table_.refuse(fmt::format(
          "the columns `{}` make a date; join them in a column `time`, or {}",
          fmt::join(std::span(table_.names()).subspan(column, 3), "`, `"),
          is_of_seeds_ ? "for all to leave at the start, add under [particles]" + line_releasing_all(job_)
                       : "remove them"));
    check(watched, text);
  }
}

void UnusedColumns::check_packed_row(std::span<const double> row) {
  for (Watched& watched : watched_) {
    if (watched.left == 0 || watched.column >= row.size()) continue;
    const double number = row[watched.column];
    if (!std::isnan(number) && std::exchange(watched.last_number, number) != number)
      check(watched, fmt::format("{}", number));
  }
}

void UnusedColumns::check(Watched& watched, std::string_view text) {
  --watched.left;
  watched.last = text;
  if (job_.field.radius > 0) note_hemisphere(watched, text);
  if (columns_.time) return check_beside_times(watched, text);
  if (job_gives_the_times()) return;
  // A list of stations may tell their history.
  if (!is_of_seeds_ &&
      watched.heading.has_any(
          "established installed built founded opened closed since created updated modified"))
    return;
  check_without_times(watched, text);
  if (watched.unit_seconds > 0) note_offset(watched, text);
}

// `h` may as well be a height. Times lie within the run, at whole minutes or steps.
void UnusedColumns::note_offset(Watched& watched, std::string_view text) const {
  const Timeline& timeline = job_.timeline;
  const double given = number_in(text).value_or(NAN) * watched.unit_seconds;
  const double seconds = timeline.dt < 0 ? std::abs(given) : given;
  const auto is_multiple_of = [&](double unit) { return std::abs(std::remainder(seconds, unit)) < 1e-6; };
  if (!(seconds >= 0 && seconds <= timeline.steps * std::abs(timeline.dt)) ||
      !(is_multiple_of(60) || is_multiple_of(timeline.dt)))
    watched.unit_seconds = 0;
  (seconds == 0 ? watched.has_zero : watched.has_later) = true;
  watched.has_odd_hours |=
      watched.unit_seconds == day_seconds || !is_multiple_of(3 * 3600) || seconds > day_seconds;
}

void UnusedColumns::check_without_times(const Watched& watched, std::string_view text) const {
  const std::string& name = table_.names()[watched.column];
  if (looks_like_a_time(text, job_))
    table_.refuse(fmt::format(
        "the column `{}` holds the time '{}', but {}", name, text,
        is_of_seeds_ ? ways_to_give_times(name, job_)
                     : "it is not read; call it `time`, or for a series over the whole run, remove it"));
  if (!watched.heading.names_a_time() || watched.heading.names_a_time_zone() || !has_digit(text)) return;
  // `release` may hold names such as R1.
  if (std::isalpha(static_cast<unsigned char>(text[0])) != 0 &&
      !watched.heading.has_any("time times date dates datetime datetimes timestamp datestamp datum fecha"))
    return;
  table_.refuse(fmt::format("the column `{}` is named like the time{}, but {}{}", name,
                            job_.field.flow == field::Flow::files
                                ? fmt::format(" (though '{:.40}' would have to be a full date)", text)
                                : "",
                            ways_to_give_times(name, job_), way_to_keep(watched)));
}

void UnusedColumns::check_beside_times(Watched& watched, std::string_view text) const {
  const std::size_t times = columns_.time.value_or(0);
  const std::string &name = table_.names()[watched.column], &time_name = table_.names()[times];
  const Heading& heading = watched.heading;
  const bool has_dates = job_.field.flow == field::Flow::files;
  if (has_dates && is_another_zone(heading, text) && !table_.cell(times).empty() &&
      !has_its_zone(table_.cell(times)) && !Heading(time_name).has_any("utc gmt"))
    table_.refuse(fmt::format(
        "the column `{}` gives the time zone '{:.40}', which is not applied; write each time with "
        "its own, as in 2020-01-31T06:00+01:00, or end it with Z if it is in UTC",
        name, text));
  if (heading.names_a_time_zone()) return;
  if (!job_names_the_time_ && has_digit(text) &&
      (heading.names_the_release() || (heading.has_any("release") && looks_like_a_time(text, job_))))
    table_.refuse(fmt::format(
        "the column `{}` may say when the seeds leave, and so may `{}`. For the one that does, add under "
        "[particles]{}\nor{}",
        name, time_name, line_naming(SeedColumns::time_role, name),
        line_naming(SeedColumns::time_role, time_name)));
  if (has_dates && boost::iequals(text, "pm") && heading.has_any("ampm am meridiem"))
    table_.refuse(fmt::format("the column `{}` is a part of the time; join it to `{}`", name, time_name));
  if (has_dates && watched.clock.text.empty() && is_nonzero(text) && !heading.names_a_duration() &&
      (is_a_clock(text) || (heading.seconds_divided() > 0 && readings_of(text).empty() &&
                            (heading.plainly_names_a_clock() || !job_names_the_time_))))
    watched.clock = {std::string(text), table_.line()};
}

void UnusedColumns::note_hemisphere(Watched& watched, std::string_view text) const {
  static constexpr std::string_view sides[2][2] = {{"east", "west"}, {"north", "south"}};
  const bool is_named = watched.heading.names_a_hemisphere();
  const auto is = [&](std::string_view side) {
    return (is_named && boost::iequals(text, side)) ||
           (boost::iequals(text, side.substr(0, 1)) && (is_named || !watched.heading.names_a_label()));
  };
  for (int a = 0; a < 2; ++a) {
    watched.has_only_hemispheres[a] &= is(sides[a][0]) || is(sides[a][1]);
    watched.has_east_or_north[a] |= is(sides[a][0]);
    if (!is(sides[a][1])) continue;
    if (watched.west_or_south[a].text.empty()) watched.west_or_south[a] = {std::string(text), table_.line()};
    const std::optional<std::size_t> place = columns_.place[a];
    const std::optional<double> degrees = place ? number_in(table_.cell(*place)) : std::nullopt;
    watched.could_be_signed[a] |= !degrees || may_reach(job_.field, a, -*degrees);
  }
}

// A lone W or S may mean anything, unless its heading agrees, its opposite is there too under a vague one, it
// follows the degrees, or the other axis has such a column. Under an unknown word, both letters may be
// hemispheres if the wind reaches there.
bool UnusedColumns::gives_hemispheres(const Watched& watched, int axis) const {
  // Only between the two, since Python moves unused columns to the end.
  const bool follows_degrees =
      columns_.place[axis] == watched.column - 1 && columns_.place[1 - axis] > watched.column;
  return watched.has_only_hemispheres[axis] &&
         (watched.heading.may_name_a_hemisphere() ||
          (watched.has_east_or_north[axis] &&
           (watched.heading.is_vague() ||
            (watched.could_be_signed[axis] && !watched.heading.may_name_a_side_or_a_flag()))) ||
          follows_degrees || std::ranges::any_of(watched_, [&](const Watched& other) {
            return !other.last.empty() && other.has_only_hemispheres[1 - axis];
          }));
}

std::string UnusedColumns::way_to_keep(const Watched& watched) const {
  if (std::ranges::count(columns_.values, watched.column) == 0) return {};
  return fmt::format("\nIf the physics reads it, list all that it reads, as in particles.values = [{:?}]",
                     table_.names()[watched.column]);
}

void UnusedColumns::finish(const std::function<bool(double)>& are_multiples_of) const {
  for (const Watched& watched : watched_) {
    const std::string& name = table_.names()[watched.column];
    if (watched.unit_seconds > 0 && watched.has_later &&
        (watched.has_zero || (!watched.has_odd_hours && watched.left < values_judged - 1)))
      table_.refuse(
          fmt::format("the column `{}` may count the time since the start (though it would have to "
                      "hold full dates), but {}{}",
                      name, ways_to_give_times(name, job_), way_to_keep(watched)));
    const double divided = watched.heading.seconds_divided();
    if (!watched.clock.text.empty() && are_multiples_of(divided > 0 ? divided : day_seconds))
      table_.refuse(watched.clock.line,
                    fmt::format("the column `{}` holds '{:.40}', a part of the time of day that the {} times "
                                "lack; join them, as in 2020-01-31 06:30, or remove it{}{}",
                                name, watched.clock.text, is_of_seeds_ ? "seeds'" : "samples'",
                                is_a_clock(watched.clock.text) || watched.heading.plainly_names_a_clock()
                                    ? ""
                                    : ". If it is no time of day, add under [particles]" +
                                          line_naming(SeedColumns::time_role,
                                                      table_.names()[columns_.time.value_or(0)]),
                                way_to_keep(watched)));
    for (int a = 0; a < 2; ++a) {
      if (const Sighting& seen = watched.west_or_south[a];
          !seen.text.empty() && !is_signed_[a] && gives_hemispheres(watched, a))
        table_.refuse(
            seen.line,
            fmt::format(
                "the column `{}` holds '{}', like a hemisphere, but no {} is negative; give "
                "those their signs, or remove it{}",
                name, seen.text, a == 0 ? "longitude" : "latitude",
                watched.heading.names_a_hemisphere() ? "" : ". If it means something else, call it `label`"));
    }
  }
}

}  // namespace tidewright::job
