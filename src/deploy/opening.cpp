#include "deploy/opening.hpp"

#include <fmt/format.h>

#include "deploy/generation.hpp"
#include "deploy/survey.hpp"
#include "platform/real/files.hpp"

namespace tidewright::deploy {
namespace {

namespace fs = std::filesystem;
using platform::ClusterFile;

std::string mark_prefix(const ClusterFile& cluster) { return fmt::format("opened-{:016x}-", cluster.id()); }

Result<std::vector<fs::path>> marks_in(const fs::path& data, const ClusterFile& cluster) {
  std::vector<fs::path> marks;
  std::error_code error;
  for (fs::directory_iterator at(data, error), end; !error && at != end; at.increment(error))
    if (at->path().filename().string().starts_with(mark_prefix(cluster))) marks.push_back(at->path());
  if (error) return failure("cannot list " + data.string() + ": " + error.message());
  return marks;
}

}  // namespace

fs::path opening_mark(const fs::path& data, const ClusterFile& cluster) {
  return data / fmt::format("{}{:016x}", mark_prefix(cluster), cluster.opening);
}

Result<> check_same_opening(const fs::path& data, const ClusterFile& cluster) {
  const auto marks = marks_in(data, cluster);
  TW_TRY(marks);
  const bool is_ours = marks->empty() ? cluster.opening == 0 || fs::exists(generation_folder(data, cluster))
                                      : std::ranges::count(*marks, opening_mark(data, cluster)) > 0;
  if (is_ours || !is_data_folder(data)) return {};
  return bad_input(fmt::format(
      "{} {}, and its deletions would erase jobs here: use an empty folder; or to have it taken, put it with "
      "the other data folders, and run `tidewright move` with --data and --backup",
      data.string(),
      marks->empty() ? "was not in the back-up from which this cluster was opened"
                     : "belongs to another cluster, which was opened from a back-up"));
}

Result<> mark_opening(const fs::path& data, const ClusterFile& cluster) {
  Result<std::vector<fs::path>> marks = marks_in(data, cluster);
  TW_TRY(marks);
  const bool is_marked = std::erase(*marks, opening_mark(data, cluster)) > 0;
  for (const fs::path& other : *marks)
    if (::unlink(other.c_str()) != 0) return platform::system_failure("remove", other);
  if (is_marked || cluster.opening == 0) return {};
  return platform::write_private(opening_mark(data, cluster), "");
}

}  // namespace tidewright::deploy
