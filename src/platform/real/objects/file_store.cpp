#include "platform/real/objects/file_store.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <glob.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <set>

#include "platform/real/files.hpp"

namespace tidewright::platform {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t second_ns = 1'000'000'000;
constexpr std::size_t differing_max = 4096;

// Tools that copy a file with its time, such as tar, may keep only the whole seconds.
bool same_time(std::int64_t a_ns, std::int64_t b_ns) {
  return a_ns == b_ns || a_ns == b_ns - b_ns % second_ns || b_ns == a_ns - a_ns % second_ns;
}

Object object_of(const std::string& path, const struct stat& status) {
  return {path, static_cast<std::uint64_t>(status.st_size),
          status.st_mtim.tv_sec * second_ns + status.st_mtim.tv_nsec};
}

// Of a path that does not exist.
bool leads_through_dangling_link(fs::path path) {
  struct stat status {};
  while (path.has_relative_path() && ::lstat(path.c_str(), &status) != 0) path = path.parent_path();
  return S_ISLNK(status.st_mode) && ::stat(path.c_str(), &status) != 0;
}

auto unreadable(const std::string& path, int error = errno) {
  return unavailable(fmt::format("{} cannot be read: {}", path, std::generic_category().message(error)));
}

}  // namespace

Result<std::optional<Object>> FileStore::stat(const std::string& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0) {
    if (errno != ENOENT && errno != ENOTDIR) return unreadable(path);
    // A dangling link is an object that is away, and must not pass for one that never was.
    return leads_through_dangling_link(path) ? Result<std::optional<Object>>(unreadable(path, ENOENT))
                                             : std::nullopt;
  }
  if (!S_ISREG(status.st_mode)) return std::nullopt;
  return object_of(path, status);
}

Result<std::vector<std::string>> FileStore::glob(const std::string& pattern) {
  glob_t found{};
  std::set<std::string> paths;
  if (::glob(pattern.c_str(), GLOB_BRACE | GLOB_NOSORT, nullptr, &found) == 0)
    paths.insert(found.gl_pathv, found.gl_pathv + found.gl_pathc);
  ::globfree(&found);
  return std::vector(paths.begin(), paths.end());
}

Result<> FileStore::read(const Object& object, std::uint64_t offset, std::span<std::byte> to) {
  if (offset > object.bytes || to.size() > object.bytes - offset)
    return failure(object.path + " is damaged: it refers to bytes beyond its end");
  const Descriptor file(::open(object.path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return unreadable(object.path);
  TW_TRY(check(object, file.get()));
  while (!to.empty()) {
    const ssize_t got = ::pread(file.get(), to.data(), to.size(), static_cast<off_t>(offset));
    if (got < 0 && errno == EINTR) continue;
    if (got < 0) return unreadable(object.path);
    if (got == 0) break;
    to = to.subspan(got);
    offset += got;
  }
  TW_TRY(check(object, file.get()));  // it may have changed while we read
  if (!to.empty()) return unavailable(object.path + " cannot be read: it ends early");
  return {};
}

Result<> FileStore::check(const Object& pinned, int descriptor) {
  struct stat status {};
  if (::fstat(descriptor, &status) != 0) return unreadable(pinned.path);
  if (!S_ISREG(status.st_mode)) return unavailable(pinned.path + " cannot be read: it is not a file");
  const Object found = object_of(pinned.path, status);
  if (found.bytes == pinned.bytes && same_time(found.stamp, pinned.stamp)) return {};

  const auto patience = found.bytes < pinned.bytes ? patience_.while_short : patience_.for_its_time;
  if (found.bytes <= pinned.bytes && time_left_alone(found) < patience)
    return unavailable(fmt::format("{} cannot be read: it is being written, and has {} of its {} bytes",
                                   pinned.path, found.bytes, pinned.bytes));
  return failure(fmt::format(
      "{} has changed since the job was submitted (its {} differs); submit again once the files are final",
      pinned.path, found.bytes == pinned.bytes ? "modification time" : "size"));
}

// By our own sightings, since a file server's clock may be far from ours.
std::chrono::nanoseconds FileStore::time_left_alone(const Object& found) {
  const auto now = std::chrono::steady_clock::now();
  const std::lock_guard lock(mutex_);
  if (differing_.size() >= differing_max)
    std::erase_if(differing_,
                  [&](const auto& seen) { return now - seen.second.last > patience_.while_short; });
  Sighting& sighting = differing_[found.path];
  if (sighting.object != found) sighting = {found, now};
  sighting.last = now;
  return now - sighting.since;
}

}  // namespace tidewright::platform
