#include "deploy/etcd/data_folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/seal.hpp"
#include "base/wire.hpp"
#include "platform/real/files.hpp"

namespace tidewright::deploy {
namespace {

namespace fs = std::filesystem;

// etcd claims this much for the file of its log that it writes to, and as much for the next.
constexpr std::uint64_t segment_bytes = 64'000'000;
constexpr std::uint64_t margin_bytes = 16 * MiB, margin_bytes_min = 2 * MiB;
constexpr std::uint64_t growth_bytes = 8 * MiB;  // until the reserve is next looked at

// The end of a file, which has space on the disk but holds nothing that is needed.
struct Slack {
  fs::path file;
  std::uint64_t from = 0, bytes = 0;
};

Slack slack_of(const fs::path& path, bool all_of_it) {
  const platform::Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status {};
  if (!file || ::fstat(file.get(), &status) != 0) return {path};
  const off_t from = all_of_it ? 0 : ::lseek(file.get(), 0, SEEK_HOLE);
  if (from < 0 || (!all_of_it && ::lseek(file.get(), from, SEEK_DATA) >= 0)) return {path};
  return {path, std::uint64_t(from), std::uint64_t(std::max<off_t>(status.st_blocks * 512 - from, 0))};
}

std::vector<Slack> slack_in(const fs::path& data) {
  std::vector<Slack> found;
  std::error_code error;
  for (fs::directory_iterator at(data / "member/wal", error), end; !error && at != end; at.increment(error)) {
    const fs::path kind = at->path().extension();
    if (kind == ".wal" || kind == ".tmp") found.push_back(slack_of(at->path(), kind == ".tmp"));
  }
  return found;
}

std::uint64_t free_bytes_at(const fs::path& folder) {
  std::error_code error;
  const fs::space_info space = fs::space(folder, error);
  return error ? 0 : space.available;
}

std::uint64_t size_of(const fs::path& file) {
  std::error_code error;
  const std::uintmax_t size = fs::file_size(file, error);
  return error ? 0 : size;
}

// A file of the log is mostly unwritten. That part claims its room again only if three members could.
Result<> copy_log_file(const fs::path& from, const fs::path& to) {
  const Result<std::string> text = platform::read_text(from);
  TW_TRY(text);
  const std::size_t written = text->find_last_not_of('\0') + 1;
  const platform::Descriptor file(::open(to.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file || !platform::write_all(file.get(), std::as_bytes(std::span(*text)).first(written)) ||
      ::ftruncate(file.get(), off_t(text->size())) != 0)
    return platform::system_failure("write", to);
  if (free_bytes_at(to) > 3 * bytes_to_rejoin(0)) ::fallocate(file.get(), 0, 0, off_t(text->size()));
  return {};
}

// Under its other name it may have become part of a log, or be about to. Then it is written, or locked.
void empty_if_unused(const fs::path& next_log_file) {
  const platform::Descriptor file(::open(next_log_file.c_str(), O_RDWR | O_NOFOLLOW | O_CLOEXEC));
  struct flock lock {};
  lock.l_type = F_WRLCK;
  if (!file || ::fcntl(file.get(), F_OFD_SETLK, &lock) != 0) return;
  const Result<std::string> text = platform::read_text(next_log_file);
  if (text && text->find_first_not_of('\0') == std::string::npos) std::ignore = ::ftruncate(file.get(), 0);
}

Result<> copy_data_file(const fs::path& from, const fs::path& to) {
  if (from.extension() == ".wal") return copy_log_file(from, to);
  std::error_code error;
  return fs::copy_file(from, to, error) ? Result<>() : failure(error.message());
}

}  // namespace

Result<std::optional<Label>> read_label(const fs::path& data) {
  std::error_code error;
  if (!fs::exists(data / "label", error) && !error) return std::nullopt;
  const auto text = platform::read_text(data / "label");
  if (!text) return unavailable(text.error().message);
  const auto intact = unsealed(std::as_bytes(std::span(*text)));
  return intact ? wire::decode<Label>(*intact) : std::nullopt;
}

Result<> write_label(const fs::path& data, const Label& label) {
  const Bytes bytes = sealed(wire::encode(label));
  return platform::write_private(data / "label", {reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

DataFolder DataFolder::read(const fs::path& data) {
  const Label label = read_label(data).value_or(std::nullopt).value_or(Label());
  const auto log = read_log_end(data);
  const auto owner = read_log_owner(data);
  DataFolder found{log.value_or(std::nullopt), owner.value_or(LogOwner()), label.token};
  if (!log || !owner) found.readable = tl::unexpected(log ? owner.error() : log.error());
  const bool cut_short = label.founding != 0 && !found.has_history();
  if (cut_short || (found.owner.founding == 0 && found.log != LogEnd())) found.log.reset();
  if (found.owner.founding == 0) found.owner.founding = label.founding;
  return found;
}

Result<> move_data(const fs::path& from, const fs::path& to) {
  if (::rename(from.c_str(), to.c_str()) != 0) return platform::system_failure("move", from);
  return platform::sync_folder(to.parent_path());
}

bool is_part_of_data(const fs::path& file) {
  const fs::path kind = file.extension();
  return kind == ".wal" || kind == ".snap" || kind == ".db" || file.filename() == "db";
}

Result<> copy_data(const fs::path& from, const fs::path& to) {
  for (const char* part : {"member/wal", "member/snap"}) {
    TW_TRY(platform::create_folder(to / part));
    std::error_code error;
    for (fs::directory_iterator at(from / part, error), end; !error && at != end; at.increment(error)) {
      const fs::path copy = to / part / at->path().filename();
      if (!is_part_of_data(copy)) continue;
      if (!fs::copy_file(at->path(), copy, error)) break;
      const platform::Descriptor file(::open(copy.c_str(), O_WRONLY | O_CLOEXEC));
      if (!file || ::fsync(file.get()) != 0) return platform::system_failure("sync", copy);
    }
    if (error) return failure("cannot copy " + (from / part).string() + ": " + error.message());
    TW_TRY(platform::sync_folder(to / part));
  }
  return {};
}

std::uint64_t bytes_to_copy(const fs::path& data) {
  std::uint64_t bytes = 0;
  std::error_code error;
  for (fs::recursive_directory_iterator at(data / "member", error), end; !error && at != end;
       at.increment(error))
    bytes += is_part_of_data(at->path()) ? size_of(at->path()) : 0;
  return bytes;
}

Result<> discard_data(const fs::path& data) {
  const fs::path bin = data.parent_path() / "data.gone";
  std::error_code error;
  fs::remove_all(bin, error);
  if (!error && fs::exists(data, error)) TW_TRY(move_data(data, bin));
  if (!error) fs::remove_all(bin, error);
  if (error) return failure("cannot clear " + data.string() + ": " + error.message());
  return {};
}

Result<> unshare_data(const fs::path& data) {
  const fs::path draft = data / "draft";
  std::error_code error, ignored;
  std::vector<fs::path> shared;
  for (const char* part : {"member/wal", "member/snap"}) {
    for (fs::directory_iterator at(data / part, error), end; !error && at != end; at.increment(error)) {
      if (at->is_regular_file(error) && at->hard_link_count(error) > 1) shared.push_back(at->path());
      if (error) break;
    }
    if (error && error != std::errc::no_such_file_or_directory)
      return unavailable("cannot read " + (data / part).string() + ": " + error.message());
  }
  for (const fs::path& path : shared) {
    if (path.extension() == ".tmp") empty_if_unused(path);                  // etcd will claim that room again
    if (path.extension() == ".tmp" && fs::remove(path, ignored)) continue;  // it holds nothing
    fs::remove(draft, ignored);
    if (const Result<> copied = copy_data_file(path, draft); !copied) {
      fs::remove(draft, ignored);
      return failure(fmt::format("{} has other hard links, and cannot be given a copy of its own: {}",
                                 path.string(), copied.error().message));
    }
    const platform::Descriptor file(::open(draft.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file || ::fsync(file.get()) != 0) return platform::system_failure("sync", draft);
    TW_TRY(move_data(draft, path));
  }
  return {};
}

// The entries may come as a log, and then take their room twice.
std::uint64_t bytes_to_rejoin(std::uint64_t database_bytes) {
  return 2 * segment_bytes + 2 * database_bytes + margin_bytes;
}

std::uint64_t database_bytes_in(const fs::path& data) { return size_of(data / "member/snap/db"); }

// As soon as etcd begins its next file, it claims the one after. So that file does not count.
std::uint64_t unused_log_bytes_in(const fs::path& data) {
  std::uint64_t unused = 0;
  for (const Slack& slack : slack_in(data)) unused += slack.file.extension() == ".wal" ? slack.bytes : 0;
  return unused;
}

// They need room for themselves and for one more segment: first to rewrite each, and then as etcd's next.
std::uint64_t as_database_bytes(std::uint64_t files_bytes) {
  return (files_bytes - std::min(files_bytes, segment_bytes)) / 2;
}

void reserve_room(const fs::path& reserve, const fs::path& data, bool may_copy_files) {
  std::uint64_t written = 0;
  for (const Slack& slack : slack_in(data)) written += slack.from;
  const std::uint64_t lacking = 2 * database_bytes_in(data) + std::min(written, segment_bytes) + margin_bytes;
  const std::uint64_t least = (lacking + growth_bytes) / MiB * MiB;
  const std::uint64_t wanted = least + (may_copy_files ? segment_bytes : 0);
  const std::uint64_t held = size_of(reserve);
  if (wanted == held) return;
  const platform::Descriptor file(::open(reserve.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  std::error_code ignored;
  if (wanted < held) fs::resize_file(reserve, wanted, ignored);
  for (const std::uint64_t size : {wanted, least}) {
    if (!file || size <= held || free_bytes_at(data) <= size - held + bytes_to_rejoin(0)) continue;
    ::fallocate(file.get(), 0, 0, off_t(size));
    return;
  }
}

void claim_room_for_database(const fs::path& data) {
  const fs::path path = data / "member/snap/db";
  const std::uint64_t free = free_bytes_at(data),
                      ahead = std::clamp<std::uint64_t>(free / 64, MiB, margin_bytes);
  struct stat status {};
  if (free < 2 * ahead || ::stat(path.c_str(), &status) != 0) return;
  if (status.st_blocks * 512 >= status.st_size + off_t(ahead * 3 / 4)) return;
  const platform::Descriptor file(::open(path.c_str(), O_WRONLY | O_NOFOLLOW | O_CLOEXEC));
  if (file) ::fallocate(file.get(), FALLOC_FL_KEEP_SIZE, status.st_size, off_t(ahead));
}

void yield_room(const fs::path& reserve, const fs::path& data, std::uint64_t bytes) {
  std::error_code ignored;
  if (const std::uint64_t held = size_of(reserve); held >= bytes)
    return fs::resize_file(reserve, held - bytes, ignored);
  // By its name, which it loses as soon as etcd has written a few records at its start.
  for (const Slack& slack : slack_in(data)) {
    const std::uint64_t held = std::min(slack.bytes, size_of(slack.file));
    if (slack.file.extension() == ".tmp" && held >= 2 * bytes)
      return fs::resize_file(slack.file, held - bytes, ignored);
  }
}

void make_do_without_reserve(const fs::path& reserve, const fs::path& data) {
  if (size_of(reserve) > 0 || free_bytes_at(data) >= 2 * margin_bytes) return;
  for (const Slack& slack : slack_in(data)) {
    if (slack.file.extension() == ".tmp" && size_of(slack.file) == segment_bytes)
      yield_room(reserve, data, segment_bytes / 2);
  }
}

bool is_nearly_full(const fs::path& folder) { return free_bytes_at(folder) < margin_bytes; }

void release_room(const fs::path& reserve, const fs::path& data) {
  std::error_code ignored;
  fs::resize_file(reserve, 0, ignored);
  for (const Slack& slack : slack_in(data)) {
    if (slack.file.extension() == ".tmp") fs::remove(slack.file, ignored);
  }
}

Result<> make_room(const fs::path& reserve, const fs::path& data, std::uint64_t bytes) {
  const fs::path folder = data.parent_path();
  std::uint64_t within_reach = free_bytes_at(folder);
  if (within_reach >= bytes) return {};
  // What was only read ahead counts as written while it is cached.
  for (const Slack& slack : slack_in(data)) {
    const platform::Descriptor file(::open(slack.file.c_str(), O_RDONLY | O_CLOEXEC));
    ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
  std::vector<Slack> slacks = slack_in(data);
  slacks.push_back(slack_of(reserve, true));
  for (const Slack& slack : slacks) within_reach += slack.bytes;
  if (within_reach + margin_bytes - margin_bytes_min < bytes) {
    return failure(fmt::format("the disk of {} is nearly full: etcd needs {} MiB more to rejoin",
                               folder.string(), (bytes - within_reach) / MiB + 1));
  }
  std::error_code ignored;
  for (const Slack& slack : slacks) {
    if (slack.bytes > 0) fs::resize_file(slack.file, slack.from, ignored);
  }
  return {};
}

}  // namespace tidewright::deploy
