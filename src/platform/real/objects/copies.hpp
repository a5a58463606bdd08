// Tells the very file that `submit` saw from a copy of it, and from what it has since become.
//
// Only checksums vouch for a copy's bytes. Without them a node reads a file only while it has the inode and
// ctime that `submit` saw, which no copy or edit can keep. A cloned disk can: see platform/file_marks.hpp.
#pragma once

#include <sys/stat.h>

#include <string>

#include "platform/objects.hpp"

namespace tidewright::platform {

// Equal for paths on one network file system, from any machine, and for paths on one mount of one machine.
// 0 if it is unknown, or if its inodes may change by themselves.
std::uint64_t file_system_of(const std::string& path);

// False if the file lies on another disk than the one for which file_system_of() gave that number.
bool is_on_sighted_disk(const std::string& path, const struct stat& status, std::uint64_t file_system);

// A hash of what lies behind a block device, whatever its number, until the machine's next boot. 0 if the
// kernel does not say. It says nothing across machines, since hypervisors may copy a disk's id with the disk.
std::uint32_t medium_of(dev_t device);

// False on the file systems whose inodes may change by themselves. There a file is known by its ctime alone.
bool keeps_inodes(const std::string& path);

// For Object::edition.
std::uint32_t edition_of(const struct stat& status, bool with_inode);

// As Objects::identity_of().
std::uint64_t identity_of_file(const std::string& path);

// Whether its ctime may be `time` or later.
bool is_touched_since(const struct stat& status, std::int64_t time);

}  // namespace tidewright::platform
