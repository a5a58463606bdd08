#include "dataset/grib/grib.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

#include "dataset/grib/likeness.hpp"
#include "dataset/grib/unpack.hpp"
#include "dataset/parallel.hpp"
#include "dataset/pieces/pieces.hpp"
#include "field/calendar.hpp"

namespace tidewright::dataset::grib {
namespace {

constexpr std::size_t files_at_once = 16;
constexpr double surface_m = 10;

struct Entry {
  double member, time, level;
  std::uint32_t file = 0;
  std::vector<Range> ranges;             // none, if it is only presumed
  double step = 0;                       // of the forecast, which is part of `time`
  const Statistic* statistic = nullptr;  // if it is one
  double mean_s = 0, sum_s = 0;          // as in its Label
  // The other messages that should hold the same field, by file and ranges. Each read compares them with it.
  std::vector<std::pair<std::uint32_t, std::vector<Range>>> twins = {};

  void take_as_twin(const Entry& other) {
    twins.emplace_back(other.file, other.ranges);
    twins.insert(twins.end(), other.twins.begin(), other.twins.end());
  }
};

// Another file may pack the same values less finely.
bool are_alike(std::span<const float> values, std::span<const float> twin, bool is_in_another_file) {
  float low = INFINITY, high = -INFINITY;
  for (const float value : values) low = std::fmin(low, value), high = std::fmax(high, value);
  const float slack = is_in_another_file ? (high - low) / 1000 + 1e-6f * std::abs(high) : 0;
  return std::ranges::equal(values, twin, [&](float a, float b) {
    return std::abs(a - b) <= slack || (std::isnan(a) && std::isnan(b));
  });
}

// The fields of one parameter on one kind of level.
struct Group {
  explicit Group(const Label& first) : label(first) {}

