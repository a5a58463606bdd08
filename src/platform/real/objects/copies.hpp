// What a machine can know of a file that has the pinned size and time, but another inode or ctime.
//
// On the file system that `submit` saw, it has been changed or replaced, whatever the clocks say. On any
// other it is a copy. Nobody can set a ctime back, so the copy was made beforehand if the ctimes of the file,
// and of the links and renamed folders that lead to it, are earlier than `submit`.
#pragma once

#include <sys/stat.h>

#include <mutex>
#include <optional>
#include <string>
#include <unordered_map>

#include "platform/objects.hpp"

namespace tidewright::platform {

// Equal for paths on one network file system, from any machine, and for paths on one mount of one machine.
// 0 if it is unknown, or if its inodes may change by themselves.
std::uint64_t file_system_of(const std::string& path);

// Whether `submit` saw no disk of this machine, so that this one may read a copy. It asks no file system.
bool is_elsewhere(const Sighting& sighting);

// Whether its ctime may be `time` or later.
bool is_touched_since(const struct stat& status, std::int64_t time);

// A link or folder on the way to the file that has been put there since `time`.
std::optional<std::string> swapped_since(const std::string& path, std::int64_t time);

// A clock that lags makes a late change look early. So a job keeps to the copy that it first read here.
class FirstCopies {
 public:
  // Whether this is that copy. The object has a sighting. Safe on any thread.
  bool admits(const Object& pinned, const struct stat& status);

 private:
  std::mutex mutex_;
  std::unordered_map<std::uint64_t, std::int64_t> ctimes_;  // by path and sighting
};

}  // namespace tidewright::platform
