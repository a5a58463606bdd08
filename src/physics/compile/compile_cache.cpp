#include "physics/compile/compile_cache.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <filesystem>
#include <random>

#include "physics/worker/process.hpp"

namespace tidewright::physics {
namespace {

namespace fs = std::filesystem;
using worker::Descriptor;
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
std::string seal_of(const std::string& name, const std::string& library) { return hash_of(name + library); }

}  // namespace

std::string hash_of(std::string_view text) {
  const XXH128_hash_t hash = XXH3_128bits(text.data(), text.size());
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

std::optional<std::string> recall_library(const std::string& name) {
  const Descriptor entry(
      openat(open_folder().get(), name.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  const std::optional<Status> status = status_if_own(entry);
  if (!status || (status->st_mode & S_IWGRP) != 0) return std::nullopt;
  std::string contents(status->st_size, '\0');
  if (read(entry.get(), contents.data(), contents.size()) != status->st_size) return std::nullopt;
  const std::string library = contents.substr(std::min(contents.size(), hash_of("").size()));
  return contents.starts_with(seal_of(name, library)) ? std::optional(library) : std::nullopt;
}

void keep_library(const std::string& name, const std::string& library) {
  const Descriptor folder = open_folder();
  const std::string draft = fmt::format("{}.{:x}", name, std::random_device()());
  const Descriptor file(openat(folder.get(), draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (file.get() < 0) return;
  const std::string contents = seal_of(name, library) + library;
  if (write(file.get(), contents.data(), contents.size()) != std::ssize(contents) ||
      renameat(folder.get(), draft.c_str(), folder.get(), name.c_str()) != 0)
    unlinkat(folder.get(), draft.c_str(), 0);
}

}  // namespace tidewright::physics