  Label label;  // of the first
  std::vector<Entry> entries;
  std::set<std::pair<std::uint64_t, std::uint64_t>> grids;
  std::optional<double> height_apart;  // beside its single level, as that of "10u"
};

// A grid with its coefficients, by their hashes.
using Grids = std::map<std::pair<std::uint64_t, std::uint64_t>, Grid>;

std::map<std::string, Attribute> texts(std::initializer_list<std::pair<const char*, std::string>> all) {
  std::map<std::string, Attribute> attributes;
  for (const auto& [name, text] : all)
    if (!text.empty() && text != "unknown") attributes[name] = Attribute::of(text);
  return attributes;
}

std::map<std::string, Attribute> attributes_of(const Group& group) {
  const Label& label = group.label;
  auto attributes = texts({{"units", label.units},
                           {"standard_name", label.standard_name},
                           {"long_name", label.long_name},
                           {"GRIB_centre", label.centre},
                           {"GRIB_typeOfLevel", label.level_kind},
                           {level_of, label.level > surface_m ? label.name_at_other_heights : ""}});
  const auto [least, greatest] = std::ranges::minmax(group.entries, {}, &Entry::level);
  attributes[std::string(levels_on) + label.level_kind] = {{}, {least.level, greatest.level}, Type::f64};
  if (group.height_apart) attributes["GRIB_height_apart"] = {{}, {*group.height_apart}, Type::f64};
  return attributes;
}

// HRRR has the hour's strongest wind beside the wind, and an ensemble its spread beside its mean.
void drop_statistics_beside_values(std::vector<Entry>& entries) {
  if (std::ranges::none_of(entries, &Entry::statistic)) return;
  std::set<std::pair<double, double>> plain;
  for (const Entry& entry : entries)
    if (!entry.statistic) plain.emplace(entry.time, entry.level);
  std::erase_if(entries, [&](const Entry& entry) {
    return entry.statistic && plain.contains({entry.time, entry.level});
  });
}

// GFS has each sum since its last reset, and again since the forecast's start. The shorter is the more finely
// packed. In the first hours they are twins. Any other sums of one period both stay, and are refused.
void keep_shortest_sums(std::vector<Entry>& entries, bool is_nceps) {
  if (std::ranges::none_of(entries, [](const Entry& entry) { return entry.sum_s > 0; }) ||
      std::ranges::any_of(entries, [](const Entry& entry) { return std::isnan(entry.sum_s); }))
    return;
  const auto place = [](const Entry& e) { return std::tuple(e.file, e.member, e.time, e.step, e.level); };
  // Its offset only settles ties, so that every machine keeps the same message.
  const auto offset = [](const Entry& e) {
    std::uint64_t sum = 0;
    for (const Range& range : e.ranges) sum += range.offset;
    return sum;
  };
  std::ranges::sort(entries, {}, [&](const Entry& e) { return std::tuple(place(e), e.sum_s, offset(e)); });
  for (Entry& entry : std::exchange(entries, {})) {
    Entry* const kept = entries.empty() ? nullptr : &entries.back();
    const bool is_repeat =
        kept && place(*kept) == place(entry) && kept->statistic == entry.statistic && kept->sum_s > 0;
    if (is_repeat && kept->sum_s < entry.sum_s) continue;
    if (is_repeat && is_nceps && kept->sum_s == kept->step)
      kept->take_as_twin(entry);
    else
      entries.push_back(std::move(entry));
  }
}

// Nothing for a surface, such as the ground.
std::optional<std::map<std::string, Attribute>> level_attributes(const std::string& kind, bool many) {
  const auto level = [](const char* meaning, const char* units, const char* positive) {
    return texts({{"axis", "Z"}, {"standard_name", meaning}, {"units", units}, {"positive", positive}});
  };
  if (kind == "isobaricInhPa") return level("air_pressure", "hPa", "down");
  if (kind == "heightAboveGround") return level("height", "m", "up");
  if (kind == "heightAboveSea") return level("altitude", "m", "up");
  if (kind == "depthBelowSea") return level("depth", "m", "down");
  if (kind == "theta") return level("air_potential_temperature", "K", "up");
  if (kind == "hybrid") return level("atmosphere_hybrid_sigma_pressure_coordinate", "1", "down");
  return many ? std::optional(level("", "1", "")) : std::nullopt;
}

// With the steps, the times can be counted again in another calendar.
std::map<std::string, Attribute> time_attributes(const std::vector<Entry>& entries,
                                                 const std::vector<double>& times) {
  auto attributes = texts({{"standard_name", "time"},
                           {"units", "seconds since 1970-01-01"},
                           {"calendar", "proleptic_gregorian"}});
  std::vector<double> least(times.size(), INFINITY), most(times.size(), -INFINITY);
  for (const Entry& entry : entries) {
    const std::size_t t = std::ranges::lower_bound(times, entry.time) - times.begin();
    least[t] = std::min(least[t], entry.step), most[t] = std::max(most[t], entry.step);
  }
  attributes["GRIB_step_min"] = {{}, std::move(least), Type::f64};
  attributes["GRIB_step_max"] = {{}, std::move(most), Type::f64};
  return attributes;
}

// For each time, the length of the means or sums that end then. NaN if that is not known, or they differ.
std::vector<double> lengths_of(double Entry::*own, const std::vector<Entry>& entries) {
  std::map<double, double> lengths;
  for (const Entry& entry : entries)
    if (double& length = lengths.try_emplace(entry.time, entry.*own).first->second; length != entry.*own)
      length = NAN;
  std::vector<double> all;
  for (const auto& [time, length] : lengths) all.push_back(length);
  return all;
}

// A ring grid has one dimension, and is described by GRIB's keys, as cfgrib names them.
void add_cells(Array& array, const Grid& grid) {
  const double cells =
      12.0 * grid.nside * grid.nside + std::reduce(grid.ring_points.begin(), grid.ring_points.end());
  array.dimensions.push_back({"values", static_cast<std::uint64_t>(cells)});
  array.piece.push_back(array.dimensions.back().length);
  array.attributes["GRIB_gridType"] = Attribute::of(grid.nside > 0 ? "healpix" : "reduced_gg");
  if (grid.nside == 0) {
    array.attributes["GRIB_pl"] = {{}, grid.ring_points, Type::f64};
    return;
  }
  array.attributes["GRIB_orderingConvention"] = Attribute::of(grid.is_nested ? "nested" : "ring");
  array.attributes["GRIB_uvRelativeToGrid"] = Attribute::of(grid.has_winds_along_it ? "1" : "0");
}

void add_heights_between(double above_m, double up_to_m, Group& group, const std::vector<const Group*>& named,
                         const Grids& grids) {
  const Grid& grid = grids.at(*group.grids.begin());
  std::set<std::pair<double, double>> snapshots;
  for (const Entry& entry : group.entries)
    if (std::isfinite(entry.time)) snapshots.emplace(entry.member, entry.time);
  std::map<std::array<double, 4>, Entry> added;
  for (const Group* other : named) {
    const auto is_alike = [&](const auto& key) {
      const Grid& its = grids.at(key);
      return its.longitudes == grid.longitudes && its.latitudes == grid.latitudes &&
             its.ring_points == grid.ring_points && its.nside == grid.nside;
    };
    if (std::ranges::none_of(other->grids, is_alike)) continue;
    for (const Entry& entry : other->entries) {
      if (entry.level <= above_m || entry.level > up_to_m || !std::isfinite(entry.time) ||
          !snapshots.contains({entry.member, entry.time}))
        continue;
      group.grids.insert(other->grids.begin(), other->grids.end());
      // The files of a forecast's surface fields may repeat it.
      const auto [kept, is_new] =
          added.try_emplace({entry.member, entry.time, entry.level, entry.step}, entry);
      if (is_new) continue;
      if (entry.file == kept->second.file)
        group.entries.push_back(entry);
      else if (entry.file > kept->second.file)
        kept->second.take_as_twin(entry);
      else
        kept->second.take_as_twin(std::exchange(kept->second, entry));
    }
  }
  for (auto& [place, entry] : added) group.entries.push_back(std::move(entry));
}

// ecCodes has other names for a parameter at a few heights, as "100u". They are levels of "u" too. Those
// under its own levels stay apart, since a job's other variables may lack them. But a single level would
// serve every z, so it is joined by all except the surface's own, as "10u" and "2t". Once it has several
// levels, those are joined too.
void add_named_heights(Group& group, const std::vector<const Group*>& named, const Grids& grids) {
  const auto [lowest, highest] = std::ranges::minmax(group.entries, {}, &Entry::level);
  const bool is_single = lowest.level == highest.level;
  const std::size_t own = group.entries.size();
  add_heights_between(is_single ? surface_m : lowest.level, INFINITY, group, named, grids);
  if (!is_single) return;
  if (group.entries.size() > own) return add_heights_between(lowest.level, surface_m, group, named, grids);
  Group all = group;
  add_heights_between(-INFINITY, surface_m, all, named, grids);
  if (all.entries.size() > own && all.entries.back().level != lowest.level)
    group.height_apart = all.entries.back().level;
}

// A file that has a roll belongs to a large archive, and so is likely to have an index.
Result<> label_file(platform::Objects& objects, const platform::Object& file, Likeness* likeness,
                    bool has_roll, const TakeLabelled& take) {
  if (likeness) return likeness->label_all(objects, file, take);
  const Hints hints = [&] { return offsets_in(IndexFinder(objects).index_of(file.path)); };
  return label_all(objects, file, take, has_roll ? hints : Hints());
}

class Messages final : public Container {
 public:
  explicit Messages(std::vector<platform::Object> files) : files_(std::move(files)) {}

