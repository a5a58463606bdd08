#include "dataset/excerpt.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace tidewright::dataset {
namespace {

constexpr std::size_t archive_files_min = 64, sampled_share = 16;
constexpr std::ptrdiff_t snapshots_beside_run = 2;
constexpr std::size_t kept_of_each_series = 3;  // by which may_be_passed_over() knows it
// No file has such a record, so no slab of such a stretch has the identity of a true one.
constexpr std::uint32_t left_out_record = 1U << 31;

// The path with a 0 for each of its numbers, which names its series.
std::string series_of(const std::string& path) {
  std::string letters;
  for (const char sign : path) {
    const bool is_digit = sign >= '0' && sign <= '9';
    if (!is_digit || !letters.ends_with('0')) letters += is_digit ? '0' : sign;
  }
  return letters;
}

std::span<const platform::Object> objects_of(const field::File& file) {
  return file.joined.empty() ? std::span(&file.object, 1) : std::span(file.joined);
}

// The first snapshot that the run may read, and the last. Nothing, if there is no run.
std::optional<std::array<std::ptrdiff_t, 2>> snapshots_round_run(const Request& request,
                                                                 const field::Description& field) {
  const std::vector<double>& times = field.times;
  const field::Calendar calendar = *field::calendar_named(field.calendar);
  const std::optional<double> start = request.start         ? seconds_since_1970(*request.start, calendar)
                                      : request.runtime < 0 ? times.back()
                                                            : times.front();
  if (!start || (!request.end && request.runtime == 0)) return std::nullopt;
  const std::optional<double> end =
      request.end ? seconds_since_1970(*request.end, calendar) : *start + request.runtime;
  if (!end) return std::nullopt;
  double early = std::min(*start, *end), late = std::max(*start, *end);
  for (const field::Variable& variable : field.variables) {
    early = std::min(early, std::min(*start, *end) - variable.lag.value_or(0));
    late = std::max(late, std::max(*start, *end) - variable.lag.value_or(0));
  }
  return {{std::ranges::upper_bound(times, early) - times.begin() - 1 - snapshots_beside_run,
           std::ranges::lower_bound(times, late) - times.begin() + snapshots_beside_run}};
}

// Those with the first snapshot stay too, since plans go by its layout.
std::vector<bool> files_to_keep(const field::Files& files, std::array<std::ptrdiff_t, 2> run) {
  std::vector<bool> is_kept(files.files.size());
  for (const field::Files::Member& member : files.members)
    for (const std::vector<field::Stretch>& stretches : member)
      for (std::size_t s = 0; s < stretches.size(); ++s)
        if (s == 0 || (stretches[s].first_snapshot <= run[1] &&
                       (s + 1 == stretches.size() || stretches[s + 1].first_snapshot > run[0])))
          is_kept[stretches[s].file] = true;
  std::map<std::string, std::size_t> kept;  // by series
  for (const bool is_needed : {true, false})
    for (std::size_t f = 0; f < is_kept.size(); ++f) {
      if (is_kept[f] != is_needed) continue;
      for (const platform::Object& object : objects_of(files.files[f]))
        if (kept[series_of(object.path)] < kept_of_each_series) is_kept[f] = true;
      if (is_kept[f])
        for (const platform::Object& object : objects_of(files.files[f])) ++kept[series_of(object.path)];
    }
  return is_kept;
}

}  // namespace

std::vector<std::string> leave_out_distant_files(const Request& request, field::Description& field) {
  field::Files& files = field.files;
  const auto run =
      files.files.size() < archive_files_min ? std::nullopt : snapshots_round_run(request, field);
  if (!run) return {};
  const std::vector<bool> is_kept = files_to_keep(files, *run);
  std::vector<std::string> left_out;
  std::vector<std::uint32_t> new_numbers;
  for (std::size_t f = 0; field::File & file : std::exchange(files.files, {})) {
    new_numbers.push_back(static_cast<std::uint32_t>(files.files.size()));
    if (is_kept[f++])
      files.files.push_back(std::move(file));
    else
      std::ranges::transform(objects_of(file), std::back_inserter(left_out), &platform::Object::path);
  }
  for (field::Files::Member& member : files.members)
    for (std::vector<field::Stretch>& stretches : member)
      for (field::Stretch stretch : std::exchange(stretches, {})) {
        if (is_kept[stretch.file]) {
          stretch.file = new_numbers[stretch.file];
          stretches.push_back(stretch);
        } else if (!is_left_out(stretches.back())) {
          stretches.push_back({stretch.first_snapshot, 0, stretch.layout, left_out_record});
        }
      }
  return left_out;
}

bool is_left_out(const field::Stretch& stretch) { return stretch.first_record == left_out_record; }

bool has_left_out(const field::Files& files) {
  for (const field::Files::Member& member : files.members)
    for (const std::vector<field::Stretch>& stretches : member)
      if (std::ranges::any_of(stretches, is_left_out)) return true;
  return false;
}

tl::unexpected<Error> beyond_the_run(const field::Description& field, std::uint32_t snapshot) {
  return failure(fmt::format(
      "the physics reads the field at {}, beyond the run, and the job has left out the files of that time; "
      "remove [field] cut_to_run",
      to_string(date_at(field.times[snapshot], *field::calendar_named(field.calendar)))));
}

bool may_be_passed_over(const field::Files& kept, const std::string& path) {
  const auto series_in = [](const std::filesystem::path& any) { return series_of(any.lexically_normal()); };
  const std::string series = series_in(path);
  std::size_t alike = 0;
  for (const field::File& file : kept.files)
    for (const platform::Object& object : objects_of(file)) alike += series_in(object.path) == series ? 1 : 0;
  return alike >= kept_of_each_series;
}

std::optional<Matches> first_of_each_series(const Matches& all) {
  Match firsts;
  std::set<std::string> seen;
  for (const Paths& file : all.front().files)
    if (seen.insert(series_of(file.front())).second) firsts.files.push_back(file);
  return firsts.files.size() * sampled_share <= files_in(all) ? std::optional(Matches{firsts}) : std::nullopt;
}

}  // namespace tidewright::dataset
