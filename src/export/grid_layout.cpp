#include "export/grid_layout.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <numeric>

#include "export/layout.hpp"
#include "job/grids.hpp"

namespace tidewright::exports {
namespace {

template <class T>
Bytes bytes_in(const std::vector<T>& values) {
  const ByteView bytes = std::as_bytes(std::span(values));
  return {bytes.begin(), bytes.end()};
}

std::vector<double> time_edges(const job::Timeline& timeline, Step every) {
  std::vector<double> edges;
  for (std::uint64_t step = 0; step < timeline.steps; step += every) edges.push_back(timeline.time_at(step));
  edges.push_back(timeline.time_at(timeline.steps));
  std::ranges::sort(edges);
  return edges;
}

Attributes layer_attributes(const job::Job& job, const job::Grid& grid) {
  // A physics may have recorded something else as z.
  if (grid.vertical.empty() || (grid.vertical == "z" && grid.vertical_units == job.field.axes[2].units))
    return position_attributes("z", job.field);
  const bool is_height = grid.vertical == "height" && job::metres_in(grid.vertical_units) > 0;
  Attributes attributes = {{"long_name", is_height ? "height above the ground" : grid.vertical},
                           {"units", grid.vertical_units.empty() ? "1" : grid.vertical_units},
                           {"positive", job::pascals_in(grid.vertical_units) > 0 ? "down" : "up"},
                           {"axis", "Z"}};
  if (is_height) attributes.emplace_back("standard_name", "height");
  return attributes;
}

}  // namespace

GridLayout::GridLayout(const job::Job& job, const job::Grid& grid, const Scaling& scaling,
                       const GridRequest& request, const Losses& losses) {
  deflates = true;
  dimensions = {{"bounds", 2}};
  const bool sphere = job.field.radius > 0, has_members = !request.only_member && !request.summary;
  const std::vector<double>& levels = job.field.axes[2].points;
  const std::size_t member =
      has_members
          ? add_count("member", job.field.members,
                      {{"standard_name", "realization"}, {"long_name", "ensemble member"}, {"units", "1"}})
          : 0;
  Shape along = {add_axis("time", time_edges(job.timeline, grid.every), time_attributes(job.field))};
  if (request.quantity == Quantity::deposition) date_by_ends(along[0]);
  if (!grid.class_column.empty() && !request.only_class)
    along.push_back(add_count("class", grid.classes, class_attributes(job, grid, scaling)));
  along.push_back(add_axis("z",
                           grid.edges[2].empty() ? std::vector{levels.front(), levels.back()} : grid.edges[2],
                           layer_attributes(job, grid)));
  along.push_back(add_axis("y", grid.edges[1], position_attributes(sphere ? "lat" : "y", job.field)));
  along.push_back(add_axis("x", grid.edges[0], position_attributes(sphere ? "lon" : "x", job.field)));
  add_losses(job, losses, scaling.name, has_members ? Shape{member, along[0]} : Shape{along[0]});

  const bool is_mean =
      request.quantity == Quantity::concentration || request.quantity == Quantity::mixing_ratio;
  const auto attributes = [&](const char* prefix) -> Attributes {
    return {{"long_name", prefix + scaling.long_name},
            {"units", scaling.units},
            {"cell_methods", is_mean ? "time: mean" : "time: sum"}};
  };
  if (!request.summary) {
    Shape all = along;
    if (has_members) all.insert(all.begin(), member);
    each = add_sums(scaling.name, all, attributes(""));
  }
  if (request.only_member) return;
  mean = add_sums(scaling.name + "_mean", along, attributes("ensemble mean of the "));
  spread = add_sums(scaling.name + "_spread", along, attributes("ensemble standard deviation of the "));
  if (!request.exceeds) return;
  const std::string over = fmt::format("share of members with {} over {:g}{}", scaling.long_name,
                                       *request.exceeds, scaling.units == "1" ? "" : " " + scaling.units);
  exceedance = add_sums(scaling.name + "_exceedance", along, {{"long_name", over}, {"units", "1"}});
}

// Each cell of the last axis then reaches from the first's beginning to its own end, which is its coordinate.
void GridLayout::date_by_ends(std::size_t dimension) {
  std::byte *const labels = coordinates.end()[-2].data(), *const bounds = coordinates.back().data();
  for (std::size_t i = 0; i < dimensions[dimension].size; ++i) {
    std::memmove(bounds + 2 * i * sizeof(double), bounds, sizeof(double));
    std::memcpy(labels + i * sizeof(double), bounds + (2 * i + 1) * sizeof(double), sizeof(double));
  }
}

std::size_t GridLayout::add_axis(const std::string& name, const std::vector<double>& edges,
                                 Attributes attributes) {
  const std::size_t dimension = dimensions.size(), cells = edges.size() - 1;
  std::vector<double> middles, bounds;
  for (std::size_t i = 0; i < cells; ++i) {
    middles.push_back(std::midpoint(edges[i], edges[i + 1]));
    bounds.insert(bounds.end(), {edges[i], edges[i + 1]});
  }
  std::erase_if(attributes, [](const auto& attribute) { return attribute.first == "modulo"; });
  attributes.emplace_back("bounds", name + "_bounds");
  dimensions.push_back({name, cells});
  variables.push_back({name, Type::f64, false, attributes, {dimension}, {cells}});
  variables.push_back({name + "_bounds", Type::f64, false, {}, {dimension, 0}, {cells, 2}});
  coordinates.insert(coordinates.end(), {bytes_in(middles), bytes_in(bounds)});
  return dimension;
}

std::size_t GridLayout::add_count(const std::string& name, std::uint32_t count, Attributes attributes) {
  std::vector<std::int32_t> numbers(count);
  std::iota(numbers.begin(), numbers.end(), 0);
  variables.push_back({name, Type::i32, false, std::move(attributes), {dimensions.size()}, {count}});
  dimensions.push_back({name, count});
  coordinates.push_back(bytes_in(numbers));
  return dimensions.size() - 1;
}

// Without a dimension for the members, they are added up.
void GridLayout::add_losses(const job::Job& job, const Losses& losses, const std::string& prefix,
                            Shape along) {
  Shape sizes;
  for (const std::size_t d : along) sizes.push_back(dimensions[d].size);
  const std::size_t bins = sizes.back(), rows = along.size() > 1 ? sizes[0] : 1;
  for (const job::Ending kind : Losses::kinds) {
    if (losses.total(kind) == 0) continue;
    std::vector<double> counts(rows * bins);
    for (std::uint32_t member = 0; member < job.field.members; ++member) {
      for (std::uint32_t bin = 0; bin < bins; ++bin)
        counts[member % rows * bins + (job.timeline.dt > 0 ? bin : bins - 1 - bin)] +=
            losses.count(kind, member, bin);
    }
    const char* name = job::ending_names[job::index_of(kind)];
    const Attributes attributes = {{"long_name", fmt::format("particles that have ended as {}", name)},
                                   {"units", "1"}};
    variables.push_back({fmt::format("{}_{}", prefix, name), Type::f64, false, attributes, along, sizes});
    coordinates.push_back(bytes_in(counts));
  }
}

std::size_t GridLayout::add_sums(std::string name, Shape along, Attributes attributes) {
  Shape chunk(along.size(), 1);  // one layer
  for (std::size_t d = along.size() - 2; d < along.size(); ++d) chunk[d] = dimensions[along[d]].size;
  variables.push_back({std::move(name), Type::f64, false, std::move(attributes), std::move(along), chunk});
  return variables.size() - 1;
}

Attributes class_attributes(const job::Job& job, const job::Grid& grid, const Scaling& scaling) {
  Attributes attributes = {{"long_name", grid.class_column.empty() ? "class" : grid.class_column},
                           {"units", "1"}};
  if (scaling.classes_are_sources && scaling.name != "name")  // readers give them that name
    attributes.emplace_back("tidewright_names", fmt::format("{}", fmt::join(job.seeding.sources(), "\n")));
  return attributes;
}

Attributes grid_provenance(const job::Job& job, const Scaling& scaling, const GridRequest& request,
                           const Losses& losses, const job::Digest& digest) {
  Attributes global = provenance(job, digest, request.stored_steps.has_value());
  global.emplace_back("tidewright_grid", request.grid);
  global.emplace_back("tidewright_variable", scaling.name);
  if (request.is_of_records) global.emplace_back("tidewright_from_records", 1);
  if (request.only_member)
    global.emplace_back("tidewright_member", static_cast<std::int32_t>(*request.only_member));
  if (request.only_class)
    global.emplace_back("tidewright_class", static_cast<std::int32_t>(*request.only_class));
  std::ranges::move(losses.attributes(), std::back_inserter(global));
  return global;
}

tl::unexpected<Error> overflow_of(const job::Grid& grid) {
  return failure(
      fmt::format("a value of the grid \"{}\" overflows; record its weight in larger units", grid.name));
}

}  // namespace tidewright::exports
