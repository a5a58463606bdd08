#include "export/flux_product.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cmath>

#include "export/draft.hpp"
#include "export/grid_layout.hpp"
#include "export/layout.hpp"
#include "export/netcdf_file.hpp"
#include "export/zarr_store.hpp"
#include "job/flux/on_grid.hpp"
#include "job/grids.hpp"
#include "job/toml_text.hpp"

namespace tidewright::exports {
namespace {

constexpr std::size_t fluxes_max = 64, held_bytes_max = 256 * MiB;

// The tables [flux.NAME] of a file, in the order of their names.
struct Fluxes {
  // It throws a Mistake.
  Fluxes(toml::table text, const job::Job& job, const job::Grid& grid, const GridRequest& request)
      : table(std::move(text)), molar_mass(request.molar_mass) {
    const job::Section root(table);
    root.allow_only({"flux", "unnamed_inputs"});
    reader.has_unnamed_inputs = root.flag("unnamed_inputs");
    const job::Section all = root.section("flux");
    names = all.keys();
    const auto is_a_map = [&](const std::string& name) {
      return all.value(name, "").is_table() && !name.empty() && name.find_first_of("\r\n") == name.npos;
    };
    if (names.empty() || names.size() > fluxes_max || !std::ranges::all_of(names, is_a_map))
      root.refuse(
          "flux",
          fmt::format("give 1 to {} maps, each in a table with its name, such as [flux.fossil]", fluxes_max));
    maps.reserve(names.size());
    for (const std::string& name : names) {
      const job::Section keys = all.section(name);
      maps.emplace_back(keys, std::filesystem::absolute(request.flux_file).parent_path(), job, grid,
                        held_bytes_max / names.size());
      std::ranges::copy(maps.back().map().paths(), std::back_inserter(reader.inputs));
      const double own = maps.back().map().meaning().molar_mass;
      if (own == 0) continue;
      if (molar_mass != 0 && own != molar_mass)
        keys.refuse("molar_mass",
                    fmt::format("the gas has {} g/mol elsewhere; give one molar mass", molar_mass));
      molar_mass = own;
    }
  }
  Fluxes(const Fluxes&) = delete;

  const toml::table table;
  double molar_mass;  // 0 if neither the request nor any map gives it
  std::vector<std::string> names;
  std::vector<job::flux::OnGrid> maps;
  job::Job reader;  // has only the maps as its inputs, so that the product replaces none
};

// Calls `use` with them, and returns its result or their mistake.
template <class Use>
std::invoke_result_t<Use, Fluxes&> with_fluxes(const job::Job& job, const job::Grid& grid,
                                               const GridRequest& request, Use use) {
  const std::string file = request.flux_file.string();
  if (job::flux::is_named_as_a_map(file))
    return bad_input(fmt::format(
        R"(--times-flux: say what to read, in a table of keys: files = ["{}"], variable = "co2")", file));
  const Result<std::string> text = job::read_text(file);
  TW_TRY(text);
  try {
    Fluxes fluxes(job::parse_toml(*text), job, grid, request);
    return use(fluxes);
  } catch (const toml::parse_error& error) {
    return bad_input(fmt::format("{}, line {}: {}", file, error.source().begin.line, error.description()));
  } catch (const job::Mistake& mistake) {
    return tl::unexpected(Error{mistake.kind, fmt::format("{}: {}", file, mistake.message)});
  }
}

class Product {
 public:
  Product(const job::Job& job, std::uint32_t grid, const Scaling& footprint, const GridRequest& request,
          const Losses& losses, Fluxes& fluxes)
      : job_(job),
        index_(grid),
        grid_(job.grids[grid]),
        footprint_(footprint),
        request_(request),
        losses_(losses),
        fluxes_(fluxes) {}

