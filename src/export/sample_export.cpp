#include "export/sample_export.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "export/grid_layout.hpp"
#include "export/layout.hpp"
#include "export/netcdf_file.hpp"
#include "export/zarr_store.hpp"
#include "field/maths.hpp"
#include "job/samples/samples.hpp"

namespace tidewright::exports {
namespace {

using Row = job::Samples::Row;

class SampleExport {
 public:
  SampleExport(const job::Job& job, std::uint32_t grid, job::Samples samples, const GridRequest& request)
      : job_(job), index_(grid), grid_(job.grids[grid]), samples_(std::move(samples)), request_(request) {
    lay_out();
  }

  Result<> read_losses(const job::TrackSource& source) {
    const std::uint64_t count = job_.seeding.count;
    TW_TRY(source({first_member_ * count, (first_member_ + members_) * count},
                  [&](std::span<const job::Track> tracks) {
                    losses_.add(tracks);
                    return Result<>();
                  }));
    losses_.finish();
    return {};
  }

  template <class Writer>
  Result<job::Digest> write(const std::filesystem::path& path, const sums::SheetSource& source) {
    Writer writer(path, schema_);
    TW_TRY(writer.create());
    for (std::size_t v = 0; v < coordinates_.size(); ++v) TW_TRY(writer.write(v, {0}, coordinates_[v]));
    const auto put = [&](std::size_t variable, std::size_t member, const std::vector<double>& values) {
      Shape place(schema_.variables[variable].dimensions.size());
      place[0] = member;
      return writer.write(variable, place, std::as_bytes(std::span(values)));
    };
    // By Welford's method. A value that is unknown in one member is so in the mean.
    const std::size_t size = classes_ * samples_.rows.size();
    std::vector<double> means(size), spreads(size), values, particles;
    for (std::uint32_t nth = 0; nth < members_; ++nth) {
      TW_TRY(read_member(source, first_member_ + nth, values, particles));
      for (std::size_t i = 0; i < size; ++i) {
        const double excess = values[i] - means[i];
        means[i] += excess / (nth + 1);
        spreads[i] += excess * (values[i] - means[i]);
      }
      if (request_.summary) continue;
      TW_TRY(put(each_, nth, values));
      TW_TRY(put(each_ + 1, nth, particles));
    }
    for (double& spread : spreads) spread = std::sqrt(spread / members_);
    if (std::ranges::any_of(spreads, [](double spread) { return std::isinf(spread); }))
      return overflow_of(grid_);
    if (!request_.only_member) {
      TW_TRY(put(mean_, 0, means));
      TW_TRY(put(mean_ + 1, 0, spreads));
    }
    TW_TRY(writer.finish(attributes()));
    return digest_;
  }

  void tell_the_user() const {
    losses_.tell_the_user("columns and empty rows", is_unknown_beyond_);
    if (is_empty_ && !request_.stored_steps && losses_.total(job::Ending::missing_data) == 0) {
      fmt::print(stderr,
                 "tidewright: warning: no particle ever came within the sample \"{}\"; look at its places, "
                 "radius and depth\n",
                 grid_.name);
    }
  }

 private:
  template <class T>
  void add_coordinate(std::string name, std::size_t dimension, Attributes attributes, auto value_at) {
    const std::size_t size = schema_.dimensions[dimension].size;
    std::erase_if(attributes,
                  [](const auto& each) { return each.first == "modulo" || each.first == "axis"; });
    schema_.variables.push_back({std::move(name),
                                 std::is_integral_v<T> ? Type::i32 : Type::f64,
                                 false,
                                 std::move(attributes),
                                 {dimension},
                                 {size}});
    Bytes& bytes = coordinates_.emplace_back();
    for (std::size_t i = 0; i < size; ++i) {
      const auto value = static_cast<T>(value_at(i));
      append(bytes, bytes_of(value));
    }
  }
  std::size_t add_count(const std::string& name, std::size_t size, Attributes attributes) {
    schema_.dimensions.push_back({name, size});
    attributes.emplace_back("units", "1");
    add_coordinate<std::int32_t>(name, schema_.dimensions.size() - 1, std::move(attributes), std::identity());
    return schema_.dimensions.size() - 1;
  }

