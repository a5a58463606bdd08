#include "dataset/contents.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <set>

#include "base/wire.hpp"
#include "dataset/audit/audit.hpp"
#include "dataset/cf/ground.hpp"
#include "dataset/formats.hpp"
#include "dataset/grib/grib.hpp"
#include "dataset/grib/statistic.hpp"
#include "dataset/layout.hpp"
#include "dataset/listing.hpp"
#include "dataset/pins.hpp"
#include "dataset/second_store.hpp"
#include "dataset/zarr/range.hpp"

namespace tidewright::dataset {
namespace {

// From the last snapshot before the run to the first after it. Without a start, the run begins with the
// array.
Needed records_needed(const cf::Survey& survey, const Request& request) {
  const std::vector<double>& times = survey.times.seconds;
  // NaN where it is not known, and then every record is needed.
  const auto moment = [&](const std::optional<field::Date>& date) {
    constexpr double unknown = std::numeric_limits<double>::quiet_NaN();
    return date ? seconds_since_1970(*date, survey.times.calendar).value_or(unknown) : unknown;
  };
  if (times.empty() || survey.dimensions[cf::time] < 0) return {};
  auto [early, late] = std::ranges::minmax(times);
  const double start = request.start         ? moment(request.start)
                       : request.runtime < 0 ? late
                                             : early,
               end = request.end ? moment(request.end) : start + request.runtime;
  for (const double time : times) {
    if (time < start && time < end) early = std::max(early, time);
    if (time > start && time > end) late = std::min(late, time);
  }
  Needed needed{survey.dimensions[cf::time], times.size(), 0};
  for (std::uint64_t record = 0; record < times.size(); ++record)
    if (times[record] >= early && times[record] <= late)
      needed.first = std::min(needed.first, record), needed.last = record;
  return needed;
}

Result<field::File> find_all(platform::Objects& objects, field::Format format, const Paths& paths) {
  if (paths.size() == 1) return find_file(objects, format, paths.front());
  field::File all{{paths.front()}};
  for (const std::string& path : paths) {
    const Result<field::File> one = find_file(objects, format, path);
    TW_TRY(one);
    all.joined.push_back(one->object);
    all.object.bytes += one->object.bytes;
  }
  return all;
}

Result<> refuse_statistic(const Array& array, const std::string& path) {
  const bool is_grib = array.has(grib::statistic_key);
  const std::string sign = is_grib ? array.text(grib::statistic_key) : grib::statistic_in_attributes(array);
  if (sign.empty()) return {};
  return cf::refusal(
      path, array.name,
      fmt::format(
          "its {} a statistic such as a spread, an extreme or an error, or something unknown; supply the "
          "values themselves or their mean, or if that key is wrong, correct it with `{}`",
          is_grib ? "messages have " + sign + ", so they hold" : sign + ", so it holds",
          is_grib ? "grib_set" : "ncatted"));
}

}  // namespace

Result<Contents> look_into(platform::Objects& objects, const Paths& paths,
                           const std::vector<std::string>& names, const Request& request, std::size_t files,
                           HeadBytes& heads, const std::set<std::string>& dated, grib::Likeness* likeness) {
  Buffered buffered(objects, heads);
  const std::string& path = paths.front();
  Result<field::File> file = find_all(buffered, request.format, paths);
  TW_TRY(file);
  const Purpose purpose{names, true, true};
  const OpenContainer container = likeness ? grib::open_by_likeness(objects, *file, purpose, *likeness)
                                           : open_container(buffered, request.format, *file, purpose);
  TW_TRY(container);

  Contents contents{std::move(*file)};
  const Dimension* passed_over = levels_to_pass_over(**container, request);
  if (passed_over) contents.levels_passed_over = passed_over->name;
  Pages pages;
  if (request.sampled_variables && has_more_than_sampled({buffered, pages}, **container, request))
    return bad_input(path + " has other variables than the first files");
  std::set<std::string> checked;  // dimensions of cells
  cf::SharedCoordinates shared;
  for (const std::string& name : names) {
    std::optional<Contents::Variable>& variable = contents.variables.emplace_back();
    const Array* array = (*container)->find(name);
    if (array == nullptr || (passed_over && cf::spans(*array, passed_over))) continue;
    // A physics may well sample a sum or a spread.
    if (std::ranges::count(request.scalars, name) == 0 || std::ranges::count(request.wind, name) > 0 ||
        name == request.temperature)
      TW_TRY(refuse_statistic(*array, path));
    std::optional<Request> with_times;
    if (dated.contains(name)) with_times.emplace(request).steady = false;
    Result<cf::Survey> found = cf::survey(
        {{buffered, pages}, **container, *array, path, with_times ? *with_times : request, &shared});
    TW_TRY(found);
    if (found->rings && checked.emplace(array->dimensions[found->dimensions[cf::x]].name).second)
      TW_TRY(cf::check_cells({{buffered, pages}, **container, *array, path, request}, *found));
    Needed needed = records_needed(*found, request);
    needed.pin_bytes_max = pin_bytes_max / files / names.size();
    needed.wants_samples = true;
    needed.checksummed_bytes_max =
        request.pins_bytes ? UINT64_MAX : small_wind_bytes_max / files / names.size();
    needed.checksums_max = checksums_max / files / names.size();
    if (request.format == field::Format::zarr)
      TW_TRY(zarr::check_range({objects, pages}, **container, *array, needed, path));
    Result<Bytes> pin = (*container)->pin(objects, *array, needed);
    TW_TRY(pin);
    if (!pin->empty()) contents.file.pins[name] = std::move(*pin);
    const field::Layout layout = choose_layout(*array, found->dimensions);
    variable = {std::move(*found), layout};
  }
  // Its coordinates are objects of their own, which no pin covers.
  if (request.format == field::Format::zarr) TW_TRY(buffered.check_unchanged());
  if (request.format == field::Format::zarr && !contents.file.pins.empty()) {
    const Bytes pins = wire::encode(contents.file.pins);
    contents.file.object.stamp = static_cast<std::int64_t>(XXH3_64bits(pins.data(), pins.size()));
  }
  for (const auto& [name, units] : request.units)
    if ((*container)->find(name) != nullptr) contents.given_units.push_back(name);
  contents.surface_pressures = cf::find_surface_pressures(**container);
  for (const Array& array : (*container)->arrays()) {
    if (std::string name = name_as_ground(array); !name.empty())
      contents.grounds.push_back(std::move(name));
    else if (request.format != field::Format::grib && may_be_ground(array))
      contents.grounds.push_back(array.name);
    if (request.format != field::Format::grib && may_place_levels(array))
      contents.rivals.push_back(array.name);
    if (array.dimensions.size() >= 2 || !array.refusal.empty()) contents.others.push_back(array.name);
  }
  return contents;
}

}  // namespace tidewright::dataset
