#include "export/export.hpp"

#include <fmt/format.h>

#include "export/dealer.hpp"
#include "export/draft.hpp"
#include "export/netcdf_file.hpp"
#include "export/parquet_file.hpp"
#include "export/zarr_store.hpp"
#include "platform/url.hpp"

namespace tidewright::exports {
namespace {

namespace fs = std::filesystem;

Result<Format> check(const job::Job& job, const Request& request) {
  const job::TrajectoryRange range = request.range;
  if (request.condition) return format_of_destination(request.out, job, request.overwrite);
  if (request.selection != nullptr && range.size() == 0)
    return bad_input("--ids: the selection must name at least one trajectory, and has none");
  if (range.first >= range.end || range.end > job.trajectories()) {
    return bad_input(fmt::format("--ids {}:{} must name at least one trajectory, within 0:{}", range.first,
                                 range.end, job.trajectories()));
  }
  return format_of_destination(request.out, job, request.overwrite);
}

// By this a job that goes on knows when a copy has lost values.
std::string names_without_nan(const Layout& layout, const Tally& tally) {
  std::vector<std::string_view> names;
  for (std::size_t v = Layout::first_column; v < layout.variables.size(); ++v) {
    const std::size_t column = v - Layout::first_column;
    if (column < tally.has_nan.size() && tally.has_nan[column] == 0)
      names.push_back(layout.variables[v].name);
  }
  return fmt::format("{}", fmt::join(names, " "));
}

// `fill` writes every band, and returns their tally.
template <class Writer>
Result<job::Digest> write_as(const job::Job& job, const Request& request, const auto& fill) {
  const auto draft = Draft::begin(request.out);
  TW_TRY(draft);
  const Layout layout(job, request.range, request.selection);
  Writer writer((*draft)->content(), layout);
  if constexpr (std::is_same_v<Writer, NetcdfFile>) writer.record_pipe = request.record_pipe;
  TW_TRY(writer.create());
  const Result<Tally> tally = fill(writer, layout, (*draft)->content());
  TW_TRY(tally);
  const job::Digest& digest = tally->digest;
  const bool is_partial = request.partial || tally->prefixes > 0;
  if (tally->prefixes == 0 && request.digest && *request.digest != digest) {
    return failure(fmt::format("the records read have the digest {}, but the job's is {}; run `verify`",
                               digest.hex(), request.digest->hex()));
  }
  Attributes global = request.selection != nullptr ? provenance(job, *request.selection, digest, is_partial)
                                                   : provenance(job, request.range, digest, is_partial);
  global.emplace_back("tidewright_without_nan", names_without_nan(layout, *tally));
  if (request.condition)
    global.emplace_back("tidewright_condition", platform::without_possible_secrets(*request.condition));
  TW_TRY(writer.finish(global));
  TW_TRY((*draft)->publish(job, request.overwrite));
  if (tally->prefixes > 0 && request.on_losses) request.on_losses(tally->prefixes);
  return digest;
}

}  // namespace

Result<> check_destination(const fs::path& out) {
  TW_TRY(format_of_destination(out));
  return {};
}

Result<> check_destination(const fs::path& out, const job::Job& job, bool overwrite) {
  TW_TRY(format_of_destination(out, job, overwrite));
  return {};
}

Result<job::Digest> write(const job::Job& job, const job::TrackSource& source, const Request& request) {
  const Result<Format> format = check(job, request);
  TW_TRY(format);
  const auto fill = [&](auto& writer, const Layout& layout, const fs::path&) {
    return for_each_band(job, layout, source, {0, layout.bands()}, request.partial || request.on_losses,
                         [&](const Band& band) { return writer.write(band); });
  };
  if (*format == Format::parquet) return write_as<ParquetFile>(job, request, fill);
  return *format == Format::netcdf ? write_as<NetcdfFile>(job, request, fill)
                                   : write_as<ZarrStore>(job, request, fill);
}

Result<job::Digest> write_in_parallel(const job::Job& job, const Scribes& scribes, const Request& request) {
  const Result<Format> format = check(job, request);
  TW_TRY(format);
  if (*format != Format::zarr) return bad_input("--parallel writes only Zarr; end the name with .zarr");
  // Two nodes that wrote one band at different moments could mix prefixes of different lengths.
  if (request.partial)
    return bad_input("--parallel needs a job that is done; wait for it, or export without");
  TW_TRY(check_fits_a_node(Layout(job, request.range, request.selection)));
  return write_as<ZarrStore>(job, request, [&](ZarrStore&, const Layout& layout, const fs::path& store) {
    return deal_bands(scribes, layout, request.selection, store);
  });
}

}  // namespace tidewright::exports
