// A small job of several bands, and a folder to export it into.
#pragma once

#include <gtest/gtest.h>

#include "export/export.hpp"

namespace tidewright::exports {

namespace fs = std::filesystem;

inline job::Job two_members() {
  job::Job job;
  job.field.members = 2;
  job.seeding.count = 450;
  job.timeline = {.start = 10, .dt = 0.5, .steps = 3999, .record_every = 2};
  job.physics.columns = {{"x", job::Column::Type::f64}, {"status", job::Column::Type::i32}};
  return job;
}

// Trajectory n has n % 5 records.
inline job::Track track_of(Trajectory n) {
  job::Track track{.trajectory = n, .ending = job::Ending::stopped};
  for (Step i = 0; i < n % 5; ++i) {
    track.steps.push_back(2 * i);
    append(track.values, bytes_of(n + 0.25 * i));
    append(track.values, bytes_of(std::int32_t(i)));
  }
  return track;
}

inline job::TrackSource source_with(std::function<void(std::vector<job::Track>&)> damage = [](auto&) {}) {
  return [damage](job::TrajectoryRange range, const job::TrackSink& sink) {
    std::vector<job::Track> tracks;
    for (Trajectory n = range.first; n < range.end; ++n) tracks.push_back(track_of(n));
    damage(tracks);
    return sink(tracks);
  };
}

class Export : public testing::Test {
 protected:
  Export() {
    std::string pattern = fs::temp_directory_path() / "tidewright-export-XXXXXX";
    folder = mkdtemp(pattern.data());
  }
  ~Export() override { fs::remove_all(folder); }

  Result<job::Digest> to(const std::string& name, const job::TrackSource& source = source_with()) {
    return write(job, source, {folder / name, range});
  }
  std::ptrdiff_t entries() const { return std::distance(fs::directory_iterator(folder), {}); }

  fs::path folder;
  const job::Job job = two_members();
  const job::TrajectoryRange range{3, 900};
};

}  // namespace tidewright::exports
