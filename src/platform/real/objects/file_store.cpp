#include "platform/real/objects/file_store.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <fnmatch.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "platform/pulse.hpp"
#include "platform/real/files.hpp"
#include "platform/real/objects/patterns.hpp"

namespace tidewright::platform {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t second_ns = 1'000'000'000;
constexpr std::size_t beat_bytes = 1 * MiB;

// Tools that copy a file with its time, such as tar, may keep only the whole seconds.
bool same_time(std::int64_t a_ns, std::int64_t b_ns) {
  return a_ns == b_ns || a_ns == b_ns - b_ns % second_ns || b_ns == a_ns - a_ns % second_ns;
}

Object object_of(const std::string& path, const struct stat& status, bool with_inode) {
  return {path, static_cast<std::uint64_t>(status.st_size),
          status.st_mtim.tv_sec * second_ns + status.st_mtim.tv_nsec, edition_of(status, with_inode)};
}

// Of a path that does not exist.
bool leads_through_dangling_link(fs::path path) {
  struct stat status {};
  // With a slash at its end, a link would be followed.
  if (!path.has_filename()) path = path.parent_path();
  while (path.has_relative_path() && ::lstat(path.c_str(), &status) != 0) path = path.parent_path();
  return S_ISLNK(status.st_mode) && ::stat(path.c_str(), &status) != 0;
}

auto unreadable(const std::string& path, int error = errno) {
  return unavailable(fmt::format("{} cannot be read: {}", path, std::generic_category().message(error)));
}

auto not_the_original(const std::string& path) {
  return unavailable(fmt::format(
      "{} cannot be read: it, or a chunk beside it, has changed since the job was submitted, or is a copy on "
      "a node that `submit` did not meet (its host name, disk, inode or ctime differs); put the old one "
      "back, or submit "
      R"(again, with [field] pin = "bytes" if more nodes with copies may come)",
      path));
}

// The name that a part of a pattern stands for, unless it has a wildcard.
std::optional<std::string> plain_name(std::string_view part) {
  std::string name;
  for (std::size_t at = 0; at < part.size(); ++at) {
    if (part[at] == '*' || part[at] == '?' || (part[at] == '[' && part.find(']', at) != part.npos))
      return std::nullopt;
    if (part[at] == '\\' && at + 1 < part.size()) ++at;
    name += part[at];
  }
  return name;
}

// `folder` is empty, or ends with a slash.
Result<> add_matches(const std::string& folder, const std::string& part, std::vector<std::string>& paths) {
  std::error_code error;
  for (fs::directory_iterator entry(folder + ".", error), end; !error && entry != end; entry.increment(error))
    if (const std::string name = entry->path().filename();
        name != "lost+found" && ::fnmatch(part.c_str(), name.c_str(), FNM_PERIOD) == 0)
      paths.push_back(folder + name);
  return error ? check_absence(folder, error.value()) : Result<>();
}

// The pattern has no braces.
Result<std::vector<std::string>> match(const std::string& pattern) {
  std::vector<std::string> paths{""};
  bool are_listed = false;
  for (std::size_t from = 0, to = 0; from <= pattern.size(); from = to + 1) {
    to = std::min(pattern.find('/', from), pattern.size());
    const std::string part = pattern.substr(from, to - from);
    const std::optional<std::string> name = plain_name(part);
    are_listed = !name;
    for (std::string& folder : std::exchange(paths, {})) {
      if (from > 0) folder += '/';
      if (name)
        paths.push_back(folder + *name);
      else
        TW_TRY(add_matches(folder, part, paths));
    }
  }
  std::vector<std::string> matches;
  for (std::string& path : paths) {
    if (struct stat status{}; are_listed || ::lstat(path.c_str(), &status) == 0)
      matches.push_back(std::move(path));
    else
      TW_TRY(check_absence(path));
  }
  return matches;
}

}  // namespace

Result<> check_absence(const std::string& path, int error) {
  if (error != ENOENT && error != ENOTDIR) return unreadable(path, error);
  if (leads_through_dangling_link(path)) return unreadable(path, ENOENT);
  return {};
}

Result<std::optional<Object>> FileStore::stat(const std::string& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0) {
    TW_TRY(check_absence(path));
    return std::nullopt;
  }
  if (!S_ISREG(status.st_mode)) return std::nullopt;
  // Where ctimes are whole seconds, a further change within this one would leave no trace.
  if (status.st_ctim.tv_nsec == 0 && status.st_ctim.tv_sec == std::time(nullptr))
    std::this_thread::sleep_for(std::chrono::seconds(1));
  return object_of(path, status, keeps_inodes(path));
}

Result<Globbed> FileStore::glob(const std::string& pattern) { return match_alternatives(pattern, match); }

