#include "dataset/cf/stagger.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>
#include <cmath>

#include "field/maths.hpp"

namespace tidewright::dataset::cf {
namespace {

using Point = std::array<double, 3>;

double apart(const Point& a, const Point& b) { return std::hypot(a[0] - b[0], a[1] - b[1], a[2] - b[2]); }

// A few points of one column or row, on the unit sphere. None if the file does not have them.
Result<std::vector<Point>> points_at(const Variable& variable, const std::string& ending,
                                     const std::string& dimension, std::uint64_t place) {
  std::array<std::vector<double>, 2> degrees;
  for (int a = 0; a < 2; ++a) {
    const Array* array = variable.container().find((a == 0 ? "XLONG" : "XLAT") + ending);
    if (array == nullptr || array->type == Type::other || !array->refusal.empty()) return {};
    const auto along = std::ranges::find(array->dimensions, dimension, &Dimension::name);
    if (along == array->dimensions.end() || place >= along->length) return {};
    TW_TRY(
        variable.add_samples(*array, degrees[a], static_cast<int>(along - array->dimensions.begin()), place));
  }
  std::vector<Point> points;
  for (std::size_t n = 0; n < std::min(degrees[0].size(), degrees[1].size()); ++n) {
    const double east = degrees[0][n] * field::maths::degree, north = degrees[1][n] * field::maths::degree;
    points.push_back({std::cos(north) * std::cos(east), std::cos(north) * std::sin(east), std::sin(north)});
  }
  return points;
}

// A tool that cuts a file is told each dimension by itself.
Result<bool> begin_together(const Variable& variable, const std::string& ending, const std::string& centres) {
  const auto first = points_at(variable, ending, centres + "_stag", 0),
             second = points_at(variable, ending, centres + "_stag", 1),
             middle = points_at(variable, "", centres, 0);
  for (const auto* points : {&first, &second, &middle}) TW_TRY(*points);
  constexpr double rounding = 2e-6;  // WRF computes them in floats
  for (std::size_t n = 0; n < std::min({first->size(), second->size(), middle->size()}); ++n)
    if (std::max(apart((*middle)[n], (*first)[n]), apart((*middle)[n], (*second)[n])) >
        0.65 * apart((*first)[n], (*second)[n]) + rounding)
      return false;
  return true;
}

// ZNU and ZNW are the eta of the full and the half levels. Any even cut shows in the first layer.
Result<bool> have_the_same_layers(const Variable& variable) {
  std::array<std::vector<double>, 2> etas;
  for (int n = 0; n < 2; ++n) {
    const Array* array = variable.container().find(n == 0 ? "ZNU" : "ZNW");
    if (array == nullptr || array->type == Type::other || !array->refusal.empty() ||
        array->dimensions.empty() || array->dimensions.size() > 2 ||
        array->dimensions.back().name != (n == 0 ? "bottom_top" : "bottom_top_stag"))
      return true;
    const int along = static_cast<int>(array->dimensions.size()) - 1;
    for (std::uint64_t k = 0; k < std::min<std::uint64_t>(2, array->dimensions.back().length); ++k) {
      std::vector<double> samples;
      TW_TRY(variable.add_samples(*array, samples, along, k));
      if (!samples.empty()) etas[n].push_back(samples[0]);
    }
  }
  const auto& [full, half] = etas;
  return full.empty() || half.size() < 2 ||
         !(std::abs(full[0] - (half[0] + half[1]) / 2) > 0.02 * std::abs(half[0] - half[1]));
}

}  // namespace

Result<std::optional<Stagger>> find_stagger(const Variable& variable) {
  const Array& array = variable.array();
  const auto is_of_faces = [](const Dimension& along) { return along.name.ends_with("_stag"); };
  const auto count = std::ranges::count_if(array.dimensions, is_of_faces);
  if (count == 0 && array.text("stagger").empty()) return std::nullopt;
  Array centred = array;
  const auto along = std::ranges::find_if(centred.dimensions, is_of_faces);
  if (count != 1 || along->length < 3 ||
      !is_any_of(along->name, {"west_east_stag", "south_north_stag", "bottom_top_stag"}))
    return variable.refuse(
        "it is staggered, but not as in WRF's own output, which is not supported; supply that output, or "
        "interpolate it to the cells' centres and remove its `stagger`");
  if (along->name == "bottom_top_stag") {
    const Result<bool> are_same = have_the_same_layers(variable);
    TW_TRY(are_same);
    if (*are_same) return std::nullopt;
    return variable.refuse(
        R"(ZNU and ZNW show that its half levels are not those around the full levels; cut "bottom_top_stag" )"
        R"(where "bottom_top" is cut, with one more at its end, and skip none)");
  }

  along->name.erase(along->name.rfind('_'));
  --along->length;
  const Role across = along->name == "west_east" ? x : y;
  const std::string ending = across == x ? "_U" : "_V";
  const Result<bool> are_together = begin_together(variable, ending, along->name);
  TW_TRY(are_together);
  const auto has_other_centres = [&](const Array& other) {
    return spans(other, &*along) && std::ranges::count(other.dimensions, *along) == 0;
  };
  if (!*are_together || std::ranges::any_of(variable.container().arrays(), has_other_centres))
    return variable.refuse(fmt::format(
        R"(its faces are not those of the file's cells; cut "{0}_stag" where "{0}" is cut, with one more at its end, and skip none)",
        along->name));
  centred.attributes.erase("stagger");
  centred.attributes["coordinates"] =
      Attribute::of(boost::replace_all_copy(array.text("coordinates"), ending, ""));
  return Stagger{across, std::move(centred)};
}

}  // namespace tidewright::dataset::cf