  Result<> add_up(const sums::SheetSource& source) {
    const job::Timeline& timeline = job_.timeline;
    const std::vector<double> by_cell = per_area(job_.field, grid_);
    // A footprint is in ppm for each umol, and so in mol/mol for each mol.
    const double per_kg =
        (fluxes_.molar_mass > 0 ? ppm_per_mixing_ratio(fluxes_.molar_mass) : 1) / air_molar_mass;
    for (std::uint32_t bin = 0; bin < cells_.bins(index_); ++bin) {
      const Step first = bin * grid_.every, end = first + std::min(grid_.every, timeline.steps - first);
      const job::Span time = {timeline.time_at(end), timeline.time_at(first)};
      std::vector<std::vector<double>> rates;
      for (job::flux::OnGrid& map : fluxes_.maps) {
        std::vector<double>& rate = rates.emplace_back(map.emitted(time));
        for (std::size_t i = 0; i < rate.size(); ++i) rate[i] *= per_kg * by_cell[i] / (time[1] - time[0]);
      }
      for (std::uint32_t nth = 0; nth < members_; ++nth) TW_TRY(add_sheet(source, nth, bin, rates));
      note_unknown(bin, rates);
    }
    if (!std::ranges::all_of(values_, [](double value) { return std::abs(value) < 1e150; }))
      return overflow_of(grid_);
    for (std::size_t at = 0; at < values_.size(); ++at)
      if (is_unknown_[at]) values_[at] = NAN;
    return {};
  }

  template <class Writer>
  Result<job::Digest> write(const std::filesystem::path& path) {
    lay_out();
    Writer writer(path, schema_);
    TW_TRY(writer.create());
    for (std::size_t v = 0; v < arrays_.size(); ++v)
      TW_TRY(writer.write(v, Shape(schema_.variables[v].dimensions.size()), arrays_[v]));
    Attributes global = grid_provenance(job_, {.name = "mixing_ratio"}, request_, losses_, digest_);
    global.emplace_back("tidewright_fluxes", fmt::format("{}", fmt::join(fluxes_.names, "\n")));
    TW_TRY(writer.finish(global));
    return digest_;
  }

  void tell_the_user() const {
    const auto warn = [](const std::string& text) { fmt::print(stderr, "tidewright: warning: {}\n", text); };
    const double bin_s = grid_.every * std::abs(job_.timeline.dt);
    for (std::size_t m = 0; m < maps_; ++m) {
      const std::vector<job::flux::Period>& periods = fluxes_.maps[m].map().periods();
      if (!fluxes_.maps[m].covers_the_grid())
        warn(fmt::format(R"(the flux "{}" covers only a part of the grid "{}", and the rest emits nothing)",
                         fluxes_.names[m], grid_.name));
      // The first and the last are cut by the run.
      if (periods.size() > 2 && periods[1].time[1] - periods[1].time[0] < bin_s)
        warn(fmt::format(
            R"(the flux "{}" changes within the time bins of the grid "{}", and only its mean over )"
            "each is used; to follow a daily cycle, trace with a shorter `every`",
            fluxes_.names[m], grid_.name));
    }
    losses_.tell_the_user("products with a flux", is_unknown_beyond_);
  }

 private:
  // A product is unknown if a particle that its class has lost may be over a cell in which its map emits.
  // Unlike a map's cell, what was counted is no lower bound, since the flux may have either sign.
  void note_unknown(std::uint32_t bin, const std::vector<std::vector<double>>& rates) {
    std::map<std::tuple<std::size_t, bool, bool, bool>, bool> known;  // by map and reach
    const auto emits_within = [&](std::size_t m, Losses::Reach reach) {
      const auto [found, is_new] =
          known.try_emplace({m, reach.anywhere, reach.beyond_the_sides, reach.past_the_levels});
      for (std::size_t column = 0; is_new && !found->second && column < rates[m].size(); ++column)
        found->second = rates[m][column] != 0 && losses_.reaches(reach, 0, column);
      return found->second;
    };
    for (std::uint32_t nth = 0; nth < members_; ++nth) {
      if (!losses_.has_unknown_cells(first_member_ + nth, bin)) continue;
      for (std::size_t own = 0; own < classes_; ++own) {
        const Losses::Reach reach =
            losses_.reach(first_member_ + nth, losses_.last_step_of(bin), first_class_ + own);
        for (std::size_t m = 0; m < maps_; ++m) {
          if (!emits_within(m, reach)) continue;
          is_unknown_[(nth * maps_ + m) * classes_ + own] = true;
          is_unknown_beyond_ |= reach.beyond_the_sides;
        }
      }
    }
  }

