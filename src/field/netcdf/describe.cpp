#include "field/netcdf/describe.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <glob.h>

#include <algorithm>
#include <set>

#include "field/netcdf/classic.hpp"
#include "field/netcdf/grid.hpp"
#include "field/netcdf/helpers.hpp"
#include "field/netcdf/speed.hpp"
#include "field/netcdf/units.hpp"

namespace tidewright::field::netcdf {
namespace {

std::vector<std::string> expand(const std::filesystem::path& folder, const std::string& pattern) {
  std::string whole;
  if (!pattern.starts_with('/'))
    for (const char c : (std::filesystem::absolute(folder.empty() ? "." : folder) / "").string()) {
      if (std::string_view("*?[]{}\\").find(c) != std::string_view::npos) whole += '\\';
      whole += c;
    }
  whole += pattern;
  glob_t found{};
  std::set<std::string> paths;
  if (::glob(whole.c_str(), GLOB_BRACE | GLOB_NOSORT, nullptr, &found) == 0)
    paths.insert(found.gl_pathv, found.gl_pathv + found.gl_pathc);
  ::globfree(&found);
  return {paths.begin(), paths.end()};
}

// What one file holds, as far as it could be read.
struct Contents {
  File file;
  std::vector<std::optional<Survey>> variables;
  std::optional<Error> error;

  void serialize(auto& archive) { archive(file, variables, error); }
};

Result<> look_into(const std::string& path, const std::vector<std::string>& names, const Request& request,
                   Contents& contents) {
  const Result<File> file = File::pin(path);
  if (!file) return bad_input(file.error().message + "; restore it, or narrow the pattern in [field] files");
  const Result<Dataset> dataset = Dataset::open(path);
  if (!dataset)
    return bad_input(
        dataset.error().message +
        "; if it is truncated or damaged, fetch it again, or else narrow the pattern in [field] files");
  if (const std::uint64_t whole = whole_bytes_min(*dataset, path); file->bytes < whole)
    return bad_input(
        fmt::format("{} is truncated: it has {} bytes, and its variables need {}; fetch it again", path,
                    file->bytes, whole));

  contents.file = *file;
  for (const std::string& name : names) {
    std::optional<Survey>& variable = contents.variables.emplace_back();
    const std::optional<Array> array = dataset->find(name);
    if (!array) continue;
    Result<Survey> found = survey(*dataset, *array, path, request);
    TW_TRY(found);
    variable = std::move(*found);
  }
  return {};
}

// One snapshot of one variable.
struct Record {
  double time;
  std::uint32_t file, layout, index;
};

class Describer {
 public:
  explicit Describer(const Request& request) : request_(request), names_(request.wind) {
    names_.insert(names_.end(), request.scalars.begin(), request.scalars.end());
    field_.members = static_cast<std::uint32_t>(request.patterns.size());
    field_.wind_components = static_cast<std::uint32_t>(request.wind.size());
    firsts_.resize(names_.size());
  }

  Result<Description> run() {
    TW_TRY(add_members());
    TW_TRY(describe_variables());
    const Result<std::uint32_t> first_snapshot = check_run();
    TW_TRY(first_snapshot);
    const Result<Vec> speed = estimate_speed_max(field_, *first_snapshot);
    if (!speed) return bad_input(speed.error().message);
    field_.speed_max = *speed;
    return std::move(field_);
  }

 private:
  std::string date_of(double time) const { return to_string(date_at(time, first_->calendar)); }

  Result<> add_members() {
    std::vector<std::string> paths;
    std::vector<std::size_t> firsts{0};  // of each member's paths
    for (const std::string& pattern : request_.patterns) {
      std::ranges::move(expand(request_.folder, pattern), std::back_inserter(paths));
      firsts.push_back(paths.size());
    }
    Helpers lookers(paths.size(), [&](std::size_t file) {
      Contents contents;
      if (const Result<> looked = look_into(paths[file], names_, request_, contents); !looked)
        contents.error = looked.error();
      return wire::encode(contents);
    });
    for (std::size_t m = 0; m < request_.patterns.size(); ++m)
      TW_TRY(add_member(request_.patterns[m], std::span(paths).subspan(firsts[m], firsts[m + 1] - firsts[m]),
                        lookers));
    return {};
  }

