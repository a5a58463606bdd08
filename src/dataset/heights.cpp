#include "dataset/heights.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cmath>
#include <numeric>

#include "dataset/cf/producers.hpp"
#include "dataset/cf/units.hpp"
#include "dataset/dataset.hpp"

namespace tidewright::dataset {
namespace {

using cf::Survey;

bool contains(const auto& all, const auto& one) { return std::ranges::find(all, one) != all.end(); }

// A face has the number of the layer that it begins, or else the middles lie between the faces.
bool are_faces_of(const std::vector<double>& faces, const std::vector<double>& middles, bool are_numbered) {
  if (faces.size() != middles.size() + 1) return false;
  for (std::size_t k = 0; k < middles.size(); ++k) {
    const auto [low, high] = std::minmax(faces[k], faces[k + 1]);
    if (are_numbered && high != low + 1) return false;  // some were left out
    if (middles[k] == low ? high != low + 1 : !(middles[k] > low && middles[k] < high)) return false;
  }
  return true;
}

// In GRIB, each variable has a dimension of its own, as in "hybrid of u".
std::string kind_of_levels(const Survey& survey) {
  const std::string& dimension = survey.axes[2].name;
  return dimension.substr(0, dimension.rfind(" of " + survey.name));
}

// A cut can leave as many faces as layers, and under the same numbers. Only a shared dimension then shows
// that what a producer writes on faces has been moved to the middles.
Result<bool> is_on_faces(const Survey& other, const Survey& wind, bool is_upward) {
  const cf::Coordinate &ours = wind.axes[2], &theirs = other.axes[2];
  if (other.needs_heights && are_faces_of(theirs.points, ours.points, wind.levels_producer != nullptr))
    return true;
  const bool is_of_faces = std::ranges::any_of(cf::known_producers(), [&](const cf::Producer& producer) {
    return contains(producer.heights.of_faces, other.name);
  });
  if (is_upward && wind.levels_producer && other.may_have_merged_levels && theirs.points == ours.points)
    return other.refuse(fmt::format(
        R"(CDO has cut it to the same level numbers as "{}", so it may be on half levels; select one level more of it, )"
        "or if it was moved to the full levels, remove the file's history",
        wind.name));
  // ICON's names for its dimensions differ from file to file.
  const bool is_beside = other.path == wind.path || !wind.levels_producer
                             ? kind_of_levels(other) == kind_of_levels(wind) ||
                                   (wind.levels_cross_the_ground && other.levels_cross_the_ground)
                             : !is_upward && !cf::is_any_of(other.name, {"w", "wz", "tke"});
  if (other.needs_heights && theirs.points == ours.points && is_beside && !is_of_faces &&
      !theirs.name.ends_with("_stag"))
    return false;
  return other.refuse(fmt::format(
      R"(its {} levels along "{}" are neither the {} of "{}" along "{}", nor the {} half levels around those; )"
      "supply it on either, in the same order",
      theirs.points.size(), theirs.name, ours.points.size(), wind.name, ours.name, ours.points.size() + 1));
}

Result<double> metres_per_unit(const Survey& heights) {
  if (const auto factor = cf::conversion(heights.units == "gpm" ? "m" : heights.units, "m")) return *factor;
  if (const auto factor = cf::conversion(heights.units, "m2 s-2"))
    return *factor /
           (heights.levels_producer ? heights.levels_producer->heights : cf::Producer::Heights()).gravity;
  return heights.refuse(fmt::format(
      R"(its units "{}" are neither a height's nor a geopotential's{}; name another variable, or give them under [field.units])",
      heights.units,
      cf::conversion(heights.units, "Pa") ? ", and levels that only a 3-D pressure gives are not supported"
                                          : ""));
}

// Heights above the ground need not say so, but where levels follow the ground, they then lie under it.
Result<> check_lowest_level(platform::Objects& objects, const field::Description& field,
                            std::uint32_t snapshot, std::int32_t lowest) {
  constexpr double slack_metres = 30;
  const field::Heights& heights = *field.vertical.heights;
  // On rings, the order of a slab's cells depends on how the variable is cut.
  if (!heights.terrain || heights.cross_the_ground || field.rings) return {};
  for (const field::Index& point : sample_points(field, snapshot)) {
    const auto level = read_line(objects, field, snapshot, heights.terms, {0, point[1], lowest}, 0),
               ground = read_line(objects, field, snapshot, {*heights.terrain}, point, 0);
    TW_TRY(level);
    TW_TRY(ground);
    for (std::size_t n = 0; n < std::min(level->size(), ground->size()); ++n)
      if ((*level)[n] < (*ground)[n] - slack_metres)
        return cf::refusal(
            field::Slabs(field, {0, snapshot, heights.terms[0]}).file().path,
            field.variables[heights.terms[0]].name,
            fmt::format(
                R"(its lowest level is at {:.0f} m where "{}" is at {:.0f} m; if it is a height above )"
                "the ground, add the ground's to it, and if the levels are pressures, give them their units",
                (*level)[n], field.variables[*heights.terrain].name, (*ground)[n]));
  }
  return {};
}

// xarray joins full and half levels of one name into one axis, and pads what lay on the full ones. What has
// values on the added level is then half a level off.
Result<> check_for_padding(platform::Objects& objects, const field::Description& field,
                           std::uint32_t snapshot) {
  const field::Heights& heights = *field.vertical.heights;
  if (heights.cross_the_ground || heights.are_of_faces) return {};
  std::optional<field::Index> padded;
  for (field::Index point : sample_points(field, snapshot)) {
    const auto column = read_line(objects, field, snapshot, heights.terms, point, 2);
    TW_TRY(column);
    const auto is_missing = [](double height) { return std::isnan(height); };
    if (std::ranges::all_of(*column, is_missing)) continue;  // it is masked
    if (std::ranges::count_if(*column, is_missing) != 1) return {};
    point[2] = static_cast<std::int32_t>(std::ranges::find_if(*column, is_missing) - column->begin());
    if (padded && (*padded)[2] != point[2]) return {};
    padded = point;
  }
  for (std::uint32_t v = 0; padded && v < field.variables.size(); ++v) {
    if (field.variables[v].on_surface || field.variables[v].on_faces_across == 2 ||
        contains(heights.terms, v))
      continue;
    const auto column = read_line(objects, field, snapshot, {v}, {(*padded)[0], (*padded)[1], 0}, 2);
    TW_TRY(column);
    if (std::cmp_greater_equal((*padded)[2], column->size()) || std::isnan((*column)[(*padded)[2]])) continue;
    if (v < 2) return {};
    return cf::refusal(
        field::Slabs(field, {0, snapshot, v}).file().path, field.variables[v].name,
        fmt::format(
            R"(it has a level that "{}" and "{}" lack, as when half levels are joined with full ones of the )"
            "same name; give the files' own paths, or rename its dimension of levels before joining them",
            field.variables[0].name, field.variables[heights.terms[0]].name));
  }
  return {};
}

// It is turned to ascend, and levels under the ground are put just below the others. Says whether it was
// turned; nothing if it is no sound column.
std::optional<bool> put_upright(std::vector<double>& column) {
  std::vector<double> known = column;
  std::erase_if(known, [](double height) { return !std::isfinite(height); });
  if (known.size() < 2) return std::nullopt;
  const bool descends = known.front() > known.back();
  if (descends) std::ranges::reverse(column);
  for (std::size_t k = column.size() - known.size(); k-- > 0;) column[k] = 2 * column[k + 1] - column[k + 2];
  const auto fails_to_rise = [](double a, double b) { return !(a < b) || std::isinf(b - a); };
  return std::ranges::adjacent_find(column, fails_to_rise) == column.end() ? std::optional(descends)
                                                                           : std::nullopt;
}

}  // namespace

Result<std::vector<double>> read_line(platform::Objects& objects, const field::Description& field,
                                      std::uint32_t snapshot, const std::vector<std::uint32_t>& variables,
                                      field::Index point, int axis) {
  const Dataset dataset({std::shared_ptr<void>(), &field});
  std::vector<double> sums;
  for (const std::uint32_t variable : variables) {
    const field::Slabs slabs(field, {0, snapshot, variable});
    std::vector<field::SlabKey> keys;
    for (std::uint32_t slab = 0; slab < slabs.count(); ++slab) {
      const field::Box box = slabs.box(slab);
      const auto holds = [&](int a) {
        return a == axis || (point[a] >= box.first[a] && point[a] < box.first[a] + box.size[a]);
      };
      if (holds(0) && holds(1) && holds(2)) keys.push_back({0, snapshot, variable, slab});
    }
    Pages pages;
    const auto read = dataset.read(objects, keys, pages);
    TW_TRY(read);
    for (const field::SharedSlab& slab : *read) {
      field::Box part{point, {1, 1, 1}};
      const std::size_t first = part.first[axis] = slab->box.first[axis];
      std::vector<float> values(part.size[axis] = slab->box.size[axis]);
      slab->cut(part, reinterpret_cast<std::byte*>(values.data()));
      sums.resize(std::max(sums.size(), first + values.size()));
      for (std::size_t n = 0; n < values.size(); ++n)
        sums[first + n] += values[n] * field.variables[variable].to_grid_units;
    }
  }
  return sums;
}

std::vector<field::Index> sample_points(const field::Description& field, std::uint32_t snapshot) {
  const field::Slabs slabs(field, {0, snapshot, field.vertical.heights->terms[0]});
  const field::Box last = slabs.box_in_file(slabs.count() - 1);
  std::vector<field::Index> points;
  for (const double share : {0.5, 0.25, 0.75, 0.125, 0.875}) {
    const auto along = [&](int a) {
      return static_cast<std::int32_t>(share * (last.first[a] + last.size[a]));
    };
    points.push_back({along(0), along(1), 0});
  }
  return points;
}

HeightNames name_heights(const Survey& wind, const Request& request, const std::vector<std::string>& seen) {
  HeightNames names{request.level_heights, request.ground_height};
  if (wind.levels_producer == nullptr) return names;
  const cf::Producer::Heights& usual = wind.levels_producer->heights;
  const auto is_seen = [&](std::string_view name) { return contains(seen, name); };
  if (names.terms.empty() && usual.are_added && std::ranges::all_of(usual.of_faces, is_seen))
    names.terms.assign(usual.of_faces.begin(), usual.of_faces.end());
  for (const cf::Producer::Names* some : {&usual.of_faces, &usual.of_middles})
    for (const std::string_view name : *some)
      if (names.terms.empty() && !usual.are_added && is_seen(name)) names.terms.emplace_back(name);
  for (const std::string_view name : usual.of_terrain)
    if (names.terrain.empty() && is_seen(name)) names.terrain = name;
  return names;
}

tl::unexpected<Error> refusal_without_heights(const Survey& wind) {
  const cf::Producer& producer = *wind.levels_producer;
  return wind.refuse(fmt::format(
      R"("{}" only numbers {}'s model levels, which follow the ground, and no file has their heights; add the file )"
      R"(that has {} to [field] files, or name them in [field] level_heights{})",
      wind.axes[2].name, producer.name,
      fmt::join(producer.heights.of_faces, producer.heights.are_added ? " and " : " or "),
      wind.on_faces_across
          ? ""
          : R"(. To keep each particle on its level, with that number for z, name two winds and set )"
            R"([field] levels = "as labelled")"));
}

Result<> check_above_the_sea(const Survey& heights) {
  if (heights.is_above_the_ground)
    return heights.refuse(
        "it is said to be a height above the ground, which is not supported; add the ground's to it, and "
        "describe it as an altitude");
  if (heights.is_depth)
    return heights.refuse(
        "it is said to be a depth, which is not supported; negate it, and describe it as an altitude");
  return {};
}

Result<> stack_levels(const Request& request, std::span<std::optional<Survey>> surveys,
                      field::Description& field) {
  const Survey wind = *surveys[0];
  if (wind.needs_heights &&
      (field.vertical.surface_pressure || request.levels_are_hybrid || request.land_is_still == true ||
       !request.level_one.empty() || request.z_positive == "down"))
    return wind.refuse(
        "its levels are given by their heights; leave out [field] surface_pressure, levels, half_levels, "
        "level_one, z_positive and land. Only with level_pressures is surface_pressure of use");
  if (!field.vertical.heights) {
    for (const std::optional<Survey>& other : surveys)
      if (other->needs_heights)
        return other->refuse(fmt::format(
            R"(it is on model levels, and "{}" is not; supply both on the same levels)", wind.name));
    if (request.level_heights.empty() && request.ground_height.empty()) return {};
    return wind.refuse(
        "it is not on several levels whose heights are given for each point; leave out [field] level_heights "
        "and ground_height");
  }
  field::Heights& heights = *field.vertical.heights;
  heights.cross_the_ground = wind.levels_cross_the_ground;
  std::size_t count = wind.axes[2].points.size();
  for (std::size_t v = 0; v < surveys.size(); ++v) {
    field.variables[v].on_faces_across = surveys[v]->on_faces_across;
    if (v >= field.wind_components && surveys[v]->axes[2].points.size() == 1 && !contains(heights.terms, v))
      continue;
    const Result<bool> on_faces = is_on_faces(*surveys[v], wind, v == 2 && field.wind_components == 3);
    TW_TRY(on_faces);
    if (!*on_faces) continue;
    if (v == 1 || surveys[v]->on_faces_across)
      return surveys[v]->refuse(
          fmt::format(R"(it has a level more than "{}"; supply both on the same levels)", wind.name));
    field.variables[v].on_faces_across = 2;
    count = wind.axes[2].points.size() + 1;
  }
  if (std::array{wind.on_faces_across, surveys[1]->on_faces_across} !=
          std::array<std::optional<std::uint8_t>, 2>{0, 1} &&
      (field.has_faces_across(0) || field.has_faces_across(1)))
    return wind.refuse(
        "only some of the variables are staggered as WRF's U and V are; name those two in [field] wind, in "
        "that order");
  heights.are_of_faces = field.variables[heights.terms[0]].on_faces_across == 2;
  std::vector<std::string> names;
  for (const std::uint32_t v : heights.variables()) {
    field::Variable& variable = field.variables[v];
    const Result<double> factor = metres_per_unit(*surveys[v]);
    TW_TRY(factor);
    variable.to_grid_units = *factor;
    if (v == heights.terrain && !variable.on_surface)
      return surveys[v]->refuse("it has levels; name another variable in [field] ground_height");
    if (v == heights.terrain) continue;
    if (surveys[v]->on_faces_across || (variable.on_faces_across == 2) != heights.are_of_faces)
      return surveys[v]->refuse(
          "it is not at the points of the other heights, over the cells' centres; correct [field] "
          "level_heights");
    names.push_back(variable.name);
  }
  if (const cf::Producer* producer = wind.levels_producer; producer && producer->heights.are_added) {
    const cf::Producer::Names& terms = producer->heights.of_faces;
    if (contains(terms, names[0]) && !std::ranges::is_permutation(terms, names))
      return wind.refuse(fmt::format("its heights are the sum of {}; leave out [field] level_heights",
                                     fmt::join(terms, " and ")));
  }
  for (std::optional<Survey>& survey : surveys) {
    std::vector<double>& points = survey->axes[2].points;
    if (points.size() == 1) continue;
    points.resize(count);
    std::iota(points.begin(), points.end(), 0);
  }
  const auto evidence = [&](bool is_usual, const std::string& key) {
    return is_usual ? fmt::format("the names of {}", wind.levels_producer->name) : "[field] " + key;
  };
  field::add(field.decisions, {"heights of the levels",
                               fmt::format("{}, at the {}", fmt::join(names, " + "),
                                           heights.are_of_faces ? "half levels" : "full levels"),
                               evidence(request.level_heights.empty(), "level_heights")});
  if (heights.terrain)
    field::add(field.decisions, {"ground", surveys[*heights.terrain]->name,
                                 evidence(request.ground_height.empty(), "ground_height")});
  else if (heights.are_of_faces)
    field::add(field.decisions, {"ground", "the lowest half level", "the job, which names no ground_height"});
  return {};
}

void fit_to_axes(field::Description& field) {
  const bool has_faces = field.has_faces_across(2);
  if (!has_faces && !field.has_faces_across(0)) return;
  for (field::Variable& variable : field.variables) {
    if (!variable.offsets) {
      variable.offsets.emplace();
      for (int a = 0; a < 3; ++a)
        variable.offsets->lengths[a] = static_cast<std::int32_t>(field.axes[a].points.size());
    }
    if (has_faces) --variable.offsets->lengths[2];
    if (variable.on_faces_across) ++variable.offsets->lengths[*variable.on_faces_across];
  }
}

Result<> measure_levels(platform::Objects& objects, field::Description& field, std::uint32_t snapshot) {
  if (!field.vertical.heights) return {};
  TW_TRY(check_for_padding(objects, field, snapshot));
  const std::vector<std::uint32_t>& terms = field.vertical.heights->terms;
  for (const field::Index& point : sample_points(field, snapshot)) {
    Result<std::vector<double>> read = read_line(objects, field, snapshot, terms, point, 2);
    TW_TRY(read);
    std::vector<double>& column = *read;
    const std::optional<bool> descends = put_upright(column);
    if (!descends) continue;
    TW_TRY(check_lowest_level(objects, field, snapshot,
                              *descends ? static_cast<std::int32_t>(column.size()) - 1 : 0));
    field::Axis& axis = field.axes[2];
    if (column.size() < axis.points.size()) column.push_back(2 * column.back() - column.end()[-2]);
    axis.points = std::move(column);
    axis.reversed = *descends;
    field::add(field.decisions,
               {"level 1", *descends ? "at the top" : "at the ground", "the heights of a column"});
    return {};
  }
  return cf::refusal(
      field::Slabs(field, {0, snapshot, terms[0]}).file().path, field.variables[terms[0]].name,
      "it neither rises nor falls throughout its levels; name their heights in [field] level_heights");
}

}  // namespace tidewright::dataset