  void lay_out() {
    const std::vector<Row>& rows = samples_.rows;
    schema_.deflates = true;
    const std::size_t sample = add_count("sample", rows.size(), {{"long_name", "row of the samples"}});
    add_coordinate<double>("time", sample, time_attributes(job_.field),
                           [&](std::size_t i) { return rows[i].time; });
    add_coordinate<double>("lon", sample, position_attributes("lon", job_.field),
                           [&](std::size_t i) { return rows[i].lon; });
    add_coordinate<double>("lat", sample, position_attributes("lat", job_.field),
                           [&](std::size_t i) { return rows[i].lat; });
    add_coordinate<double>("height", sample,
                           {{"long_name", "height above the ground; NaN for a column"},
                            {"standard_name", "height"},
                            {"units", "m"},
                            {"positive", "up"}},
                           [&](std::size_t i) { return rows[i].height; });
    std::string placing = "time lon lat height";
    if (!samples_.names.empty()) {
      add_coordinate<std::int32_t>("site", sample,
                                   {{"long_name", "line of tidewright_sites, from 0"}, {"units", "1"}},
                                   [&](std::size_t i) { return rows[i].site; });
      placing += " site";
    }
    Shape along = {sample};
    if (!grid_.class_column.empty() && !request_.only_class)
      along.insert(along.begin(), add_count("class", classes_, {{"long_name", grid_.class_column}}));
    Shape chunk;
    for (const std::size_t d : along) chunk.push_back(schema_.dimensions[d].size);
    Shape by_member = along, members_chunk = chunk;
    if (!request_.only_member && !request_.summary) {
      by_member.insert(by_member.begin(),
                       add_count("member", members_,
                                 {{"standard_name", "realization"}, {"long_name", "ensemble member"}}));
      members_chunk.insert(members_chunk.begin(), 1);
    }

    const std::string what = molar_mass_ > 0 ? "mole fraction" : "mixing ratio of " + grid_.weight,
                      units = molar_mass_ > 0 ? "ppm" : "kg kg-1";
    const auto add = [&](const char* name, const std::string& long_name, const std::string& its_units,
                         bool has_members) {
      schema_.variables.push_back({name,
                                   Type::f64,
                                   false,
                                   {{"long_name", long_name}, {"units", its_units}, {"coordinates", placing}},
                                   has_members ? by_member : along,
                                   has_members ? members_chunk : chunk});
    };
    each_ = schema_.variables.size();
    if (!request_.summary) {
      add("mixing_ratio", what, units, true);
      add("particles", "mean number of particles within the sample", "1", true);
    }
    mean_ = schema_.variables.size();
    if (request_.only_member) return;
    add("mixing_ratio_mean", "ensemble mean of the " + what, units, false);
    add("mixing_ratio_spread", "ensemble standard deviation of the " + what, units, false);
  }

  Result<> read_member(const sums::SheetSource& source, std::uint32_t member, std::vector<double>& values,
                       std::vector<double>& particles) {
    const sums::Sheet sheet{index_, member, 0};
    const Result<sums::Entries> entries = source(sheet);
    TW_TRY(entries);
    for (const sums::Entry& entry : *entries) digest_.add(entry.cell, 0, bytes_of(entry.sum));
    is_empty_ &= entries->empty();
    const std::size_t rows = samples_.rows.size(), size = classes_ * rows;
    const auto unpack = [&](sums::Cell first, std::vector<double>& to) {
      to.assign(size, 0);
      for (const auto& [cell, sum] : sums::within(*entries, {first, first + size}))
        to[cell - first] = sum.value();
    };
    const sums::Cell first = sums::Cells(job_).range_of(sheet).first + request_.only_class.value_or(0) * rows;
    unpack(first, particles);
    unpack(first + grid_.cells(), values);

    const double reach = samples_.chord(job_.field) * job_.field.radius;
    const double factor =
        (molar_mass_ > 0 ? ppm_per_mixing_ratio(molar_mass_) : 1) / (field::maths::pi * reach * reach);
    for (std::size_t i = 0; i < size; ++i) {
      const Row& row = samples_.rows[i % rows];
      const auto [from, until] = samples_.steps_of(row, job_.timeline);
      const bool is_to_come = until > request_.stored_steps.value_or(until);
      // Every circle lies within the field, and every station under its top, but a column has no top.
      const Losses::Reach lost = losses_.reach(member, until);
      const bool is_reached =
          (lost.anywhere && particles[i] == 0) || (lost.past_the_levels && row.is_column());
      is_unknown_beyond_ |= (is_reached || lost.anywhere) && lost.beyond_the_sides;
      const bool is_unknown = row.is_dropped || is_to_come || is_reached;
      values[i] = is_unknown ? NAN : values[i] * factor / (until - from + 1);
      particles[i] = is_to_come ? NAN : particles[i] / (until - from + 1);
      if (std::isinf(values[i])) return overflow_of(grid_);
    }
    return {};
  }

