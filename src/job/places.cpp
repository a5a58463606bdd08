#include "job/places.hpp"

#include <fmt/format.h>

#include <cmath>

#include "field/grids/grid.hpp"
#include "job/times.hpp"

namespace tidewright::job {
namespace {

std::optional<Span> pair_of(const toml::node& node, auto number_of) {
  const toml::array* list = node.as_array();
  if (!list || list->size() != 2) return std::nullopt;
  const std::optional<double> first = number_of((*list)[0]), second = number_of((*list)[1]);
  if (!first || !second) return std::nullopt;
  return Span{*first, *second};
}

}  // namespace

Span extent_of(const field::Description& field, int a) {
  const field::Axis& axis = field.axes[a];
  if (a < 2) return field::Grid::of(field)->extent(a);
  if (field.vertical.heights) {  // the axis is of one column
    constexpr double relief_max = 20'000;
    return {std::round(axis.points.front()) - relief_max, std::round(axis.points.back()) + relief_max};
  }
  if (const field::Vertical& vertical = field.vertical; vertical.surface_pressure) {
    constexpr double deepest_ground_pa = 115'000;
    return {vertical.is_hybrid() ? vertical.ap[0] : axis.points.front(),
            std::max(1.1 * axis.points.back(), deepest_ground_pa / vertical.pascals_per_unit)};
  }
  return {axis.points.front(), axis.period > 0 ? axis.points.front() + axis.period : axis.points.back()};
}

bool covers(const field::Description& field, int a, Span span) {
  if (a < 2) return field::Grid::of(field)->spans(a, span);
  const auto [low, high] = extent_of(field, a);
  // A single level stands for any z, but not on the way to a nearer wind that the files have.
  if (field.axes[a].points.size() == 1) {
    const std::optional<double> apart = field.vertical.height_apart;
    if (!apart) return true;
    const double midway = (*apart + field.axes[a].points[0]) / 2;
    if (*apart < midway) return span[1] <= 0 || span[0] > midway;  // z = 0 is as good as none
    return span[1] < midway || span[0] > *apart;
  }
  const double slack = 1e-7 * std::max(std::abs(low), std::abs(high));  // files keep coordinates as floats
  return span[0] >= low - slack && span[1] <= high + slack;
}

std::string why_off_grid(const field::Description& field, Span x, Span y) {
  constexpr int probes = 100;  // along a side
  const int columns = x[0] < x[1] ? probes : 0, rows = y[0] < y[1] ? probes : 0;
  const auto grid = field::Grid::of(field);
  for (int j = 0; !grid->has_axes() && j <= rows; ++j)
    for (int i = 0; i <= columns; ++i) {
      const double east = std::lerp(x[0], x[1], 1.0 * i / probes),
                   north = std::lerp(y[0], y[1], 1.0 * j / probes);
      if ((field.radius > 0 && std::abs(north) > 90) || !grid->has_cell_at(east, north))
        return fmt::format("({:.9g}, {:.9g}) is outside the grid, in none of its cells", east, north);
    }
  return {};
}

void check_on_grid(const Section& section, const field::Description& field, const Region& region) {
  if (const std::string why = why_off_grid(field, region[0], region[1]); !why.empty())
    section.refuse(section.has("place") ? "place" : "region", why + "; give one that is within it");
}

void check_whole_grid(const Section& section, const field::Description& field, const Region& box) {
  constexpr int probes = 100, hits_min = 200;  // so that none of a job's seeds misses it in 2,000 draws
  const auto grid = field::Grid::of(field);
  if (grid->has_axes()) return;
  int hits = 0;
  for (int j = 0; j < probes; ++j)
    for (int i = 0; i < probes && hits < hits_min; ++i)
      hits += grid->has_cell_at(std::lerp(box[0][0], box[0][1], (i + 0.5) / probes),
                                std::lerp(box[1][0], box[1][1], (j + 0.5) / probes));
  if (hits < hits_min)
    section.refuse("region",
                   "is needed, since the grid fills under 2% of the box round it; give one within it");
}

std::string extent_text(const field::Description& field, int a) {
  const auto [low, high] = extent_of(field, a);
  if (const std::optional<double> apart = field.vertical.height_apart; apart && a == 2)
    return fmt::format(
        R"(the reach of "{0}", whose only height is z = {1} m: the files' "{2}{0}" is nearer, and field.wind may name that)",
        field.variables[0].name, low, *apart);
  const std::string& units = field.axes[a].units;
  return fmt::format("the grid, whose {} runs from {} to {}{}{}", axis_names[a], low, high,
                     units.empty() ? "" : " ", units);
}

std::string run_text(const Job& job) {
  return fmt::format("the run, from {} to {}", moment_text(job.timeline.start, job.field),
                     moment_text(job.timeline.time_at(job.timeline.steps), job.field));
}

void read_region(const Section& section, const field::Description& field, Region& region) {
  if (!section.has("region")) return;
  const toml::array* list = section.value("region", "").as_array();
  const bool flat = field.axes[2].points.size() == 1 || section.has("height");
  const auto refuse_shape = [&] {
    section.refuse("region", "must give finite [low, high] for each axis, as in [[0, 1], [0, 1], [0, 1]]");
  };
  if (!list || !(list->size() == 3 || (flat && list->size() == 2))) refuse_shape();
  if (list->size() == 3 && section.has("height"))
    section.refuse("height", "the region gives z too; remove one or the other");
  for (std::size_t a = 0; a < list->size(); ++a) {
    const std::optional<Span> span = pair_of((*list)[a], finite_number);
    if (!span) refuse_shape();
    const auto [from, to] = *span;
    if (from > to) {
      section.refuse(
          "region",
          fmt::format("{} runs from {} down to {}; put the lower first{}", axis_names[a], from, to,
                      a == 0 && field.radius > 0 ? ", as in [170, 190] to cross the date line" : ""));
    }
    if (!std::isfinite(to - from) || !covers(field, a, *span)) {
      section.refuse("region", fmt::format("[{}, {}] is outside {}; keep it within that", from, to,
                                           extent_text(field, a)));
    }
    region[a] = *span;
  }
}

void read_height(const Section& section, const field::Description& field, std::optional<Span>& height) {
  if (!section.has("height")) return;
  const toml::node& node = section.value("height", "");
  const std::optional<double> one = finite_number(node);
  height = one ? Span{*one, *one} : pair_of(node, finite_number);
  if (!height || (*height)[0] < 0 || (*height)[0] > (*height)[1] || (*height)[1] > start_height_max)
    section.refuse("height", "must be metres above the ground, such as 100 or [0, 500]");
  if (!field.vertical.has_ground())
    section.refuse("height", fmt::format("the field has no ground; name it in {}, or give z",
                                         field.vertical.key_of_ground()));
}

void read_uniform(const Section& section, const field::Description& field, Uniform& uniform) {
  if (!section.has("uniform")) return;
  const std::string word = section.text("uniform", "\"area\"");
  if (word != "coordinates" && word != "area" && word != "air mass")
    section.refuse("uniform", R"(must be "coordinates", "area" or "air mass")");
  uniform = word == "area" ? Uniform::area : word == "air mass" ? Uniform::air_mass : Uniform::coordinates;
  if (uniform == Uniform::air_mass && field.vertical.pascals_per_unit == 0)
    section.refuse("uniform", "air can be weighed only on pressure or hybrid levels; use \"area\"");
}

Span period_in(const Section& section, std::string_view key, const Job& job) {
  const auto moment = [&](const toml::node& node) { return moment_of(node, job.field); };
  const toml::node& node = section.value(key, "");
  const std::optional<double> once = moment(node);
  const std::optional<Span> period = once ? Span{*once, *once} : pair_of(node, moment);
  if (!period) section.refuse(key, "must be a time like time.start, or [from, until]");
  for (const double time : *period) {
    if (job.timeline.release_step(time)) continue;
    section.refuse(key, fmt::format("{} is outside {}; keep it within that", moment_text(time, job.field),
                                    run_text(job)));
  }
  return *period;
}

}  // namespace tidewright::job
