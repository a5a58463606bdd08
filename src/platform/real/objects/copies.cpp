#include "platform/real/objects/copies.hpp"

#include <fcntl.h>
#include <sys/vfs.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <utility>

namespace tidewright::platform {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t second_ns = 1'000'000'000;

// NFS, Lustre, GPFS, BeeGFS, Ceph and PanFS: every machine sees the same inodes.
constexpr std::array<std::uint32_t, 6> network_types{0x6969,     0x0bd00bd0, 0x47504653,
                                                     0x19830326, 0x00c36400, 0xaad7aaea};
// FUSE, CIFS, SMB2, 9P, FAT and exFAT may number a file anew whenever the kernel has forgotten it.
constexpr std::array<std::uint32_t, 6> forgetful_types{0x65735546, 0xff534d42, 0xfe534d42,
                                                       0x01021997, 0x4d44,     0x2011bab0};

// The upper half of a file system's number is that of its machine, or 0 on the network.
constexpr std::uint64_t machine_mask = ~std::uint64_t{UINT32_MAX};

std::string boot_id() {
  std::string text;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> text;
  return text;
}

// Containers count as machines, since they may have different folders under one name. 0 if it is unknown.
std::uint64_t this_machine() {
  static const std::uint64_t number = []() -> std::uint64_t {
    std::string text = boot_id();
    std::error_code error;
    const fs::path mounts = fs::read_symlink("/proc/self/ns/mnt", error);
    if (text.empty() || error) return 0;
    text += mounts;
    return XXH3_64bits(text.data(), text.size()) & machine_mask;
  }();
  return number;
}

// 0 if it is unknown.
std::uint32_t type_of_file_system(const std::string& path) {
  struct statfs system {};
  return ::statfs(path.c_str(), &system) == 0 ? static_cast<std::uint32_t>(system.f_type) : 0;
}

}  // namespace

std::uint64_t file_system_of(const std::string& path) {
  std::error_code error;
  fs::path folder = fs::canonical(path, error);
  const std::uint32_t type = error ? 0 : type_of_file_system(folder);
  if (type == 0) return 0;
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

bool keeps_inodes(const std::string& path) {
  return std::ranges::count(forgetful_types, type_of_file_system(path)) == 0;
}

std::uint32_t edition_of(const struct stat& status, bool with_inode) {
  const std::int64_t marks[] = {with_inode ? static_cast<std::int64_t>(status.st_ino) : 0,
                                status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
  return static_cast<std::uint32_t>(XXH3_64bits(marks, sizeof marks));
}

std::uint64_t identity_of_file(const std::string& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0) return 0;
  const std::uint32_t type = type_of_file_system(path);
  const bool is_forgetful = std::ranges::count(forgetful_types, type) > 0;
  // Cloned disks have equal inodes and ctimes, so a file on a local disk is known by its machine and disk
  // too.
  const bool is_local = !is_forgetful && std::ranges::count(network_types, type) == 0;
  const std::string disk = is_local ? boot_id() + std::to_string(status.st_dev) : "";
  return XXH3_64bits_withSeed(disk.data(), disk.size(), edition_of(status, !is_forgetful)) | 1;
}

bool is_touched_since(const struct stat& status, std::int64_t time) {
  const timespec& ctime = status.st_ctim;
  // Some file systems keep only whole seconds.
  return ctime.tv_sec * second_ns + (ctime.tv_nsec == 0 ? second_ns : ctime.tv_nsec) >= time;
}

}  // namespace tidewright::platform