  // `rates` turn the footprint into the mixing ratio, by map and cell.
  Result<> add_sheet(const sums::SheetSource& source, std::uint32_t nth, std::uint32_t bin,
                     const std::vector<std::vector<double>>& rates) {
    const sums::Sheet sheet{index_, first_member_ + nth, bin};
    const Result<sums::Entries> entries = source(sheet);
    TW_TRY(entries);
    for (const sums::Entry& entry : *entries) digest_.add(entry.cell, 0, bytes_of(entry.sum));
    const std::uint64_t size = grid_.layer_cells(), layers = grid_.cells(2);
    const sums::Cell first = cells_.range_of(sheet).first + (footprint_.uses_air_sums ? grid_.cells() : 0);
    const sums::CellRange wanted = {first + first_class_ * layers * size,
                                    first + (first_class_ + classes_) * layers * size};
    for (const auto& [cell, sum] : sums::within(*entries, wanted)) {
      const std::uint64_t layer = (cell - first) / size, column = (cell - first) % size;
      if (layer % layers != 0) continue;
      const double value = sum.value() * footprint_.of_layer(bin, layer);
      const std::size_t own = layer / layers - first_class_;
      for (std::size_t m = 0; m < maps_; ++m)
        values_[(nth * maps_ + m) * classes_ + own] += value * rates[m][column];
    }
    return {};
  }

  template <class T>
  void add(std::string name, Shape along, Attributes attributes, const std::vector<T>& values) {
    Shape whole;
    for (const std::size_t d : along) whole.push_back(schema_.dimensions[d].size);
    schema_.variables.push_back({std::move(name), std::is_integral_v<T> ? Type::i32 : Type::f64, false,
                                 std::move(attributes), std::move(along), std::move(whole)});
    const ByteView bytes = std::as_bytes(std::span(values));
    arrays_.emplace_back(bytes.begin(), bytes.end());
  }
  std::size_t add_count(const std::string& name, std::size_t first, std::size_t size, Attributes attributes) {
    std::vector<std::int32_t> numbers;
    for (std::size_t n = first; n < first + size; ++n) numbers.push_back(static_cast<std::int32_t>(n));
    schema_.dimensions.push_back({name, size});
    add(name, {schema_.dimensions.size() - 1}, std::move(attributes), numbers);
    return schema_.dimensions.size() - 1;
  }

  void lay_out() {
    const std::size_t classes =
        add_count("class", first_class_, classes_, class_attributes(job_, grid_, footprint_));
    std::vector<double> totals(members_ * classes_), means(classes_), spreads(classes_);
    for (std::size_t at = 0; at < values_.size(); ++at)
      totals[at / (maps_ * classes_) * classes_ + at % classes_] += values_[at];
    for (std::size_t at = 0; at < totals.size(); ++at) means[at % classes_] += totals[at];
    for (double& mean : means) mean /= members_;
    for (std::size_t at = 0; at < totals.size(); ++at)
      spreads[at % classes_] += (totals[at] - means[at % classes_]) * (totals[at] - means[at % classes_]);
    for (double& spread : spreads) spread = std::sqrt(spread / members_);

    const bool is_molar = fluxes_.molar_mass > 0;
    const auto described = [&](std::string_view prefix, std::string_view from) -> Attributes {
      return {{"long_name",
               fmt::format("{}{} from {}", prefix, is_molar ? "mole fraction" : "mixing ratio", from)},
              {"units", is_molar ? "ppm" : "kg kg-1"}};
    };
    if (!request_.summary) {
      Shape along;
      if (!request_.only_member)
        along.push_back(
            add_count("member", 0, members_,
                      {{"standard_name", "realization"}, {"long_name", "ensemble member"}, {"units", "1"}}));
      Shape by_flux = along;
      by_flux.push_back(
          add_count("flux", 0, maps_, {{"long_name", "line of tidewright_fluxes, from 0"}, {"units", "1"}}));
      along.push_back(classes), by_flux.push_back(classes);
      add("mixing_ratio", along, described("", "all fluxes"), totals);
      add("mixing_ratio_by_flux", by_flux, described("", "each flux"), values_);
    }
    if (request_.only_member) return;
    add("mixing_ratio_mean", {classes}, described("ensemble mean of the ", "all fluxes"), means);
    add("mixing_ratio_spread", {classes}, described("ensemble standard deviation of the ", "all fluxes"),
        spreads);
  }

