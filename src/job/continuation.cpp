#include "job/continuation.hpp"

#include <fmt/format.h>

#include <bit>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/find.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <cmath>
#include <fstream>
#include <ranges>
#include <sstream>

#include "dataset/cf/packing.hpp"
#include "dataset/cf/units.hpp"
#include "dataset/cf/variable.hpp"
#include "dataset/formats.hpp"
#include "job/buried.hpp"
#include "job/places.hpp"
#include "job/seed_table.hpp"
#include "job/times.hpp"
#include "job/windows.hpp"
#include "platform/real/objects/objects.hpp"

namespace tidewright::job {
namespace {

using dataset::Array;

constexpr std::uint64_t values_at_once = 1 << 21;
constexpr std::uint64_t seed_rows_max = 1 << 26;  // of a cluster; it spares reading a job that cannot go on
constexpr double unnamed_sources_max = 20'000;
// Particles that lay on the ground may be this far from it, if their place was recorded as floats, or the
// next files are packed differently. It is some metres.
constexpr double packing_slack = 1e-3;

// Each trajectory's last record. The vectors are all of one length.
struct LastRecords {
  struct Variable {
    std::string name, units;
    std::vector<double> values;
  };
  std::vector<double> members, times, endings;
  std::vector<Variable> variables;
  std::vector<std::string> sources;  // the job's
  std::string z_positive, calendar;  // empty if it does not say
  // For an export, which a user may have cut: the job's clock, and the rows that have no padding.
  double start = NAN, end = NAN, every = NAN;
  std::vector<bool> is_full;
  std::vector<std::string> reshaped;  // variables whose last values cannot be told
};

template <class T>
double starting_value(T recorded) {
  const auto value = static_cast<double>(recorded);
  if constexpr (std::is_integral_v<T>)
    if (static_cast<long double>(value) != static_cast<long double>(recorded)) return Seed::too_long;
  return value;
}

// An export puts '_' for all but letters and digits, and "recorded_" before a name that is taken. The long
// name is then what the physics recorded, unless a user has changed either.
std::string recorded_name(const Array& array) {
  std::string plain = array.text("long_name");
  std::ranges::replace_if(
      plain, [](unsigned char c) { return std::isalnum(c) == 0; }, '_');
  while (plain.size() < array.name.size()) plain.insert(0, "recorded_");
  return array.has("long_name") && plain == array.name ? array.text("long_name") : array.name;
}

// What `from` names, for messages.
struct Origin {
  const Section& particles;
  std::string name;

  [[noreturn]] void refuse(const std::string& why) const {
    particles.refuse("from", fmt::format("{}: {}", name, why));
  }
};

class Export {
 public:
  explicit Export(const Origin& origin) : origin_(origin) {
    const field::Format format =
        std::filesystem::is_directory(origin.name) ? field::Format::zarr : field::Format::netcdf;
    const field::File file = checked(dataset::find_file(*objects_, format, origin.name));
    container_ = checked(dataset::open_container(buffered_, format, file, {{"time"}, true}));
    std::vector<std::string> names;
    const std::shared_ptr<const dataset::Container> listed = container_;
    for (const Array& array : listed->arrays()) names.push_back(array.name);
    container_ = checked(dataset::open_container(buffered_, format, file, {names, true, true}));
    if (format == field::Format::zarr)
      for (const Array& array : listed->arrays()) check_whole(array);
    const Array& time = array("time");
    if (time.dimensions.size() != 2 || time.dimensions[0].name != "trajectory" ||
        dataset::values_in(time.shape()) == 0)
      refuse_kind();
    rows_ = time.dimensions[0].length;
    read_times(time);
  }

