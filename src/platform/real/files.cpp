#include "platform/real/files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <optional>
#include <sstream>
#include <system_error>
#include <thread>

namespace tidewright::platform {

namespace fs = std::filesystem;

namespace {

// Any user who can open a folder can hold its lock. While one does, this file in it is locked instead.
constexpr char spare_lock[] = "spare.lock";

// Whether a process that /proc does not show is another user's, or has ended. `hidepid` hides the user's own
// too, if they have another group, but the right to signal one goes by its user alone.
bool is_out_of_reach(pid_t pid) {
  std::error_code ignored;
  const bool has_our_pids = fs::read_symlink("/proc/self", ignored) == std::to_string(::getpid());
  return has_our_pids && pid > 0 && ::kill(pid, 0) != 0 && (errno == EPERM || errno == ESRCH);
}

// False if the kernel does not show who has it, as for a process in another container.
bool only_strangers_hold(int folder) {
  struct stat status {};
  if (::fstat(folder, &status) != 0) return false;
  const std::string wanted =
      fmt::format("{:02x}:{:02x}:{}", major(status.st_dev), minor(status.st_dev), status.st_ino);
  std::istringstream lines(read_text("/proc/locks").value_or(""));
  bool is_held = false;
  for (std::string line; std::getline(lines, line);) {
    std::string ignored, kind, file;
    pid_t pid = 0;
    std::istringstream(line) >> ignored >> kind >> ignored >> ignored >> pid >> file;
    if (kind != "FLOCK" || file != wanted) continue;
    const Result<std::string> holder = read_text(fmt::format("/proc/{}/status", pid));
    // In a folder that is not ours, it might be the owner's.
    if (!holder && !(status.st_uid == ::geteuid() && is_out_of_reach(pid))) return false;
    for (const uid_t user : {uid_t{0}, status.st_uid, ::geteuid()})
      if (holder && holder->find(fmt::format("\nUid:\t{}\t", user)) != std::string::npos) return false;
    is_held = true;
  }
  return is_held;
}

Descriptor open_spare_lock(int folder, bool creates) {
  const int flags = O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC | (creates ? O_CREAT : 0);
  // NFS gives an exclusive lock only of a file that is open for writing.
  Descriptor file(::openat(folder, spare_lock, O_RDWR | flags, 0600));
  if (!file) file = Descriptor(::openat(folder, spare_lock, O_RDONLY | flags, 0600));
  struct stat own {
  }, folders{};
  if (::fstat(file.get(), &own) != 0 || ::fstat(folder, &folders) != 0) return Descriptor();
  if (own.st_uid != ::geteuid() && own.st_uid != folders.st_uid) return Descriptor();
  return file;
}

bool is_held(int file) { return ::flock(file, LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK; }

// Nothing, if one of the user's own processes has it. Whoever gets the folder's lock looks at the spare one
// next, and whoever gets only the spare one looks at the folder's again. So of two, one sees the other.
Result<std::optional<FolderLock>> try_lock(const fs::path& path) {
  FolderLock lock{Descriptor(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC))};
  const int folder = lock.folder.get();
  if (!lock.folder) return system_failure("open", path);
  // The user, or an earlier version, may have made it. One that is sticky is meant to be open to all.
  struct stat status {};
  if (::fstat(folder, &status) == 0 && status.st_uid == ::geteuid() && (status.st_mode & S_ISVTX) == 0)
    ::fchmod(folder, status.st_mode & ~(S_IRGRP | S_IROTH));
  const bool is_taken = ::flock(folder, LOCK_EX | LOCK_NB) != 0;
  if (is_taken && errno != EWOULDBLOCK) return system_failure("lock", path);
  if (is_taken && !only_strangers_hold(folder)) return std::nullopt;
  lock.spare = open_spare_lock(folder, is_taken);
  if (lock.spare ? ::flock(lock.spare.get(), LOCK_EX | LOCK_NB) != 0 : is_taken) return std::nullopt;
  if (is_taken && !only_strangers_hold(folder)) return std::nullopt;
  return lock;
}

}  // namespace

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
  int ignored = 0;
  return read_text(path, ignored);
}

Result<std::string> read_text(const fs::path& path, int& reason) {
  const auto fail = [&] {
    reason = errno;
    return system_failure("read", path);
  };
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return fail();
  std::string text;
  std::array<char, 4 * KiB> piece;
  while (const ssize_t got = ::read(file.get(), piece.data(), piece.size())) {
    if (got < 0 && errno != EINTR) return fail();
    if (got > 0) text.append(piece.data(), got);
  }
  return text;
}

Result<Bytes> read_part(const std::filesystem::path& path, std::uint64_t offset, std::size_t bytes) {
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return system_failure("read", path);
  Bytes part(bytes);
  for (std::size_t got = 0; got < bytes;) {
    const ssize_t more = ::pread(file.get(), &part[got], bytes - got, static_cast<off_t>(offset + got));
    if (more == 0) return failure("cannot read " + path.string() + ": it is cut short");
    if (more < 0 && errno != EINTR) return system_failure("read", path);
    got += std::max<ssize_t>(more, 0);
  }
  return part;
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

Result<> unshare(const fs::path& path) {
  return read_text(path).and_then([&](const std::string& text) { return write_private(path, text); });
}

bool is_bad_path(int error) {
  constexpr std::array lasting{ENOENT, ENOTDIR,      EISDIR, EACCES, EPERM,
                               ELOOP,  ENAMETOOLONG, ENXIO,  EINVAL, EEXIST};
  return std::ranges::count(lasting, error) > 0;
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

Result<FolderLock> lock_folder(const fs::path& folder, std::chrono::seconds patience) {
  TW_TRY(create_folder(folder));
  const auto deadline = std::chrono::steady_clock::now() + patience;
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(20))) {
    Result<std::optional<FolderLock>> lock = try_lock(folder);
    TW_TRY(lock);
    if (*lock) return std::move(**lock);
    if (std::chrono::steady_clock::now() > deadline)
      return unavailable("another process is using " + folder.string());
  }
}

bool is_locked(const fs::path& path) {
  const Descriptor folder(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return (is_held(folder.get()) && !only_strangers_hold(folder.get())) ||
         is_held(open_spare_lock(folder.get(), false).get());
}

void allow_many_descriptors() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace tidewright::platform