  Result<> add_member(const std::string& pattern, std::span<const std::string> paths, Helpers& lookers) {
    if (paths.empty())
      return bad_input(fmt::format("no file matches \"{}\", the pattern of member {}; correct [field] files",
                                   (request_.folder / pattern).string(), field_.files.members.size()));
    field_.files.members.emplace_back();
    std::vector<std::vector<Record>> records(names_.size());
    for (std::size_t file = 0; file < paths.size(); ++file)
      TW_TRY(add_file(wire::decode<Contents>(lookers.next()).value(), records));
    for (std::size_t v = 0; v < names_.size(); ++v)
      if (records[v].empty()) return refuse_missing(names_[v], pattern, paths.front());
    for (std::size_t v = 0; v < names_.size(); ++v) {
      std::ranges::stable_sort(records[v], {}, &Record::time);
      TW_TRY(check_times(v, records[v], pattern));
      add_stretches(records[v]);
    }
    return {};
  }

  Result<> add_file(const Contents& contents, std::vector<std::vector<Record>>& records) {
    std::vector<File>& files = field_.files.members.back().files;
    files.push_back(contents.file);
    for (std::size_t v = 0; v < contents.variables.size(); ++v) {
      const std::optional<Survey>& found = contents.variables[v];
      if (!found) continue;
      const Result<std::uint32_t> layout = admit(v, *found);
      TW_TRY(layout);
      for (std::uint32_t i = 0; i < found->times.size(); ++i)
        records[v].push_back({found->times[i], static_cast<std::uint32_t>(files.size() - 1), *layout, i});
    }
    if (contents.error) return tl::unexpected(*contents.error);
    return {};
  }

  // Checks a variable of one file against what came before, and returns its layout's number.
  Result<std::uint32_t> admit(std::size_t v, const Survey& found) {
    const bool is_scalar = v >= request_.wind.size();
    if (!is_scalar && found.units.empty()) {
      std::vector<std::string> lines;
      for (const std::string& name : request_.wind) lines.push_back(name + " = \"m/s\"");
      return found.refuse(fmt::format("it has no units; give them under [field.units], such as {}",
                                      fmt::join(lines.begin(), lines.begin() + 2, ", ")));
    }
    if (!firsts_[v]) firsts_[v] = found;
    if (!first_) first_ = found;
    // A variable's files are held to its first one, and the first ones to each other later.
    TW_TRY(check_same_grid(*firsts_[v], found, false));
    TW_TRY(check_calendar(found));

    Layout layout = found.layout;
    const std::optional<double> factor = conversion(found.units, firsts_[v]->units);
    if (!factor)
      return found.refuse(
          fmt::format("its units are \"{}\", but \"{}\" in {}; correct them under [field.units]", found.units,
                      firsts_[v]->units, firsts_[v]->path));
    layout.to_common_units = *factor;
    field_.files.compressed |= found.compressed;
    std::vector<Layout>& layouts = field_.files.layouts;
    const auto number = static_cast<std::uint32_t>(std::ranges::find(layouts, layout) - layouts.begin());
    if (number == layouts.size()) layouts.push_back(layout);
    return number;
  }

  Result<> check_calendar(const Survey& found) const {
    // Their seconds since 1970 are the same seconds, and only the names of early days differ.
    const auto is_civil = [](Calendar c) {
      return c == Calendar::standard || c == Calendar::proleptic_gregorian;
    };
    if (found.calendar == first_->calendar || (is_civil(found.calendar) && is_civil(first_->calendar)))
      return {};
    return found.refuse(
        fmt::format("its calendar is {}, but {} in {}; if one is mislabelled, set [field] calendar",
                    name_of(found.calendar), name_of(first_->calendar), first_->path));
  }

  Result<> refuse_missing(const std::string& name, const std::string& pattern,
                          const std::string& example) const {
    std::vector<std::string> others;
    if (const Result<Dataset> dataset = Dataset::open(example))
      for (int v = 0; v < dataset->array_count(); ++v)
        if (Array array = dataset->array(v); array.dimensions.size() >= 2)
          others.push_back(std::move(array.name));
    return bad_input(
        fmt::format("{}: variable \"{}\" is missing from this and every file that matches \"{}\"; "
                    "correct [field] files, or name one of: {}",
                    example, name, pattern, fmt::join(others, ", ")));
  }

