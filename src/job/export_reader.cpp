// Reads the last records of an export, which another program may have cut, changed or saved again.
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/find.hpp>
#include <fstream>
#include <iterator>
#include <ranges>
#include <set>
#include <sstream>

#include "dataset/cf/datum.hpp"
#include "dataset/cf/packing.hpp"
#include "dataset/cf/units.hpp"
#include "dataset/cf/variable.hpp"
#include "dataset/formats.hpp"
#include "job/last_records.hpp"
#include "job/table.hpp"
#include "platform/real/objects/objects.hpp"

namespace tidewright::job {
namespace {

using dataset::Array;

constexpr std::uint64_t values_at_once = 1 << 21;

// An export puts '_' for all but letters and digits, and "recorded_" or "recorded_7_" before a name that is
// taken. The long name is then what the physics recorded, unless a user has changed either.
std::string recorded_name(const Array& array) {
  std::string plain = array.text("long_name");
  std::ranges::replace_if(
      plain, [](unsigned char c) { return std::isalnum(c) == 0; }, '_');
  if (const std::size_t after = array.name.find_first_not_of("0123456789", 9);
      array.name.starts_with("recorded_") && after != std::string::npos && after > 9 &&
      array.name.substr(after) == '_' + plain)
    plain = array.name;
  while (plain.size() < array.name.size()) plain.insert(0, "recorded_");
  return array.has("long_name") && plain == array.name ? array.text("long_name") : array.name;
}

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
    if (text("times").find(',') != std::string::npos)
      origin_.refuse(
          "it holds only some times, so a particle may have ended between them; export one period");
    rows_ = time.dimensions[0].length;
    read_times(time);
  }

  LastRecords last_records() {
    LastRecords found{last("ensemble_member"), times_, last("status")};
    for (const std::size_t row : doubtful_)
      if (found.endings[row] > static_cast<double>(Ending::reached_end))
        origin_.refuse(fmt::format(
            "the last time of trajectory {} may be its _FillValue of 0; save it with another", row));
    std::istringstream names(text("without_nan"));
    const std::set<std::string> without_nan(std::istream_iterator<std::string>(names), {});
    for (const Array& each : container_->arrays()) {
      if (has_records(each) && each.name != "time")
        found.variables.push_back(
            {recorded_name(each), each.text("units"), last_recorded(each, without_nan.contains(each.name))});
    }
    for (const Array& each : container_->arrays()) {
      const std::string name = recorded_name(each);
      if (!has_records(each) &&
          !dataset::cf::is_any_of(each.name, {"trajectory", "obs", "ensemble_member", "status"}) &&
          std::ranges::count(found.variables, name, &LastRecords::Variable::name) == 0)
        found.variables.push_back({name, "", std::vector(rows_, Seed::reshaped)});
    }
    found.physics = text("physics");
    found.wind = wind_named_in(text("job"));
    std::istringstream left_out(text("left_out"));
    for (std::string name; std::getline(left_out, name);)
      if (std::ranges::count(found.variables, name, &LastRecords::Variable::name) == 0)
        found.variables.push_back({name, "", std::vector(rows_, Seed::left_out)});
    std::istringstream lines(text("releases"));
    for (std::string name; std::getline(lines, name);) found.sources.push_back(name);
    if (const std::string line = text("handover"); !line.empty() && !(found.handover = Handover::parse(line)))
      origin_.refuse(
          "its attribute tidewright_handover has been changed; restore it, or export the job again");
    check_numbers(found.members);
    found.calendar = array("time").text("calendar");
    if (const Array* z = container_->find("z")) {
      found.z_positive = boost::to_lower_copy(z->text("positive"));
      found.z_datum = dataset::cf::datum_of(*z);
    }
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

  // A chunk that a copy has lost is read as padding.
  std::vector<double> last_recorded(const Array& values, bool had_no_nan) {
    std::vector<double> found = last(values.name);
    const std::vector<double> fills = values.numbers("_FillValue");
    const bool pads_with_least = !dataset::is_real(values.type) && !fills.empty() && fills[0] <= INT32_MIN;
    for (std::size_t row = 0; had_no_nan && row < rows_; ++row) {
      const bool is_padding = (std::isnan(found[row]) && !Seed::is_too_long(found[row])) ||
                              (pads_with_least && found[row] == fills[0]);
      if (is_padding && !std::isnan(times_[row])) found[row] = Seed::lost;
    }
    return found;
  }

  // Empty if the export does not say.
  std::string text(const std::string& name) const {
    const auto found = container_->attributes().find("tidewright_" + name);
    return found == container_->attributes().end() ? "" : found->second.text;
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
    const std::string range = text("ids");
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

}  // namespace

LastRecords last_records_of_export(const Origin& origin) { return Export(origin).last_records(); }

}  // namespace tidewright::job