  // It adds each field to the roll, if there is one.
  Result<> make_index(platform::Objects& objects, const Purpose& purpose, std::optional<Roll>& roll,
                      Likeness* likeness = nullptr) {
    std::map<std::string, std::map<std::string, Group>> groups;  // by name, then by kind of level
    Grids grids;
    std::mutex mutex;
    std::vector<Result<>> outcomes(files_.size());
    const auto index_file = [&](std::size_t file) {
      outcomes[file] = label_file(
          objects, files_[file], likeness, roll.has_value(),
          [&](Field field, const Label& label) -> Result<> {
            const std::lock_guard lock(mutex);
            if (roll) roll->add(field, label);
            if (!purpose.with_others && !is_of(label, purpose.variables)) return {};
            return sort_in(file, std::move(field), label,
                           groups[label.name].try_emplace(label.level_kind, label).first->second, grids);
          });
    };
    in_parallel(files_.size(), files_at_once, index_file, platform::is_url(files_[0].path) ? 1 : 8);
    for (const Result<>& outcome : outcomes) TW_TRY(outcome);
    const std::string heights = "heightAboveGround";
    std::map<std::string, std::vector<const Group*>> named;
    for (const auto& [name, kinds] : groups)
      if (kinds.contains(heights))
        named[kinds.at(heights).label.name_at_other_heights].push_back(&kinds.at(heights));
    for (auto& [name, kinds] : groups)
      if (kinds.contains(heights) && is_among(purpose.variables, name))
        add_named_heights(kinds.at(heights), named[name], grids);
    for (const auto& [name, kinds] : groups) add_parameter(name, kinds, grids, purpose);
    return {};
  }

