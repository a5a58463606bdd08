#include "export/export.hpp"

#include <fmt/format.h>

#include "export/draft.hpp"
#include "export/netcdf_file.hpp"
#include "export/zarr_store.hpp"

namespace tidewright::exports {
namespace {

template <class Writer>
Result<job::Digest> write_as(const job::Job& job, const job::TrackSource& source, const Request& request) {
  const auto draft = Draft::begin(request.out);
  TW_TRY(draft);
  const Layout layout(job, request.range);
  Writer writer((*draft)->content(), layout);
  TW_TRY(writer.create());
  const auto digest = for_each_block(job, layout, source, {0, layout.blocks()}, request.partial,
                                     [&](const Block& block) { return writer.write(block); });
  TW_TRY(digest);
  TW_TRY(writer.finish(provenance(job, request.range, *digest, request.partial)));
  TW_TRY((*draft)->publish());
  return digest;
}

}  // namespace

Result<> check_destination(const std::filesystem::path& out) {
  TW_TRY(format_of_destination(out));
  return {};
}

Result<job::Digest> write(const job::Job& job, const job::TrackSource& source, const Request& request) {
  const job::TrajectoryRange range = request.range;
  if (range.first >= range.end || range.end > job.trajectories()) {
    return bad_input(fmt::format("--ids {}:{} must name at least one trajectory, within 0:{}", range.first,
                                 range.end, job.trajectories()));
  }
  const auto format = format_of_destination(request.out);
  TW_TRY(format);
  return *format == Format::netcdf ? write_as<NetcdfFile>(job, source, request)
                                   : write_as<ZarrStore>(job, source, request);
}

}  // namespace tidewright::exports
