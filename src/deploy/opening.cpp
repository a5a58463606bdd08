#include "deploy/opening.hpp"

#include <fmt/format.h>

#include <map>

#include "deploy/generation.hpp"
#include "deploy/survey.hpp"
#include "platform/real/files.hpp"
#include "store/paper_files.hpp"

namespace tidewright::deploy {
namespace {

namespace fs = std::filesystem;
using platform::ClusterFile;

// Without it a mark is of 0.13.0 or before, which sealed every note with the id alone.
constexpr std::string_view sealed_suffix = ".sealed";

std::string mark_prefix(store::ClusterId cluster) { return fmt::format("opened-{:016x}-", cluster); }

fs::path sealed_mark(const fs::path& data, store::ClusterId cluster, store::Opening opening) {
  return data / fmt::format("{}{:016x}{}", mark_prefix(cluster), opening, sealed_suffix);
}

// Each with its opening.
Result<std::map<fs::path, store::Opening>> marks_in(const fs::path& data, store::ClusterId cluster) {
  const std::string prefix = mark_prefix(cluster);
  std::map<fs::path, store::Opening> marks;
  std::error_code error;
  for (fs::directory_iterator at(data, error), end; !error && at != end; at.increment(error)) {
    const std::string name = at->path().filename();
    if (name.starts_with(prefix)) marks[at->path()] = std::strtoull(&name[prefix.size()], nullptr, 16);
  }
  if (error) return failure("cannot list " + data.string() + ": " + error.message());
  return marks;
}

Result<std::string> notes_in(const fs::path& data) {
  int reason = 0;
  Result<std::string> text = platform::read_text(data / store::burials_name, reason);
  if (text || reason == ENOENT) return text.value_or("");
  return failure(text.error().message + "; it says which jobs were deleted, so mend that file, or remove it");
}

Result<> set_mark(const fs::path& data, const ClusterFile& cluster) {
  auto marks = marks_in(data, cluster.id());
  TW_TRY(marks);
  if (marks->erase(opening_mark(data, cluster)) == 0 && cluster.opening != 0)
    TW_TRY(platform::write_private(opening_mark(data, cluster), ""));
  for (const auto& [other, opening] : *marks)
    if (::unlink(other.c_str()) != 0) return platform::system_failure("remove", other);
  return marks->empty() ? Result<>() : platform::sync_folder(data);
}

}  // namespace

fs::path opening_mark(const fs::path& data, const ClusterFile& cluster) {
  return sealed_mark(data, cluster.id(), cluster.opening);
}

Result<> check_same_opening(const fs::path& data, const ClusterFile& cluster) {
  const auto marks = marks_in(data, cluster.id());
  TW_TRY(marks);
  const bool has_served = cluster.generation > 0 && fs::exists(generation_folder(data, cluster));
  const bool is_ours = marks->empty() ? cluster.opening == 0 : std::ranges::any_of(*marks, [&](auto& mark) {
    return mark.second == cluster.opening;
  });
  if (has_served || is_ours || !is_data_folder(data)) return {};
  if (marks->empty()) {
    return bad_input(fmt::format(
        "{} was not in the back-up from which this cluster was opened, and the deletions here would erase "
        "its "
        "jobs: use an empty folder; or to have it taken, put it with the other data folders, and open them "
        "with --backup",
        data.string()));
  }
  return bad_input(
      fmt::format("{} belongs to another cluster, which was opened from a back-up, and the deletions here "
                  "would erase its "
                  "jobs: use an empty folder; or if only files were copied from there, remove {} and {}",
                  data.string(), marks->begin()->first.filename().string(), store::burials_name));
}

Result<> mark_opening(const fs::path& data, const ClusterFile& cluster) {
  const auto marks = marks_in(data, cluster.id());
  TW_TRY(marks);
  const fs::path mark = opening_mark(data, cluster);
  if (marks->contains(mark) || !marks->contains(fs::path(mark).replace_extension()))
    return set_mark(data, cluster);
  return deletions_in(data, cluster.id(), cluster.opening)
      .and_then(std::bind_front(take_over, data, cluster));
}

Result<store::Affirmations> deletions_in(const fs::path& data, store::ClusterId cluster, store::Opening own) {
  const auto marks = marks_in(data, cluster);
  TW_TRY(marks);
  std::set<store::Opening> seals{own};
  if (marks->empty()) seals.insert(0);
  if (!marks->contains(sealed_mark(data, cluster, own)))
    for (const auto& [mark, opening] : *marks) seals.insert(mark.extension() == sealed_suffix ? opening : 0);
  const Result<std::string> notes = notes_in(data);
  TW_TRY(notes);
  store::Affirmations jobs;
  for (const store::Opening opening : seals) {
    store::Affirmations ended;
    for (const JobId job :
         store::burials_in(std::as_bytes(std::span(*notes)), store::burial_seal(cluster, opening), ended))
      jobs[job] = std::max(jobs[job], ended[job]);
  }
  return jobs;
}

// The notes have both seals while the mark changes.
Result<> take_over(const fs::path& data, const ClusterFile& cluster, const store::Affirmations& deleted) {
  const Result<std::string> old = notes_in(data);
  TW_TRY(old);
  if (old->empty() && deleted.empty()) return set_mark(data, cluster);
  std::set<JobId> jobs;
  for (const auto& [job, affirmed] : deleted) jobs.insert(job);
  const Bytes lines = store::burial_lines(jobs, store::burial_seal(cluster.id(), cluster.opening), deleted);
  const std::string own(reinterpret_cast<const char*>(lines.data()), lines.size());
  TW_TRY(platform::write_private(data / store::burials_name, *old + own));
  TW_TRY(set_mark(data, cluster));
  return platform::write_private(data / store::burials_name, own);
}

}  // namespace tidewright::deploy
