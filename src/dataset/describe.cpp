#include "dataset/describe.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <chrono>
#include <numeric>
#include <set>

#include "dataset/audit/audit.hpp"
#include "dataset/cf/grid.hpp"
#include "dataset/cf/units.hpp"
#include "dataset/contents.hpp"
#include "dataset/mesh/describe.hpp"
#include "dataset/mesh/files.hpp"
#include "dataset/pairing.hpp"
#include "dataset/parallel.hpp"
#include "dataset/pins.hpp"
#include "dataset/second_store.hpp"
#include "dataset/series.hpp"
#include "dataset/shared_levels.hpp"
#include "dataset/speed.hpp"
#include "dataset/vertical.hpp"
#include "dataset/watched.hpp"

namespace tidewright::dataset {
namespace {

using cf::Survey;
using field::Calendar;

constexpr std::size_t files_at_once = 512;  // whose coordinates are held until they are compared
constexpr std::size_t local_threads = 16, remote_threads = 32;
constexpr std::size_t members_max = 65'536;

// One snapshot of one variable.
struct Record {
  double time;
  std::uint32_t file, layout, index, member_in_file;
  double middle = time;  // of its period, if it is a mean
};

// Of one variable, by member. What has none belongs to all of a pattern's members.
using Records = std::map<std::optional<MemberId>, std::vector<Record>>;

class Describer {
 public:
  // `wider` has a longer run, whose times are pinned.
  Describer(platform::Objects& objects, const Request& request, const Request* wider = nullptr,
            std::set<std::string> dated_names = {})
      : objects_(objects),
        request_(request),
        wider_(wider),
        dated_names_(std::move(dated_names)),
        names_(request.wind) {
    names_.insert(names_.end(), request.scalars.begin(), request.scalars.end());
    field_.files.format = request.format;
    field_.fastest = request.fastest;
    if (request.calm) field_.calm = true;
    field_.wind_components = static_cast<std::uint32_t>(request.wind.size());
  }

  Result<field::Description> run(const Matches& matches) {
    std::vector<std::size_t> ends;  // of each pattern's paths
    for (const Match& match : matches) {
      paths_.insert(paths_.end(), match.files.begin(), match.files.end());
      ends.push_back(paths_.size());
    }
    const Result<VerticalNames> vertical =
        name_vertical(objects_, request_, std::span(paths_).first(ends[0]));
    TW_TRY(vertical);
    field_.vertical.temperature = add_name(request_.temperature);
    field_.vertical.surface_pressure = add_name(vertical->surface_pressure);
    if (!vertical->heights.terms.empty()) {
      field::Heights& heights = field_.vertical.heights.emplace();
      for (const std::string& name : vertical->heights.terms) heights.terms.push_back(*add_name(name));
      heights.terrain = add_name(vertical->heights.terrain);
    }
    firsts_.resize(names_.size());
    for (std::size_t p = 0; p < ends.size(); ++p) {
      const Result<> added = add_pattern(request_.patterns[p], ends[p]);
      // [field] steady is for variables with one snapshot in all, and not with one in each file.
      if (!added && request_.steady && dated_names_.empty() && !repeated_.empty())
        return Describer(objects_, request_, wider_, repeated_).run(matches);
      TW_TRY(added);
    }
    field_.members = static_cast<std::uint32_t>(field_.files.members.size());
    TW_TRY(check_units_named());
    TW_TRY(check_time_named());
    TW_TRY(describe_variables());
    TW_TRY(audit(objects_, request_, firsts_, field_, grounds_, rivals_));
    const Result<std::uint32_t> first_snapshot = check_run();
    TW_TRY(first_snapshot);
    // Each array was pinned by its own times, but the ground and a lagging scalar are read at the wind's.
    if ((is_ground_thinned_ || longest_lag() > 0) && !wider_ && request_.format == field::Format::zarr) {
      const Request wider = widened_to_snapshots();
      return Describer(objects_, request_, &wider, dated_names_).run(matches);
    }
    TW_TRY(measure_levels(objects_, field_, *first_snapshot));
    // Without a run no snapshot is needed, so none is a gap.
    const std::optional<bool> calm = field_.calm;
    if (!request_.end && request_.runtime == 0) field_.calm = true;
    const Result<field::Vec> speed = estimate_speed_max(objects_, field_, *first_snapshot);
    field_.calm = calm;
    TW_TRY(speed);
    field_.speed_max = *speed;
    TW_TRY(check_ground(objects_, request_, field_, *first_snapshot));
    return std::move(field_);
  }

