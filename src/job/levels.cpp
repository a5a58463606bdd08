#include "job/levels.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <cmath>

#include "dataset/cf/variable.hpp"
#include "field/description.hpp"
#include "job/table.hpp"

namespace tidewright::job {
namespace {

constexpr std::size_t half_levels_max = 10'000;

// A heading is a name, and perhaps its units: "a", "a_Pa" or "a [Pa]".
std::size_t column_named(const std::vector<std::string>& headings, dataset::cf::Words names) {
  const auto is_named = [&](const std::string& text) {
    return dataset::cf::is_any_of(text.substr(0, text.find_first_of(" _[(")), names);
  };
  return std::ranges::find_if(headings, is_named) - headings.begin();
}

dataset::HalfLevels read_half_levels(const Section& field, const std::string& path) {
  constexpr std::string_view form =
      "it must be CSV with the columns a (in Pa) and b, and a row for each of the model's half levels, from "
      "the top";
  const auto refuse = [&](const std::string& why) {
    field.refuse("half_levels", fmt::format("{}: {}; {}", path, why, form));
  };
  const auto columns_in = [](const Table::Names& headings) {
    return std::array{column_named(headings, {"a", "ap", "ak", "pk", "hyai"}),
                      column_named(headings, {"b", "bk", "hybi"})};
  };
  const auto is_header = [&](const Table::Names& names) {
    return std::ranges::max(columns_in(names)) < names.size();
  };
  dataset::HalfLevels table;
  try {
    Table rows(path, is_header, "has no line that names both a and b");
    const Table::Names& headings = rows.names();
    const auto [a, b] = columns_in(headings);
    rows.use(headings[a]);
    rows.use(headings[b]);
    const auto number = [&](std::size_t column) {
      const double value = number_in(rows.cell(column)).value_or(NAN);
      if (!std::isfinite(value))
        rows.refuse(fmt::format("{} is '{}', and not a plain number", headings[column], rows.cell(column)));
      return value;
    };
    const std::size_t count = column_named(headings, {"n", "half"});
    while (rows.next_row()) {
      if (table.b.size() == half_levels_max) rows.refuse("there are too many rows");
      if (table.b.empty() && count < headings.size() && rows.cell(count) == "1" && number(a) != 0)
        rows.refuse("it begins at half level 1, and lacks half level 0");
      table.ap.push_back(number(a) * (boost::icontains(headings[a], "hpa") ? 100 : 1));
      table.b.push_back(number(b));
    }
  } catch (const Table::Malformed& malformed) {
    field.refuse("half_levels", fmt::format("{}; {}", malformed.message, form));
  }
  if (table.b.size() < 2) refuse("it has too few rows");
  // A table of full levels would put every level in the wrong place.
  if (std::abs(table.b.back() - 1) > 1e-6 || std::abs(table.ap.back()) > 1)
    refuse("its last row is not the ground, where a is 0 and b is 1");
  if (const double largest = std::ranges::max(table.ap); largest > 0 && largest < 1000)
    refuse("its a is too small to be in Pa");
  return table;
}

// Empty if the key is not there.
std::string one_of(const Section& field, std::string_view key, std::string_view a, std::string_view b) {
  if (!field.has(key)) return {};
  std::string value = field.text(key, fmt::format("\"{}\"", a));
  if (value != a && value != b) field.refuse(key, fmt::format(R"(must be "{}" or "{}")", a, b));
  return value;
}

// One variable, or two that are added.
std::vector<std::string> terms_in(const Section& field, std::string_view key, std::string_view one,
                                  std::string_view two) {
  const std::vector<std::string> names =
      field.value(key, "").is_array() ? field.texts(key, two) : std::vector{field.text(key, one)};
  if (names.empty() || names.size() > field::Heights::terms_max || std::ranges::count(names, "") > 0 ||
      std::ranges::adjacent_find(names) != names.end())
    field.refuse(key, fmt::format("must name a variable, or two that are added, such as {} or {}", one, two));
  return names;
}

void read_level_pressures(const Section& field, dataset::Request& request) {
  std::vector<std::string> names = request.level_pressures =
      terms_in(field, "level_pressures", R"("pres")", R"(["P", "PB"])");
  if (request.temperature.empty())
    field.refuse("level_pressures", R"(the air is weighed by its temperature too; add temperature = "T")");
  request.ground_pressure = std::exchange(request.surface_pressure, {});
  if (!request.ground_pressure.empty()) names.push_back(request.ground_pressure);
  for (const std::string& name : names)
    if (std::ranges::count(request.scalars, name) == 0) request.scalars.push_back(name);
}

void read_level_heights(const Section& field, dataset::Request& request) {
  request.level_heights = terms_in(field, "level_heights", R"("zg")", R"(["PH", "PHB"])");
  if (field.has("levels"))
    field.refuse("level_heights", "says what the levels are; remove it, or field.levels");
}

}  // namespace

void read_levels(const Section& field, dataset::Request& request) {
  const std::string kind = one_of(field, "levels", "hybrid", "as labelled");
  request.levels_as_labelled = kind == "as labelled";
  request.levels_are_hybrid = kind == "hybrid" || field.has("half_levels");
  if (request.levels_as_labelled && request.levels_are_hybrid)
    field.refuse("half_levels", "is for hybrid levels; remove it, or field.levels");
  if (field.has("half_levels"))
    request.half_levels = read_half_levels(field, request.folder / field.text("half_levels", "\"l137.csv\""));
  request.level_one = one_of(field, "level_one", "top", "ground");
  if (request.levels_as_labelled && !request.level_one.empty())
    field.refuse("level_one", "is for hybrid levels; remove it, or field.levels");
  request.z_positive = one_of(field, "z_positive", "up", "down");
  request.z_above = one_of(field, "z_above", "sea", "ground");
  request.shared_levels = field.flag("shared_levels");
  if (field.has("surface_pressure")) request.surface_pressure = field.text("surface_pressure", "\"sp\"");
  if (field.has("ground_height")) request.ground_height = field.text("ground_height", "\"orog\"");
  if (field.has("level_heights")) read_level_heights(field, request);
  if (field.has("temperature")) request.temperature = field.text("temperature", "\"t\"");
  if (field.has("level_pressures")) read_level_pressures(field, request);
}

}  // namespace tidewright::job