  Result<> read(Means means, const Array& array, std::span<const Selection> selections) const override {
    const Data& data = data_[index_of(array)];
    const Shape places = places_of(array);
    const auto locate = [&](const Shape& place) {
      if (data.fields.empty())
        return Piece{.object = files_[0], .decode = [&](std::span<std::byte> to) {
                       return copy_decoded(data.values, to, files_[0].path);
                     }};
      const Entry& field = data.fields[number_of(place, places)];
      return Piece{.object = files_[field.file], .decode = [&](std::span<std::byte> to) -> Result<> {
                     const std::span values(reinterpret_cast<float*>(to.data()), to.size() / sizeof(float));
                     TW_TRY(decode(means.objects, field.file, field.ranges, values));
                     return check_twins(means.objects, array, field, values);
                   }};
    };
    return read_pieces(means, array, std::endian::native, locate, selections,
                       platform::is_url(files_[0].path));
  }

  Result<Bytes> pin(platform::Objects&, const Array&, const Needed&) const override {
    if (has_read_presumed_) return failure(files_[0].path + " has not been scanned");
    return Bytes();
  }

  std::size_t memory_bytes() const override {
    std::size_t bytes = Container::memory_bytes();
    for (const Data& data : data_) bytes += data.values.size() + 96 * data.fields.size();
    for (const platform::Object& file : files_) bytes += sizeof file + file.path.size();
    return bytes;
  }

 private:
  struct Data {
    Bytes values;               // of a coordinate
    std::vector<Entry> fields;  // of a parameter, in the array's order
  };

  Result<> decode(platform::Objects& objects, std::uint32_t file, const std::vector<Range>& ranges,
                  std::span<float> values) const {
    const std::string& path = files_[file].path;
    if (ranges.empty()) {
      has_read_presumed_ = true;
      return failure(path + " has not been scanned");
    }
    const Result<Bytes> message = read_message(objects, files_[file], ranges);
    TW_TRY(message);
    if (unpack_usual(*message, values)) return {};
    return copy_decoded(values_by_eccodes(*message, path), std::as_writable_bytes(values), path);
  }

  Result<> check_twins(platform::Objects& objects, const Array& array, const Entry& field,
                       std::span<const float> values) const {
    for (const auto& [file, ranges] : field.twins) {
      std::vector<float> twin(values.size());
      TW_TRY(decode(objects, file, ranges, twin));
      if (are_alike(values, twin, file != field.file)) continue;
      return failure(fmt::format(
          R"({}: variable "{}": it has {} twice, with different values{}; keep one, as `grib_copy -w` can)",
          files_[field.file].path, array.name,
          to_string(date_at(field.time, field::Calendar::proleptic_gregorian)),
          file == field.file ? "" : ", here and in " + files_[file].path));
    }
    return {};
  }