  bool has_windless_file() const { return has_windless_file_; }

 private:
  Calendar calendar() const {
    return first_ ? first_->times.calendar
                  : field::calendar_named(request_.calendar).value_or(Calendar::standard);
  }
  std::string date_of(double time) const { return to_string(date_at(time, calendar())); }
  const std::string& path_of(std::uint32_t file) const { return paths_[file].front(); }
  const std::string& first_path_at(std::size_t snapshot) const {
    return path_of(field_.files.stretch(0, dated_, snapshot).file);
  }
  std::string shown(const std::string& pattern) const { return dataset::shown(request_, pattern); }

  std::optional<std::uint32_t> add_name(const std::string& name) {
    if (name.empty()) return std::nullopt;
    const auto scalar =
        std::find(names_.begin() + std::ssize(request_.wind), names_.end(), name) - names_.begin();
    if (scalar == std::ssize(names_)) names_.push_back(name);
    return scalar;
  }

  Result<Contents> next_file() {
    const std::size_t file = field_.files.files.size();
    if (file % files_at_once == 0) {
      looked_into_.assign(std::min(files_at_once, paths_.size() - file), {});
      in_parallel(
          looked_into_.size(), platform::is_url(path_of(file)) ? remote_threads : local_threads,
          [&](std::size_t i) {
            looked_into_[i] = look_into(objects_, paths_[file + i], names_, wider_ ? *wider_ : request_,
                                        paths_.size(), heads_, dated_names_);
          },
          platform::is_url(path_of(file)) ? 1 : 4);
    }
    return std::move(looked_into_[file % files_at_once]);
  }

  Result<> add_pattern(const std::string& pattern, std::size_t end_file) {
    const auto first_file = static_cast<std::uint32_t>(field_.files.files.size());
    std::vector<Records> records(names_.size());
    std::vector<std::string> others;
    pairing_ = Pairing(request_);
    while (field_.files.files.size() < end_file) {
      Result<Contents> contents = next_file();
      TW_TRY(contents);
      given_units_.insert(contents->given_units.begin(), contents->given_units.end());
      if (field_.files.files.size() == first_file) others = contents->others;
      for (const std::string& name : contents->grounds)
        grounds_.try_emplace(name, contents->file.object.path);
      for (const std::string& name : contents->rivals) rivals_.try_emplace(name, contents->file.object.path);
      for (std::size_t v = 0; v < names_.size(); ++v)
        if (const auto& variable = contents->variables[v];
            variable && is_repeated(variable->survey, records[v]))
          repeated_.insert(names_[v]);
      TW_TRY(check_methods(*contents));
      TW_TRY(add_file(std::move(*contents), records));
    }
    for (std::size_t v = 0; v < names_.size(); ++v)
      if (records[v].empty())
        return bad_input(
            fmt::format("{}: variable \"{}\" is missing from this and every file that matches \"{}\"; "
                        "correct [field] files, or name one of: {}",
                        path_of(first_file), names_[v], pattern, fmt::join(others, ", ")));
    std::set<std::optional<MemberId>> numbers;
    for (std::size_t v = 0; v < request_.wind.size(); ++v)
      for (const auto& [number, its_records] : records[v])
        if (number) numbers.insert(number);
    if (numbers.empty()) numbers.emplace();
    TW_TRY(pairing_.check(numbers.size()));
    if (field_.files.members.size() + numbers.size() > members_max)
      return bad_input(fmt::format("{} makes over {} members; split the job", shown(pattern), members_max));
    for (const std::optional<MemberId> number : numbers)
      TW_TRY(add_member(pattern, number, numbers, records));
    if (const auto paired = pairing_.decision(); paired && numbers.size() > 1)
      field::add(field_.decisions, *paired);
    return {};
  }

