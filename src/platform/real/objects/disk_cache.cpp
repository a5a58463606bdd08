#include "platform/real/objects/disk_cache.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <sstream>

#include "base/arithmetic.hpp"
#include "platform/real/files.hpp"

namespace tidewright::platform {
namespace {

namespace fs = std::filesystem;

// A file is a range's bytes, and then a checksum for each block of them.
constexpr std::uint64_t block_bytes = 64 * KiB, range_bytes_max = 8 * MiB, page_bytes = 4 * KiB;
constexpr std::size_t ranges_max = 1 << 20;  // each takes 200 bytes of memory
constexpr std::int64_t second_ns = 1'000'000'000;
constexpr auto watch_period = std::chrono::milliseconds(100);
// A quota does not show in the free space, so now and then the cache tries whether results would have room.
constexpr int watches_to_probe = 10;
constexpr std::uint64_t probe_bytes = 4 * MiB;
constexpr auto restraint_time = std::chrono::minutes(10);

std::uint64_t disk_bytes(std::uint64_t range_bytes) {
  return divide_up(range_bytes + divide_up(range_bytes, block_bytes) * sizeof(std::uint64_t), page_bytes) *
         page_bytes;
}

std::array<std::uint64_t, 2> hash_of(const Object& object) {
  const std::string text =
      fmt::format("{} {} {} {}", object.bytes, object.stamp, object.edition, object.path);
  const XXH128_hash_t hash = XXH3_128bits(text.data(), text.size());
  return {hash.low64, hash.high64};
}

// It also covers where the block belongs, so a file under the wrong name fails it.
std::uint64_t checksum(ByteView block, std::array<std::uint64_t, 2> object, std::uint64_t offset) {
  return XXH3_64bits_withSeed(block.data(), block.size(),
                              XXH3_64bits_withSeed(&object, sizeof object, offset));
}

bool read_at(const Descriptor& file, std::uint64_t offset, std::span<std::byte> to) {
  return ::pread(file.get(), to.data(), to.size(), static_cast<off_t>(offset)) == std::ssize(to);
}

void set_time(const Descriptor& file, std::pair<std::int64_t, std::int64_t> time) {
  const std::array<timespec, 2> times{{{0, UTIME_OMIT}, {time.first, time.second}}};
  ::futimens(file.get(), times.data());
}

std::uint64_t excess(std::uint64_t a, std::uint64_t b) { return a - std::min(a, b); }

struct Room {
  std::uint64_t bytes = 0, files = 0;
};

Room room_in(const fs::path& folder) {
  struct statvfs status {};
  if (::statvfs(folder.c_str(), &status) != 0) return {};
  return {status.f_bavail * status.f_frsize, status.f_files == 0 ? UINT32_MAX : status.f_favail};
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

DiskCache::DiskCache(std::unique_ptr<Objects> source, fs::path folder, Limits limits)
    : source_(std::move(source)),
      folder_(std::move(folder)),
      limits_(limits),
      ranges_max_(ranges_max),
      watcher_([this](const std::stop_token& stop) { watch(stop); }) {}

void DiskCache::watch(const std::stop_token& stop) {
  std::call_once(scanned_, &DiskCache::scan, this);
  std::condition_variable_any never;
  std::unique_lock lock(mutex_);
  for (std::uint64_t watches = 1; !stop.stop_requested(); ++watches) {
    shrink();
    if (watches % watches_to_probe == 0 && !ranges_.empty() && refuses_more(folder_)) give_way();
    if (std::chrono::steady_clock::now() - gave_way_at_ > restraint_time) {
      bytes_max_ = limits_.bytes_max;
      ranges_max_ = ranges_max;
    }
    never.wait_for(lock, stop, watch_period, [] { return false; });
  }
}

fs::path DiskCache::name_of(const Place& place, std::uint64_t bytes) {
  return fmt::format("{:02x}/{:x}-{:x}-{:x}-{:x}", place.object[0] % 256, place.object[0], place.object[1],
                     place.offset, bytes);
}

void DiskCache::for_each_file(const fs::path& folder, const auto& visit) {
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

void DiskCache::remove(const fs::path& folder) {
  std::set<fs::path> used;
  for_each_file(folder, [&](const fs::path& path, const Place&, const Range&) {
    ::unlink(path.c_str());
    used.insert(path.parent_path());
  });
  for (const fs::path& path : used) ::rmdir(path.c_str());  // only if it is empty
  if (!used.empty()) ::rmdir(folder.c_str());
}

void DiskCache::scan() {
  const std::lock_guard lock(mutex_);
  for_each_file(folder_, [&](const fs::path& path, const Place& place, const Range& range) {
    const auto next = at_or_after(place);
    if (next == ranges_.end() || next->first.offset >= place.offset + range.bytes)
      insert(place, range);
    else
      ::unlink(path.c_str());
  });
}

DiskCache::Ranges::iterator DiskCache::at_or_after(const Place& place) {
  const auto after = ranges_.upper_bound(place);
  if (after != ranges_.begin()) {
    const auto& [first, range] = *std::prev(after);
    if (first.object == place.object && place.offset - first.offset < range.bytes) return std::prev(after);
  }
  return after != ranges_.end() && after->first.object == place.object ? after : ranges_.end();
}

DiskCache::Rank DiskCache::next_rank(std::int64_t pass) {
  return {pass, second_ns - 1 - uses_++ % second_ns};
}

void DiskCache::insert(const Place& place, Range range) {
  ranges_.emplace(place, range);
  ranks_.emplace(range.rank, place);
  bytes_ += disk_bytes(range.bytes);
}

void DiskCache::erase(Ranges::iterator range) {
  ::unlink(path_of(range->first, range->second.bytes).c_str());
  forget(range);
}

void DiskCache::forget(Ranges::iterator range) {
  ranks_.erase({range->second.rank, range->first});
  bytes_ -= disk_bytes(range->second.bytes);
  ranges_.erase(range);
}

void DiskCache::evict() { erase(ranges_.find(ranks_.begin()->second)); }

// Results come first, so here even what a running job has used makes way.
void DiskCache::shrink() {
  if (ranges_.empty()) return;
  const Room free = room_in(folder_.parent_path());
  const std::uint64_t bytes = std::min(bytes_max_, excess(bytes_ + free.bytes, limits_.free_bytes_min));
  const std::uint64_t count =
      std::min(ranges_max_, excess(ranges_.size() + free.files, limits_.free_files_min));
  while (bytes_ > bytes || ranges_.size() > count) {
    const fs::path folder = path_of(ranks_.begin()->second, 0).parent_path();
    evict();
    ::rmdir(folder.c_str());  // if it is empty now, since it counts as a file too
  }
}

void DiskCache::give_way() {
  bytes_max_ = bytes_ / 4 * 3;
  ranges_max_ = ranges_.size() * 3 / 4;
  gave_way_at_ = std::chrono::steady_clock::now();
  shrink();
}

Result<std::size_t> DiskCache::read_through_cache(const Object& object, std::uint64_t offset,
                                                  std::span<std::byte> to, std::int64_t pass) {
  // A server that gives neither an ETag nor a time could change the object unseen.
  if (is_url(object.path) && object.stamp == 0) return Objects::read_through_cache(object, offset, to, pass);
  std::call_once(scanned_, &DiskCache::scan, this);
  const Result<Object> here = source_->as_it_is_here(object);
  TW_TRY(here);
  std::size_t fetched = 0;
  for (Place place{hash_of(*here), offset}; !to.empty();) {
    std::unique_lock lock(mutex_);
    const auto found = at_or_after(place);
    const auto [first, range] = found != ranges_.end() ? *found : Ranges::value_type{};
    const bool is_inside = found != ranges_.end() && first.offset <= place.offset;
    const std::uint64_t end = is_inside ? first.offset + range.bytes : first.offset;
    const auto piece =
        found == ranges_.end() ? to : to.first(std::min<std::uint64_t>(to.size(), end - place.offset));

    if (is_inside && range.written) {
      const Rank rank = next_rank(std::max(pass, range.rank.first));
      forget(found);
      insert(first, {range.bytes, rank});
      lock.unlock();
      if (!load(first, range.bytes, place.offset, piece, rank)) {
        lock.lock();
        if (const auto damaged = ranges_.find(first); damaged != ranges_.end()) erase(damaged);
        continue;
      }
    } else {
      lock.unlock();
      TW_TRY(source_->read(object, place.offset, piece));
      fetched += piece.size();
      keep(place, piece, pass);
    }
    place.offset += piece.size();
    to = to.subspan(piece.size());
  }
  return fetched;
}

void DiskCache::distrust(const Object& object) {
  std::call_once(scanned_, &DiskCache::scan, this);
  const Place first{hash_of(source_->as_it_is_here(object).value_or(object)), 0};
  const std::lock_guard lock(mutex_);
  for (auto range = at_or_after(first); range != ranges_.end(); range = at_or_after(first)) erase(range);
}

bool DiskCache::load(const Place& range, std::uint64_t range_bytes, std::uint64_t offset,
                     std::span<std::byte> to, Rank rank) const {
  const Descriptor file = open_range(folder_, name_of(range, range_bytes), O_RDONLY);
  const std::uint64_t from = offset - range.offset, start = from / block_bytes * block_bytes;
  const std::uint64_t end = std::min(divide_up(from + to.size(), block_bytes) * block_bytes, range_bytes);
  Bytes wider(end - start == to.size() ? 0 : end - start);
  const std::span<std::byte> blocks = wider.empty() ? to : wider;
  std::vector<std::uint64_t> sums(divide_up(blocks.size(), block_bytes));
  if (!file || !read_at(file, start, blocks) ||
      !read_at(file, range_bytes + start / block_bytes * sizeof(std::uint64_t),
               std::as_writable_bytes(std::span(sums))))
    return false;
  for (std::size_t at = 0; at < blocks.size(); at += block_bytes) {
    const ByteView block = blocks.subspan(at, std::min(block_bytes, blocks.size() - at));
    if (checksum(block, range.object, range.offset + start + at) != sums[at / block_bytes]) return false;
  }
  if (!wider.empty()) std::copy_n(blocks.data() + (from - start), to.size(), to.data());
  set_time(file, rank);
  return true;
}

// Another thread may have kept some of these bytes meanwhile.
void DiskCache::keep(Place place, ByteView bytes, std::int64_t pass) {
  for (std::uint64_t size = 0; !bytes.empty(); place.offset += size, bytes = bytes.subspan(size)) {
    const Room free = room_in(folder_.parent_path());
    std::unique_lock lock(mutex_);
    size = std::min<std::uint64_t>(bytes.size(), range_bytes_max);
    if (const auto next = at_or_after(place); next != ranges_.end()) {
      const bool is_kept = next->first.offset <= place.offset;
      size = std::min(size, next->first.offset + (is_kept ? next->second.bytes : 0) - place.offset);
      if (is_kept) continue;
    }
    const std::uint64_t could_hold = excess(bytes_ + free.bytes, limits_.free_bytes_min);
    const std::uint64_t could_count = excess(ranges_.size() + free.files, limits_.free_files_min);
    while (bytes_ + disk_bytes(size) > std::min(bytes_max_, could_hold) ||
           ranges_.size() >= std::min(ranges_max_, could_count)) {
      if (ranks_.empty() || ranks_.begin()->first.first >= pass) return;
      evict();
    }
    const Rank rank = next_rank(pass);
    insert(place, {size, rank, false});
    lock.unlock();
    const int error = store(place, bytes.first(size), rank);
    lock.lock();
    const auto range = ranges_.find(place);
    if (range == ranges_.end() || range->second.rank != rank)
      ::unlink(path_of(place, size).c_str());  // it was evicted meanwhile
    else if (error == 0)
      range->second.written = true;
    else
      erase(range);
    if (is_lack_of_room(error)) return give_way();
  }
}

int DiskCache::store(const Place& place, ByteView bytes, Rank rank) const {
  std::vector<std::uint64_t> sums;
  for (std::size_t at = 0; at < bytes.size(); at += block_bytes)
    sums.push_back(checksum(bytes.subspan(at, std::min(block_bytes, bytes.size() - at)), place.object,
                            place.offset + at));
  std::error_code error;
  fs::create_directories(folder_, error);
  if (error) return error.value();
  const Descriptor file = open_range(folder_, name_of(place, bytes.size()), O_WRONLY | O_CREAT | O_TRUNC);
  if (!file || !write_all(file.get(), bytes) || !write_all(file.get(), std::as_bytes(std::span(sums))))
    return errno;
  set_time(file, rank);
  return 0;
}

}  // namespace tidewright::platform
