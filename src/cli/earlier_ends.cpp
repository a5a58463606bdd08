#include "cli/earlier_ends.hpp"

#include "base/stored.hpp"
#include "base/wire.hpp"
#include "platform/real/files.hpp"

namespace tidewright::cli {
namespace {

namespace fs = std::filesystem;
using Tracks = std::vector<job::Track>;

std::uint64_t tracks_per_file(const job::Job& job) { return 32 * MiB / (job.record_bytes() + 128) + 1; }

Result<> write(const fs::path& path, const Bytes& bytes) {
  return platform::write_private(path, {reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

tl::unexpected<Error> damaged(const fs::path& folder) {
  return failure(folder.string() + " is damaged: remove it");
}

// The definition comes last, so a folder that has it is whole.
Result<> keep(const job::DoneJob& done, const fs::path& folder) {
  TW_TRY(platform::create_folder(folder));
  const std::uint64_t all = done.job->trajectories(), each = tracks_per_file(*done.job);
  for (std::uint64_t first = 0; first < all; first += each) {
    Tracks ends;
    TW_TRY(done.tracks({first, std::min(first + each, all)}, [&](std::span<const job::Track> tracks) {
      for (const job::Track& track : tracks) {
        job::Track& end = ends.emplace_back(job::Track{track.trajectory, track.ending});
        if (track.steps.empty()) continue;
        end.steps = {track.steps.back()};
        append(end.values, ByteView(track.values).last(done.job->record_bytes()));
      }
      return Result<>();
    }));
    TW_TRY(write(folder / std::to_string(first), wire::encode(ends)));
  }
  return write(folder / "job", stored::encode(*done.job));
}

Result<> feed(const fs::path& folder, std::uint64_t each, job::TrajectoryRange range,
              const job::TrackSink& sink) {
  for (std::uint64_t first = range.first / each * each; first < range.end; first += each) {
    const Result<std::string> text = platform::read_text(folder / std::to_string(first));
    TW_TRY(text);
    const auto ends = wire::decode<Tracks>(std::as_bytes(std::span(*text)));
    const std::uint64_t from = std::max(range.first, first) - first, to = std::min(range.end - first, each);
    if (!ends || ends->size() < to) return damaged(folder);
    TW_TRY(sink(std::span(*ends).subspan(from, to - from)));
  }
  return {};
}

}  // namespace

job::JobReader keeping_ends(job::JobReader read_job, const fs::path& folder) {
  return [read_job = std::move(read_job), folder](const std::string& id) -> Result<job::DoneJob> {
    const fs::path own = folder / id;
    if (!fs::exists(own / "job"))
      TW_TRY(read_job(id).and_then([&](const job::DoneJob& done) { return keep(done, own); }));
    const Result<std::string> text = platform::read_text(own / "job");
    TW_TRY(text);
    const auto job = stored::decode<job::Job>(std::as_bytes(std::span(*text)));
    if (!job) return damaged(own);
    return job::DoneJob{std::make_shared<const job::Job>(*job),
                        std::bind_front(feed, own, tracks_per_file(*job))};
  };
}

}  // namespace tidewright::cli
