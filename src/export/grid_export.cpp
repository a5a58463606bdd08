#include "export/grid_export.hpp"

#include <fmt/format.h>

#include <cmath>
#include <numeric>

#include "export/draft.hpp"
#include "export/footprint.hpp"
#include "export/netcdf_file.hpp"
#include "export/zarr_store.hpp"
#include "job/grids.hpp"

namespace tidewright::exports {
namespace {

template <class T>
Bytes bytes_in(const std::vector<T>& values) {
  const ByteView bytes = std::as_bytes(std::span(values));
  return {bytes.begin(), bytes.end()};
}

// The schema, with the values of all but the sums.
struct GridLayout : Schema {
  GridLayout(const job::Job& job, const job::Grid& grid, const Scaling& scaling, const GridRequest& request);

  std::size_t add_axis(const std::string& name, const std::vector<double>& edges, Attributes attributes);
  std::size_t add_count(const std::string& name, std::uint32_t count, Attributes attributes);
  std::size_t add_sums(std::string name, Shape along, Attributes attributes);

  std::vector<Bytes> coordinates;  // of the first variables
  std::optional<std::size_t> each, mean, spread;
};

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

GridLayout::GridLayout(const job::Job& job, const job::Grid& grid, const Scaling& scaling,
                       const GridRequest& request) {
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
  if (!grid.class_column.empty() && !request.only_class)
    along.push_back(add_count("class", grid.classes, {{"long_name", grid.class_column}, {"units", "1"}}));
  along.push_back(add_axis("z",
                           grid.edges[2].empty() ? std::vector{levels.front(), levels.back()} : grid.edges[2],
                           layer_attributes(job, grid)));
  along.push_back(add_axis("y", grid.edges[1], position_attributes(sphere ? "lat" : "y", job.field)));
  along.push_back(add_axis("x", grid.edges[0], position_attributes(sphere ? "lon" : "x", job.field)));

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

std::size_t GridLayout::add_sums(std::string name, Shape along, Attributes attributes) {
  Shape chunk(along.size(), 1);  // one layer
  for (std::size_t d = along.size() - 2; d < along.size(); ++d) chunk[d] = dimensions[along[d]].size;
  variables.push_back({std::move(name), Type::f64, false, std::move(attributes), std::move(along), chunk});
  return variables.size() - 1;
}

template <class Writer>
class GridWriter {
 public:
  GridWriter(const job::Job& job, std::uint32_t grid, Scaling scaling, const GridRequest& request,
             const std::filesystem::path& path)
      : job_(job),
        index_(grid),
        grid_(job.grids[grid]),
        scaling_(std::move(scaling)),
        request_(request),
        layout_(job, grid_, scaling_, request),
        writer_(path, layout_) {}

  Result<job::Digest> write(const sums::SheetSource& source) {
    TW_TRY(writer_.create());
    for (std::size_t v = 0; v < layout_.coordinates.size(); ++v)
      TW_TRY(writer_.write(v, {0, 0}, layout_.coordinates[v]));
    for (std::uint32_t bin = 0; bin < cells_.bins(index_); ++bin) TW_TRY(write_bin(source, bin));
    Attributes global = provenance(job_, digest_, false);
    global.emplace_back("tidewright_grid", grid_.name);
    global.emplace_back("tidewright_variable", scaling_.name);
    if (request_.is_of_records) global.emplace_back("tidewright_from_records", 1);
    if (request_.only_member)
      global.emplace_back("tidewright_member", static_cast<std::int32_t>(*request_.only_member));
    if (request_.only_class)
      global.emplace_back("tidewright_class", static_cast<std::int32_t>(*request_.only_class));
    TW_TRY(writer_.finish(global));
    return digest_;
  }

 private:
  // To a sum that stands for `sum` times 4 to the `scale`. Powers of two change no digit.
  static void add_product(double larger, double smaller, double& sum, std::int16_t& scale) {
    if (larger == 0 || smaller == 0) return;
    if (const int needed = std::isfinite(larger) ? std::ilogb(larger) : 0; sum == 0 || needed > scale) {
      sum = std::ldexp(sum, 2 * (scale - needed));
      scale = static_cast<std::int16_t>(needed);
    }
    sum += std::ldexp(larger, -scale) * std::ldexp(smaller, -scale);
  }

  Result<> write_bin(const sums::SheetSource& source, std::uint32_t bin) {
    const std::size_t size = grid_.layer_cells(),
                      layers = grid_.cells(2) * (request_.only_class ? 1 : grid_.classes);
    const std::uint32_t first = request_.only_member.value_or(0),
                        members = request_.only_member ? 1 : job_.field.members;
    // By Welford's method, which does not lose a small spread in a large mean.
    // The squares of legal values may be too large or too small for a double, so each has its own scale.
    std::vector<double> means(layout_.mean ? layers * size : 0), squares(means.size()), values(size);
    std::vector<std::int16_t> scales(means.size());
    for (std::uint32_t nth = 0; nth < members; ++nth) {
      const sums::Sheet sheet{index_, first + nth, bin};
      const Result<sums::Entries> entries = source(sheet);
      TW_TRY(entries);
      for (const sums::Entry& entry : *entries) digest_.add(entry.cell, 0, bytes_of(entry.sum));
      for (std::size_t layer = 0; layer < layers; ++layer) {
        TW_TRY(unpack(*entries, sheet, request_.only_class.value_or(0) * grid_.cells(2) + layer, values));
        if (layout_.each) TW_TRY(write_layer(*layout_.each, nth, bin, layer, values));
        for (std::size_t i = 0, at = layer * size; layout_.mean && i < size; ++i, ++at) {
          const double excess = values[i] - means[at];
          means[at] += excess / (nth + 1);
          add_product(excess, values[i] - means[at], squares[at], scales[at]);
        }
      }
    }
    for (std::size_t at = 0; at < squares.size(); ++at)
      squares[at] = std::ldexp(std::sqrt(squares[at] / members), scales[at]);
    if (!std::ranges::all_of(squares, [](double spread) { return std::isfinite(spread); })) return overflow();
    for (std::size_t layer = 0; layout_.mean && layer < layers; ++layer) {
      TW_TRY(write_layer(*layout_.mean, 0, bin, layer, std::span(means).subspan(layer * size, size)));
      TW_TRY(write_layer(*layout_.spread, 0, bin, layer, std::span(squares).subspan(layer * size, size)));
    }
    return {};
  }

  // Layers are counted through all classes.
  Result<> unpack(const sums::Entries& entries, sums::Sheet sheet, std::size_t layer,
                  std::vector<double>& values) const {
    const sums::Cell first =
        cells_.range_of(sheet).first + (scaling_.uses_air_sums ? grid_.cells() : 0) + layer * values.size();
    const double factor = scaling_.by_bin[sheet.bin] * scaling_.by_class[layer / grid_.cells(2)] *
                          scaling_.by_layer[layer % grid_.cells(2)];
    std::ranges::fill(values, 0);
    for (const auto& [cell, sum] : sums::within(entries, {first, first + values.size()})) {
      values[cell - first] = sum.value() * factor * scaling_.by_column[cell - first];
      if (!std::isfinite(values[cell - first])) return overflow();
    }
    return {};
  }

  auto overflow() const {
    return failure(
        fmt::format("a value of the grid \"{}\" overflows; record its weight in larger units", grid_.name));
  }

  Result<> write_layer(std::size_t variable, std::size_t member, std::size_t bin, std::size_t layer,
                       std::span<const double> values) {
    const std::size_t time = job_.timeline.dt > 0 ? bin : cells_.bins(index_) - 1 - bin;
    Shape place;
    for (const std::size_t d : layout_.variables[variable].dimensions) {
      const std::string& name = layout_.dimensions[d].name;
      place.push_back(name == "member"  ? member
                      : name == "time"  ? time
                      : name == "class" ? layer / grid_.cells(2)
                      : name == "z"     ? layer % grid_.cells(2)
                                        : 0);
    }
    return writer_.write(variable, place, std::as_bytes(values));
  }

  const job::Job& job_;
  const std::uint32_t index_;
  const job::Grid& grid_;
  const Scaling scaling_;
  const GridRequest& request_;
  const sums::Cells cells_{job_};
  const GridLayout layout_;
  Writer writer_;
  job::Digest digest_;
};

// The job has a grid of that name.
job::Grid as_requested(const job::Job& job, const GridRequest& request) {
  job::Grid grid = job.grids[*job::grid_named(job, request.grid)];
  if (request.weight_is) grid.weight_is = *request.weight_is;
  return grid;
}

}  // namespace

Result<> check(const job::Job& job, const GridRequest& request) {
  TW_TRY(job::grid_named(job, request.grid));
  const job::Grid grid = as_requested(job, request);
  if (request.weight_is && (request.quantity != Quantity::footprint || grid.weight.empty()))
    return bad_input("--weight-is is only for --as footprint of a grid that has a weight");
  if (request.only_member >= job.field.members)
    return bad_input(fmt::format("--member must be from 0 to {}", job.field.members - 1));
  if (request.only_class >= grid.classes)
    return bad_input(fmt::format("--class must be from 0 to {}", grid.classes - 1));
  if (request.only_member && request.summary)
    return bad_input("--summary is of all members; leave out --member");
  TW_TRY(format_of_destination(request.out));
  TW_TRY(scaling_of(job, grid, request.quantity, request.molar_mass));
  return {};
}

bool needs_tracks(const job::Job& job, const GridRequest& request) {
  return request.quantity == Quantity::footprint && needs_first_weights(job, as_requested(job, request));
}

job::TrackSink track_checker(const job::Job& job, const GridRequest& request) {
  return [&job, grid = as_requested(job, request),
          checks = needs_tracks(job, request)](std::span<const job::Track> tracks) {
    return checks ? check_first_weights(job, grid, tracks) : Result<>();
  };
}

job::TrajectoryRange trajectories_of(const job::Job& job, const GridRequest& request) {
  const std::uint64_t first = request.only_member.value_or(0) * job.seeding.count;
  return {first, request.only_member ? first + job.seeding.count : job.trajectories()};
}

Result<job::Digest> write_grid(const job::Job& job, const sums::SheetSource& source,
                               const GridRequest& request) {
  TW_TRY(check(job, request));
  const std::uint32_t grid = *job::grid_named(job, request.grid);
  const Scaling scaling = *scaling_of(job, as_requested(job, request), request.quantity, request.molar_mass);
  const auto draft = Draft::begin(request.out);
  TW_TRY(draft);
  const Result<job::Digest> digest =
      format_of_destination(request.out) == Format::netcdf
          ? GridWriter<NetcdfFile>(job, grid, scaling, request, (*draft)->content()).write(source)
          : GridWriter<ZarrStore>(job, grid, scaling, request, (*draft)->content()).write(source);
  TW_TRY(digest);
  TW_TRY((*draft)->publish());
  return digest;
}

}  // namespace tidewright::exports