  // Whether an earlier file has it too. Files that are told apart by their members are no series.
  static bool is_repeated(const Survey& found, const Records& earlier) {
    return std::ranges::any_of(
        earlier, [&](const auto& some) { return !some.first || some.second.size() > 1 || !found.steady; });
  }

  // field.NAME(p) is a variable, unless NAME is a method. Those that the job lists are judged with its
  // physics.
  Result<> check_methods(const Contents& contents) const {
    for (const std::string& name : request_.methods) {
      if (std::ranges::count(names_, name) > 0 || std::ranges::count(contents.others, name) == 0) continue;
      return cf::refusal(contents.file.object.path, name,
                         fmt::format("field.{0}() is built in, and does not read this variable; write "
                                     "field.scalar(\"{0}\", p), or field.{0}(p, builtin=True)",
                                     name));
    }
    return {};
  }

  Result<> add_member(const std::string& pattern, std::optional<MemberId> number,
                      const std::set<std::optional<MemberId>>& traced, const std::vector<Records>& all) {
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
                                     shown(pattern), names_[v], pairing_.name_of(*number),
                                     pairing_.advice()));
      if (!number && all[v].size() - all[v].count(std::nullopt) > 1)
        return cf::refusal(
            path_of(records.back().file), names_[v],
            "it has several members, and the wind has none; keep one, or give the wind members");
      if (request_.format == field::Format::grib && !firsts_[dated_]->times.centred.empty())
        for (Record& record : records) record.time = record.middle;
      std::ranges::stable_sort(records, {}, &Record::time);
      if (firsts_[v]->steady) TW_TRY(fill_all_times(v, records));
      if (is_ground && v != dated_) keep_those_of_the_wind(records);
      TW_TRY(check_times(v, records, pattern));
      add_stretches(records, field_.files.members.back()[v]);
    }
    return {};
  }

  // A variable with no time serves every snapshot. If each file has a copy, it serves that file's.
  // A copy in another file serves the snapshot of its own date.
  Result<> fill_all_times(std::size_t v, std::vector<Record>& records) {
    if (field_.times.empty()) {
      const double start = request_.start ? seconds_since_1970(*request_.start, calendar()).value_or(0) : 0;
      const double end =
          request_.end ? seconds_since_1970(*request_.end, calendar()).value_or(0) : start + request_.runtime;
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
            return cf::refusal(path_of(copies[1].file), names_[v],
                               fmt::format("it has no time, and is also in {}; name its time in [field] "
                                           "time_coordinate, add one, or keep it in one file",
                                           path_of(copies[0].file)));
          copy = dated.begin();
        }
      }
      records.push_back(*copy);
      records.back().time = field_.times[snapshot];
    }
    return {};
  }

  // CMIP repeats the surface pressure in every variable's files, and an archive may have it more often.
  void keep_those_of_the_wind(std::vector<Record>& records) {
    std::map<std::uint32_t, std::size_t>
        beside;  // by file: the first of the member's variables that is in it
    for (std::size_t v = 0; v < names_.size(); ++v)
      for (const field::Stretch& stretch : field_.files.members.back()[v])
        beside.try_emplace(stretch.file, v);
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

  double longest_lag() const {
    double longest = 0;
    for (const auto& [v, lag] : lags_) longest = std::max(longest, std::abs(lag));
    return longest;
  }

  std::optional<double> start_of_run() const {
    if (request_.start) return seconds_since_1970(*request_.start, calendar());
    return request_.runtime < 0 ? field_.times.back() : field_.times.front();
  }

  // From the wind's last snapshot before the run to its first after it. A lag moves both the snapshots that
  // are read, and their own times. The run has been checked.
  Request widened_to_snapshots() const {
    const std::vector<double>& times = field_.times;
    const double start = *start_of_run();
    const double end =
        request_.end ? *seconds_since_1970(*request_.end, calendar()) : start + request_.runtime;
    const double lag = longest_lag();
    const auto first = std::lower_bound(times.begin() + 1, times.end(), std::min(start, end) - lag) - 1;
    const auto last = std::upper_bound(times.begin(), times.end() - 1, std::max(start, end) + lag);
    Request wider = request_;
    wider.start = date_at(*first - lag, calendar());
    wider.end = date_at(*last + lag, calendar());
    return wider;
  }

  Result<> add_file(Contents contents, std::vector<Records>& records) {
    const auto file = static_cast<std::uint32_t>(field_.files.files.size());
    field_.files.files.push_back(std::move(contents.file));
    if (!contents.levels_passed_over.empty())
      field::add(field_.decisions,
                 {fmt::format("variables along \"{}\"", contents.levels_passed_over), "not read",
                  "they are on pressures, and [field] half_levels asks for model levels"});
    has_windless_file_ |= !contents.variables[0] || !contents.variables[1];
    for (std::size_t v = 0; v < names_.size(); ++v) {
      if (!contents.variables[v]) continue;
      const Survey& found = contents.variables[v]->survey;
      const Result<std::uint32_t> layout = admit(v, found, contents.variables[v]->layout);
      TW_TRY(layout);
      for (const field::Decision& decision : found.decisions) field::add(field_.decisions, decision);
      if (v < 2) directions_[v].try_emplace(found.direction.toward, found);
      if (v == 0) series_.add(found.times);
      is_time_named_ |= found.times.are_named;
      const Result<std::vector<MemberId>> members = pairing_.identify(found, v < request_.wind.size());
      TW_TRY(members);
      for (std::uint32_t m = 0; m < std::max<std::size_t>(members->size(), 1); ++m)
        for (std::uint32_t i = 0; i < found.times.seconds.size(); ++i)
          records[v][members->empty() ? std::nullopt : std::optional((*members)[m])].push_back(
              {found.times.seconds[i], file, *layout, i, m,
               found.times.means.empty() ? found.times.seconds[i] : found.times.means[i].middle()});
    }
    return {};
  }

  // Checks a variable of one file against what came before, and returns its layout's number.
  Result<std::uint32_t> admit(std::size_t v, const Survey& found, field::Layout layout) {
    const bool is_scalar = v >= request_.wind.size();
    if (!is_scalar && found.units.empty()) {
      std::vector<std::string> lines;
      for (const std::string& name : request_.wind) lines.push_back(name + " = \"m/s\"");
      return found.refuse(fmt::format("it has no units; give them under [field.units], such as {}",
                                      fmt::join(lines.begin(), lines.begin() + 2, ", ")));
    }
    if (v < 2 && !is_scalar) TW_TRY(cf::check_turned(found, request_));
    if (field_.vertical.heights && std::ranges::count(field_.vertical.heights->variables(), v) > 0)
      TW_TRY(check_above_the_sea(found));
    if (v == 0 && found.height_apart) field_.vertical.height_apart = found.height_apart;
    if (!firsts_[v]) firsts_[v] = found;
    if (!first_ && !found.steady) first_ = found;
    // In a file with a single time, a scalar with none passes for a snapshot.
    const bool is_timeless =
        is_scalar && found.dimensions[cf::time] < 0 && firsts_[v]->dimensions[cf::time] < 0;
    if (is_timeless) firsts_[v]->steady |= found.steady;
    if (!is_timeless && found.steady != firsts_[v]->steady)
      return found.refuse(
          fmt::format("it has no time in only one of this file and {}; add a time coordinate, and leave out "
                      "[field] steady",
                      firsts_[v]->path));
    // A variable's files are held to its first one, and the first ones to each other later.
    TW_TRY(cf::check_same_grid(*firsts_[v], found, false));
    if (!firsts_[v]->lone_level) firsts_[v]->lone_level = found.lone_level;
    if (!found.steady) TW_TRY(check_calendar(found));
    if (v == field_.vertical.surface_pressure && found.holds_logarithms) {
      if (firsts_[v]->holds_logarithms == !*found.holds_logarithms)
        return found.refuse(
            fmt::format("it is {}a logarithm here, unlike in earlier files; write them all in one way",
                        *found.holds_logarithms ? "" : "not "));
      firsts_[v]->holds_logarithms = found.holds_logarithms;
    }

    const std::optional<double> factor = cf::conversion(found.units, firsts_[v]->units);
    if (!factor)
      return found.refuse(
          fmt::format("its units are \"{}\", but \"{}\" in {}; correct them under [field.units]", found.units,
                      firsts_[v]->units, firsts_[v]->path));
    const Result<double> direction = is_scalar ? 1 : cf::direction_of(found, static_cast<int>(v));
    TW_TRY(direction);
    layout.to_common_units = *factor * *direction * first_direction(v);
    std::vector<field::Layout>& layouts = field_.files.layouts;
    const auto number = static_cast<std::uint32_t>(std::ranges::find(layouts, layout) - layouts.begin());
    if (number == layouts.size()) layouts.push_back(layout);
    return number;
  }

  double first_direction(std::size_t v) const {
    return v < request_.wind.size() ? *cf::direction_of(*firsts_[v], static_cast<int>(v)) : 1;
  }

  Result<> check_calendar(const Survey& found) const {
    // Their seconds since 1970 are the same seconds, and only the names of early days differ.
    const auto is_civil = [](Calendar c) {
      return c == Calendar::standard || c == Calendar::proleptic_gregorian;
    };
    if (found.times.calendar == calendar() || (is_civil(found.times.calendar) && is_civil(calendar())))
      return {};
    return found.refuse(
        fmt::format("its calendar is {}, but {} in {}; if one is mislabelled, set [field] calendar",
                    name_of(found.times.calendar), name_of(calendar()), first_->path));
  }

  // Where only one of a scalar and the wind is a mean, their times are half a period apart. The levels are
  // worked out at the wind's times, and so are altitudes and omega, so what gives them can have no lag.
  std::optional<double> lag_of(std::size_t v, const std::vector<Record>& records) const {
    const field::Vertical& vertical = field_.vertical;
    const bool may_give_omega =
        request_.wind.size() == 3 && cf::conversion_to_rate(firsts_[2]->units, "m").has_value();
    if (v < request_.wind.size() || v == vertical.surface_pressure ||
        (v == vertical.temperature && (vertical.has_altitudes() || may_give_omega)) ||
        (vertical.heights && std::ranges::count(vertical.heights->variables(), v) > 0) ||
        request_.format == field::Format::grib || records.size() != field_.times.size() ||
        records.size() < 2 || firsts_[v]->times.centred.empty() == firsts_[dated_]->times.centred.empty())
      return std::nullopt;
    const double lag = records.back().time - field_.times.back();
    for (std::size_t t = 1; t < records.size(); ++t)
      if (records[t].time != field_.times[t] + lag) return std::nullopt;
    return lag != 0 ? std::optional(lag) : std::nullopt;
  }

  Result<> add_lags(double early, double late) {
    for (const auto& [v, lag] : lags_) {
      if (lag == 0) continue;
      field_.variables[v].lag = lag;
      const double first = field_.times[first_lagging_] + lag, last = field_.times.back() + lag;
      if (early < first || late > last)
        return firsts_[v]->refuse(fmt::format(
            R"(only one of it and "{}" is a mean, so it runs from {} to {}; keep [time] start and the run's end )"
            R"(within that, or to date the means by their labels, set [field] time_coordinate = "{}")",
            names_[dated_], date_of(first), date_of(last),
            firsts_[v]->times.centred + firsts_[dated_]->times.centred));
    }
    return {};
  }

  Result<> check_times(std::size_t v, const std::vector<Record>& records, const std::string& pattern) {
    if (const auto twin = std::ranges::adjacent_find(records, {}, &Record::time); twin != records.end())
      return bad_input(
          fmt::format("{}: variable \"{}\": its snapshot at {} is also in {}; remove one, or narrow "
                      "the pattern in [field] files",
                      path_of(twin[1].file), names_[v], date_of(twin->time), path_of(twin->file)));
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
          shown(where), name, date_of(time), has, in, pairing_.advice(),
          request_.patterns.size() > 1
              ? R"(. Each entry there is a member of an ensemble: give one member's files as a list in the list, [["a.nc", "b.nc"]])"
              : ""));
    };
    if (records.size() == 1 && field_.times.size() > 1)
      return firsts_[v]->refuse(fmt::format(
          R"(it has only the snapshot at {}, though "{}" has more; add the missing files, or if it holds at all )"
          "times, set [field] steady = true",
          date_of(records[0].time), names_[dated_]));
    if (theirs == field_.times.end() || (ours != records.end() && ours->time < *theirs))
      return lacks(request_.patterns[0], names_[dated_], ours->time, names_[v], path_of(ours->file));
    return lacks(pattern, names_[v], *theirs, names_[dated_], first_path_at(theirs - field_.times.begin()));
  }

  static void add_stretches(const std::vector<Record>& records, std::vector<field::Stretch>& stretches) {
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

  Result<> check_units_named() const {
    for (const auto& [name, units] : request_.units) {
      if (given_units_.contains(name)) continue;
      SheetFiles mesh(objects_, request_, *firsts_[0]);
      if (!request_.mesh.empty()) TW_TRY(mesh.open());
      if (!mesh.has(name))
        return bad_input(fmt::format(
            "field.units.{}: no file has a variable of that name; correct it, or remove it", name));
    }
    return {};
  }

  Result<> check_time_named() const {
    if (request_.time_coordinate.empty() || is_time_named_ || !first_) return {};
    return first_->refuse(fmt::format("it has no time \"{}\"; correct [field] time_coordinate, or remove it",
                                      fmt::join(request_.time_coordinate, "\" plus \"")));
  }

  Result<> describe_variables() {
    if (request_.wind.size() == 3 && firsts_[2]->axes[2].points.size() == 1)
      return firsts_[2]->refuse(fmt::format(
          R"(it has a single level; supply it on the wind's levels, or to keep each particle on its level, )"
          R"(leave it out: [field] wind = ["{}", "{}"])",
          names_[0], names_[1]));
    if (!firsts_[0]->needs_heights) TW_TRY(share_levels(request_, firsts_, field_));
    for (std::size_t v = 0; v < names_.size(); ++v)
      field_.variables.push_back({.name = names_[v],
                                  .units = firsts_[v]->units,
                                  .on_surface = v >= request_.wind.size() &&
                                                firsts_[v]->axes[2].points.size() == 1 &&
                                                firsts_[request_.wind.size() - 1]->axes[2].points.size() > 1,
                                  .steady = firsts_[v]->steady,
                                  .datum = firsts_[v]->datum});
    TW_TRY(stack_levels(request_, firsts_, field_));
    TW_TRY(needs_mesh(request_, firsts_) ? describe_mesh(objects_, request_, firsts_, directions_, field_)
                                         : cf::describe_grid(*firsts_[0], request_.radius, field_));
    fit_to_axes(field_);
    TW_TRY(describe_land(request_, *firsts_[0], field_));
    field_.calendar = name_of(calendar());
    for (std::size_t v = 0; v < names_.size(); ++v) {
      const bool is_scalar = v >= request_.wind.size();
      if (!field_.mesh) TW_TRY(cf::check_same_grid(*firsts_[0], *firsts_[v], is_scalar));
      if (v == 2 && !is_scalar && firsts_[0]->hybrid && cf::has_any_of(names_[v], {"etadot", "eta_dot"}))
        return firsts_[v]->refuse(
            "it is the speed through the levels, but the third wind must be omega; name that in [field] "
            "wind, or only two");
      if (v == 2 && !is_scalar) TW_TRY(take_speed_as_omega(*firsts_[v], field_));
      const Result<double> factor =
          is_scalar ? 1 : cf::wind_to_grid_units(*firsts_[v], static_cast<int>(v), field_);
      TW_TRY(factor);
      field_.variables[v].to_grid_units *= *factor * first_direction(v);
    }
    return describe_vertical(firsts_, field_);
  }

  // Returns a snapshot at the start of the run.
  Result<std::uint32_t> check_run() {
    const std::vector<double>& times = field_.times;
    std::uint32_t snapshot = 0;
    const std::optional<double> start = start_of_run();
    const std::optional<double> end = request_.end ? seconds_since_1970(*request_.end, calendar())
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
            first_path_at(*time < times.front() ? 0 : times.size() - 1), names_[0], date_of(times.front()),
            date_of(times.back()), date ? fmt::format("[time] {}", key) : "the run's end", date_of(*time),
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
    const auto whole = series_.check(times, std::min(*start, *end), std::max(*start, *end), calendar(),
                                     request_.longest_interval);
    if (!whole)
      return cf::refusal(first_path_at(whole.error().before), names_[dated_],
                         whole.error().problem_and_remedy);
    field::add(field_.decisions, *whole);
    if (!request_.start)
      field::add(field_.decisions, {"start of the run", date_of(*start),
                                    fmt::format("the {} snapshot, as the job gives no start",
                                                request_.runtime < 0 ? "last" : "first")});
    return snapshot;
  }

  platform::Objects& objects_;
  const Request& request_;
  const Request* wider_;
  const std::set<std::string> dated_names_;    // as in look_into()
  std::set<std::string> repeated_;             // the variables that several files have
  bool is_ground_thinned_ = false;             // it has times that the wind lacks
  std::vector<std::string> names_;             // the wind, then the scalars
  std::vector<Paths> paths_;                   // of all patterns
  std::vector<Result<Contents>> looked_into_;  // the latest of them
  std::vector<std::optional<Survey>> firsts_;  // each variable, as its first file has it
  std::optional<Survey> first_;                // the first of them with times, which sets the calendar
  std::size_t dated_ = 0;                      // the first variable with times, if any has
  std::set<std::string> given_units_;          // the names in [field.units] that some file has
  Pairing pairing_{request_};                  // of the present pattern's members
  Series series_;
  HeadBytes heads_ = 0;
  bool is_time_named_ = false;      // some file has what [field] time_coordinate names
  bool has_windless_file_ = false;  // which lacks a horizontal wind
  Directions directions_;
  Grounds grounds_, rivals_;
  std::map<std::size_t, double> lags_;  // by variable. All members must agree
  std::size_t first_lagging_ = 0;       // the snapshot from which they hold
  field::Description field_;
};