  const job::Job& job_;
  const std::uint32_t index_;
  const job::Grid& grid_;
  const Scaling& footprint_;
  const GridRequest& request_;
  const Losses& losses_;
  Fluxes& fluxes_;
  const sums::Cells cells_{job_};
  const std::uint32_t first_member_ = request_.only_member.value_or(0),
                      members_ = request_.only_member ? 1 : job_.field.members;
  const std::size_t first_class_ = request_.only_class.value_or(0),
                    classes_ = request_.only_class ? 1 : grid_.classes, maps_ = fluxes_.maps.size();
  std::vector<double> values_ = std::vector<double>(members_ * maps_ * classes_);  // in that order
  std::vector<bool> is_unknown_ = std::vector<bool>(values_.size());               // likewise
  bool is_unknown_beyond_ = false;  // for particles that are outside the field
  job::Digest digest_;
  Schema schema_;
  std::vector<Bytes> arrays_;  // of its variables
};

}  // namespace

Result<> check_flux_product(const job::Job& job, const job::Grid& grid, const GridRequest& request,
                            Format format) {
  if (request.quantity != Quantity::footprint)
    return bad_input("--times-flux multiplies a footprint; add --as footprint");
  if (request.exceeds) return bad_input("--exceeds is for maps, and not for --times-flux; leave it out");
  if (format == Format::parquet)
    return bad_input("--times-flux: the product is not written as Parquet; end the name with .nc or .zarr");
  TW_TRY(scaling_of(job, grid, Quantity::footprint, 0, {}));
  if (job.field.radius == 0 || job.field.calendar.empty())
    return bad_input("--times-flux needs winds from files, on longitudes and latitudes");
  if (grid.vertical != "height" || job::metres_in(grid.vertical_units) == 0 || grid.edges[2].front() != 0)
    return bad_input(
        fmt::format(R"(--times-flux: the flux enters the lowest layer of "{}", which must begin at the )"
                    R"(ground; give the grid vertical = "height" and a z from 0, such as [0, 100])",
                    grid.name));
  return with_fluxes(job, grid, request, [&](const Fluxes& fluxes) -> Result<> {
    const std::uint64_t members = request.only_member ? 1 : job.field.members;
    if (members * fluxes.maps.size() * (request.only_class ? 1 : grid.classes) > dense_cells_max)
      return bad_input("--times-flux: there are too many values; give fewer maps, or one --member");
    TW_TRY(format_of_destination(request.out, fluxes.reader, request.overwrite));
    return {};
  });
}

Result<job::Digest> write_flux_product(const job::Job& job, std::uint32_t grid, const Scaling& scaling,
                                       const GridRequest& request, const Losses& losses,
                                       const sums::SheetSource& source, Format format,
                                       const std::filesystem::path& path) {
  return with_fluxes(job, job.grids[grid], request, [&](Fluxes& fluxes) -> Result<job::Digest> {
    Product product(job, grid, scaling, request, losses, fluxes);
    TW_TRY(product.add_up(source));
    product.tell_the_user();
    return format == Format::netcdf ? product.write<NetcdfFile>(path) : product.write<ZarrStore>(path);
  });
}

}  // namespace tidewright::exports