  Result<> sort_in(std::uint32_t file, Field field, const Label& label, Group& group, Grids& grids) {
    group.entries.push_back({label.member.value_or(0), field.reference_time + label.step, label.level, file,
                             std::move(field.ranges), label.step, nullptr, label.mean_s, label.sum_s});
    if (!label.statistic.key.empty())
      group.entries.back().statistic =
          &statistics_.try_emplace(label.statistic.key, label.statistic).first->second;
    if (std::isnan(label.step)) group.label.dated = label.dated;
    if (label.member) group.label.member = label.member;
    const auto [grid, is_new] = grids.try_emplace({field.grid_hash, label.coefficients_hash});
    group.grids.insert(grid->first);
    if (!is_new) return {};
    Result<Grid> made = grid_of(field, files_[file].path);
    if (!made && made.error().kind == Error::Kind::unavailable) TW_TRY(made);
    // It may be the grid of a parameter that nobody wants.
    grid->second = made ? std::move(*made) : Grid{.refusal = made.error().message};
    return {};
  }

  void add_parameter(const std::string& name, const std::map<std::string, Group>& kinds, const Grids& grids,
                     const Purpose& purpose) {
    std::vector<std::string> full_names, meant;
    for (const auto& [kind, group] : kinds) {
      full_names.push_back(name + "@" + kind);
      if (std::ranges::count(purpose.variables, full_names.back()) > 0)
        add_array(full_names.back(), group, grids);
      if (kinds.size() == 1 || kind == "isobaricInhPa" || (kind == "hybrid" && spans_levels(group)))
        meant.push_back(kind);
    }
    if (meant.size() == 1) {
      add_array(name, kinds.at(meant[0]), grids);
      if (kinds.size() > 1 && kinds.contains("surface"))
        arrays_.back().attributes.merge(texts({{also_on_surface, "yes"}}));
      return;
    }
    std::map<std::string, Attribute> attributes;
    for (const auto& [kind, group] : kinds) attributes.merge(attributes_of(group));
    add({.name = name,
         .attributes = std::move(attributes),
         .refusal =
             fmt::format("it is on several kinds of level; name one of: {}", fmt::join(full_names, ", "))});
  }

  static bool spans_levels(const Group& group) {
    return std::ranges::any_of(group.entries,
                               [&](const Entry& entry) { return entry.level != group.label.level; });
  }

  void add(Array array, Data data = {}) {
    arrays_.push_back(std::move(array));
    data_.push_back(std::move(data));
  }

  // Each array has coordinates of its own, since parameters differ in their levels and times.
  void add_dimension(Array& array, const std::string& what, const std::vector<double>& points,
                     std::map<std::string, Attribute> attributes, bool in_each_field) {
    const Dimension dimension{fmt::format("{} of {}", what, array.name), points.size()};
    array.dimensions.push_back(dimension);
    array.piece.push_back(in_each_field ? points.size() : 1);
    const ByteView values = std::as_bytes(std::span(points));
    add({dimension.name, Type::f64, {dimension}, std::move(attributes), {points.size()}, Access::whole},
        {Bytes(values.begin(), values.end())});
  }

  void add_axes(Array& array, const Grid& grid) {
    for (const bool is_x : {grid.by_columns, !grid.by_columns}) {
      std::string what = is_x ? "longitude" : "latitude", units = is_x ? "degrees_east" : "degrees_north";
      if (!grid.projection.empty()) what = is_x ? 'x' : 'y', units = 'm';
      if (!grid.pole.empty()) what = is_x ? "rlon" : "rlat", units = "degrees";
      add_dimension(array, what, is_x ? grid.longitudes : grid.latitudes,
                    texts({{"axis", is_x ? "X" : "Y"}, {"units", units}}), true);
    }
    if (grid.projection.empty() && grid.pole.empty()) return;
    Array mapping{.name = "mapping of " + array.name};
    mapping.attributes =
        texts({{"grid_mapping_name", grid.pole.empty() ? "conformal" : "rotated_latitude_longitude"},
               {"proj4", grid.projection}});
    if (!grid.pole.empty()) {
      mapping.attributes["grid_north_pole_longitude"] = {{}, {grid.pole[0]}, Type::f64};
      mapping.attributes["grid_north_pole_latitude"] = {{}, {grid.pole[1]}, Type::f64};
    }
    array.attributes.merge(texts(
        {{"grid_mapping", mapping.name}, {"GRIB_uvRelativeToGrid", grid.has_winds_along_it ? "1" : "0"}}));
    add(std::move(mapping));
  }

