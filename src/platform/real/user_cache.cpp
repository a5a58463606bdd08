#include "platform/real/user_cache.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <filesystem>
#include <random>
#include <vector>

#include "platform/real/files.hpp"

namespace tidewright::platform {
namespace {

namespace fs = std::filesystem;
using Status = struct stat;

// The open file is what is checked and then used, so it does not matter who can change the path to it.
std::optional<Status> status_if_own(const Descriptor& file) {
  Status status{};
  if (fstat(file.get(), &status) != 0 || status.st_uid != geteuid() || (status.st_mode & S_IWOTH) != 0)
    return std::nullopt;
  return status;
}

Descriptor open_folder() {
  const char *cache = std::getenv("XDG_CACHE_HOME"), *home = std::getenv("HOME");
  const fs::path parent = cache && cache[0] == '/' ? fs::path(cache) : fs::path(home ? home : "") / ".cache";
  if (!parent.is_absolute()) return Descriptor();
  std::error_code ignored;
  fs::create_directories(parent, ignored);
  const fs::path path = parent / "tidewright";
  mkdir(path.c_str(), 0700);
  Status link{};
  if (lstat(path.c_str(), &link) != 0 || link.st_uid != geteuid()) return Descriptor();
  Descriptor folder(
      open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC | (S_ISLNK(link.st_mode) ? 0 : O_NOFOLLOW)));
  const std::optional<Status> status = status_if_own(folder);
  // Earlier versions left its mode to the umask.
  if (!status || ((status->st_mode & S_IWGRP) != 0 && fchmod(folder.get(), 0700) != 0)) return Descriptor();
  return folder;
}

// An entry begins with this, so that one which is torn, or has been given another name, is not believed.
std::string seal_of(const std::string& name, std::string_view body) { return hash_of(name + hash_of(body)); }

}  // namespace

std::string hash_of(std::string_view text) {
  const XXH128_hash_t hash = XXH3_128bits(text.data(), text.size());
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

std::optional<std::string> recall_for_user(const std::string& name) {
  const Descriptor entry(
      openat(open_folder().get(), name.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  const std::optional<Status> status = status_if_own(entry);
  if (!status || (status->st_mode & S_IWGRP) != 0) return std::nullopt;
  std::string contents(status->st_size, '\0');
  if (read(entry.get(), contents.data(), contents.size()) != status->st_size) return std::nullopt;
  futimens(entry.get(), nullptr);  // for trim_for_user()
  const std::string body = contents.substr(std::min(contents.size(), hash_of("").size()));
  return contents.starts_with(seal_of(name, body)) ? std::optional(body) : std::nullopt;
}

void keep_for_user(const std::string& name, std::string_view body) {
  const Descriptor folder = open_folder();
  const std::string draft = fmt::format("{}.{:x}", name, std::random_device()());
  const Descriptor file(openat(folder.get(), draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (file.get() < 0) return;
  const std::string contents = seal_of(name, body).append(body);
  if (write(file.get(), contents.data(), contents.size()) != std::ssize(contents) ||
      renameat(folder.get(), draft.c_str(), folder.get(), name.c_str()) != 0)
    unlinkat(folder.get(), draft.c_str(), 0);
}

void trim_for_user(std::string_view prefix, std::uint64_t bytes_max) {
  const Descriptor folder = open_folder();
  if (!folder) return;
  std::vector<std::tuple<std::time_t, std::string, std::uint64_t>> entries;
  std::error_code error;
  for (fs::directory_iterator each(fmt::format("/proc/self/fd/{}", folder.get()), error), end;
       !error && each != end; each.increment(error)) {
    const std::string name = each->path().filename();
    if (Status status{};
        name.starts_with(prefix) && fstatat(folder.get(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW) == 0)
      entries.emplace_back(status.st_mtime, name, std::max<std::uint64_t>(status.st_size, status.st_blksize));
  }
  std::ranges::sort(entries, std::greater());
  std::uint64_t bytes = 0;
  for (const auto& [used, name, size] : entries)
    if ((bytes += size) > bytes_max) unlinkat(folder.get(), name.c_str(), 0);
}

}  // namespace tidewright::platform