  LastRecords last_records() {
    LastRecords found{last("ensemble_member"), times_, last("status")};
    for (const std::size_t row : doubtful_)
      if (found.endings[row] > static_cast<double>(Ending::reached_end))
        origin_.refuse(fmt::format(
            "the last time of trajectory {} may be its _FillValue of 0; save it with another", row));
    for (const Array& each : container_->arrays()) {
      if (dataset::cf::is_any_of(each.name, {"trajectory", "obs", "ensemble_member", "status"}) &&
          !has_records(each))
        continue;
      if (!has_records(each))
        found.reshaped.push_back(recorded_name(each));
      else if (each.name != "time")
        found.variables.push_back({recorded_name(each), each.text("units"), last(each.name)});
    }
    const auto names = container_->attributes().find("tidewright_releases");
    std::istringstream lines(names == container_->attributes().end() ? "" : names->second.text);
    for (std::string name; std::getline(lines, name);) found.sources.push_back(name);
    check_numbers(found.members);
    found.calendar = array("time").text("calendar");
    if (const Array* z = container_->find("z")) found.z_positive = boost::to_lower_copy(z->text("positive"));
    found.start = setting("start"), found.end = setting("end"), found.every = setting("record_every");
    for (const std::size_t last : lasts_)
      found.is_full.push_back(last + 1 == array("time").dimensions[1].length);
    return found;
  }

 private:
  // The seconds in one of its units, and the time from which it counts.
  std::pair<double, double> clock_of(const Array& time) const {
    const std::string units = time.text("units");
    const auto since = boost::ifind_first(units, " since ");
    if (since.empty()) return {1, 0};
    const auto unit_s = dataset::cf::conversion(std::string(units.begin(), since.begin()), "s");
    const auto date = field::parse_date(std::string(since.end(), units.end()));
    const auto calendar = field::calendar_named(time.has("calendar") ? time.text("calendar") : "standard");
    const auto epoch = date && calendar ? field::seconds_since_1970(*date, *calendar) : std::nullopt;
    if (!unit_s || !epoch)
      origin_.refuse(fmt::format(R"(its times are in "{}"; save them in "seconds since 1970-01-01")", units));
    return {*unit_s, *epoch};
  }

  // Finds each row's last record, which the padding of its times follows.
  void read_times(const Array& time) {
    constexpr double time_max = 9e18;  // xarray pads whole numbers with the least, and does not say so
    const auto [unit_s, epoch] = clock_of(time);
    const double every = setting("record_every");
    const bool may_pad_with_zeros = std::ranges::count(time.numbers("_FillValue"), 0) > 0 ||
                                    std::ranges::count(time.numbers("missing_value"), 0) > 0;
    for_each_row(time, [&, unit_s = unit_s, epoch = epoch](std::span<const double> times) {
      const auto is_time = [&](std::size_t obs) { return std::abs(times[obs]) < time_max; };
      std::size_t last = 0;
      for (; is_time(last) && last + 1 < times.size() && is_time(last + 1); ++last) {
        if (!may_pad_with_zeros || times[last + 1] != 0) continue;
        // It may be a time too, if a record was due then.
        const double intervals = -times[last] * unit_s / every;
        if (times[last] == 0 || intervals < 0 || intervals > 1 + 1e-6) break;
      }
      if (may_pad_with_zeros && last > 0 && times[last] == 0 && is_time(times.size() - 1))
        doubtful_.push_back(lasts_.size());
      lasts_.push_back(last);
      times_.push_back(is_time(last) ? epoch + times[last] * unit_s : NAN);
    });
  }

  // Zarr takes a lost chunk for fill values. Other writers leave such chunks out, but an export has them all,
  // and is known by how its documents begin.
  void check_whole(const Array& listed) const {
    const std::filesystem::path store = origin_.name;
    const auto require = [&](const std::string& key) {
      if (std::error_code ignored; !std::filesystem::exists(store / key, ignored))
        origin_.refuse(fmt::format("it has lost its file {}; restore that, or export the job again", key));
    };
    const Array* own = container_->find(listed.name);
    if (!own) require(listed.name + "/.zarray");
    const std::string_view mark = "{\n \"zarr_format\": 2,\n \"shape\"";
    std::string start(mark.size(), ' ');
    std::ifstream(store / listed.name / ".zarray").read(start.data(), std::ssize(start));
    if (!own || start != mark || own->dimensions.empty()) return;
    require(".zattrs");
    require(own->name + "/.zattrs");
    for (std::uint64_t band = 0; band * own->piece[0] < own->dimensions[0].length; ++band) {
      dataset::Shape place(own->dimensions.size());
      place[0] = band;
      require(fmt::format("{}/{}", own->name, fmt::join(place, ".")));
    }
  }

