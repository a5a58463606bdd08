#include "deploy/generation.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <charconv>
#include <condition_variable>
#include <map>

#include "platform/real/files.hpp"

namespace tidewright::deploy {
namespace {

namespace fs = std::filesystem;
using platform::ClusterFile;

constexpr std::chrono::seconds look_interval{3};

// A mark is a folder's name, which no torn write can reach.
std::string mark_prefix(const ClusterFile& cluster) {
  return fmt::format("generation-{:016x}-", cluster.id());
}

using Marks = std::map<fs::path, std::int64_t>;

// Those of this cluster, but for the file's own.
Result<Marks> other_marks(const fs::path& data, const ClusterFile& cluster) {
  const std::string prefix = mark_prefix(cluster);
  Marks marks;
  std::error_code error;
  for (fs::directory_iterator at(data, error), end; !error && at != end; at.increment(error)) {
    const std::string name = at->path().filename();
    if (name.starts_with(prefix))
      std::from_chars(name.data() + prefix.size(), name.data() + name.size(), marks[at->path()]);
  }
  if (error) return failure("cannot list " + data.string() + ": " + error.message());
  marks.erase(generation_folder(data, cluster));
  return marks;
}

Result<Marks> earlier_marks(const fs::path& data, const ClusterFile& cluster) {
  Result<Marks> marks = other_marks(data, cluster);
  for (const auto& [path, number] : marks.value_or(Marks())) {
    if (number < cluster.generation) continue;
    return bad_input(fmt::format(
        "the cluster has moved: {} was taken by move {}, which this cluster file does not know of; "
        "use the file that `tidewright move` wrote last",
        data.string(), number));
  }
  return marks;
}

}  // namespace

// Two moves from one file have the same number, and differ in their keys.
fs::path generation_folder(const fs::path& data, const ClusterFile& cluster) {
  if (cluster.generation == 0) return data;
  return data / fmt::format("{}{}-{:016x}", mark_prefix(cluster), cluster.generation,
                            cluster.credentials.cluster_id());
}

Result<std::int64_t> generation_of(const fs::path& data, const ClusterFile& cluster) {
  const Result<Marks> marks = other_marks(data, cluster);
  TW_TRY(marks);
  std::int64_t last = fs::exists(generation_folder(data, cluster)) ? cluster.generation : 0;
  for (const auto& [path, number] : *marks) last = std::max(last, number);
  return last;
}

// A folder that a move has emptied is gone, or was made anew, and the mark is in the one above.
Result<> check_not_superseded(const fs::path& data, const ClusterFile& cluster) {
  std::error_code ignored;
  for (const fs::path& folder : {data, (fs::absolute(data, ignored) / "..").lexically_normal()}) {
    const Result<Marks> marks = earlier_marks(folder, cluster);
    if (!marks && marks.error().kind == Error::Kind::bad_input) return tl::unexpected(marks.error());
  }
  return {};
}

Result<> enter_generation(const fs::path& data, const ClusterFile& cluster) {
  const Result<Marks> earlier = earlier_marks(data, cluster);
  TW_TRY(earlier);
  TW_TRY(platform::create_folder(generation_folder(data, cluster)));
  std::error_code ignored;  // the next start tries again
  for (const auto& [path, number] : *earlier) fs::remove_all(path, ignored);
  return {};
}

std::jthread end_when_superseded(fs::path data, ClusterFile cluster) {
  return std::jthread([data = std::move(data), cluster = std::move(cluster)](const std::stop_token& stop) {
    std::mutex mutex;
    std::condition_variable_any sleep;
    for (std::unique_lock lock(mutex);
         !sleep.wait_for(lock, stop, look_interval, [&] { return stop.stop_requested(); });) {
      const Result<> current = check_not_superseded(data, cluster);
      if (current) continue;
      spdlog::error("{}", current.error().message);
      std::_Exit(2);
    }
  });
}

}  // namespace tidewright::deploy