  void add_array(const std::string& name, Group group, const Grids& grids) {
    const Label& label = group.label;
    const Grid& grid = grids.at(*group.grids.begin());
    const auto refuse = [&](std::string why) {
      add({.name = name, .attributes = attributes_of(group), .refusal = std::move(why)});
    };
    if (!grid.refusal.empty()) return refuse(grid.refusal);
    const auto differs = [&](const auto& key) {
      Grid other = grids.at(key);
      if (label.level_kind != "hybrid") other.coefficients = grid.coefficients;
      return other != grid;
    };
    if (std::ranges::any_of(group.grids, differs))
      return refuse("its messages are on different grids or levels; keep one, as `grib_copy -w` can");
    if (std::ranges::any_of(group.entries,
                            [](auto& e) { return !std::isfinite(e.member + e.time + e.level); }))
      return refuse(
          label.dated == Label::Dated::by_start
              ? "its forecast steps are in months or years, or of an unusual kind; give them in hours"
              : "its significanceOfReferenceTime does not say when it is valid in UTC; set that to 1 "
                "for a forecast's start, or 2 for its valid time, as `grib_set` can");
    drop_statistics_beside_values(group.entries);
    keep_shortest_sums(group.entries, group.label.centre == "kwbc");
    const Statistic* statistic = nullptr;
    for (const Entry& entry : group.entries)
      if (entry.statistic && (!statistic || statistic->is_over_time)) statistic = entry.statistic;
    if (statistic && !statistic->is_over_time &&
        std::ranges::count(group.entries, statistic, &Entry::statistic) < std::ssize(group.entries))
      return refuse(fmt::format(
          "only some of its messages hold a statistic of it ({}); keep one kind, as `grib_copy -w` can",
          statistic->key));

    // Pressures descend, as in other tools.
    const double sense = label.level_kind == "isobaricInhPa" ? -1 : 1;
    std::ranges::sort(group.entries, {},
                      [&](auto& e) { return std::tuple(e.member, e.time, sense * e.level, e.file); });
    // Each file of a set may repeat what has no levels, such as the surface pressure.
    if (!spans_levels(group)) {
      for (Entry& entry : std::exchange(group.entries, {})) {
        Entry* const kept = group.entries.empty() ? nullptr : &group.entries.back();
        if (kept && kept->member == entry.member && kept->time == entry.time && kept->file != entry.file)
          kept->take_as_twin(entry);
        else
          group.entries.push_back(std::move(entry));
      }
    }
    const auto distinct = [&](double Entry::*part, double sign) {
      std::set<double> all;
      for (const Entry& entry : group.entries) all.insert(entry.*part);
      return sign > 0 ? std::vector(all.begin(), all.end()) : std::vector(all.rbegin(), all.rend());
    };
    const std::vector<double> members = distinct(&Entry::member, 1), times = distinct(&Entry::time, 1),
                              levels = distinct(&Entry::level, sense);
    if (std::string why = find_flaw(group.entries, members, times, levels); !why.empty()) return refuse(why);

    Array array{.name = name, .type = Type::f32, .access = Access::whole};
    array.attributes = attributes_of(group);
    if (statistic) array.attributes[statistic_key] = Attribute::of(statistic->key);
    if (std::ranges::any_of(group.entries, [](const Entry& entry) { return entry.mean_s != 0; }))
      array.attributes["GRIB_mean_lengths"] = {{}, lengths_of(&Entry::mean_s, group.entries), Type::f64};
    if (std::ranges::any_of(group.entries, [](const Entry& entry) { return entry.sum_s != 0; }))
      array.attributes["GRIB_sum_lengths"] = {{}, lengths_of(&Entry::sum_s, group.entries), Type::f64};
    if (label.member || members.size() > 1)
      add_dimension(array, "number", members, texts({{"standard_name", "realization"}}), false);
    add_dimension(array, "time", times, time_attributes(group.entries, times), false);
    if (auto attributes = level_attributes(label.level_kind, levels.size() > 1)) {
      if (label.level_kind == "hybrid") (*attributes)["GRIB_pv"] = {{}, grid.coefficients, Type::f64};
      add_dimension(array, label.level_kind, levels, std::move(*attributes), false);
    }
    if (grid.nside > 0 || !grid.ring_points.empty()) {
      add_cells(array, grid);
      return add(std::move(array), {.fields = std::move(group.entries)});
    }
    add_axes(array, grid);
    add(std::move(array), {.fields = std::move(group.entries)});
  }

