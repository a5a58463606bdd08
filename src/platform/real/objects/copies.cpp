#include "platform/real/objects/copies.hpp"

#include <fcntl.h>
#include <sys/vfs.h>
#include <xxhash.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <utility>

namespace tidewright::platform {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t second_ns = 1'000'000'000;
constexpr int links_max = 40;
constexpr std::size_t first_copies_max = 1 << 16;

// NFS, Lustre, GPFS, BeeGFS, Ceph and PanFS: every machine sees the same inodes.
constexpr std::array<std::uint32_t, 6> network_types{0x6969,     0x0bd00bd0, 0x47504653,
                                                     0x19830326, 0x00c36400, 0xaad7aaea};
// FUSE, CIFS, SMB2, 9P, FAT and exFAT may number a file anew whenever the kernel has forgotten it.
constexpr std::array<std::uint32_t, 6> forgetful_types{0x65735546, 0xff534d42, 0xfe534d42,
                                                       0x01021997, 0x4d44,     0x2011bab0};

// The upper half of a file system's number is that of its machine, or 0 on the network.
constexpr std::uint64_t machine_mask = ~std::uint64_t{UINT32_MAX};

// Containers count as machines, since they may have different folders under one name. 0 if it is unknown.
std::uint64_t this_machine() {
  static const std::uint64_t number = []() -> std::uint64_t {
    std::string text;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> text;
    std::error_code error;
    const fs::path mounts = fs::read_symlink("/proc/self/ns/mnt", error);
    if (text.empty() || error) return 0;
    text += mounts;
    return XXH3_64bits(text.data(), text.size()) & machine_mask;
  }();
  return number;
}

std::optional<std::string> swapped_on(const fs::path& path, std::int64_t time, int& links) {
  fs::path reached;
  for (const fs::path& name : path) {
    const fs::path folder = reached;
    reached /= name;
    struct stat entry {};
    struct stat above {};
    if (name == "." || name == ".." || ::lstat(reached.c_str(), &entry) != 0 ||
        ::stat(folder.c_str(), &above) != 0)
      continue;
    // The links of /proc have no size, and the time at which they were first looked at.
    const bool is_link = S_ISLNK(entry.st_mode) && entry.st_size > 0;
    // A new entry gives a folder a new ctime too, but with the same mtime.
    const bool is_renamed =
        S_ISDIR(entry.st_mode) && entry.st_dev == above.st_dev &&
        (entry.st_ctim.tv_sec != entry.st_mtim.tv_sec || entry.st_ctim.tv_nsec != entry.st_mtim.tv_nsec);
    if ((is_link || is_renamed) && is_touched_since(entry, time) && is_touched_since(above, time))
      return reached;
    if (std::error_code error; is_link && ++links <= links_max)
      if (auto swapped = swapped_on(folder / fs::read_symlink(reached, error), time, links)) return swapped;
  }
  return std::nullopt;
}

}  // namespace

std::uint64_t file_system_of(const std::string& path) {
  std::error_code error;
  fs::path folder = fs::canonical(path, error);
  struct statfs system {};
  if (error || ::statfs(folder.c_str(), &system) != 0) return 0;
  const auto type = static_cast<std::uint32_t>(system.f_type);
  const bool is_network = std::ranges::count(network_types, type) > 0;
  if ((!is_network && this_machine() == 0) || std::ranges::count(forgetful_types, type) > 0) return 0;

  struct statx root {};
  struct statx next {};
  if (!fs::is_directory(folder, error)) folder = folder.parent_path();
  for (;; folder = folder.parent_path()) {
    struct statx status {};
    if (::statx(AT_FDCWD, folder.c_str(), 0, STATX_INO, &status) != 0) return 0;
    if (root.stx_ino != 0 &&
        (status.stx_dev_major != root.stx_dev_major || status.stx_dev_minor != root.stx_dev_minor))
      break;
    next = std::exchange(root, status);
    if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0 || !folder.has_relative_path()) break;
  }
  // Many servers have a root with the same inode, so there the next folder on the way counts too.
  const std::uint64_t marks[] = {type, root.stx_ino, is_network ? next.stx_ino : root.stx_dev_minor};
  return (is_network ? 0 : this_machine()) | (XXH3_64bits(marks, sizeof marks) & ~machine_mask) | 1;
}

bool is_elsewhere(const Sighting& sighting) {
  const std::uint64_t machine = sighting.file_system & machine_mask;
  // Even if it was on the network, this machine may have a copy under the same name.
  return machine == 0 || machine != this_machine();
}

bool is_touched_since(const struct stat& status, std::int64_t time) {
  const timespec& ctime = status.st_ctim;
  // Some file systems keep only whole seconds.
  return ctime.tv_sec * second_ns + (ctime.tv_nsec == 0 ? second_ns : ctime.tv_nsec) >= time;
}

std::optional<std::string> swapped_since(const std::string& path, std::int64_t time) {
  int links = 0;
  return swapped_on(path, time, links);
}

bool FirstCopies::admits(const Object& pinned, const struct stat& status) {
  const std::int64_t ctime = status.st_ctim.tv_sec * second_ns + status.st_ctim.tv_nsec;
  const std::uint64_t key =
      XXH3_64bits_withSeed(pinned.path.data(), pinned.path.size(), pinned.sighting.value_or(Sighting()).time);
  const std::lock_guard lock(mutex_);
  if (ctimes_.size() == first_copies_max) ctimes_.clear();
  return ctimes_.try_emplace(key, ctime).first->second == ctime;
}

}  // namespace tidewright::platform
