#include "deploy/folders.hpp"

#include <fmt/format.h>
#include <grp.h>
#include <pwd.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <deque>
#include <optional>

#include "base/stored.hpp"
#include "platform/real/files.hpp"
#include "store/log.hpp"

namespace tidewright::deploy {
namespace {

namespace fs = std::filesystem;
using Status = struct stat;

constexpr int links_max = 40;  // as the kernel has it

bool is_trusted(uid_t user) { return user == 0 || user == ::geteuid(); }

// Many systems give each user a group of the same name, and let it write to every new folder.
bool is_group_of(uid_t owner, gid_t id) {
  const passwd* user = ::getpwuid(owner);
  const group* its = ::getgrgid(id);
  if (user == nullptr || its == nullptr || user->pw_gid != id) return false;
  const std::string_view name = user->pw_name;
  return name == its->gr_name &&
         (its->gr_mem[0] == nullptr || (name == its->gr_mem[0] && its->gr_mem[1] == nullptr));
}

bool others_can_write(const fs::path& path, const Status& status) {
  if ((status.st_mode & S_IWOTH) != 0) return true;
  if ((status.st_mode & S_IWGRP) == 0) return false;
  // With an access list, the group's bits stand for everyone on the list.
  return !(is_group_of(::geteuid(), status.st_gid) || is_group_of(0, status.st_gid)) ||
         ::getxattr(path.c_str(), "system.posix_acl_access", nullptr, 0) > 0;
}

// Follows the path as the kernel would. Returns each name that it looks up, as far as the first that is
// absent.
std::vector<fs::path> steps_along(const fs::path& path) {
  const fs::path whole = fs::absolute(path);
  std::deque<fs::path> parts(whole.begin(), whole.end());
  std::vector<fs::path> steps;
  fs::path reached;
  for (int links = 0; !parts.empty() && links < links_max;) {
    const fs::path next = reached / parts.front(), name = next.filename();
    parts.pop_front();
    if (!name.empty() && name != "." && name != "..") steps.push_back(next);
    Status status{};
    if (::lstat(next.c_str(), &status) != 0) break;
    if (!S_ISLNK(status.st_mode)) {
      reached = next;
      continue;
    }
    std::error_code ignored;
    const fs::path target = fs::read_symlink(next, ignored);
    parts.insert(parts.begin(), target.begin(), target.end());
    ++links;
  }
  return steps;
}

std::optional<fs::path> foreign_link_on(const fs::path& path) {
  for (const fs::path& step : steps_along(path)) {
    Status status{};
    if (::lstat(step.c_str(), &status) == 0 && S_ISLNK(status.st_mode) && !is_trusted(status.st_uid))
      return step;
  }
  return std::nullopt;
}

// In a sticky folder such as /tmp, only its owner can move what belongs to others. In a container, the
// machine's root may go by another number, which is that of the owner of /proc.
Result<> check_parents(const fs::path& folder) {
  if (const char* given = std::getenv(trust_parents_variable); given && given == std::string_view("1"))
    return {};
  Status proc{};
  ::stat("/proc", &proc);
  for (const fs::path& step : steps_along(folder)) {
    const fs::path parent = step.parent_path();
    Status status{};
    if (::stat(parent.c_str(), &status) != 0 || !S_ISDIR(status.st_mode)) continue;
    const bool is_anothers = !is_trusted(status.st_uid) && status.st_uid != proc.st_uid;
    if (!is_anothers && ((status.st_mode & S_ISVTX) != 0 || !others_can_write(parent, status))) continue;
    return bad_input(
        fmt::format("{} {} another user, who could swap {} for their own, and so run code as you; use a "
                    "folder elsewhere, "
                    "or if you trust all who can change that one, give --trust-parents or set {}=1",
                    parent.string(), is_anothers ? "belongs to" : "can be written by", folder.string(),
                    trust_parents_variable));
  }
  return {};
}

auto refusal(const fs::path& path, const std::string& fault) {
  return bad_input(fmt::format(
      "{} {}, who could then run code as you; use a new folder of your own, or if you trust all that is "
      "there, take it over with chown and `chmod go-w`",
      path.string(), fault));
}

Result<> check_access(const fs::path& path, bool sticky_will_do) {
  if (const auto link = foreign_link_on(path)) return refusal(*link, "is a link that another user made");
  Status status{};
  if (::stat(path.c_str(), &status) != 0) return {};
  if (!is_trusted(status.st_uid))
    return refusal(path, fmt::format("belongs to another user ({})", status.st_uid));
  if (others_can_write(path, status) && !(sticky_will_do && (status.st_mode & S_ISVTX) != 0))
    return refusal(path, "can be written by another user");
  return {};
}

}  // namespace

Result<> check_private(const fs::path& path) { return check_access(path, false); }

Result<fs::path> claim_folder(const fs::path& folder, Check check) {
  ::umask(::umask(077) | 022);
  TW_TRY(check(folder));
  TW_TRY(check_parents(folder));
  TW_TRY(platform::create_folder(folder));
  // Another user may have been quicker to make it.
  const fs::path found = fs::canonical(folder);
  TW_TRY(check(folder));
  TW_TRY(check(found));
  TW_TRY(check_parents(folder));
  return found;
}

fs::path through_dead_links(fs::path path) {
  std::error_code ignored;
  for (int links = 0; links < links_max; ++links) {
    fs::path reached;
    for (const fs::path& part : path) {
      reached /= part;
      if (fs::is_symlink(reached, ignored) && !fs::exists(reached, ignored))
        reached = reached.parent_path() / fs::read_symlink(reached, ignored);
    }
    if (std::exchange(path, reached) == reached) break;
  }
  return path;
}

Result<> renew_claim(const fs::path& folder) {
  Status status{};
  if (::lstat(folder.c_str(), &status) != 0) {
    if (::stat(folder.parent_path().c_str(), &status) != 0 || (status.st_mode & S_ISVTX) == 0) return {};
    TW_TRY(platform::create_folder(folder));
    if (::lstat(folder.c_str(), &status) != 0) return platform::system_failure("find", folder);
  }
  if (is_trusted(status.st_uid)) return {};
  return refusal(folder, fmt::format("belongs to another user ({})", status.st_uid));
}

Result<> check_data_folder(const fs::path& data) {
  TW_TRY(check_access(data, true));
  std::error_code error;
  for (fs::directory_iterator at(data, error), end; !error && at != end; at.increment(error)) {
    TW_TRY(check_private(at->path()));
    const auto format = store::format_named_by(at->path().filename().string());
    if (format) TW_TRY(stored::check_format(*format, data.string()));
  }
  if (error && error != std::errc::no_such_file_or_directory && error != std::errc::not_a_directory)
    return tl::unexpected(
        Error{platform::is_bad_path(error.value()) ? Error::Kind::bad_input : Error::Kind::failure,
              "cannot list " + data.string() + ": " + error.message()});
  return {};
}

}  // namespace tidewright::deploy
