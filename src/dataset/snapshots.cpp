#include "dataset/snapshots.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "dataset/cf/units.hpp"
#include "dataset/paths.hpp"

namespace tidewright::dataset {
namespace {

void add_stretches(const std::vector<Record>& records, std::vector<field::Stretch>& stretches) {
  for (std::uint32_t snapshot = 0; snapshot < records.size(); ++snapshot) {
    const Record& record = records[snapshot];
    if (!stretches.empty() && stretches.back().file == record.file) {
      field::Stretch& last = stretches.back();
      if (snapshot == last.first_snapshot + 1) last.descending = record.index < last.first_record;
      if (last.record_of(snapshot) == record.index) continue;
    }
    stretches.push_back({snapshot, record.file, record.layout, record.index, false, record.member_in_file});
  }
}

// Where members differ, the period is unknown.
void add_periods(const std::vector<Record>& records, bool is_first_member, std::size_t v,
                 std::map<std::size_t, std::vector<double>>& all) {
  if (!all.contains(v) && std::ranges::all_of(records, [](const Record& each) { return each.period == 0; }))
    return;
  std::vector<double>& periods = all[v];
  periods.resize(records.size());
  for (std::size_t t = 0; t < records.size(); ++t)
    periods[t] = is_first_member || periods[t] == records[t].period ? records[t].period : NAN;
}

// A forecast's hour 0 has no sums or means. If the next one covers the time between, it alone is read there,
// so its record may hold the first one's place. The period of NaN refuses any use of that.
void fill_first_sum(const std::vector<double>& times, std::vector<Record>& records) {
  if (times.size() < 2 || records[0].time != times[1] || records[0].period != times[1] - times[0]) return;
  Record first = records[0];
  first.time = first.middle = times[0], first.period = NAN;
  records.insert(records.begin(), first);
}

}  // namespace

Result<> Snapshots::add_member(const std::string& pattern, const Pairing& pairing,
                               std::optional<MemberId> number,
                               const std::set<std::optional<MemberId>>& traced,
                               const std::vector<Records>& all) {
  field_.files.members.emplace_back(names_.size());
  // Those with times come first, since they say how many snapshots the steady ones must fill.
  std::vector<std::size_t> order(names_.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_partition(order, [&](std::size_t v) { return !firsts_[v]->steady; });
  dated_ = order[0];
  for (const std::size_t v : order) {
    // The control's scalar serves all members, unless the control is one of them and so theirs are missing.
    const bool is_ground = std::ranges::count(field_.vertical.variables_of_walls(), v) > 0;
    const std::optional<MemberId> owner = all[v].begin()->first;
    const bool is_shared = v >= request_.wind.size() && !is_ground && all[v].size() == 1 && owner &&
                           (owner->is_labelled || owner->number == 0) &&
                           (firsts_[v]->steady || !traced.contains(owner));
    std::vector<Record> records;
    for (const auto& [its_number, some] : all[v])
      if (its_number == number || !its_number || !number || is_shared)
        records.insert(records.end(), some.begin(), some.end());
    if (records.empty())
      return bad_input(fmt::format("{}: variable \"{}\" lacks the member {}; add the missing file{}",
                                   shown(request_, pattern), names_[v], pairing.name_of(*number),
                                   pairing.advice()));
    if (!number && all[v].size() - all[v].count(std::nullopt) > 1)
      return cf::refusal(draft_.path_of(records.back().file), names_[v],
                         "it has several members, and the wind has none; keep one, or give the wind members");
    if (request_.format == field::Format::grib && !firsts_[dated_]->times.centred.empty())
      for (Record& record : records)
        if (std::exchange(record.time, record.middle) != record.middle) record.period = -INFINITY;
    std::ranges::stable_sort(records, {}, &Record::time);
    if (firsts_[v]->steady) TW_TRY(fill_all_times(v, records));
    if (is_ground && v != dated_) keep_those_of_the_wind(records);
    if (std::ranges::count(request_.read_by_periods, names_[v]) > 0) fill_first_sum(field_.times, records);
    TW_TRY(check_times(v, records, pattern, pairing));
    add_stretches(records, field_.files.members.back()[v]);
    add_periods(records, field_.files.members.size() == 1, v, draft_.periods);
  }
  return {};
}

// A variable with no time serves every snapshot. If each file has a copy, it serves that file's.
// A copy in another file serves the snapshot of its own date.
Result<> Snapshots::fill_all_times(std::size_t v, std::vector<Record>& records) {
  if (field_.times.empty()) {
    const double start =
        request_.start ? seconds_since_1970(*request_.start, draft_.calendar()).value_or(0) : 0;
    const double end = request_.end ? seconds_since_1970(*request_.end, draft_.calendar()).value_or(0)
                                    : start + request_.runtime;
    field_.times = {std::min(start, end), start == end ? end + 1 : std::max(start, end)};
  }
  std::vector<Record> copies = std::exchange(records, {});
  std::vector<Record> by_date = copies;
  std::ranges::stable_sort(by_date, {}, &Record::time);
  std::ranges::stable_sort(copies, {}, &Record::file);
  const auto member = static_cast<std::uint32_t>(field_.files.members.size() - 1);
  for (std::uint32_t snapshot = 0; snapshot < field_.times.size(); ++snapshot) {
    auto copy = copies.begin();
    if (copies.size() > 1) {
      const std::uint32_t file =
          !firsts_[dated_]->steady ? field_.files.stretch(member, dated_, snapshot).file : ~0u;
      copy = std::ranges::lower_bound(copies, file, {}, &Record::file);
      if (copy == copies.end() || copy->file != file) {
        const auto dated = std::ranges::equal_range(by_date, field_.times[snapshot], {}, &Record::time);
        if (request_.format != field::Format::grib || firsts_[dated_]->steady || dated.size() != 1)
          return cf::refusal(draft_.path_of(copies[1].file), names_[v],
                             fmt::format("it has no time, and is also in {}; name its time in [field] "
                                         "time_coordinate, add one, or keep it in one file",
                                         draft_.path_of(copies[0].file)));
        copy = dated.begin();
      }
    }
    records.push_back(*copy);
    records.back().time = field_.times[snapshot];
  }
  return {};
}

// CMIP repeats the surface pressure in every variable's files, and an archive may have it more often.
void Snapshots::keep_those_of_the_wind(std::vector<Record>& records) {
  std::map<std::uint32_t, std::size_t> beside;  // by file: the first of the member's variables that is in it
  for (std::size_t v = 0; v < names_.size(); ++v)
    for (const field::Stretch& stretch : field_.files.members.back()[v]) beside.try_emplace(stretch.file, v);
  const auto rank = [&](const Record& record) {
    const auto found = beside.find(record.file);
    return std::pair(record.time, found == beside.end() ? names_.size() : found->second);
  };
  std::ranges::stable_sort(records, {}, rank);
  // Two that lie beside no other variable stay, and are refused.
  const auto repeats = std::ranges::unique(records, [&](const Record& kept, const Record& other) {
    return kept.time == other.time && kept.file != other.file && beside.contains(kept.file);
  });
  records.erase(repeats.begin(), repeats.end());
  is_ground_thinned_ |= std::erase_if(records, [&](const Record& record) {
                          return !std::ranges::binary_search(field_.times, record.time);
                        }) > 0;
}

double Snapshots::longest_lag() const {
  double longest = 0;
  for (const auto& [v, lag] : lags_) longest = std::max(longest, std::abs(lag));
  return longest;
}

std::optional<double> Snapshots::start_of_run() const {
  if (request_.start) return seconds_since_1970(*request_.start, draft_.calendar());
  return request_.runtime < 0 ? field_.times.back() : field_.times.front();
}

// From the wind's last snapshot before the run to its first after it. A lag moves both the snapshots that
// are read, and their own times. The run has been checked.
Request Snapshots::widened_to_snapshots() const {
  const std::vector<double>& times = field_.times;
  const double start = *start_of_run();
  const double end =
      request_.end ? *seconds_since_1970(*request_.end, draft_.calendar()) : start + request_.runtime;
  const double lag = longest_lag();
  const auto first = std::lower_bound(times.begin() + 1, times.end(), std::min(start, end) - lag) - 1;
  const auto last = std::upper_bound(times.begin(), times.end() - 1, std::max(start, end) + lag);
  Request wider = request_;
  wider.start = date_at(*first - lag, draft_.calendar());
  wider.end = date_at(*last + lag, draft_.calendar());
  return wider;
}

// Where only one of a scalar and the wind is a mean, their times are half a period apart. The levels are
// worked out at the wind's times, and so are altitudes and omega, so what gives them can have no lag.
std::optional<double> Snapshots::lag_of(std::size_t v, const std::vector<Record>& records) const {
  const field::Vertical& vertical = field_.vertical;
  const bool may_give_omega =
      request_.wind.size() == 3 && cf::conversion_to_rate(firsts_[2]->units, "m").has_value();
  if (v < request_.wind.size() || v == vertical.surface_pressure ||
      (v == vertical.temperature && (vertical.has_altitudes() || vertical.pressures || may_give_omega)) ||
      (vertical.pressures &&
       (v == vertical.pressures->ground || std::ranges::count(vertical.pressures->terms, v) > 0)) ||
      (vertical.heights && std::ranges::count(vertical.heights->variables(), v) > 0) ||
      request_.format == field::Format::grib || records.size() != field_.times.size() || records.size() < 2 ||
      firsts_[v]->times.centred.empty() == firsts_[dated_]->times.centred.empty())
    return std::nullopt;
  const double lag = records.back().time - field_.times.back();
  for (std::size_t t = 1; t < records.size(); ++t)
    if (records[t].time != field_.times[t] + lag) return std::nullopt;
  return lag != 0 ? std::optional(lag) : std::nullopt;
}

Result<> Snapshots::add_lags(double early, double late) {
  for (const auto& [v, lag] : lags_) {
    if (lag == 0) continue;
    field_.variables[v].lag = lag;
    const double first = field_.times[first_lagging_] + lag, last = field_.times.back() + lag;
    if (early < first || late > last)
      return firsts_[v]->refuse(fmt::format(
          R"(only one of it and "{}" is a mean, so it runs from {} to {}; keep [time] start and the run's end )"
          R"(within that, or to date the means by their labels, set [field] time_coordinate = "{}")",
          names_[dated_], draft_.date_of(first), draft_.date_of(last),
          firsts_[v]->times.centred + firsts_[dated_]->times.centred));
  }
  return {};
}

Result<> Snapshots::check_times(std::size_t v, const std::vector<Record>& records, const std::string& pattern,
                                const Pairing& pairing) {
  if (const auto twin = std::ranges::adjacent_find(records, {}, &Record::time); twin != records.end())
    return bad_input(fmt::format(
        "{}: variable \"{}\": its snapshot at {} is also in {}; remove one, or narrow "
        "the pattern in [field] files",
        draft_.path_of(twin[1].file), names_[v], draft_.date_of(twin->time), draft_.path_of(twin->file)));
  if (field_.times.empty())
    for (const Record& record : records) field_.times.push_back(record.time);

  const auto [ours, theirs] = std::ranges::mismatch(records, field_.times, {}, &Record::time);
  const bool are_same = ours == records.end() && theirs == field_.times.end();
  if (const std::optional<double> lag = are_same ? 0 : lag_of(v, records);
      lag && lags_.try_emplace(v, *lag).first->second == *lag) {
    // CAM's first record is an empty mean, and so has no lag.
    if (records[0].time != field_.times[0] + *lag) first_lagging_ = 1;
    return {};
  }
  if (const std::string& its = firsts_[v]->times.centred, &winds = firsts_[dated_]->times.centred;
      are_same || its.empty() != winds.empty())
    return firsts_[v]->refuse(fmt::format(
        R"(only one of it and "{}" is a mean, which stands for the middle of its period, so their times differ; )"
        R"(write both in one way, or to date the means by their labels, set [field] time_coordinate = "{}")",
        names_[dated_], its + winds));
  const auto lacks = [&](const std::string& where, const std::string& name, double time,
                         const std::string& has, const std::string& in) {
    return bad_input(fmt::format(
        "{}: variable \"{}\" has no snapshot at {}, though \"{}\" in {} has; add the missing "
        "file, or narrow "
        "the patterns in [field] files to the times that all have{}{}",
        shown(request_, where), name, draft_.date_of(time), has, in, pairing.advice(),
        request_.patterns.size() > 1
            ? R"(. Each entry there is a member of an ensemble: give one member's files as a list in the list, [["a.nc", "b.nc"]])"
            : ""));
  };
  if (field_.times.size() > 1 && records[0].time == field_.times[1] && records[0].period > 0 &&
      ours == records.begin())
    return firsts_[v]->refuse(fmt::format(
        R"(it is a sum or a mean, and has no snapshot at {}, where "{}" begins; add one, or leave out that time. )"
        R"(Only the physics "atmosphere" can do without it, if [field] periods does not name the variable)",
        draft_.date_of(field_.times[0]), names_[dated_]));
  if (records.size() == 1 && field_.times.size() > 1)
    return firsts_[v]->refuse(fmt::format(
        R"(it has only the snapshot at {}, though "{}" has more; add the missing files, or if it holds at all )"
        "times, set [field] steady = true",
        draft_.date_of(records[0].time), names_[dated_]));
  if (theirs == field_.times.end() || (ours != records.end() && ours->time < *theirs))
    return lacks(request_.patterns[0], names_[dated_], ours->time, names_[v], draft_.path_of(ours->file));
  return lacks(pattern, names_[v], *theirs, names_[dated_], first_path_at(theirs - field_.times.begin()));
}

Result<std::uint32_t> Snapshots::check_run(const Series& series) {
  const std::vector<double>& times = field_.times;
  std::uint32_t snapshot = 0;
  const std::optional<double> start = start_of_run();
  const std::optional<double> end = request_.end ? seconds_since_1970(*request_.end, draft_.calendar())
                                                 : start.value_or(times.front()) + request_.runtime;
  for (const auto& [key, date, time] :
       {std::tuple{"end", request_.end, end}, {"start", request_.start, start}}) {
    if (!time)
      return firsts_[0]->refuse(fmt::format("its {} calendar has no {}; choose another day for [time] {}",
                                            field_.calendar, to_string(date.value_or(field::Date{})), key));
    if (*time < times.front() || *time > times.back())
      return bad_input(fmt::format(
          "{}: variable \"{}\": the data runs from {} to {}, but {} is {}; shorten the "
          "run, or add files{}",
          first_path_at(*time < times.front() ? 0 : times.size() - 1), names_[0],
          draft_.date_of(times.front()), draft_.date_of(times.back()),
          date ? fmt::format("[time] {}", key) : "the run's end", draft_.date_of(*time),
          times.size() == 1 ? ", or set [field] steady = true"
          : firsts_[0]->times.centred.empty()
              ? ""
              : fmt::format(
                    R"(. Its means stand for the middles of their periods, unless you set [field] time_coordinate = "{}")",
                    firsts_[0]->times.centred)));
    snapshot = static_cast<std::uint32_t>(std::ranges::lower_bound(times, *time) - times.begin());
  }
  TW_TRY(add_lags(std::min(*start, *end), std::max(*start, *end)));
  if (!first_ || times.size() == 1) return snapshot;
  const auto whole = series.check(times, std::min(*start, *end), std::max(*start, *end), draft_.calendar(),
                                  request_.longest_interval);
  if (!whole)
    return cf::refusal(first_path_at(whole.error().before), names_[dated_], whole.error().problem_and_remedy);
  field::add(field_.decisions, *whole);
  if (!request_.start)
    field::add(field_.decisions, {"start of the run", draft_.date_of(*start),
                                  fmt::format("the {} snapshot, as the job gives no start",
                                              request_.runtime < 0 ? "last" : "first")});
  return snapshot;
}

}  // namespace tidewright::dataset
