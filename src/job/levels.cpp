#include "job/levels.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <charconv>
#include <cmath>
#include <fstream>

#include "dataset/cf/variable.hpp"

namespace tidewright::job {
namespace {

constexpr std::size_t half_levels_max = 10'000;

std::vector<std::string> cells_of(const std::string& line) {
  std::vector<std::string> cells;
  boost::split(cells, line, boost::is_any_of(",;\t"));
  for (std::string& cell : cells) boost::trim_if(cell, boost::is_any_of(" \r\"\xef\xbb\xbf"));
  return cells;
}

// A heading is a name, and perhaps its units: "a", "a_Pa" or "a [Pa]".
std::size_t column_named(const std::vector<std::string>& headings, dataset::cf::Words names) {
  const auto is_named = [&](const std::string& text) {
    return dataset::cf::is_any_of(text.substr(0, text.find_first_of(" _[(")), names);
  };
  return std::ranges::find_if(headings, is_named) - headings.begin();
}

dataset::HalfLevels read_half_levels(const Section& field, const std::string& path) {
  const auto refuse = [&](const std::string& why) {
    field.refuse("half_levels",
                 fmt::format("{}: {}; it must be CSV with the columns a (in Pa) and b, and a row for each "
                             "of the model's half levels, from the top",
                             path, why));
  };
  std::ifstream file(path);
  std::vector<std::string> headings;
  std::array<std::size_t, 2> columns{};
  dataset::HalfLevels table;
  int number = 0;
  for (std::string line; std::getline(file, line) && table.b.size() < half_levels_max;) {
    ++number;
    const std::vector<std::string> cells = cells_of(line);
    if (line.starts_with('#') || (cells.size() == 1 && cells[0].empty())) continue;
    if (headings.empty()) {
      headings = cells;
      columns = {column_named(cells, {"a", "ap", "ak", "pk", "hyai"}),
                 column_named(cells, {"b", "bk", "hybi"})};
      if (std::ranges::max(columns) == cells.size()) refuse("its first line does not name both");
      continue;
    }
    const std::size_t count = column_named(headings, {"n", "half"});
    if (table.b.empty() && count < cells.size() && cells[count] == "1" && columns[0] < cells.size() &&
        std::strtod(cells[columns[0]].c_str(), nullptr) != 0)
      refuse("it begins at half level 1, and lacks half level 0");
    for (const std::size_t column : columns) {
      const std::string text = column < cells.size() ? cells[column] : "";
      double value = NAN;
      if (std::from_chars(text.data(), text.data() + text.size(), value).ptr != text.data() + text.size() ||
          !std::isfinite(value))
        refuse(fmt::format("line {} has '{}' for {}", number, text, headings[column]));
      (column == columns[0] ? table.ap : table.b).push_back(value);
    }
    if (boost::icontains(headings[columns[0]], "hpa")) table.ap.back() *= 100;
  }
  if (file.bad() || table.b.size() < 2) refuse("it cannot be read, or has too few rows");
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
  request.shared_levels = field.flag("shared_levels");
  if (field.has("surface_pressure")) request.surface_pressure = field.text("surface_pressure", "\"sp\"");
  if (field.has("temperature")) request.temperature = field.text("temperature", "\"t\"");
}

}  // namespace tidewright::job
