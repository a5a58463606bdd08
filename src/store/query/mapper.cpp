#include "store/query/mapper.hpp"

#include <fmt/format.h>

#include <cmath>

#include "sums/binner.hpp"

namespace tidewright::store::query {
namespace {

constexpr std::uint32_t axis_cells_max = 1 << 16;

// As much of a job as a Binner looks at, with one member. Nothing, if no job could have such a grid.
std::optional<job::Job> job_with(const Map& map) {
  job::Grid grid{.every = map.every, .classes = map.classes};
  for (int a = 0; a < 2; ++a) {
    if (map.axes[a].cells == 0 || map.axes[a].cells > axis_cells_max) return std::nullopt;
    grid.edges[a] = job::Grid::even_edges(map.axes[a].from, map.axes[a].to, map.axes[a].cells);
  }
  grid.edges[2] = map.layers;
  for (const std::vector<double>& edges : grid.edges) {
    if (edges.size() == 1 || edges.size() > axis_cells_max + 1 ||
        !std::ranges::all_of(edges, [](double edge) { return std::isfinite(edge); }) ||
        std::ranges::adjacent_find(edges, std::greater_equal()) != edges.end())
      return std::nullopt;
  }
  if (map.every == 0 || map.classes == 0 || map.steps > INT32_MAX ||
      static_cast<double>(grid.layer_cells() * grid.cells(2)) * map.classes *
              divide_up(map.steps, map.every) >
          0x1p48)
    return std::nullopt;
  job::Job job{.timeline = {.steps = map.steps}, .grids = {std::move(grid)}};
  job.field.members = 1;
  job.field.radius = map.is_on_a_sphere ? 1 : 0;
  return job;
}

class Mapper final : public Pass {
 public:
  Mapper(const Question& question, const Map& map, const Query& query, job::Job job, Bytes carried)
      : question_(question), map_(map), query_(query), job_(std::move(job)), carried_(std::move(carried)) {
    binner_.begin(0);
  }

  Result<> take(std::span<const SliceRow> rows) override {
    for (const SliceRow& row : rows) {
      sieve_.move_to(row);
      std::byte* const carried = &carried_[row.index * sizeof(Map::Carried)];
      auto last = load<Map::Carried>(carried);
      for (const std::uint32_t record : sieve_.records()) {
        const Step step = step_of(row, record);
        if (step < last.next || step > map_.steps) return malformed();
        const double z = value_of(row, record, map_.vertical, 0);
        const int side = map_.layers.empty() ? 0 : (z >= map_.layers.back()) - (z < map_.layers.front());
        if (last.next > 0) TW_TRY(add(row, record, step + 1 - last.next, side != 0 && side != last.side));
        last = {step + 1, side};
      }
      std::memcpy(carried, &last, sizeof last);
    }
    return {};
  }

  void finish(Finding& finding) override {
    flush();
    sums::Entries entries;
    sums_.take(entries);
    sums::Table table;
    table.add(std::exchange(entries, {}));
    if (table.size() > 0) finding.answer = sums::encode(table.take_sorted(), true);
    finding.carried = std::move(carried_);
  }

 private:
  double value_of(const SliceRow& row, std::size_t record, const std::optional<Place>& place,
                  double otherwise) const {
    const std::byte* const at = row.values.data() + record * question_.record_bytes;
    return place ? job::Column{.type = place->type}.number_at(at + place->offset) : otherwise;
  }

  bool has_column_for(double x, double y, Step step) const {
    alignas(64) field::Lanes<double> xs{x}, ys{y}, zs{map_.layers.empty() ? 0 : map_.layers.front()};
    alignas(64) field::Lanes<Step> steps{step};
    return std::isfinite(x) && std::isfinite(y) && binner_.has_cell_for(0, {xs, ys, zs, steps});
  }

  // `has_crossed` an outer edge of the layers, outwards, since the record before.
  Result<> add(const SliceRow& row, std::size_t record, Step steps, bool has_crossed) {
    const auto value = [&](const std::optional<Place>& place, double otherwise) {
      return value_of(row, record, place, otherwise);
    };
    const double x = value(map_.x, 0), y = value(map_.y, 0), z = value(map_.vertical, 0);
    const double weight = value(map_.weight, 1), number = value(map_.class_number, 0);
    const auto ends_as = [&](job::Ending ending) {
      return row.ending == ending && record + 1 == records_in(row);
    };
    const auto matters = [&] { return weight != 0 && has_column_for(x, y, step_of(row, record)); };
    // Exports tell of a particle that ends so. Any other would drop out of the map unseen.
    if (!std::isfinite(z) && map_.is_by_height) {
      if (ends_as(job::Ending::missing_data) || ends_as(job::Ending::left_domain) || !matters()) return {};
      return refuse(
          row, record,
          "no height; look for fill values in field.temperature, or give layers of the field's own z");
    }
    if (map_.doubts_landings && has_crossed && ends_as(job::Ending::left_domain) && matters()) {
      return refuse(
          row, record,
          fmt::format("z = {} as it leaves the field, and records do not say whether it met the wall "
                      "within the layers; move the outer edge further out, or add vertical = \"height\"",
                      z));
    }
    if (!std::isfinite(x) || !std::isfinite(y) || !std::isfinite(z))
      return refuse(row, record, "a place that is not finite");
    if (!(std::abs(weight) <= sums::term_max))
      return refuse(row, record, "a weight that is not a number of at most 1e250");
    if (!(number >= 0 && number < map_.classes) || static_cast<std::uint32_t>(number) != number)
      return refuse(
          row, record,
          fmt::format("the class {}, which is not a whole number from 0 to {}", number, map_.classes - 1));
    x_[size_] = x, y_[size_] = y, z_[size_] = z;
    classes_[size_] = number;
    weights_[size_] = weight * steps;
    steps_[size_] = step_of(row, record);
    if (++size_ == field::lanes_max) flush();
    return {};
  }

  Result<> refuse(const SliceRow& row, std::size_t record, std::string_view what) const {
    std::uint32_t end = 0;
    for (std::uint32_t places = 0; places <= row.index; ++end) places += query_.has_chosen(end) ? 1 : 0;
    return bad_input(fmt::format("at step {}, trajectory {} gives the grid {}", step_of(row, record),
                                 query_.first + end - 1, what));
  }

  void flush() {
    if (size_ > 0)
      binner_.add(field::first_lanes(std::exchange(size_, 0)), {x_, y_, z_, steps_, &classes_, &weights_},
                  sums_);
  }

  alignas(64) field::Lanes<double> x_{}, y_{}, z_{}, classes_{}, weights_{};
  alignas(64) field::Lanes<Step> steps_{};
  int size_ = 0;
  const Question& question_;
  const Map& map_;
  const Query& query_;
  const job::Job job_;
  Bytes carried_;
  Sieve sieve_{question_.periods};
  sums::Binner binner_{job_, 0};
  sums::Accumulator sums_{2};
};

}  // namespace

Result<std::unique_ptr<Pass>> make_mapper(const Question& question, const Map& map, const Query& query) {
  std::optional<job::Job> job = job_with(map);
  std::optional<Bytes> carried = carried_by(query, sizeof(Map::Carried));
  for (const std::optional<Place>& place : {map.x, map.y, map.vertical, map.weight, map.class_number})
    if (place && !place->fits(question.record_bytes)) return malformed();
  if (!job || !carried) return malformed();
  return std::make_unique<Mapper>(question, map, query, std::move(*job), std::move(*carried));
}

}  // namespace tidewright::store::query