Result<field::Description> describe_files(platform::Objects& objects, Request request) {
  TW_CHECK(!request.patterns.empty() && (request.wind.size() == 2 || request.wind.size() == 3));
  const Result<Matches> matches = match_patterns(objects, request);
  TW_TRY(matches);
  request.model_levels = find_levels_without_ground(objects, request, matches->front().files);
  Describer alone(objects, request);
  Result<field::Description> field = alone.run(*matches);
  // Files that are split by level never pass alone. Looking for those first would have all others read twice.
  // But a file with "100u" seems to have nothing of "u".
  const bool may_be_split = field ? alone.has_windless_file() && field->axes[2].units == "m"
                                  : field.error().kind == Error::Kind::bad_input;
  if (!may_be_split || request.format != field::Format::grib) return field;
  const Result<Matches> joined = join_levels(objects, request, *matches);
  if (field) TW_TRY(joined);
  if (!joined || *joined == *matches) return field;
  return Describer(objects, request).run(*joined);
}

}  // namespace

Result<field::Description> describe(platform::Objects& objects, Request request) {
  const std::chrono::nanoseconds began = std::chrono::system_clock::now().time_since_epoch();
  Watched watched(objects);
  Result<field::Description> field = watched.vouch_for(describe_files(watched, request));
  if (!field) return bad_input(field.error().message);
  if (const Result<> pinned = pin_files(objects, request, began.count(), field->files.files); !pinned)
    return bad_input(pinned.error().message);
  return field;
}

}  // namespace tidewright::dataset