  Attributes attributes() const {
    Attributes global = provenance(job_, digest_, request_.stored_steps.has_value());
    global.insert(global.end(), {{"featureType", "point"}, {"tidewright_sample", grid_.name}});
    if (!samples_.names.empty())
      global.emplace_back("tidewright_sites", fmt::format("{}", fmt::join(samples_.names, "\n")));
    if (request_.only_member)
      global.emplace_back("tidewright_member", static_cast<std::int32_t>(first_member_));
    if (request_.only_class)
      global.emplace_back("tidewright_class", static_cast<std::int32_t>(*request_.only_class));
    std::ranges::move(losses_.attributes(), std::back_inserter(global));
    return global;
  }

  const job::Job& job_;
  const std::uint32_t index_;
  const job::Grid& grid_;
  const job::Samples samples_;
  const GridRequest& request_;
  const double molar_mass_ = request_.molar_mass > 0 ? request_.molar_mass : samples_.molar_mass;
  const std::uint32_t first_member_ = request_.only_member.value_or(0),
                      members_ = request_.only_member ? 1 : job_.field.members;
  const std::size_t classes_ = request_.only_class ? 1 : grid_.classes;
  Schema schema_;
  std::vector<Bytes> coordinates_;   // the first variables
  std::size_t each_ = 0, mean_ = 0;  // places among the variables; `particles` and the spread follow them
  Losses losses_{job_, grid_, request_.only_member, false};
  bool is_unknown_beyond_ = false;  // a row is, or may be low, for particles that are outside the field
  bool is_empty_ = true;
  job::Digest digest_;
};

}  // namespace

Result<> check_samples(const GridRequest& request, Format format) {
  if (request.quantity != Quantity::sum && request.quantity != Quantity::mixing_ratio)
    return bad_input(fmt::format(R"(--as: "{}" is a sample, which gives only a mixing ratio; leave it out)",
                                 request.grid));
  if (!request.flux_file.empty())
    return bad_input(
        fmt::format(R"(--times-flux: "{}" is a sample, and no footprint; leave it out)", request.grid));
  if (format == Format::parquet)
    return bad_input("samples are not written as Parquet; end the name with .nc or .zarr");
  return {};
}

Result<job::Digest> write_samples(const job::Job& job, std::uint32_t grid, const job::TrackSource& tracks,
                                  const sums::SheetSource& source, const GridRequest& request) {
  Result<job::Samples> samples = job::unpack(job.grids[grid].samples.value_or(job::PackedSamples()));
  TW_TRY(samples);
  SampleExport exporter(job, grid, std::move(*samples), request);
  TW_TRY(exporter.read_losses(tracks));
  const Result<Format> format = format_of_destination(request.out, job, request.overwrite);
  TW_TRY(format);
  const auto draft = Draft::begin(request.out);
  TW_TRY(draft);
  const Result<job::Digest> digest = format == Format::netcdf
                                         ? exporter.write<NetcdfFile>((*draft)->content(), source)
                                         : exporter.write<ZarrStore>((*draft)->content(), source);
  TW_TRY(digest);
  TW_TRY((*draft)->publish(job, request.overwrite));
  exporter.tell_the_user();
  return digest;
}

}  // namespace tidewright::exports
