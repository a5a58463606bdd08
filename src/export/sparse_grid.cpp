#include "export/sparse_grid.hpp"

#include <cmath>

#include "export/grid_layout.hpp"
#include "export/parquet_file.hpp"
#include "sums/parts.hpp"

namespace tidewright::exports {
namespace {

constexpr std::size_t rows_at_once = 1 << 18;
constexpr std::array<std::string_view, 6> axes = {"member", "time", "class", "z", "y", "x"};
constexpr std::uint64_t nowhere = ~std::uint64_t{0};  // as a place: NaN, or the class -1

// The dense layout's coordinates that it has, and then its values.
class Rows {
 public:
  Rows(const GridLayout& layout, const std::filesystem::path& path) : file(path, schema_) {
    for (std::size_t v = 0; v < layout.coordinates.size(); ++v) {
      const std::size_t axis = std::ranges::find(axes, layout.variables[v].name) - axes.begin();
      if (axis == axes.size()) continue;
      coordinates_.push_back({axis, layout.variables[v].value_bytes(), layout.coordinates[v]});
      std::erase_if(schema_.variables.emplace_back(layout.variables[v]).attributes,
                    [](const auto& attribute) { return attribute.first == "bounds"; });
    }
    schema_.variables.push_back(layout.variables[*layout.each]);
    for (const Variable& variable : schema_.variables)
      columns_.emplace_back(rows_at_once * variable.value_bytes());
  }

  Result<> add(const std::array<std::uint64_t, axes.size()>& place, double value) {
    auto column = columns_.begin();
    for (const auto& [axis, bytes, values] : coordinates_)
      copy_small(place[axis] == nowhere ? bytes_of(nowhere).first(bytes)
                                        : values.subspan(place[axis] * bytes, bytes),
                 column++->data() + rows_ * bytes);
    copy_small(bytes_of(value), column->data() + rows_ * sizeof value);
    return ++rows_ == rows_at_once ? flush() : Result<>();
  }
  Result<> flush() { return file.write(columns_, std::exchange(rows_, 0)); }

 private:
  struct Coordinate {
    std::size_t axis, bytes;
    ByteView values;
  };
  Schema schema_;
  std::vector<Coordinate> coordinates_;
  std::vector<Bytes> columns_;
  std::size_t rows_ = 0;

 public:
  ParquetFile file;
};

}  // namespace

Result<job::Digest> write_sparse(const job::Job& job, std::uint32_t grid, const Scaling& scaling,
                                 const GridRequest& request, const Losses& losses,
                                 const sums::SheetSource& source, const std::filesystem::path& path) {
  const job::Grid& shape = job.grids[grid];
  const std::uint64_t size = shape.layer_cells(), width = shape.cells(0), layers = shape.cells(2);
  const GridLayout layout(job, shape, scaling, request, losses);
  const sums::Cells cells(job);
  Rows rows(layout, path);
  TW_TRY(rows.file.create());
  job::Digest digest;
  const auto write_sheet = [&](sums::Sheet sheet, std::uint32_t time) -> Result<> {
    const Result<sums::Entries> entries = source(sheet);
    TW_TRY(entries);
    for (const sums::Entry& entry : *entries) digest.add(entry.cell, 0, bytes_of(entry.sum));
    const sums::Cell first = cells.range_of(sheet).first + (scaling.uses_air_sums ? shape.cells() : 0);
    for (const auto& [cell, sum] : sums::within(*entries, {first, first + shape.cells()})) {
      const std::uint64_t layer = (cell - first) / size, column = (cell - first) % size;
      if (request.only_class && *request.only_class != layer / layers) continue;
      const double value = sum.value() * scaling.of_layer(sheet.bin, layer) * scaling.by_column[column];
      if (!std::isfinite(value)) return overflow_of(shape);
      if (value != 0)
        TW_TRY(rows.add({sheet.member, time, layer / layers, layer % layers, column / width, column % width},
                        value));
    }
    // Otherwise the cells that are not listed would pass for zero.
    if (losses.has_unknown_cells(sheet.member, sheet.bin))
      return rows.add({sheet.member, time, nowhere, nowhere, nowhere, nowhere}, NAN);
    return {};
  };
  // The bins of a leg that are stored in one slice are asked for together.
  const sums::SliceIndex slices(job);
  const bool has_legs = !request.is_of_records && job.plan.leg_steps > 0;  // a single machine plans none
  const auto leg_of = [&](std::uint32_t bin) { return job.leg_of(bin * shape.every); };
  for (std::uint32_t first = 0, end = 0, bins = cells.bins(grid); first < bins; first = end) {
    std::map<std::uint32_t, std::vector<std::uint32_t>> by_slice;
    do {
      by_slice[slices.of({grid, 0, end})].push_back(end);
    } while (++end < bins && has_legs && leg_of(end) == leg_of(first));
    for (const auto& [slice, together] : by_slice) {
      for (std::uint32_t member = 0; member < job.field.members; ++member) {
        if (request.only_member.value_or(member) != member) continue;
        for (const std::uint32_t bin : together)
          TW_TRY(write_sheet({grid, member, bin}, job.timeline.dt > 0 ? bin : bins - 1 - bin));
      }
    }
  }
  TW_TRY(rows.flush());
  TW_TRY(rows.file.finish(grid_provenance(job, scaling, request, losses, digest)));
  return digest;
}

}  // namespace tidewright::exports
