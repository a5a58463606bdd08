#include "platform/real/files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <system_error>
#include <thread>

namespace tidewright::platform {

namespace fs = std::filesystem;

Descriptor::~Descriptor() {
  if (fd_ >= 0) ::close(fd_);
}

tl::unexpected<Error> system_failure(std::string_view action, const fs::path& path) {
  const std::string reason = std::generic_category().message(errno);
  return failure(fmt::format("cannot {} {}: {}", action, path.string(), reason));
}

bool write_all(int fd, ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t written = ::write(fd, bytes.data(), bytes.size());
    if (written < 0 && errno != EINTR) return false;
    if (written > 0) bytes = bytes.subspan(written);
  }
  return true;
}

Result<std::string> read_text(const fs::path& path) {
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return system_failure("read", path);
  std::string text;
  std::array<char, 4 * KiB> piece;
  while (const ssize_t got = ::read(file.get(), piece.data(), piece.size())) {
    if (got < 0 && errno != EINTR) return system_failure("read", path);
    if (got > 0) text.append(piece.data(), got);
  }
  return text;
}

Result<> write_private(const fs::path& path, std::string_view text) {
  std::string draft = path.string() + ".XXXXXX";
  const Descriptor file(::mkostemp(draft.data(), O_CLOEXEC));
  if (!file) return system_failure("write", path);
  if (!write_all(file.get(), std::as_bytes(std::span(text))) || ::fsync(file.get()) != 0 ||
      ::rename(draft.c_str(), path.c_str()) != 0) {
    auto error = system_failure("write", path);
    ::unlink(draft.c_str());
    return error;
  }
  return sync_folder(fs::absolute(path).parent_path());
}

Result<> create_folder(const fs::path& folder) {
  std::error_code ignored;
  if (fs::is_directory(folder, ignored)) return {};
  const fs::path parent = fs::absolute(folder).parent_path();
  TW_TRY(create_folder(parent));
  // Whoever can list a folder can take its lock.
  if (::mkdir(folder.c_str(), 0711) != 0 && (errno != EEXIST || !fs::is_directory(folder, ignored))) {
    return system_failure("create the folder", folder);
  }
  return sync_folder(parent);
}

Result<> sync_folder(const fs::path& folder) {
  const Descriptor file(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!file || ::fsync(file.get()) != 0) return system_failure("sync", folder);
  return {};
}

Result<Descriptor> lock_folder(const fs::path& folder, std::chrono::seconds patience) {
  TW_TRY(create_folder(folder));
  Descriptor lock(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock) return system_failure("open", folder);
  // The user, or an earlier version, may have made it. One that is sticky is meant to be open to all.
  struct stat status {};
  if (::fstat(lock.get(), &status) == 0 && status.st_uid == ::geteuid() && (status.st_mode & S_ISVTX) == 0)
    ::fchmod(lock.get(), status.st_mode & ~(S_IRGRP | S_IROTH));
  const auto deadline = std::chrono::steady_clock::now() + patience;
  while (::flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return system_failure("lock", folder);
    if (std::chrono::steady_clock::now() > deadline)
      return unavailable("another process is using " + folder.string());
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  return lock;
}

void allow_many_descriptors() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace tidewright::platform
