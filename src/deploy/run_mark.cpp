#include "deploy/run_mark.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include "platform/real/files.hpp"

namespace tidewright::deploy {
namespace {

namespace fs = std::filesystem;

constexpr const char* mark_name = "up.mark";
// Written over the start of a mark that has lost its name, so that only other links to it say so.
constexpr std::string_view left = "left";

// No copy has it. The time of birth comes first, since inodes' numbers are used again, or change at a mount.
Result<std::string> identity_of(const fs::path& path) {
  struct statx status {};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0)
    return platform::system_failure("find", path);
  if ((status.stx_mask & STATX_BTIME) == 0 || status.stx_btime.tv_sec == 0)
    return fmt::format("{}\n", status.stx_ino);
  return fmt::format("{}.{}\n", status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
}

enum class Mark : std::uint8_t { none, own, linked, copied };

Result<Mark> mark_of(const fs::path& folder) {
  int reason = 0;
  const Result<std::string> text = platform::read_text(folder / mark_name, reason);
  if (!text && reason == ENOENT) return Mark::none;
  TW_TRY(text);
  const Result<std::string> itself = identity_of(folder / mark_name), home = identity_of(folder);
  TW_TRY(itself);
  TW_TRY(home);
  if (*text == *itself + *home) return Mark::own;
  return text->starts_with(*itself) || text->starts_with(left) ? Mark::linked : Mark::copied;
}

bool write_and_sync(const platform::Descriptor& file, std::string_view text) {
  return platform::write_all(file.get(), std::as_bytes(std::span(text))) && ::fsync(file.get()) == 0;
}

}  // namespace

Result<bool> was_linked_while_up(const fs::path& folder) {
  return mark_of(folder).map([](Mark mark) { return mark == Mark::linked; });
}

Result<> mark_as_up(const fs::path& folder) {
  const Result<Mark> mark = mark_of(folder);
  TW_TRY(mark);
  if (*mark == Mark::own) return {};
  const fs::path path = folder / mark_name;
  if (*mark != Mark::none && ::unlink(path.c_str()) != 0) return platform::system_failure("remove", path);
  const platform::Descriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  const Result<std::string> itself = identity_of(path), home = identity_of(folder);
  if (file && !(itself && home && write_and_sync(file, *itself + *home))) ::unlink(path.c_str());
  return platform::sync_folder(folder);
}

void mark_as_down(const fs::path& folder) {
  if (mark_of(folder).value_or(Mark::none) != Mark::own) return;
  const fs::path path = folder / mark_name;
  const platform::Descriptor file(::open(path.c_str(), O_WRONLY | O_NOFOLLOW | O_CLOEXEC));
  if (file && ::unlink(path.c_str()) == 0 && platform::sync_folder(folder)) write_and_sync(file, left);
}

}  // namespace tidewright::deploy
