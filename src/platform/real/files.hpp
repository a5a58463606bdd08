// Blocking file operations, with errors that name the file.
#pragma once

#include <sys/stat.h>
#include <unistd.h>

#include <chrono>
#include <filesystem>
#include <string>
#include <string_view>
#include <utility>

#include "base/bytes.hpp"
#include "base/result.hpp"

namespace tidewright::platform {

// Owns a file descriptor, or holds a negative number.
class Descriptor {
 public:
  explicit Descriptor(int fd = -1) : fd_(fd) {}
  Descriptor(Descriptor&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Descriptor();

  explicit operator bool() const { return fd_ >= 0; }
  int get() const { return fd_; }

 private:
  int fd_;
};

// "cannot ACTION PATH: " and the meaning of errno.
tl::unexpected<Error> system_failure(std::string_view action, const std::filesystem::path& path);

// Where a folder is sticky, another user may have put a file in it.
inline bool is_foreign(const struct stat& status) {
  return status.st_uid != 0 && status.st_uid != ::geteuid();
}

bool write_all(int fd, ByteView bytes);  // false leaves the reason in errno
Result<std::string> read_text(const std::filesystem::path& path);
Result<std::string> read_text(const std::filesystem::path& path, int& reason);  // the errno, if it fails
// Fails if the file has fewer bytes.
Result<Bytes> read_part(const std::filesystem::path& path, std::uint64_t offset, std::size_t bytes);
// Replaces the file at one stroke, durably. Only its owner may read it.
Result<> write_private(const std::filesystem::path& path, std::string_view text);
// Replaces the file with a copy, so that its other hard links no longer see what is written to it.
Result<> unshare(const std::filesystem::path& path);
// Of an errno. A node that ends for bad input is not started again, so this is false of one that may pass.
bool is_bad_path(int error);
// Creates the folder and any missing parents, durably.
Result<> create_folder(const std::filesystem::path& folder);
Result<> sync_folder(const std::filesystem::path& folder);

struct FolderLock {
  Descriptor folder, spare = Descriptor();
};
// Creates the folder if need be, and keeps other processes from locking it while the result lives.
// `unavailable` if another still has it after `patience`. Other users' processes do not count.
Result<FolderLock> lock_folder(const std::filesystem::path& folder, std::chrono::seconds patience);
bool is_locked(const std::filesystem::path& folder);

// Raises this process's limit on open files as far as it may.
void allow_many_descriptors();

}  // namespace tidewright::platform