  // NaN if the export does not say, as one of 0.4.0 does not of its end.
  double setting(const std::string& name) const {
    const auto found = container_->attributes().find("tidewright_" + name);
    return found == container_->attributes().end() || found->second.numbers.empty()
               ? NAN
               : found->second.numbers[0];
  }

  // Of each member of the job that was exported, if all of it was. Otherwise it is fewer.
  double particles() const {
    const auto& all = container_->attributes();
    const auto ids = all.find("tidewright_ids");
    if (ids == all.end()) return NAN;
    const std::string& range = ids->second.text;
    return number_in(range.substr(range.find(':') + 1)).value_or(NAN) / setting("members");
  }

  // A row's place in its member becomes its id, on which random numbers and a physics may depend.
  void check_numbers(const std::vector<double>& members) {
    const Array* given = container_->find("trajectory");
    if (!given || given->type == dataset::Type::other) return;
    const std::vector<double> numbers = last("trajectory");
    const double each = particles();
    std::size_t in_place = 0, with_ids = 0;
    while (in_place < rows_ && numbers[in_place] == static_cast<double>(in_place)) ++in_place;
    for (std::size_t id = 0; with_ids < rows_; ++with_ids, ++id) {
      if (with_ids > 0 && members[with_ids] != members[with_ids - 1]) id = 0;
      if (numbers[with_ids] != members[with_ids] * each + static_cast<double>(id)) break;
    }
    if (const std::size_t row = std::max(in_place, with_ids); row < rows_)
      origin_.refuse(
          fmt::format("it holds only a part of a job, or in another order, so trajectory {} would "
                      "become {}; go on from the whole job, or number its trajectories from 0",
                      numbers[row], row));
  }

  // As xarray may leave a variable that a user has scaled.
  bool is_transposed(const Array& values) const {
    return std::ranges::equal(values.dimensions, array("time").dimensions | std::views::reverse);
  }

  bool has_records(const Array& values) const {
    return values.dimensions == array("time").dimensions || is_transposed(values);
  }

  const Array& array(const std::string& name) const {
    const Array* found = container_->find(name);
    if (!found || found->type == dataset::Type::other || !found->refusal.empty()) refuse_kind();
    return *found;
  }
  // For each trajectory.
  std::vector<double> last(const std::string& name) {
    const Array& values = array(name);
    std::vector<double> found;
    if (is_transposed(values)) {
      found.resize(rows_);
      for_each_row(values, [&, obs = std::size_t{0}](std::span<const double> column) mutable {
        for (std::size_t row = 0; row < rows_; ++row)
          if (lasts_[row] == obs) found[row] = column[row];
        ++obs;
      });
      return found;
    }
    if (values.dimensions != array("time").dimensions && values.shape() != dataset::Shape{rows_})
      refuse_kind();
    for_each_row(values, [&](std::span<const double> row) {
      found.push_back(row[std::min(lasts_[found.size()], row.size() - 1)]);
    });
    return found;
  }

  [[noreturn]] void refuse_kind() const {
    origin_.refuse(
        "it is not an export of trajectories with their positions; write one with `tidewright export`");
  }

  template <class T>
  T checked(Result<T> result) const {
    if (!result) origin_.particles.refuse("from", result.error().message);
    if constexpr (!std::is_void_v<T>) return std::move(*result);
  }

  // An export has none, but one that was saved again may be packed, or have a number for its padding.
  std::optional<dataset::cf::Packing> packing_of(const Array& values) const {
    const auto has_number = [&](const char* fill) {
      return (dataset::is_real(values.type) || values.name == "time") &&
             std::ranges::any_of(values.numbers(fill), [](double each) { return std::abs(each) > 0; });
    };
    if (!values.has("scale_factor") && !values.has("add_offset") && !values.has("_Unsigned") &&
        !has_number("_FillValue") && !has_number("missing_value"))
      return std::nullopt;
    return checked(dataset::cf::Packing::of(values));
  }

