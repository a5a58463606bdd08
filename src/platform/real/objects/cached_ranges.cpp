#include "platform/real/objects/cached_ranges.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <sstream>
#include <utility>

#include "base/arithmetic.hpp"
#include "platform/real/files.hpp"

namespace tidewright::platform {
namespace {

namespace fs = std::filesystem;

// A file is a range's bytes, and then a checksum for each block of them.
constexpr std::uint64_t block_bytes = 64 * KiB, range_bytes_max = 8 * MiB, page_bytes = 4 * KiB;
constexpr std::size_t ranges_max = 1 << 20;  // each takes 200 bytes of memory
constexpr std::int64_t second_ns = 1'000'000'000;
constexpr std::uint64_t buffer_bytes = 4 * block_bytes;  // it stays in the processor's cache
constexpr std::size_t distrusted_max = 1 << 16;
// A quota does not show in the free space, so now and then the cache tries whether results would have room.
constexpr int watches_to_probe = 10;
constexpr std::uint64_t probe_bytes = 4 * MiB;
constexpr auto restraint_time = std::chrono::minutes(10);

std::uint64_t disk_bytes(std::uint64_t range_bytes) {
  return divide_up(range_bytes + divide_up(range_bytes, block_bytes) * sizeof(std::uint64_t), page_bytes) *
         page_bytes;
}

// Each also covers where its block belongs, so a file under the wrong name fails it.
void add_checksums(std::vector<std::uint64_t>& sums, ByteView blocks, const CachedRanges::Place& place) {
  for (std::size_t at = 0; at < blocks.size(); at += block_bytes) {
    const std::uint64_t seed = XXH3_64bits_withSeed(&place.object, sizeof place.object, place.offset + at);
    sums.push_back(XXH3_64bits_withSeed(blocks.data() + at, std::min(block_bytes, blocks.size() - at), seed));
  }
}

bool read_at(const Descriptor& file, std::uint64_t offset, std::span<std::byte> to) {
  return ::pread(file.get(), to.data(), to.size(), static_cast<off_t>(offset)) == std::ssize(to);
}

void set_time(const Descriptor& file, std::pair<std::int64_t, std::int64_t> time) {
  const std::array<timespec, 2> times{{{0, UTIME_OMIT}, {time.first, time.second}}};
  ::futimens(file.get(), times.data());
}

// What the cache may grow by, or must shrink by.
struct Room {
  std::int64_t bytes = 0, files = 0;
};

std::uint64_t grown(std::uint64_t held, std::int64_t room) {
  return std::max<std::int64_t>(static_cast<std::int64_t>(held) + room, 0);
}

Room room_on(const struct statvfs& disk, std::uint64_t free_bytes_min, std::uint64_t free_files_min) {
  const auto less = [](std::uint64_t a, std::uint64_t b) {
    constexpr std::uint64_t most = std::uint64_t{1} << 61;
    return static_cast<std::int64_t>(std::min(a, most)) - static_cast<std::int64_t>(std::min(b, most));
  };
  return {less(disk.f_bavail * disk.f_frsize, free_bytes_min),
          less(disk.f_files == 0 ? UINT32_MAX : disk.f_favail, free_files_min)};
}

// The limits are for the disk of the results, which the folder lies in. It may be a disk of its own, or only
// seem so, as a volume of a pool does.
Room room_for(const fs::path& folder, const CachedRanges::Limits& limits) {
  struct statvfs outer {
  }, own{};
  ::statvfs(folder.parent_path().c_str(), &outer);
  const Room shared = room_on(outer, limits.free_bytes_min, limits.free_files_min);
  struct stat above {
  }, within{};
  if (::stat(folder.parent_path().c_str(), &above) != 0 || ::stat(folder.c_str(), &within) != 0 ||
      above.st_dev == within.st_dev || ::statvfs(folder.c_str(), &own) != 0)
    return shared;
  const Room its = room_on(own, std::min<std::uint64_t>(own.f_blocks * own.f_frsize / 8, GiB), 0);
  return {std::min(shared.bytes, its.bytes), std::min(shared.files, its.files)};
}

bool is_lack_of_room(int error) { return error == ENOSPC || error == EDQUOT; }

bool refuses_more(const fs::path& folder) {
  Descriptor file(::open(folder.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  if (std::string name = folder / "probe-XXXXXX"; !file && errno == EOPNOTSUPP)
    if ((file = Descriptor(::mkostemp(name.data(), O_CLOEXEC)))) ::unlink(name.c_str());
  return (!file || ::fallocate(file.get(), 0, 0, probe_bytes) != 0) && is_lack_of_room(errno);
}

Descriptor if_ours(Descriptor file) {
  struct stat status {};
  if (!file || (::fstat(file.get(), &status) == 0 && !is_foreign(status))) return file;
  file = Descriptor();
  errno = EACCES;
  return file;
}

// The cache may be deleted at any time, and another user may then make its folders. The checksums would not
// stop such a user, so nothing is read or written there.
Descriptor open_range(const fs::path& folder, const fs::path& name, int flags) {
  constexpr int as_folder = O_PATH | O_DIRECTORY | O_CLOEXEC;
  if (Descriptor link = if_ours(Descriptor(::open(folder.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC))); !link)
    return link;
  Descriptor top = if_ours(Descriptor(::open(folder.c_str(), as_folder)));
  if (!top) return top;
  const fs::path part = name.parent_path();
  if ((flags & O_CREAT) != 0 && ::mkdirat(top.get(), part.c_str(), 0700) != 0 && errno != EEXIST)
    return Descriptor();
  Descriptor inner = if_ours(Descriptor(::openat(top.get(), part.c_str(), as_folder | O_NOFOLLOW)));
  if (!inner) return inner;
  return if_ours(
      Descriptor(::openat(inner.get(), name.filename().c_str(), flags | O_NOFOLLOW | O_CLOEXEC, 0600)));
}

}  // namespace

CachedRanges::CachedRanges(fs::path folder, Limits limits)
    : folder_(std::move(folder)), limits_(limits), ranges_max_(ranges_max) {}

std::unique_lock<std::mutex> CachedRanges::lock_index() {
  std::unique_lock lock(mutex_);
  if (!std::exchange(is_scanned_, true)) scan();
  std::unique_lock of_distrusted(distrusted_mutex_);
  const std::set<Hash> distrusted = std::exchange(distrusted_, {});
  of_distrusted.unlock();
  while (distrusted.size() == distrusted_max && !ranges_.empty()) evict();
  for (const Hash& object : distrusted) {
    const Place first{object, 0};
    for (auto range = at_or_after(first); range != ranges_.end(); range = at_or_after(first)) erase(range);
  }
  return lock;
}

void CachedRanges::tend() {
  const std::unique_lock lock = lock_index();
  shrink();
  if (++watches_ % watches_to_probe == 0 && !ranges_.empty() && refuses_more(folder_)) give_way();
  if (std::chrono::steady_clock::now() - gave_way_at_ > restraint_time) {
    bytes_max_ = limits_.bytes_max;
    ranges_max_ = ranges_max;
  }
}

fs::path CachedRanges::name_of(const Place& place, std::uint64_t bytes) {
  return fmt::format("{:02x}/{:x}-{:x}-{:x}-{:x}", place.object[0] % 256, place.object[0], place.object[1],
                     place.offset, bytes);
}

void CachedRanges::for_each_file(const fs::path& folder, const auto& visit) {
  for (int number = 0; number < 256; ++number) {
    std::error_code error;
    for (fs::directory_iterator entry(folder / fmt::format("{:02x}", number), error), end;
         !error && entry != end; entry.increment(error)) {
      Place place{};
      std::uint64_t bytes = 0;
      std::istringstream name(entry->path().filename());
      char dash = 0;
      name >> std::hex >> place.object[0] >> dash >> place.object[1] >> dash >> place.offset >> dash >> bytes;
      // Hashes are long, and a user's numbers short.
      struct stat status {};
      if (std::max(place.object[0], place.object[1]) > UINT32_MAX && bytes > 0 && bytes <= range_bytes_max &&
          entry->path() == folder / name_of(place, bytes) && ::lstat(entry->path().c_str(), &status) == 0 &&
          S_ISREG(status.st_mode))
        visit(entry->path(), place, Range{bytes, {status.st_mtim.tv_sec, status.st_mtim.tv_nsec}});
    }
  }
}

void CachedRanges::remove(const fs::path& folder) {
  std::set<fs::path> used;
  for_each_file(folder, [&](const fs::path& path, const Place&, const Range&) {
    ::unlink(path.c_str());
    used.insert(path.parent_path());
  });
  for (const fs::path& path : used) ::rmdir(path.c_str());  // only if it is empty
  if (!used.empty()) ::rmdir(folder.c_str());
}

void CachedRanges::scan() {
  for_each_file(folder_, [&](const fs::path& path, const Place& place, const Range& range) {
    const auto next = at_or_after(place);
    if (next == ranges_.end() || next->first.offset >= place.offset + range.bytes)
      insert(place, range);
    else
      ::unlink(path.c_str());
  });
}

CachedRanges::Ranges::iterator CachedRanges::at_or_after(const Place& place) {
  const auto after = ranges_.upper_bound(place);
  if (after != ranges_.begin()) {
    const auto& [first, range] = *std::prev(after);
    if (first.object == place.object && place.offset - first.offset < range.bytes) return std::prev(after);
  }
  return after != ranges_.end() && after->first.object == place.object ? after : ranges_.end();
}

CachedRanges::Rank CachedRanges::next_rank(std::int64_t pass) {
  return {pass, second_ns - 1 - uses_++ % second_ns};
}

void CachedRanges::insert(const Place& place, Range range) {
  ranges_.emplace(place, range);
  ranks_.emplace(range.rank, place);
  bytes_ += disk_bytes(range.bytes);
}

void CachedRanges::erase(Ranges::iterator range) {
  ::unlink(path_of(range->first, range->second.bytes).c_str());
  forget(range);
}

void CachedRanges::forget(Ranges::iterator range) {
  ranks_.erase({range->second.rank, range->first});
  bytes_ -= disk_bytes(range->second.bytes);
  ranges_.erase(range);
}

void CachedRanges::evict() { erase(ranges_.find(ranks_.begin()->second)); }

// Results come first, so here even what a running job has used makes way.
void CachedRanges::shrink() {
  if (ranges_.empty()) return;
  const Room room = room_for(folder_, limits_);
  const std::uint64_t bytes = std::min(bytes_max_, grown(bytes_, room.bytes));
  const std::uint64_t count = std::min(ranges_max_, grown(ranges_.size(), room.files));
  while (bytes_ > bytes || ranges_.size() > count) {
    const fs::path folder = path_of(ranks_.begin()->second, 0).parent_path();
    evict();
    ::rmdir(folder.c_str());  // if it is empty now, since it counts as a file too
  }
}

void CachedRanges::give_way() {
  bytes_max_ = bytes_ / 4 * 3;
  ranges_max_ = ranges_.size() * 3 / 4;
  gave_way_at_ = std::chrono::steady_clock::now();
  shrink();
}

CachedRanges::Piece CachedRanges::read_first(const Place& place, std::span<std::byte> to, std::int64_t pass,
                                             Loan& loan) {
  std::unique_lock lock = lock_index();
  while (true) {
    const auto found = at_or_after(place);
    if (found == ranges_.end()) return {to.size()};
    const auto [first, range] = *found;
    const bool is_inside = first.offset <= place.offset;
    const std::uint64_t end = is_inside ? first.offset + range.bytes : first.offset;
    const auto piece = to.first(std::min<std::uint64_t>(to.size(), end - place.offset));
    if (!is_inside || !range.written) return {piece.size()};

    const Rank rank = next_rank(std::max(pass, range.rank.first));
    forget(found);
    insert(first, {range.bytes, rank});
    lock.unlock();
    if (load(first, range.bytes, place.offset, piece, rank, loan)) return {piece.size(), true};
    lock.lock();
    if (const auto damaged = ranges_.find(first); damaged != ranges_.end()) erase(damaged);
  }
}

void CachedRanges::distrust(const Hash& object) {
  const std::lock_guard lock(distrusted_mutex_);
  if (distrusted_.size() < distrusted_max) distrusted_.insert(object);
}

bool CachedRanges::load(const Place& range, std::uint64_t range_bytes, std::uint64_t offset,
                        std::span<std::byte> to, Rank rank, Loan& loan) const {
  const Descriptor file = open_range(folder_, name_of(range, range_bytes), O_RDONLY);
  const std::uint64_t from = offset - range.offset, start = from / block_bytes * block_bytes;
  const std::uint64_t end = std::min(divide_up(from + to.size(), block_bytes) * block_bytes, range_bytes);
  std::vector<std::uint64_t> sums(divide_up(end - start, block_bytes));
  if (!file) return false;
  // The disk gets one long request, however small the buffer is.
  if (end - start > buffer_bytes)
    ::posix_fadvise(file.get(), static_cast<off_t>(start), static_cast<off_t>(end - start),
                    POSIX_FADV_WILLNEED);
  std::vector<std::uint64_t> found;
  const auto buffer = std::make_unique_for_overwrite<std::byte[]>(std::min(buffer_bytes, end - start));
  for (std::uint64_t at = start; at < end; at += buffer_bytes) {
    const std::span blocks(buffer.get(), std::min(buffer_bytes, end - at));
    if (!read_at(file, at, blocks)) return false;
    add_checksums(found, blocks, {range.object, range.offset + at});
    const std::uint64_t first = std::max(at, from), last = std::min(at + blocks.size(), from + to.size());
    if (!loan.use(
            [&] { std::copy_n(blocks.data() + (first - at), last - first, to.data() + (first - from)); }))
      return true;  // nobody will hear, and the file is not to blame
  }
  if (!read_at(file, range_bytes + start / block_bytes * sizeof(std::uint64_t),
               std::as_writable_bytes(std::span(sums))) ||
      sums != found)
    return false;
  set_time(file, rank);
  return true;
}

// Another thread may have kept some of these bytes meanwhile.
void CachedRanges::keep(Place place, ByteView bytes, std::int64_t pass, Loan& loan) {
  for (std::uint64_t size = 0; !bytes.empty(); place.offset += size, bytes = bytes.subspan(size)) {
    const Room room = room_for(folder_, limits_);
    std::unique_lock lock = lock_index();
    size = std::min<std::uint64_t>(bytes.size(), range_bytes_max);
    if (const auto next = at_or_after(place); next != ranges_.end()) {
      const bool is_kept = next->first.offset <= place.offset;
      size = std::min(size, next->first.offset + (is_kept ? next->second.bytes : 0) - place.offset);
      if (is_kept) continue;
    }
    const std::uint64_t could_hold = grown(bytes_, room.bytes);
    const std::uint64_t could_count = grown(ranges_.size(), room.files);
    while (bytes_ + disk_bytes(size) > std::min(bytes_max_, could_hold) ||
           ranges_.size() >= std::min(ranges_max_, could_count)) {
      if (ranks_.empty() || ranks_.begin()->first.first >= pass) return;
      evict();
    }
    const Rank rank = next_rank(pass);
    insert(place, {size, rank, false});
    lock.unlock();
    const int error = store(place, bytes.first(size), rank, loan);
    lock.lock();
    const auto range = ranges_.find(place);
    if (range == ranges_.end() || range->second.rank != rank)
      ::unlink(path_of(place, size).c_str());  // it was evicted meanwhile
    else if (error == 0)
      range->second.written = true;
    else
      erase(range);
    if (is_lack_of_room(error)) return give_way();
    if (error == ECANCELED) return;
  }
}

int CachedRanges::store(const Place& place, ByteView bytes, Rank rank, Loan& loan) const {
  std::error_code error;
  fs::create_directories(folder_, error);
  if (error) return error.value();
  const Descriptor file = open_range(folder_, name_of(place, bytes.size()), O_WRONLY | O_CREAT | O_TRUNC);
  if (!file) return errno;
  std::vector<std::uint64_t> sums;
  const auto buffer = std::make_unique_for_overwrite<std::byte[]>(std::min(buffer_bytes, bytes.size()));
  for (std::size_t at = 0; at < bytes.size(); at += buffer_bytes) {
    const std::span blocks(buffer.get(), std::min(buffer_bytes, bytes.size() - at));
    if (!loan.use([&] { std::copy_n(bytes.data() + at, blocks.size(), blocks.data()); })) return ECANCELED;
    add_checksums(sums, blocks, {place.object, place.offset + at});
    if (!write_all(file.get(), blocks)) return errno;
  }
  if (!write_all(file.get(), std::as_bytes(std::span(sums)))) return errno;
  set_time(file, rank);
  return 0;
}

}  // namespace tidewright::platform
