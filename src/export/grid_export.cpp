#include "export/grid_export.hpp"

#include <fmt/format.h>

#include <cmath>

#include "export/draft.hpp"
#include "export/flux_product.hpp"
#include "export/footprint.hpp"
#include "export/grid_layout.hpp"
#include "export/mass_loss.hpp"
#include "export/netcdf_file.hpp"
#include "export/running_totals.hpp"
#include "export/sample_export.hpp"
#include "export/sparse_grid.hpp"
#include "export/zarr_store.hpp"
#include "job/grids.hpp"
#include "job/molar_mass.hpp"

namespace tidewright::exports {
namespace {

template <class Writer>
class GridWriter {
 public:
  GridWriter(const job::Job& job, std::uint32_t grid, Scaling scaling, const GridRequest& request,
             const Losses& losses, const std::filesystem::path& path)
      : job_(job),
        index_(grid),
        grid_(job.grids[grid]),
        scaling_(std::move(scaling)),
        request_(request),
        losses_(losses),
        layout_(job, grid_, scaling_, request, losses),
        writer_(path, layout_) {}

  Result<job::Digest> write(const sums::SheetSource& source) {
    TW_TRY(writer_.create());
    for (std::size_t v = 0; v < layout_.coordinates.size(); ++v)
      TW_TRY(writer_.write(v, {0, 0}, layout_.coordinates[v]));
    for (std::uint32_t bin = 0; bin < cells_.bins(index_); ++bin) TW_TRY(write_bin(source, bin));
    TW_TRY(writer_.finish(grid_provenance(job_, scaling_, request_, losses_, digest_)));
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
    std::vector<double> over(layout_.exceedance ? means.size() : 0);  // how many members are
    for (std::uint32_t nth = 0; nth < members; ++nth) {
      const sums::Sheet sheet{index_, first + nth, bin};
      const Result<sums::Entries> entries = source(sheet);
      TW_TRY(entries);
      for (const sums::Entry& entry : *entries) digest_.add(entry.cell, 0, bytes_of(entry.sum));
      if (request_.quantity == Quantity::deposition)
        so_far_ = totals_.add(sheet.member, *entries, cells_.range_of(sheet).first);
      for (std::size_t layer = 0; layer < layers; ++layer) {
        TW_TRY(unpack(*entries, sheet, request_.only_class.value_or(0) * grid_.cells(2) + layer, values));
        for (std::size_t i = 0, at = layer * size; layout_.mean && i < size; ++i, ++at) {
          const double excess = values[i] - means[at];
          means[at] += excess / (nth + 1);
          add_product(excess, values[i] - means[at], squares[at], scales[at]);
        }
        losses_.mark_unknown(sheet.member, bin, layer, values);
        for (std::size_t i = 0; layout_.exceedance && i < size; ++i)
          over[layer * size + i] += std::isnan(values[i]) ? NAN : values[i] > *request_.exceeds ? 1 : 0;
        if (layout_.each) TW_TRY(write_layer(*layout_.each, nth, bin, layer, values));
      }
    }
    for (std::size_t at = 0; at < squares.size(); ++at)
      squares[at] = std::ldexp(std::sqrt(squares[at] / members), scales[at]);
    if (!std::ranges::all_of(squares, [](double spread) { return std::isfinite(spread); }))
      return overflow_of(grid_);
    for (std::size_t layer = 0; layout_.mean && layer < layers; ++layer) {
      const std::span mean = std::span(means).subspan(layer * size, size),
                      spread = std::span(squares).subspan(layer * size, size);
      for (std::uint32_t nth = 0; nth < members; ++nth) losses_.mark_unknown(first + nth, bin, layer, mean);
      for (std::size_t i = 0; i < size; ++i) spread[i] = std::isnan(mean[i]) ? NAN : spread[i];
      TW_TRY(write_layer(*layout_.mean, 0, bin, layer, mean));
      TW_TRY(write_layer(*layout_.spread, 0, bin, layer, spread));
      if (!layout_.exceedance) continue;
      for (std::size_t i = 0; i < size; ++i) values[i] = over[layer * size + i] / members;
      TW_TRY(write_layer(*layout_.exceedance, 0, bin, layer, values));
    }
    return {};
  }

