#include "job/flux/periods.hpp"

#include <fmt/format.h>

#include <cmath>
#include <set>

#include "dataset/cf/means.hpp"
#include "job/times.hpp"

namespace tidewright::job::flux {
namespace {

using namespace dataset::cf;
using field::Calendar;

constexpr double day_s = 86'400;
constexpr const char* how_to_date =
    R"(give the records' times in the job, as in start = 2020-01-01, every = "month")";

std::string text_of(double time, Calendar calendar) { return to_string(date_at(time, calendar)); }

// The start of the month or year that holds the time, or of one `later`. `months` is 1 or 12.
double start_of(double time, int months, int later, Calendar calendar) {
  const field::Date date = date_at(time, calendar);
  const int nth = ((date.month - 1) / months + later) * months;
  return seconds_since_1970({date.year + nth / 12, nth % 12 + 1, 1}, calendar).value_or(NAN);
}

// How many periods of the key `every` lie between two of a file's own times. Nothing, unless it is a whole
// number. `months` is 0, 1 or 12, and otherwise a period is `length` seconds.
std::optional<int> periods_between(double seconds, int months, double length) {
  const double mean = months == 0   ? length
                      : months == 1 ? 30.4 * day_s
                                    : 365 * day_s,
               count = std::round(seconds / mean);
  // Months differ, and so do calendars' years. Labels may be rounded.
  const double slack = months == 0 ? 0.1 * length : (2.5 + 0.5 * months * count) * day_s;
  if (count > 1e8 || std::abs(seconds - count * mean) > slack) return std::nullopt;
  return static_cast<int>(count);
}

double middle_of(const Period& record, std::span<const Dates> files) {
  const Times& times = *files[record.file].times;
  return times.means.empty() ? times.seconds[record.record] : times.means[record.record].middle();
}

// Sorts records that have dates, and gives each one's distance from the first, in periods of `every`. A
// record that is missing thus leaves a gap, as it would without that key.
std::vector<int> places_by_dates(std::span<Period> records, std::span<const Dates> files, int months,
                                 double length, const Section& keys) {
  const auto middle = [&](const Period& record) { return middle_of(record, files); };
  const auto text = [&](const Period& record) {
    const Dates& file = files[record.file];
    return fmt::format("{} in {}", text_of(file.times->seconds[record.record], file.times->calendar),
                       file.path);
  };
  std::ranges::stable_sort(records, {}, middle);
  std::vector<int> places = {0};
  bool has_neighbours = records.size() == 1;
  for (std::size_t i = 1; i < records.size(); ++i) {
    const Period &before = records[i - 1], &record = records[i];
    if (record.file < before.file || middle(record) == middle(before))
      keys.refuse(
          "files",
          fmt::format("start moves the files' own times, and {} is not before {}; list each time once "
                      "and in order, or give each sector or period a [[release]] of its own",
                      text(record.file < before.file ? record : before),
                      text(record.file < before.file ? before : record)));
    const int count = periods_between(middle(record) - middle(before), months, length).value_or(0);
    has_neighbours |= count == 1;
    if (count == 0 || count > 1e9 - places.back() || (i + 1 == records.size() && !has_neighbours))
      keys.refuse("every",
                  fmt::format("it contradicts the files' own times, such as {} and {}; give their interval, "
                              "add any file that is missing, or if those times are wrong, remove them",
                              text(before), text(record)));
    places.push_back(places.back() + count);
  }
  return places;
}

// Whether the file of `next` goes on from the end of the series' year with the start of that same year.
bool wraps_round_the_year(std::span<const Period> series, const Period& next, std::span<const Dates> files,
                          int months, double length) {
  const Calendar calendar = files[next.file].times->calendar;
  double first = middle_of(next, files), last = first;
  for (std::uint64_t record = 0; record < files[next.file].records; ++record) {
    const double middle = middle_of({next.file, record}, files);
    first = std::min(first, middle), last = std::max(last, middle);
  }
  if (months == 12 || last >= middle_of(series.front(), files)) return false;
  const auto middle = [&](const Period& record) { return middle_of(record, files); };
  const double latest = middle(std::ranges::max(series, {}, middle)),
               year = start_of(first, 12, 1, calendar) - start_of(first, 12, 0, calendar);
  return last < middle(std::ranges::min(series, {}, middle)) &&
         start_of(latest, 12, 0, calendar) == start_of(first, 12, 0, calendar) &&
         periods_between(first + year - latest, months, length) == 1;
}

// By the keys `start` and `every`, which move any dates that the records have. The run begins at `wanted`.
void count_off(std::vector<Period>& records, std::span<const Dates> files, bool are_amounts, double wanted,
               Calendar calendar, const Section& keys) {
  keys.value("start", "2020-01-01");
  const std::optional<double> start =
      seconds_since_1970(date_in(keys, "start").value_or(field::Date()), calendar);
  if (!start) keys.refuse("start", fmt::format("must be a day of the {} calendar", name_of(calendar)));
  const std::string word = keys.value("every", "\"month\"").value_or("");
  const int months = word == "month" ? 1 : word == "year" ? 12 : 0;
  if (months > 0 && start_of(*start, 1, 0, calendar) != *start)
    keys.refuse("start", "must be the start of a month, since the records are whole months");
  if (months == 0 && has_any_of(word, {"month", "year"}))
    keys.refuse("every", R"(must be "month", "year" or a duration)");
  const double length = months > 0 ? 0 : seconds_in(keys, "every");
  if (length < 0) keys.refuse("every", "must be above 0");
  const auto edge = [&](int n) {
    return months > 0 ? start_of(*start, 1, n * months, calendar) : *start + n * length;
  };
  // A series of dated files ends at one without dates, at one that is listed again so as to repeat it, or
  // where a year's start follows its end.
  int next = 0;
  for (std::size_t first = 0, end = 0; first < records.size(); first = end) {
    const bool has_dates = files[records[first].file].times.has_value();
    std::set<std::string_view> paths = {files[records[first].file].path};
    bool wraps = false;
    for (end = first + 1; has_dates && end < records.size(); ++end) {
      const Dates& file = files[records[end].file];
      if (records[end].file == records[end - 1].file) continue;
      if (!file.times || !paths.insert(file.path).second) break;
      wraps = wraps_round_the_year(std::span(records).subspan(first, end - first), records[end], files,
                                   months, length);
      if (wraps) break;
    }
    const std::span series = std::span(records).subspan(first, end - first);
    const std::vector<int> places =
        has_dates ? places_by_dates(series, files, months, length, keys) : std::vector{0};
    for (std::size_t i = 0; i < series.size(); ++i)
      series[i].time = {edge(next + places[i]), edge(next + places[i] + 1)};
    // A gap moves all later records. One that the run meets is refused with the other gaps.
    for (std::size_t i = 1; i < series.size(); ++i)
      if (places[i] > places[i - 1] + 1 && series[i].time[0] <= wanted)
        keys.refuse(
            "files",
            fmt::format("their own times have a gap before {} in {}, so it is in doubt where start puts "
                        "what follows; add what is missing, begin the list and start after the gap, or "
                        "if the records are to follow one another, remove their times",
                        text_of(middle_of(series[i], files), files[series[i].file].times->calendar),
                        files[series[i].file].path));
    next += places.back() + 1;
    if (wraps && edge(next) != start_of(edge(next), 12, 0, calendar))
      keys.refuse("files",
                  fmt::format("{} begins a year, but start puts it at {}; list the files in order, or "
                              "correct start",
                              files[records[end].file].path, text_of(edge(next), calendar)));
  }
  // A lone rate may hold for any time, but an amount is that of its bounds. Those may leave out their last
  // day.
  if (const std::optional<Times>& times = files[0].times; are_amounts && times && !times->means.empty()) {
    const double own = times->means[0].end - times->means[0].begin, given = edge(1) - edge(0);
    if (own > 1.15 * given || own < given - std::max(0.15 * given, std::min(given / 2, day_s)))
      keys.refuse("every",
                  fmt::format("it contradicts {}, whose amounts are for {:g} hours each; give that period",
                              files[0].path, own / 3600));
  }
}

// Each record has only its label so far. They are in order.
void widen(std::vector<Period>& records, Calendar calendar, double slack, const std::string& path,
           const Section& keys) {
  if (records.size() == 1)
    keys.refuse("start", fmt::format("{} has one time and no bounds, so its period is not known; {}", path,
                                     how_to_date));
  if (!keys.has("dated")) {
    keys.refuse(
        "dated",
        fmt::format(R"(the times of {} have no bounds, and begin {}, {}; say what part of its period )"
                    R"(each marks, by dated = "start", "middle" or "end")",
                    path, text_of(records[0].time[0], calendar), text_of(records[1].time[0], calendar)));
  }
  const std::string word = keys.text("dated", "\"start\"");
  const double part = word == "start" ? 0 : word == "middle" ? 0.5 : 1;
  double least = INFINITY;
  for (std::size_t i = 1; i < records.size(); ++i)
    if (const double step = records[i].time[0] - records[i - 1].time[0]; step > 0)
      least = std::min(least, step);
  const auto lasts = [&](double from_days, double to_days) {
    return least >= from_days * day_s && least <= to_days * day_s;
  };
  const int months = lasts(28, 31) ? 1 : lasts(360, 366) ? 12 : 0;
  const double first = records[0].time[0];
  for (Period& record : records) {
    const double label = record.time[0];
    if (months > 0) {
      const double within = label - (part == 1 ? 1 : 0);
      record.time = {start_of(within, months, 0, calendar), start_of(within, months, 1, calendar)};
      // An end is often given as the last day, and a middle as the 15th.
      if (std::abs(label - std::lerp(record.time[0], record.time[1], part)) <=
          (part == 0.5 ? 2.5 : 1) * day_s)
        continue;
      keys.refuse("dated",
                  fmt::format("{} is not the {} of a {}; correct it, or {}", text_of(label, calendar), word,
                              months == 1 ? "month" : "year", how_to_date));
    }
    const double nth = std::round((label - first) / least);
    if (std::isfinite(least) && std::abs(label - first - nth * least) > slack)
      keys.refuse("dated",
                  fmt::format("the times are uneven at {}; give them bounds", text_of(label, calendar)));
    if (std::isfinite(least)) record.time = {first + (nth - part) * least, first + (nth + 1 - part) * least};
  }
}

// Bounds may name a period's last day or hour in place of its end. An amount would then be spread too
// thickly.
void check_ends(std::span<const Period> records, std::span<const Dates> files, Calendar calendar,
                const Section& keys) {
  for (std::size_t i = 0; i < records.size(); ++i) {
    const auto [begin, end] = records[i].time;
    // CDO bounds a sum of twelve months that have no bounds by January's time and December's.
    if (const double year = start_of(begin, 12, 0, calendar);
        date_at(begin, calendar).month == 1 &&
        start_of(end, 1, 0, calendar) == start_of(year, 1, 11, calendar) && end - begin < 337 * day_s &&
        (i + 1 == records.size() || records[i + 1].time[0] > end))
      keys.refuse(
          "start",
          fmt::format("the bounds of {} end at {}, a month short of a year, so the period of its amount "
                      R"(is in doubt; if that is the whole year, add start = {}, every = "year")",
                      files[records[i].file].path, text_of(end, calendar),
                      text_of(start_of(records[0].time[0], 12, 0, calendar), calendar)));
    const bool is_last = i + 1 == records.size();
    if (is_last && i > 0) return;  // it is like the others
    if (is_last && begin != start_of(begin, 1, 0, calendar)) return;
    const double next = is_last ? start_of(end - 1, 1, 1, calendar) : records[i + 1].time[0],
                 gap = next - end;
    if (!(gap > 0 && gap <= day_s && gap < end - begin)) continue;
    const double days = (next - begin) / day_s;
    keys.refuse("start",
                fmt::format("the bounds of {} end at {}, just short of {}, so the period of its amount is in "
                            "doubt; if that lasts until then, add start = {}, every = \"{}\"",
                            files[records[i].file].path, text_of(end, calendar), text_of(next, calendar),
                            text_of(records[0].time[0], calendar),
                            days >= 28 && days <= 31     ? "month"
                            : days >= 360 && days <= 366 ? "year"
                                                         : fmt::format("{:.0f}s", next - begin)));
  }
}

// By the files' own times.
void date(std::vector<Period>& records, std::span<const Dates> files, Per per, Calendar ours,
          const Section& keys) {
  const auto has_bounds = [](const Dates& file) { return !file.times->means.empty(); };
  double slack = 1;
  for (const Dates& file : files) {
    if (!file.times)
      keys.refuse("files",
                  fmt::format("{} has no times, and is one of several; list each file by its name, and {}",
                              file.path, how_to_date));
    if (counted(file.times->calendar) != counted(files[0].times->calendar) ||
        has_bounds(file) != has_bounds(files[0]))
      keys.refuse(
          "files",
          fmt::format(
              "the times of {} and {} differ in their calendars, or only one has bounds; make them alike",
              files[0].path, file.path));
    slack = std::max(slack, 2 * file.times->rounding_s);
  }
  const Calendar theirs = files[0].times->calendar;
  for (Period& record : records) {
    const Times& times = *files[record.file].times;
    if (has_bounds(files[0]))
      record.time = {std::round(times.means[record.record].begin),
                     std::round(times.means[record.record].end)};
    else
      record.time.fill(times.seconds[record.record]);
  }
  std::ranges::stable_sort(records, {}, [](const Period& record) { return record.time[0]; });
  if (!has_bounds(files[0]))
    widen(records, theirs, slack, files[0].path, keys);
  else if (keys.has("dated"))
    keys.refuse("dated",
                fmt::format("the times of {} have bounds, which say that; remove it", files[0].path));
  // Bounds may be rounded, or end at 23:59:59.
  for (std::size_t i = 1; i < records.size(); ++i)
    if (std::abs(records[i].time[0] - records[i - 1].time[1]) <= slack)
      records[i - 1].time[1] = records[i].time[0];
  if (std::fmod(records.back().time[1] + 1, 60) == 0) records.back().time[1] += 1;
  if (per == Per::record && has_bounds(files[0])) check_ends(records, files, theirs, keys);
  if (counted(theirs) == counted(ours)) return;
  for (Period& record : records) {
    const double length = record.time[1] - record.time[0];
    for (double& edge : record.time) {
      // A day that the wind's calendar lacks takes no time.
      const field::Date day = date_at(edge, theirs);
      edge = seconds_since_1970(day, ours).value_or(
          start_of(seconds_since_1970({day.year, day.month, 1}, ours).value_or(0), 1, 1, ours));
    }
    // A month's mean holds for its leap day too. An hour's or a day's does not, so that day is a gap.
    if (length <= day_s) record.time[1] = std::min(record.time[1], record.time[0] + length);
  }
}

Result<Dates> read_own_dates(Variable& variable, const dataset::Dimension* along) {
  Dates dates{variable.path(), along ? along->length : 1};
  // The reasons hold for any variable, but the remedies are the wind's keys.
  const auto with_remedy = [&](Error error) {
    if (error.kind == Error::Kind::bad_input)
      error.message =
          fmt::format("{}; correct the file, or {}",
                      error.message.substr(0, error.message.find("; ", dates.path.size())), how_to_date);
    return error;
  };
  if (along && variable.role_of(*along) != time)
    return variable.refuse(
        fmt::format(R"(its dimension "{}" has no dates; select or sum along it, or if it is time, {})",
                    along->name, how_to_date));
  TW_TRY(variable.find_roles().map_error(with_remedy));
  if (is_steady(variable)) return dates;
  if (!time_coordinate(variable))
    return variable.refuse(fmt::format("its records have no dates; {}", how_to_date));
  Result<Times> times = read_labels_and_bounds(variable).map_error(with_remedy);
  TW_TRY(times);
  if (times->seconds.size() != dates.records)
    return variable.refuse(fmt::format("it has not one time for each record; {}", how_to_date));
  dates.times = std::move(*times);
  return dates;
}

// Records without dates that can be read may still be numbered, as months are. They must then be in order,
// and whole.
Result<> check_numbers(const Variable& variable, const dataset::Dimension& along) {
  const dataset::Array* coordinate = variable.container().find(along.name);
  if (!coordinate || coordinate->dimensions.size() != 1 || coordinate->type == dataset::Type::other)
    return {};
  const Result<std::vector<double>> numbers = variable.values_of(*coordinate);
  if (!numbers)
    return numbers.error().kind == Error::Kind::bad_input ? Result<>() : tl::unexpected(numbers.error());
  // Numbers such as 201912 and 20190131 are dates, which jump.
  const bool may_jump =
      std::ranges::all_of(*numbers, [](double each) { return each > 1e5 && each == std::floor(each); });
  double least = INFINITY, most = 0;
  for (std::size_t i = 1; i < numbers->size(); ++i) {
    const double step = (*numbers)[i] - (*numbers)[i - 1];
    least = std::min(least, step), most = std::max(most, step);
    if (step > 0 && (may_jump || most < 1.5 * least)) continue;
    return variable.refuse(
        fmt::format(R"(the numbers of "{}" do not rise evenly, at {:g}; sort its records and add any )"
                    "that is missing, or if those numbers are wrong, remove them",
                    along.name, (*numbers)[i]));
  }
  return {};
}

}  // namespace

Result<Dates> read_dates(Variable variable, const dataset::Dimension* along, const Section& keys) {
  Result<Dates> dates = read_own_dates(variable, along);
  // The keys stand in for dates that a file lacks, or that cannot be read.
  if (dates || dates.error().kind != Error::Kind::bad_input || !(keys.has("start") || keys.has("every")))
    return dates;
  if (along) TW_TRY(check_numbers(variable, *along));
  return Dates{variable.path(), along ? along->length : 1};
}

std::vector<Period> periods_within(Span wanted, std::span<const Dates> files, const Meaning& meaning,
                                   Calendar calendar, const Section& keys) {
  const Per per = meaning.per;
  std::vector<Period> records;
  for (std::size_t file = 0; file < files.size(); ++file)
    for (std::uint64_t record = 0; record < files[file].records; ++record)
      records.push_back({file, record, wanted});
  if (records.empty()) keys.refuse("files", fmt::format("{} has no records; fetch it again", files[0].path));
  if (keys.has("dated") && !is_any_of(keys.text("dated", "\"start\""), {"start", "middle", "end"}))
    keys.refuse("dated", R"(must be "start", "middle" or "end")");
  if (keys.has("start") || keys.has("every")) {
    if (keys.has("dated")) keys.refuse("dated", "start and every give the times; remove one or the other");
    count_off(records, files, per == Per::record || meaning.summed_s, wanted[0], calendar, keys);
  } else if (files.size() > 1 || files[0].times) {
    date(records, files, per, calendar, keys);
  } else if (per == Per::record) {
    keys.refuse("units",
                fmt::format(R"({} has an amount, and no time over which it is emitted; add that time to its )"
                            R"(units, as in units = "t year-1", or {})",
                            files[0].path, how_to_date));
  }

  std::vector<Period> periods;
  double reached = wanted[0];
  for (const Period& record : records) {
    const double begin = std::max(record.time[0], wanted[0]), end = std::min(record.time[1], wanted[1]);
    if (!(begin < end)) continue;
    if (begin > reached) break;
    if (begin < reached)
      keys.refuse(
          "files",
          fmt::format(
              "{} is in {}, and also in {}; narrow the pattern, or give each sector a [[release]] of its own",
              text_of(begin, calendar), files[periods.back().file].path, files[record.file].path));
    if (const double own = record.time[1] - record.time[0]; meaning.record_s &&
                                                            (keys.has("start") || files[0].times) &&
                                                            std::abs(own / *meaning.record_s - 1) > 0.12)
      keys.refuse("units",
                  fmt::format("{} has an amount for {:g} hours, which the time in this key contradicts; give "
                              "that time, or remove the key",
                              files[record.file].path, own / 3600));
    if (const double own = record.time[1] - record.time[0]; meaning.summed_s &&
                                                            (keys.has("start") || files[0].times) &&
                                                            std::abs(own / *meaning.summed_s - 1) > 0.12)
      keys.refuse(
          "files",
          fmt::format(
              "by its cell_methods {} was summed over time, for {:g} hours, but its units are for "
              "{:g}; if each value is its record's whole amount, take the time out of its attribute units. "
              "If it is a mean of such sums, end its cell_methods with \"time: mean\", and repeat its units "
              "in the key units",
              files[record.file].path, own / 3600, *meaning.summed_s / 3600));
    while (reached < end) {
      Span unit = per == Per::second ? Span{0, 1} : record.time;
      const int months = per == Per::month ? 1 : per == Per::year ? 12 : 0;
      if (months > 0) unit = {start_of(reached, months, 0, calendar), start_of(reached, months, 1, calendar)};
      const double until = months > 0 && unit[1] > reached ? std::min(end, unit[1]) : end;
      periods.push_back(
          {record.file, record.record, {reached, until}, (until - reached) / (unit[1] - unit[0])});
      reached = until;
    }
  }
  if (reached < wanted[1]) {
    if (const auto& own = files[0].times;
        own && !seconds_since_1970(date_at(reached, calendar), own->calendar))
      keys.refuse("files",
                  fmt::format("the run reaches {}, which the {} calendar of {} lacks; add records for that "
                              "day, as xarray's convert_calendar does, or give the release a shorter period",
                              text_of(reached, calendar), name_of(own->calendar), files[0].path));
    keys.refuse("files", fmt::format("no record holds the time just after {}, and they run from {} to {}; "
                                     "add the missing file, or shorten the run or the release's period",
                                     text_of(reached, calendar), text_of(records.front().time[0], calendar),
                                     text_of(records.back().time[1], calendar)));
  }
  return periods;
}

}  // namespace tidewright::job::flux