  Result<> check_times(std::size_t v, const std::vector<Record>& records, const std::string& pattern) {
    const std::vector<File>& files = field_.files.members.back().files;
    if (const auto twin = std::ranges::adjacent_find(records, {}, &Record::time); twin != records.end())
      return bad_input(
          fmt::format("{}: variable \"{}\": its snapshot at {} is also in {}; remove one, or narrow "
                      "the pattern in [field] files",
                      files[twin[1].file].path, names_[v], date_of(twin->time), files[twin->file].path));
    if (field_.times.empty())
      for (const Record& record : records) field_.times.push_back(record.time);

    const auto [ours, theirs] = std::ranges::mismatch(records, field_.times, {}, &Record::time);
    if (ours == records.end() && theirs == field_.times.end()) return {};
    const auto lacks = [&](const std::string& where, const std::string& name, double time,
                           const std::string& has, const std::string& in) {
      return bad_input(
          fmt::format("{}: variable \"{}\" has no snapshot at {}, though \"{}\" in {} has; add the missing "
                      "file, or narrow "
                      "the patterns in [field] files to the times that all have",
                      (request_.folder / where).string(), name, date_of(time), has, in));
    };
    if (theirs == field_.times.end() || (ours != records.end() && ours->time < *theirs))
      return lacks(request_.patterns[0], names_[0], ours->time, names_[v], files[ours->file].path);
    return lacks(pattern, names_[v], *theirs, names_[0], first_path_at(theirs - field_.times.begin()));
  }

  const std::string& first_path_at(std::size_t snapshot) const {
    return field_.files.members[0].files[field_.files.stretch(0, 0, snapshot).file].path;
  }

  void add_stretches(const std::vector<Record>& records) {
    std::vector<Stretch>& stretches = field_.files.members.back().stretches.emplace_back();
    for (std::uint32_t snapshot = 0; snapshot < records.size(); ++snapshot) {
      const Record& record = records[snapshot];
      if (!stretches.empty() && stretches.back().file == record.file) {
        Stretch& last = stretches.back();
        if (snapshot == last.first_snapshot + 1) last.descending = record.index < last.first_record;
        if (last.record_of(snapshot) == record.index) continue;
      }
      stretches.push_back({snapshot, record.file, record.layout, record.index});
    }
  }

  Result<> describe_variables() {
    TW_TRY(describe_grid(*firsts_[0], request_.radius, field_));
    field_.calendar = name_of(first_->calendar);
    for (std::size_t v = 0; v < names_.size(); ++v) {
      const bool is_scalar = v >= request_.wind.size();
      TW_TRY(check_same_grid(*firsts_[0], *firsts_[v], is_scalar));
      if (v == 2 && !is_scalar && field_.axes[2].points.size() == 1)
        return firsts_[v]->refuse("it has a single level; leave it out of [field] wind");
      const Result<double> factor =
          is_scalar ? 1 : wind_to_grid_units(*firsts_[v], static_cast<int>(v), field_);
      TW_TRY(factor);
      field_.variables.push_back({names_[v], firsts_[v]->units, *factor});
    }
    return {};
  }

  // Returns a snapshot at the start of the run.
  Result<std::uint32_t> check_run() const {
    const std::vector<double>& times = field_.times;
    std::uint32_t snapshot = 0;
    for (const auto& [key, date] : {std::pair{"end", request_.end}, {"start", request_.start}}) {
      const std::optional<double> time = seconds_since_1970(date, first_->calendar);
      if (!time)
        return firsts_[0]->refuse(fmt::format("its {} calendar has no {}; choose another day for [time] {}",
                                              field_.calendar, to_string(date), key));
      if (*time < times.front() || *time > times.back())
        return bad_input(
            fmt::format("{}: variable \"{}\": the data runs from {} to {}, but [time] {} is {}; shorten the "
                        "run, or add files",
                        first_path_at(*time < times.front() ? 0 : times.size() - 1), names_[0],
                        date_of(times.front()), date_of(times.back()), key, date_of(*time)));
      snapshot = static_cast<std::uint32_t>(std::ranges::lower_bound(times, *time) - times.begin());
    }
    return snapshot;
  }

  const Request& request_;
  std::vector<std::string> names_;             // the wind, then the scalars
  std::vector<std::optional<Survey>> firsts_;  // each variable, as its first file has it
  std::optional<Survey> first_;                // the first of them all, which sets the calendar
  Description field_;
};

}  // namespace

Result<Description> describe_files(const Request& request) {
  TW_CHECK(!request.patterns.empty() && (request.wind.size() == 2 || request.wind.size() == 3));
  return Describer(request).run();
}

}  // namespace tidewright::field::netcdf
