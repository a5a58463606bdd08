#include "platform/real/objects/copies.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <set>
#include <tuple>
#include <utility>

#include "platform/file_marks.hpp"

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

constexpr std::uint32_t overlay_type = 0x794c7630;
// Btrfs, ZFS, bcachefs, tmpfs and overlays belong to one machine, though they name no block device.
constexpr std::array<std::uint32_t, 5> deviceless_local_types{0x9123683e, 0x2fc12fc1, 0xca451a4e, 0x01021994,
                                                              overlay_type};

std::uint64_t hash_of(const std::string& text) { return XXH3_64bits(text.data(), text.size()); }

std::string first_word_of(const char* path) {
  std::string text;
  std::ifstream(path) >> text;
  return text;
}

std::string first_line_of(const fs::path& path) {
  std::string text;
  std::ifstream file(path);
  std::getline(file, text);
  return text;
}

// Of a device's folder in sysfs. Empty unless every disk beneath it has a name.
std::string medium_name(const fs::path& device) {
  if (const std::string partition = first_line_of(device / "partition"); !partition.empty()) {
    const std::string disk = medium_name(device / "..");
    return disk.empty() ? "" : disk + " part " + partition;
  }
  if (const std::string image = first_line_of(device / "loop/backing_file"); !image.empty()) {
    // The time of birth tells an image from a later one that has its inode.
    struct statx file {};
    if (::statx(AT_FDCWD, image.c_str(), 0, STATX_INO | STATX_BTIME, &file) != 0 ||
        !(file.stx_mask & STATX_BTIME))
      return "";
    return fmt::format("image {}:{} {} {}.{} {}", file.stx_dev_major, file.stx_dev_minor, file.stx_ino,
                       file.stx_btime.tv_sec, file.stx_btime.tv_nsec, first_line_of(device / "loop/offset"));
  }
  std::set<std::string> beneath;  // a logical volume or an encrypted disk
  std::error_code error;
  for (fs::directory_iterator at(device / "slaves", error), end; !error && at != end; at.increment(error))
    beneath.insert(medium_name(at->path()));
  if (beneath.empty()) return first_line_of(device / "wwid") + first_line_of(device / "device/wwid");
  const std::string uuid = first_line_of(device / "dm/uuid");
  return uuid.empty() || beneath.contains("") ? "" : fmt::format("{} on {}", uuid, fmt::join(beneath, ", "));
}

Volume disk_here(dev_t device) {
  static const auto host = static_cast<std::uint16_t>(
      hash_of(first_word_of("/proc/sys/kernel/hostname") + first_word_of("/etc/machine-id")));
  static const auto boot =
      static_cast<std::uint16_t>(hash_of(first_word_of("/proc/sys/kernel/random/boot_id")) % UINT16_MAX + 1);
  return {host, boot, static_cast<std::uint16_t>(device % 4093 + 1)};
}

Volume disk_of(std::uint32_t type, dev_t device) {
  if (std::ranges::count(network_types, type) > 0) return {};
  if (major(device) == 0 && std::ranges::count(deviceless_local_types, type) == 0) return {};
  Volume disk = disk_here(device);
  if (type == overlay_type) disk.device = 0;
  return disk;
}

// Containers may have different folders under one name. 0 if it is unknown.
std::uint64_t this_container() {
  static const std::uint64_t number = []() -> std::uint64_t {
    std::error_code error;
    const fs::path mounts = fs::read_symlink("/proc/self/ns/mnt", error);
    return error ? 0 : hash_of(first_word_of("/proc/sys/kernel/random/boot_id") + mounts.string());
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
  struct stat file {};
  if (type == 0 || ::stat(folder.c_str(), &file) != 0) return 0;
  const bool is_network = std::ranges::count(network_types, type) > 0;
  if ((!is_network && this_container() == 0) || std::ranges::count(forgetful_types, type) > 0) return 0;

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
  const std::uint64_t marks[] = {type, root.stx_ino, is_network ? next.stx_ino : root.stx_dev_minor,
                                 is_network ? 0 : this_container()};
  return disk_of(type, file.st_dev)
      .mark_with((XXH3_64bits(marks, sizeof marks) & ~sighting_tag_mask) | sighting_tag);
}

bool is_on_sighted_disk(const std::string& path, const struct stat& status, std::uint64_t file_system) {
  const Volume sighted = disk_of_sighting(file_system);
  if (sighted.may_be(disk_here(status.st_dev)) ||
      sighted.may_be(disk_of(type_of_file_system(path), status.st_dev)))
    return true;
  // A Zarr store is sighted by its folder, and its arrays may be linked from other disks of that machine.
  for (fs::path folder = fs::path(path).parent_path(); folder.has_relative_path();
       folder = folder.parent_path())
    if (struct stat above{}; ::stat(folder.c_str(), &above) == 0 && sighted.may_be(disk_here(above.st_dev)))
      return true;
  return false;
}

std::uint32_t medium_of(dev_t device) {
  const std::string name = medium_name(fmt::format("/sys/dev/block/{}:{}", major(device), minor(device)));
  if (name.empty()) return 0;
  return static_cast<std::uint32_t>(hash_of(first_word_of("/proc/sys/kernel/random/boot_id") + name)) | 1U;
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
  // Many of those give the mtime as the ctime, and a copy keeps that.
  if (is_forgetful && std::tie(status.st_ctim.tv_sec, status.st_ctim.tv_nsec) <=
                          std::tie(status.st_mtim.tv_sec, status.st_mtim.tv_nsec))
    return unknown_identity;
  return disk_of(type, status.st_dev).mark_with(edition_of(status, !is_forgetful) | 1);
}

bool is_touched_since(const struct stat& status, std::int64_t time) {
  const timespec& ctime = status.st_ctim;
  // Some file systems keep only whole seconds.
  return ctime.tv_sec * second_ns + (ctime.tv_nsec == 0 ? second_ns : ctime.tv_nsec) >= time;
}

}  // namespace tidewright::platform
