#include "deploy/survey.hpp"

#include <fmt/format.h>

#include <map>
#include <set>

#include "deploy/generation.hpp"
#include "platform/real/files.hpp"
#include "store/log.hpp"
#include "store/paper_files.hpp"

namespace tidewright::deploy {
namespace {

namespace fs = std::filesystem;
using Paths = std::span<const fs::path>;

// 0.4.0 wrote no label for etcd's data, and no deeds.
Result<> check_has_deeds(const fs::path& data) {
  if (!fs::exists(data / "etcd/data/member") || fs::exists(data / "etcd/data/label")) return {};
  return bad_input(data.string() +
                   " is of Tidewright 0.4.0, whose jobs are only in etcd: start the cluster once at its old "
                   "addresses, with this version, and then move it");
}

std::optional<fs::path> data_folder_below(const fs::path& folder, int levels = 3) {
  if (levels == 0 || !fs::is_directory(folder)) return std::nullopt;
  for (const fs::path& entry : fs::directory_iterator(folder)) {
    if (::access(entry.c_str(), R_OK | X_OK) != 0 && platform::is_bad_path(errno)) continue;
    if (is_data_folder(entry)) return entry;
    if (auto found = data_folder_below(entry, levels - 1)) return found;
  }
  return std::nullopt;
}

// A cluster that has never run has only empty folders.
Result<> check_found(const fs::path& root, Paths paths) {
  const bool has_data = std::ranges::any_of(paths, is_data_folder);
  for (const fs::path& folder : has_data ? paths : Paths(&root, 1)) {
    const auto deeper = is_data_folder(folder) ? std::nullopt : data_folder_below(folder);
    if (!deeper) continue;
    return bad_input(
        fmt::format("the data folder {} lies too deep: put each directly in {}, or give another --data",
                    deeper->string(), root.string()));
  }
  if (has_data || fs::is_directory(paths.front())) return {};
  return bad_input(fmt::format(
      "--data {} has no data folder in it: give the folder that holds all the nodes' data folders",
      root.string()));
}

// A copy would be told of every deletion, and so be no back-up any more.
Result<> check_no_copies(Paths paths) {
  std::map<std::string, fs::path> disks;
  for (const fs::path& folder : paths) {
    if (!fs::is_directory(folder)) continue;
    for (const fs::directory_entry& file : fs::directory_iterator(folder)) {
      const std::string name = file.path().filename();
      if (!store::format_named_by(name) || disks.try_emplace(name, folder).second) continue;
      return bad_input(fmt::format(
          "{} and {} are copies of one data folder, and a move would use up both: keep back-ups elsewhere; "
          "or to have both taken, remove {} from one",
          disks.at(name).string(), folder.string(), name));
    }
  }
  return {};
}

// The last move left no such folder, and a node would have marked it. Its original may be long gone.
Result<> check_no_strays(const fs::path& root, Paths leaving, const platform::ClusterFile& cluster) {
  if (cluster.generation == 0 || !fs::exists(generation_folder(root, cluster))) return {};
  for (const fs::path& folder : leaving) {
    const bool is_numbered = folder.filename().string().find_first_not_of("0123456789") == std::string::npos;
    if (is_numbered || folder.extension() == leaving_suffix || !is_data_folder(folder) ||
        fs::exists(generation_folder(folder, cluster)))
      continue;
    return bad_input(
        fmt::format("{} has served no node since the last move, and seems to be a back-up, which a move "
                    "would use up: keep "
                    "it elsewhere; or to have it taken, give it a free number as its name",
                    folder.string()));
  }
  return {};
}

// Two mounts of one device are told apart by rename(), even of a file that is not there.
bool can_rename_between(const fs::path& one, const fs::path& other) {
  struct stat first {};
  struct stat second {};
  if (::stat(one.c_str(), &first) == 0 && ::stat(other.c_str(), &second) == 0 &&
      first.st_dev != second.st_dev)
    return false;
  std::string name = "absent";
  while (fs::exists(fs::symlink_status(one / name))) name += '_';
  return ::rename((one / name).c_str(), (other / name).c_str()) == 0 || errno != EXDEV;
}

Result<> check_one_mount(const fs::path& root, Paths staying, Paths leaving) {
  const auto check = [&](const fs::path& folder, const fs::path& other) -> Result<> {
    if (can_rename_between(folder, other)) return {};
    return bad_input(fmt::format(
        "{} cannot be emptied by renaming, since it is on another mount than {}: move without --data, and "
        "start a node on each folder where it is; or if this is a back-up, copy all its folders to one mount",
        folder.string(), other.string()));
  };
  for (const fs::path& folder : leaving) {
    if (!fs::is_symlink(folder)) TW_TRY(check(folder, root));
    TW_TRY(check(folder, leaving.front()));
  }
  if (std::ranges::none_of(leaving, is_data_folder)) return {};
  for (const fs::path& folder : staying) TW_TRY(check(leaving.front(), fs::exists(folder) ? folder : root));
  return {};
}

Result<> check_writable(const fs::path& folder) {
  if (!fs::exists(fs::symlink_status(folder)) || ::access((folder / ".").c_str(), W_OK) == 0) return {};
  return failure(platform::system_failure("write in", folder).value().message +
                 "; `move` changes the data folders, so mend that, or give it copies");
}

}  // namespace

bool is_data_folder(const fs::path& folder) {
  return fs::is_directory(folder) && folder.filename() != "lost+found" &&
         std::any_of(fs::directory_iterator(folder), {}, [](const fs::path& entry) {
           const std::string name = entry.filename();
           return store::format_named_by(name) || store::job_named_by(name) || store::deed_named_by(name) ||
                  name == store::burials_name;
         });
}

Result<std::vector<fs::path>> survey(const fs::path& root, std::size_t nodes,
                                     const platform::ClusterFile& cluster) {
  std::vector<fs::path> paths(nodes);
  for (std::size_t node = 0; node < nodes; ++node) paths[node] = root / std::to_string(node);
  std::set<fs::path> others(fs::directory_iterator(root), {});
  for (const fs::path& path : paths) others.erase(path);
  std::ranges::copy_if(others, std::back_inserter(paths), [](const fs::path& path) {
    return is_data_folder(path) || (fs::is_directory(path) && path.extension() == leaving_suffix);
  });
  const Paths staying = Paths(paths).first(nodes), leaving = Paths(paths).subspan(nodes);

  TW_TRY(check_writable(root));
  for (const fs::path& path : paths) {
    TW_TRY(check_writable(path));
    TW_TRY(check_has_deeds(path));
  }
  TW_TRY(check_found(root, paths));
  TW_TRY(check_no_copies(paths));
  TW_TRY(check_no_strays(root, leaving, cluster));
  TW_TRY(check_one_mount(root, staying, leaving));
  return paths;
}

}  // namespace tidewright::deploy
