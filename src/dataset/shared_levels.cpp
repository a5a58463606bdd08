#include "dataset/shared_levels.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "dataset/cf/units.hpp"

namespace tidewright::dataset {
namespace {

using cf::Survey;
using Places = std::vector<std::int32_t>;

constexpr std::int32_t absent = -1;

// Where `other` has each of the wind's levels. Nothing if they are of another kind, or if it repeats one.
std::optional<Places> places_in(const Survey& other, const Survey& wind) {
  constexpr double float_slack = 2.5e-7;  // one file may have floats where another has doubles
  const cf::Coordinate &ours = wind.axes[2], &theirs = other.axes[2];
  const std::optional<double> factor = cf::conversion(theirs.units, ours.units);
  if (theirs.points.size() < 2 || !factor || wind.hybrid.has_value() != other.hybrid.has_value() ||
      (ours.positive != theirs.positive && !cf::conversion(ours.units, "Pa")))
    return std::nullopt;
  Places order(theirs.points.size());
  std::iota(order.begin(), order.end(), 0);
  const auto value_at = [&](std::int32_t k) { return theirs.points[k] * *factor; };
  std::ranges::sort(order, {}, value_at);
  if (std::ranges::adjacent_find(order, {}, value_at) != order.end()) return std::nullopt;
  Places places;
  for (std::size_t k = 0; k < ours.points.size(); ++k) {
    const double level = ours.points[k], slack = float_slack * std::abs(level);
    const auto found = std::ranges::lower_bound(order, level - slack, {}, value_at);
    const bool is_there = found != order.end() && value_at(*found) <= level + slack &&
                          (!wind.hybrid || std::abs(wind.hybrid->b[k] - other.hybrid->b[*found]) < 1e-6);
    places.push_back(is_there ? *found : absent);
  }
  return places;
}

template <class Value>
std::vector<Value> chosen(const std::vector<Value>& all, const Places& places) {
  std::vector<Value> some;
  for (const std::int32_t k : places) some.push_back(all[k]);
  return some;
}

// Afterwards it has the wind's levels, in their order and units.
void cut(Survey& survey, const Places& places, const cf::Coordinate& levels) {
  survey.axes[2].points = levels.points;
  survey.axes[2].units = levels.units;
  if (!survey.hybrid) return;
  survey.hybrid->ap = chosen(survey.hybrid->ap, places);
  survey.hybrid->b = chosen(survey.hybrid->b, places);
}

bool are_the_first(const Places& places) {
  return std::ranges::is_sorted(places) && places.back() + 1 == std::ssize(places);
}

void read_only(const Places& places, std::size_t variable, field::Files& files) {
  std::map<std::uint32_t, std::uint32_t> numbers;  // of the new layouts, by those of the old
  for (field::Files::Member& member : files.members)
    for (field::Stretch& stretch : member[variable]) {
      const auto [number, is_new] = numbers.try_emplace(stretch.layout, files.layouts.size());
      if (is_new) {
        field::Layout layout = files.layouts[stretch.layout];
        layout.levels = places;
        files.layouts.push_back(std::move(layout));
      }
      stretch.layout = number->second;
    }
}

std::string summary(const std::vector<double>& points, const std::string& units) {
  return fmt::format("{} from {:g} to {:g} {}", points.size(), points.front(), points.back(), units);
}

}  // namespace

Result<> share_levels(const Request& request, std::span<std::optional<Survey>> surveys,
                      field::Description& field) {
  const Survey wind = *surveys[0];
  const std::vector<double>& all = wind.axes[2].points;
  if (all.size() < 2) return {};
  std::vector<std::optional<Places>> places(surveys.size());
  Places kept(all.size());
  std::iota(kept.begin(), kept.end(), 0);
  std::vector<std::string> lacking;
  for (std::size_t v = 0; v < surveys.size(); ++v) {
    const Survey& other = *surveys[v];
    std::optional<Places> its = places_in(other, wind);
    // No model writes u and v on different levels, so one of them has lost some.
    if (v < 2 && (!its || other.axes[2].points.size() != all.size() || std::ranges::count(*its, absent) > 0))
      return {};
    if (!its) continue;
    Places both = kept;
    std::erase_if(both, [&](std::int32_t k) { return (*its)[k] == absent; });
    const bool is_scalar = v >= request.wind.size();
    // Two sets that merely meet may be the faces and the centres of layers.
    const bool is_among = both.size() == std::min(kept.size(), other.axes[2].points.size());
    if (both.size() < 2 || (!is_scalar && !is_among)) continue;
    if (both.size() < kept.size()) {
      // Recording a scalar must not change where particles go, unless the job says so.
      if (is_scalar && !request.shared_levels)
        return other.refuse(fmt::format(
            "of the wind's levels, {}, it has only {}; leave it out, or to trace on those alone, set [field] "
            "shared_levels = true",
            summary(chosen(all, kept), wind.axes[2].units), summary(chosen(all, both), wind.axes[2].units)));
      lacking.push_back(other.name);
    }
    kept = std::move(both);
    places[v] = std::move(its);
  }
  cf::Coordinate levels = wind.axes[2];
  levels.points = chosen(all, kept);
  for (std::size_t v = 0; v < surveys.size(); ++v) {
    if (!places[v]) continue;
    const Places own = chosen(*places[v], kept);
    if (!are_the_first(own)) read_only(own, v, field.files);
    cut(*surveys[v], own, levels);
  }
  if (!lacking.empty())
    field::add(field.decisions, {"levels",
                                 fmt::format("the {} that are shared, of the {} of {}",
                                             summary(levels.points, levels.units), all.size(), wind.name),
                                 fmt::format("the levels of {}", fmt::join(lacking, " and "))});
  return {};
}

}  // namespace tidewright::dataset