Result<> FileStore::read(const Object& object, std::uint64_t offset, std::span<std::byte> to) {
  if (offset > object.bytes || to.size() > object.bytes - offset)
    return failure(object.path + " is damaged: it refers to bytes beyond its end");
  const Descriptor file(::open(object.path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return unreadable(object.path);
  TW_TRY(check(object, file.get()));
  while (!to.empty()) {
    const ssize_t got =
        ::pread(file.get(), to.data(), std::min(to.size(), beat_bytes), static_cast<off_t>(offset));
    if (got < 0 && errno == EINTR) continue;
    if (got < 0) return unreadable(object.path);
    if (got == 0) break;
    to = to.subspan(got);
    offset += got;
    Pulse::beat();
  }
  TW_TRY(check(object, file.get()));  // it may have changed while we read
  if (!to.empty()) return unavailable(object.path + " cannot be read: it ends early");
  restorations_.note_whole(object);
  return {};
}

Result<Object> FileStore::as_it_is_here(const Object& object) {
  const Descriptor file(::open(object.path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return unreadable(object.path);
  return check(object, file.get()).map([&](std::uint32_t edition) {
    return Object{.path = object.path,
                  .bytes = object.bytes,
                  .stamp = object.stamp,
                  .edition = edition,
                  .checksums = object.checksums};
  });
}

std::optional<Sighting> FileStore::sight(const std::string& path) {
  const std::chrono::nanoseconds now = std::chrono::system_clock::now().time_since_epoch();
  struct stat status {};
  return Sighting{now.count(), file_system_of(path),
                  ::stat(path.c_str(), &status) == 0 ? medium_of(status.st_dev) : 0};
}

Result<std::uint32_t> FileStore::check(const Object& pinned, int descriptor) {
  struct stat status {};
  if (::fstat(descriptor, &status) != 0) return unreadable(pinned.path);
  if (!S_ISREG(status.st_mode)) return unavailable(pinned.path + " cannot be read: it is not a file");
  const Object found = object_of(pinned.path, status, true);
  if (found.bytes != pinned.bytes || !same_time(found.stamp, pinned.stamp)) {
    TW_TRY(restorations_.wait_for(pinned, found));
    return failure(fmt::format(
        "{} has changed since the job was submitted (its {} differs); submit again once the files are final",
        pinned.path, found.bytes == pinned.bytes ? "modification time" : "size"));
  }
  if (found.edition == pinned.edition && pinned.sighting && !pinned.checksums) {
    const auto check_disk = [&]() -> Result<> {
      const Sighting& seen = *pinned.sighting;
      if (is_on_sighted_disk(pinned.path, status, seen.file_system) ||
          (seen.medium != 0 && seen.medium == medium_of(status.st_dev)))
        return {};
      return not_the_original(pinned.path);
    };
    TW_TRY(editions_.check(pinned, found.edition ^ static_cast<std::uint32_t>(status.st_dev), check_disk));
  }
  if (found.edition == pinned.edition || (!pinned.sample && !pinned.sighting)) return found.edition;
  if (edition_of(status, false) == pinned.edition) return pinned.edition;  // see keeps_inodes()

  const auto read = [&](std::uint64_t offset, std::span<std::byte> to) -> Result<> {
    const ssize_t got = ::pread(descriptor, to.data(), to.size(), static_cast<off_t>(offset));
    if (got != std::ssize(to)) return unreadable(pinned.path, got < 0 ? errno : EIO);
    Pulse::beat();
    return {};
  };
  const auto examine = [&]() -> Result<> {
    TW_TRY(check_sample(pinned, read));
    return pinned.sighting ? check_history(pinned, status) : Result<>();
  };
  TW_TRY(editions_.check(pinned, found.edition, examine));
  return found.edition;
}

Result<> FileStore::check_history(const Object& pinned, const struct stat& status) {
  const auto [time, file_system, medium] = *pinned.sighting;
  const bool is_touched = is_touched_since(status, time);
  if (pinned.checksums) {
    // A change since `submit` fails the job wherever in the file it lies.
    Object plain = pinned;
    plain.sighting.reset();
    return is_touched ? check_all(*this, plain) : Result<>();
  }

  if (is_touched && file_system != 0 && file_system == file_system_of(pinned.path))
    return failure(fmt::format(
        "{} has changed since the job was submitted, or has been restored, moved, linked or given other "
        "permissions (its ctime differs), and the wind is too large to compare; submit again, with [field] "
        R"(pin = "bytes" if that may happen again)",
        pinned.path));
  // This can be undone, or holds for this machine alone.
  return not_the_original(pinned.path);
}

}  // namespace tidewright::platform