  // Layers are counted through all classes.
  Result<> unpack(const sums::Entries& entries, sums::Sheet sheet, std::size_t layer,
                  std::vector<double>& values) const {
    const sums::Cell first =
        cells_.range_of(sheet).first + (scaling_.uses_air_sums ? grid_.cells() : 0) + layer * values.size();
    const double factor = scaling_.of_layer(sheet.bin, layer);
    std::ranges::fill(values, 0);
    bool is_finite = true;
    const auto put = [&](std::size_t column, double sum) {
      is_finite &= std::isfinite(values[column] = sum * factor * scaling_.by_column[column]);
    };
    if (request_.quantity == Quantity::deposition) {
      const sums::Cell own = layer * values.size();
      for (auto total = std::ranges::lower_bound(so_far_, own, {}, &RunningTotals::Total::cell);
           total != so_far_.end() && total->cell < own + values.size(); ++total)
        put(total->cell - own, total->value);
    } else {
      for (const auto& [cell, sum] : sums::within(entries, {first, first + values.size()}))
        put(cell - first, sum.value());
    }
    return is_finite ? Result<>() : overflow_of(grid_);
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
  const Losses& losses_;
  const sums::Cells cells_{job_};
  const GridLayout layout_;
  Writer writer_;
  job::Digest digest_;
  RunningTotals totals_;
  std::span<const RunningTotals::Total> so_far_;  // of the member in hand
};

// The job has a grid of that name.
job::Grid as_requested(const job::Job& job, const GridRequest& request) {
  job::Grid grid = job.grids[*job::grid_named(job, request.grid)];
  if (request.weight_is) grid.weight_is = *request.weight_is;
  if (request.class_is) grid.class_is = *request.class_is;
  return grid;
}

// Reads the tracks, for the losses, and for the weight that each class of a footprint released.
Result<Scaling> read_tracks(const job::Job& job, const job::TrackSource& source, const GridRequest& request,
                            Losses& losses) {
  const job::Grid grid = as_requested(job, request);
  const bool is_footprint = request.quantity == Quantity::footprint,
             has_receptors = is_footprint && grid.classes > 1;
  MassLoss mass_loss(job, grid);
  const std::uint64_t first = request.only_member.value_or(0) * job.seeding.count;
  Receptors receptors(job, grid);
  TW_TRY(source({first, request.only_member ? first + job.seeding.count : job.trajectories()},
                [&](std::span<const job::Track> tracks) {
                  losses.add(tracks);
                  if (has_receptors) receptors.add(tracks);
                  if (is_footprint) mass_loss.add(tracks);
                  return is_footprint && needs_first_weights(job, grid)
                             ? check_first_weights(job, grid, tracks)
                             : Result<>();
                }));
  if (is_footprint) TW_TRY(mass_loss.check());
  losses.finish(has_receptors &&
                receptors.kind_of_classes(request.is_of_records) == job::Grid::ClassKind::receptor);
  const Result<std::vector<double>> weights = has_receptors
                                                  ? receptors.released_by_class(request.is_of_records)
                                                  : std::vector<double>(grid.classes, released(job, grid));
  TW_TRY(weights);
  Scaling scaling =
      *scaling_of(job, grid, request.quantity, request.flux_file.empty() ? request.molar_mass : 0, *weights);
  scaling.classes_are_sources =
      job::has_sources_as_classes(job, grid) || (has_receptors && receptors.are_the_releases());
  return scaling;
}

}  // namespace

Result<> check(const job::Job& job, const GridRequest& request) {
  TW_TRY(job::grid_named(job, request.grid));
  const job::Grid grid = as_requested(job, request);
  if (request.weight_is &&
      (request.quantity != Quantity::footprint || (grid.weight.empty() && !job::may_decay(job.physics))))
    return bad_input("--weight-is is only for --as footprint of a grid that has a weight");
  if (request.class_is && (request.quantity != Quantity::footprint || grid.class_column.empty()))
    return bad_input("--class-is is only for --as footprint of a grid that has classes");
  if (request.molar_mass != 0 && !job::is_a_molar_mass(request.molar_mass))
    return bad_input(fmt::format("--molar-mass {}", job::molar_mass_rule));
  if (request.only_member >= job.field.members)
    return bad_input(fmt::format("--member must be from 0 to {}", job.field.members - 1));
  if (request.only_class >= grid.classes)
    return bad_input(fmt::format("--class must be from 0 to {}", grid.classes - 1));
  if (request.only_member && request.summary)
    return bad_input("--summary is of all members; leave out --member");
  const Result<Format> format = format_of_destination(request.out, job, request.overwrite);
  TW_TRY(format);
  if (request.exceeds && (grid.samples || request.only_member || format == Format::parquet))
    return bad_input("--exceeds is of all the members of a grid, in .nc or .zarr");
  if (grid.samples) return check_samples(request, *format);
  if (!request.flux_file.empty()) return check_flux_product(job, grid, request, *format);
  if (request.quantity == Quantity::deposition && (format == Format::parquet || request.is_of_records))
    return bad_input(
        "--as: a deposition is a total over every step so far; export the job's own grid, as .nc or .zarr");
  if (format != Format::parquet && !request.only_class && grid.cells() > dense_cells_max)
    return bad_input(fmt::format(
        "the grid \"{}\" is too large to write with its zeros; export it as .parquet, or one --class",
        grid.name));
  if (format == Format::parquet && request.summary)
    return bad_input("--summary: Parquet has only the members' own cells; end the name with .nc or .zarr");
  TW_TRY(scaling_of(job, grid, request.quantity, request.molar_mass, {}));
  return {};
}

bool needs_records(const job::Job& job, const GridRequest& request) {
  const job::Grid grid = as_requested(job, request);
  if (request.quantity != Quantity::footprint)
    return request.quantity != Quantity::deposition && Losses::needs_records(job, grid);
  return grid.classes > 1 || needs_first_weights(job, grid) || MassLoss(job, grid).needs_records() ||
         (!request.flux_file.empty() && Losses::needs_records(job, grid, /*is_product=*/true));
}

Result<job::Digest> write_grid(const job::Job& job, const job::TrackSource& tracks,
                               const sums::SheetSource& source, const GridRequest& request) {
  TW_TRY(check(job, request));
  const std::uint32_t grid = *job::grid_named(job, request.grid);
  if (job.grids[grid].samples) return write_samples(job, grid, tracks, source, request);
  Losses losses(job, job.grids[grid], request.only_member, request.quantity == Quantity::deposition,
                !request.flux_file.empty());
  const Result<Scaling> found = read_tracks(job, tracks, request, losses);
  TW_TRY(found);
  const Scaling& scaling = *found;
  const Result<Format> format = format_of_destination(request.out, job, request.overwrite);
  TW_TRY(format);
  const auto draft = Draft::begin(request.out);
  TW_TRY(draft);
  bool is_empty = true;
  const sums::SheetSource watched = [&](sums::Sheet sheet) {
    Result<sums::Entries> entries = source(sheet);
    is_empty &= entries && entries->empty();
    return entries;
  };
  const std::filesystem::path path = (*draft)->content();
  const Result<job::Digest> digest =
      !request.flux_file.empty()
          ? write_flux_product(job, grid, scaling, request, losses, watched, *format, path)
      : format == Format::parquet ? write_sparse(job, grid, scaling, request, losses, watched, path)
      : format == Format::netcdf
          ? GridWriter<NetcdfFile>(job, grid, scaling, request, losses, path).write(watched)
          : GridWriter<ZarrStore>(job, grid, scaling, request, losses, path).write(watched);
  TW_TRY(digest);
  TW_TRY((*draft)->publish(job, request.overwrite));
  if (request.flux_file.empty()) losses.tell_the_user("empty cells", losses.has_cells_beyond());
  if (is_empty && !request.stored_steps && losses.total(job::Ending::missing_data) == 0) {
    fmt::print(
        stderr,
        "tidewright: warning: nothing was ever counted in the grid \"{}\"; look at its x, y, z and weight\n",
        request.grid);
  }
  return digest;
}

}  // namespace tidewright::exports