  void for_each_row(const Array& values, auto take) {
    const std::optional<dataset::cf::Packing> packing = packing_of(values);
    const bool is_time = values.name == "time";
    const double unwritten = dataset::is_real(values.type) || (is_time && !values.has("_FillValue"))
                                 ? dataset::default_fill(values.type)
                                 : NAN;
    const std::uint64_t rows = values.dimensions[0].length, width = dataset::values_in(values.shape()) / rows,
                        size = dataset::size_of(values.type);
    const std::uint64_t most = std::max<std::uint64_t>(values_at_once / width, 1);
    std::vector<double> row(width);
    for (std::uint64_t first = 0; first < rows; first += most) {
      dataset::Selection selection{dataset::Shape(values.dimensions.size()), values.shape()};
      selection.start[0] = first;
      selection.count[0] = std::min(most, rows - first);
      Bytes bytes(selection.count[0] * width * size);
      selection.to = bytes.data();
      checked(container_->read({*objects_, pages_}, values, {&selection, 1}));
      for (std::size_t at = 0; at < bytes.size(); take(row)) {
        for (double& value : row) {
          value = dataset::with_type(values.type, [&]<class T>(T) {
            const T stored = load<T>(&bytes[at]);
            return is_time ? static_cast<double>(stored) : starting_value(stored);
          });
          if (packing)
            value = packing->unpack(value);
          else if (value == unwritten)
            value = NAN;
          at += size;
        }
      }
    }
  }