  // The sorted entries must be each member at each time and level, once.
  std::string find_flaw(const std::vector<Entry>& entries, const std::vector<double>& members,
                        const std::vector<double>& times, const std::vector<double>& levels) const {
    const auto key = [](const Entry& entry) { return std::tuple(entry.member, entry.time, entry.level); };
    const auto describe = [](const Entry& entry) {
      return fmt::format("level {} of member {} at {}", entry.level, entry.member,
                         to_string(date_at(entry.time, field::Calendar::proleptic_gregorian)));
    };
    if (const auto twin = std::ranges::adjacent_find(entries, {}, key); twin != entries.end())
      return fmt::format("it has {} twice{}; keep one forecast, as `grib_copy -w` can", describe(*twin),
                         files_.size() == 1 ? ""
                                            : fmt::format(", in {} and {}", files_[twin->file].path,
                                                          files_[twin[1].file].path));
    const Shape places{members.size(), times.size(), levels.size()};
    for (std::uint64_t number = 0; number < values_in(places); ++number) {
      const Shape at = place_of(number, places);
      const Entry wanted{members[at[0]], times[at[1]], levels[at[2]]};
      if (number == entries.size() || key(entries[number]) != key(wanted))
        return fmt::format("it lacks {}{}", describe(wanted),
                           files_.size() == 1
                               ? "; if the file is truncated, fetch it again"
                               : ", and so do the files with its other levels; add the missing file");
    }
    return {};
  }

  const std::vector<platform::Object> files_;
  std::vector<Data> data_;
  std::map<std::string, Statistic> statistics_;  // by key
  mutable std::atomic<bool> has_read_presumed_ = false;
};

}  // namespace

OpenContainer open(platform::Objects& objects, const field::File& file, const Purpose& purpose) {
  const auto messages =
      std::make_shared<Messages>(file.joined.empty() ? std::vector{file.object} : file.joined);
  std::optional<Roll> roll = Roll::like_that_of(file);
  TW_TRY(messages->make_index(objects, purpose, roll));
  if (roll) TW_TRY(roll->check_against(file));
  return messages;
}

OpenContainer open_by_likeness(platform::Objects& objects, field::File& file, const Purpose& purpose,
                               Likeness& likeness) {
  TW_CHECK(file.joined.empty() && purpose.with_others);
  const auto messages = std::make_shared<Messages>(std::vector{file.object});
  std::optional roll = Roll(purpose.variables);
  TW_TRY(messages->make_index(objects, purpose, roll, &likeness));
  roll->keep_in(file);
  return messages;
}

Result<std::vector<Place>> places_in(platform::Objects& objects, const platform::Object& file,
                                     const std::vector<std::string>& variables, Likeness* likeness) {
  std::vector<Place> places;
  TW_TRY(label_file(objects, file, likeness, false, [&](const Field& field, const Label& label) {
    for (const std::string& name : {label.name, label.name_at_other_heights}) {
      const Place place{name + "@" + label.level_kind, label.member.value_or(0),
                        field.reference_time + label.step, label.level};
      if (is_among(variables, name) && std::isfinite(place.member + place.time + place.level))
        places.push_back(place);
    }
    return Result<>();
  }));
  return places;
}

}  // namespace tidewright::dataset::grib