  const Origin& origin_;
  const std::unique_ptr<platform::Objects> objects_ = platform::make_objects();
  dataset::Buffered buffered_{*objects_};
  dataset::Pages pages_;
  std::shared_ptr<const dataset::Container> container_;
  std::uint64_t rows_ = 0;
  std::vector<std::size_t> lasts_;
  std::vector<double> times_;          // of those records
  std::vector<std::size_t> doubtful_;  // rows whose last record may be padding
};

double value_at(const std::byte* place, const Column& column) {
  return column.type == Column::Type::i64 ? starting_value(load<std::int64_t>(place))
                                          : column.number_at(place);
}

LastRecords last_records_of(const Origin& origin, const JobReader& read_job) {
  if (!read_job) origin.refuse("there is no such file, and no cluster to ask for such a job");
  const auto check = [](const auto& result) {
    if (!result) throw Mistake{"particles.from: " + result.error().message, result.error().kind};
  };
  const Result<DoneJob> done = read_job(origin.name);
  check(done);
  const Job& job = *done->job;
  if (job.trajectories() > seed_rows_max)
    origin.refuse(
        fmt::format("it has over {} trajectories, which is the most that can go on", seed_rows_max));
  LastRecords found{
      .sources = job.seeding.sources(), .z_positive = job.field.z_positive, .calendar = job.field.calendar};
  for (const Column& column : job.physics.columns) found.variables.push_back({column.name, column.units});
  check(done->tracks({0, job.trajectories()}, [&](std::span<const Track> tracks) -> Result<> {
    for (const Track& track : tracks) {
      if (track.steps.empty()) return failure(fmt::format("trajectory {} has no record", track.trajectory));
      const std::uint64_t member = track.trajectory / job.seeding.count;
      found.members.push_back(static_cast<double>(member));
      found.times.push_back(job.timeline.time_at(track.steps.back()));
      found.endings.push_back(static_cast<double>(track.ending));
      const std::byte* place = ByteView(track.values).last(job.record_bytes()).data();
      for (std::size_t i = 0; i < job.physics.columns.size(); place += job.physics.columns[i++].bytes())
        found.variables[i].values.push_back(value_at(place, job.physics.columns[i]));
    }
    return {};
  }));
  return found;
}

bool is_job_id(const std::string& text) {
  return text.size() == 16 && text.find_first_not_of("0123456789abcdef") == std::string::npos;
}

// Returns how many particles each member has.
std::uint64_t check_members(const Origin& earlier, const std::vector<double>& members, const Job& job) {
  const std::uint64_t count = members.size() / job.field.members;
  for (std::uint64_t row = 0; row < members.size(); ++row) {
    if (count > 0 &&
        members[row] == static_cast<double>(std::min<std::uint64_t>(row / count, job.field.members)))
      continue;
    earlier.refuse(
        fmt::format("it does not hold the same particles for each of this job's {} members; go on from the "
                    "whole of a job with as many",
                    job.field.members));
  }
  if (count * job.field.members != members.size())
    earlier.refuse("it has more members than this job; give the winds of them all");
  return count;
}

// Takes them from the variables, since they are no starting values.
void read_positions(const Origin& earlier, LastRecords& last, const Job& job, std::vector<Seed>& seeds) {
  const bool sphere = job.field.radius > 0;
  const std::array names = {sphere ? "lon" : "x", sphere ? "lat" : "y", "z"};
  for (int a = 0; a < 3; ++a) {
    const auto found = std::ranges::find(last.variables, names[a], &LastRecords::Variable::name);
    if (found == last.variables.end())
      earlier.refuse(fmt::format("it has no {}; its physics must record the position", names[a]));
    const std::string theirs = found->units.empty() ? "1" : found->units, &ours = job.field.axes[a].units;
    const std::optional<double> factor = dataset::cf::conversion(theirs, ours.empty() ? "1" : ours);
    if (!factor)
      earlier.refuse(fmt::format("its {} is in {}, but the field's in {}; use winds of the same kind",
                                 names[a], theirs, ours));
    for (std::size_t row = 0; row < seeds.size(); ++row)
      seeds[row].position[a] = found->values[row] * *factor;
    last.variables.erase(found);
  }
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

// In full, though it may lack its day, or its month too. Empty if it is no date.
std::string epoch_in(const std::string& text) {
  for (const char* rest : {"", "-01", "-01-01"})
    if (const auto date = field::parse_date(text + rest)) return to_string(*date);
  return {};
}

// xarray respells those of a date.
bool are_same_units(std::string one, std::string other) {
  boost::trim(one);
  boost::trim(other);
  const std::size_t a = one.find(" since "), b = other.find(" since ");
  if (a == std::string::npos || b == std::string::npos || one == other)
    return dataset::cf::conversion(one, other) == 1;
  const std::string epoch = epoch_in(one.substr(a + 7));
  return dataset::cf::conversion(one.substr(0, a), other.substr(0, b)) == 1 && !epoch.empty() &&
         epoch == epoch_in(other.substr(b + 7));
}

// A keyword takes up the number as it is.
void check_units(const Origin& earlier, const LastRecords::Variable& variable, const Job& job) {
  // An export labels a column without units as the field's variable of that name, which is only a guess.
  const auto same = std::ranges::find(job.field.variables, variable.name, &field::Variable::name);
  if (same != job.field.variables.end() && are_same_units(variable.units, same->units)) return;
  const Physics& physics = job.physics;
  const auto ours = physics.keyword_units.find(variable.name);
  if (ours == physics.keyword_units.end() || ours->second.empty() || variable.units.empty() ||
      are_same_units(variable.units, ours->second))
    return;
  earlier.refuse(fmt::format(
      R"(its '{0}' is in "{1}", but the physics takes it up in "{2}"; record it in "{2}", or convert it and set its units)",
      variable.name, variable.units, ours->second));
}

// A new release must not get a number that an old particle has, even one that never had a name.
std::vector<std::string> sources_of(const Origin& earlier, const LastRecords& last, bool has_releases) {
  const auto numbers = std::ranges::find(last.variables, "source", &LastRecords::Variable::name);
  if (numbers == last.variables.end()) return {};
  std::vector<std::string> names = last.sources;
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

// Whether a C++ physics takes it up is known only once it asks.
void check_exact(const Origin& earlier, LastRecords::Variable& variable, const Physics& physics) {
  if (std::ranges::none_of(variable.values, Seed::is_too_long)) return;
  if (std::ranges::count(physics.keywords, variable.name) > 0)
    earlier.refuse(fmt::format("its '{}' {}", variable.name, Seed::too_long_text));
  std::ranges::fill(variable.values, Seed::too_long);  // so that the first particle shows it
}

// Likewise. A user's own variables may have any shape.
void mark_reshaped(const Origin& earlier, LastRecords& last, const Physics& physics) {
  for (const std::string& name : last.reshaped) {
    if (std::ranges::count(last.variables, name, &LastRecords::Variable::name) > 0) continue;
    if (std::ranges::count(physics.keywords, name) > 0)
      earlier.refuse(fmt::format("its '{}' {}", name, Seed::reshaped_text));
    last.variables.push_back({name, "", std::vector(last.times.size(), Seed::reshaped)});
  }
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

// Returns those that it stops.
std::vector<std::size_t> refuse_or_stop_outsiders(const Origin& earlier, const Job& job, bool drops,
                                                  std::span<Seed> seeds) {
  std::vector<std::size_t> stopped;
  const auto leave_out = [&](std::size_t row, const std::string& why) {
    if (!drops)
      earlier.refuse(fmt::format(
          R"(trajectory {}{}; use winds that cover it, or set particles.outside = "drop")", row, why));
    seeds[row].release = Seed::ended;
    stopped.push_back(row);
  };
  // A single level serves a particle that is under way at any z, as it would in one run.
  const int bounded_axes = job.field.axes[2].points.size() == 1 ? 2 : 3;
  for (std::size_t row = 0; row < seeds.size(); ++row) {
    const Seed& seed = seeds[row];
    for (int a = 0; a < bounded_axes && seed.release != Seed::ended; ++a) {
      if (const double x = seed.position[a]; !covers(job.field, a, {x, x}))
        leave_out(row, fmt::format(" ends at {}, outside {}", x, extent_text(job.field, a)));
    }
    if (seed.release == Seed::ended) continue;
    const auto [x, y, z] = seed.position;
    if (const std::string why = why_off_grid(job.field, {x, x}, {y, y}); !why.empty())
      leave_out(row, ": " + why);
  }
  const Result<std::vector<Buried>> buried = find_buried(job, seeds, packing_slack);
  if (!buried) earlier.refuse(buried.error().message);
  for (const Buried& one : *buried) leave_out(one.row, ": " + why_buried(job, seeds[one.row], one));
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
  LastRecords last = is_job ? last_records_of(earlier, read_job) : Export(earlier).last_records();
  seeding.count = seeding.continued = check_members(earlier, last.members, job);
  seeding.listed = true;
  // Steps are counted from 0 again, so with the same seed each particle would repeat its random walk.
  seeding.seed += (std::bit_cast<std::uint64_t>(job.timeline.start) | 1) * 0x9e3779b97f4a7c15 +
                  (std::bit_cast<std::uint64_t>(job.timeline.start) >> 32);

  std::vector<Seed>& seeds = submission.seeds;
  seeds.resize(last.members.size());
  read_positions(earlier, last, job, seeds);
  check_direction(earlier, last, job, seeds);
  seeding.earlier_sources = sources_of(earlier, last, has_releases);
  mark_reshaped(earlier, last, job.physics);
  for (LastRecords::Variable& variable : last.variables) {
    check_exact(earlier, variable, job.physics);
    check_units(earlier, variable, job);
    seeding.columns.push_back(variable.name);
    for (std::size_t row = 0; row < seeds.size(); ++row) seeds[row].values.push_back(variable.values[row]);
  }
  const std::vector<double>&times = last.times, &endings = last.endings;
  bool has_dated = false;
  for (std::size_t row = 0; row < seeds.size(); ++row) {
    Seed& seed = seeds[row];
    if (endings[row] == 0 || !std::isfinite(seed.position[0] + seed.position[1] + seed.position[2]))
      earlier.refuse("its job had not finished; export it again once it is done");
    if (std::isnan(times[row]))
      earlier.refuse(fmt::format("trajectory {} has no time; restore it, or export the job again", row));
    if (endings[row] != static_cast<double>(Ending::reached_end)) {
      seed.release = Seed::ended;
      continue;
    }
    if (!std::exchange(has_dated, true)) check_calendar(earlier, last, job, times[row]);
    if (std::abs(times[row] - job.timeline.start) >
        1e-6 * std::abs(job.timeline.dt) + rounding_slack(job.timeline))
      earlier.refuse(fmt::format("it ends at {}; make that time.start", moment_text(times[row], job.field)));
  }
  check_uncut(earlier, last, job.timeline);
  return refuse_or_stop_outsiders(earlier, job, drops, seeds);
}

}  // namespace tidewright::job
