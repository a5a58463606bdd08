#include "platform/real/objects/disk_cache.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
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

std::uint64_t disk_bytes(std::uint64_t range_bytes) {
  return divide_up(range_bytes + divide_up(range_bytes, block_bytes) * sizeof(std::uint64_t), page_bytes) *
         page_bytes;
}

std::array<std::uint64_t, 2> name_of(const Object& object) {
  const std::string text = fmt::format("{} {} {}", object.bytes, object.stamp, object.path);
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

}  // namespace

DiskCache::DiskCache(std::unique_ptr<Objects> source, fs::path folder, Limits limits)
    : source_(std::move(source)), folder_(std::move(folder)), limits_(limits) {
  watcher_ = std::jthread([this](const std::stop_token& stop) {
    std::call_once(scanned_, &DiskCache::scan, this);
    std::condition_variable_any never;
    for (std::unique_lock lock(mutex_); !stop.stop_requested();) {
      shrink();
      never.wait_for(lock, stop, watch_period, [] { return false; });
    }
  });
}

fs::path DiskCache::path_of(const Place& place, std::uint64_t bytes) const {
  return folder_ / fmt::format("{:02x}/{:x}-{:x}-{:x}-{:x}", place.object[0] % 256, place.object[0],
                               place.object[1], place.offset, bytes);
}

std::uint64_t DiskCache::free_bytes() const {
  std::error_code error;
  const fs::space_info space = fs::space(folder_.parent_path(), error);
  return error ? 0 : space.available;
}

void DiskCache::scan() {
  const std::lock_guard lock(mutex_);
  std::error_code error;
  for (fs::recursive_directory_iterator entry(folder_, error), end; !error && entry != end;
       entry.increment(error)) {
    struct stat status {};
    if (::lstat(entry->path().c_str(), &status) != 0 || S_ISDIR(status.st_mode)) continue;
    Place place{};
    std::uint64_t bytes = 0;
    std::istringstream name(entry->path().filename());
    char dash = 0;
    name >> std::hex >> place.object[0] >> dash >> place.object[1] >> dash >> place.offset >> dash >> bytes;
    const auto next = at_or_after(place);
    if (bytes > 0 && bytes <= range_bytes_max && entry->path() == path_of(place, bytes) &&
        (next == ranges_.end() || next->first.offset >= place.offset + bytes))
      insert(place, {bytes, {status.st_mtim.tv_sec, status.st_mtim.tv_nsec}});
    else
      ::unlink(entry->path().c_str());
  }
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

// Results come first, so here even what a running job has used makes way.
void DiskCache::shrink() {
  if (ranges_.empty()) return;
  const std::uint64_t lacking = limits_.free_bytes_min - std::min(limits_.free_bytes_min, free_bytes());
  const std::uint64_t bytes_max = std::min(limits_.bytes_max, bytes_ - std::min(bytes_, lacking));
  while (bytes_ > bytes_max) erase(ranges_.find(ranks_.begin()->second));
}

Result<std::size_t> DiskCache::read_through_cache(const Object& object, std::uint64_t offset,
                                                  std::span<std::byte> to, std::int64_t pass) {
  // A server that gives neither an ETag nor a time could change the object unseen.
  if (is_url(object.path) && object.stamp == 0) return Objects::read_through_cache(object, offset, to, pass);
  std::call_once(scanned_, &DiskCache::scan, this);
  std::size_t fetched = 0;
  for (Place place{name_of(object), offset}; !to.empty();) {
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

bool DiskCache::load(const Place& range, std::uint64_t range_bytes, std::uint64_t offset,
                     std::span<std::byte> to, Rank rank) const {
  const Descriptor file(::open(path_of(range, range_bytes).c_str(), O_RDONLY | O_CLOEXEC));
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
  if (!wider.empty()) std::ranges::copy(blocks.subspan(from - start, to.size()), to.begin());
  set_time(file, rank);
  return true;
}

// Another thread may have kept some of these bytes meanwhile.
void DiskCache::keep(Place place, ByteView bytes, std::int64_t pass) {
  for (std::uint64_t size = 0; !bytes.empty(); place.offset += size, bytes = bytes.subspan(size)) {
    const std::uint64_t free = free_bytes();
    std::unique_lock lock(mutex_);
    size = std::min<std::uint64_t>(bytes.size(), range_bytes_max);
    if (const auto next = at_or_after(place); next != ranges_.end()) {
      const bool is_kept = next->first.offset <= place.offset;
      size = std::min(size, next->first.offset + (is_kept ? next->second.bytes : 0) - place.offset);
      if (is_kept) continue;
    }
    const std::uint64_t could_hold = bytes_ + free - std::min(bytes_ + free, limits_.free_bytes_min);
    while (bytes_ + disk_bytes(size) > std::min(limits_.bytes_max, could_hold) ||
           ranges_.size() >= ranges_max) {
      if (ranks_.empty() || ranks_.begin()->first.first >= pass) return;
      erase(ranges_.find(ranks_.begin()->second));
    }
    const Rank rank = next_rank(pass);
    insert(place, {size, rank, false});
    lock.unlock();
    const bool stored = store(place, bytes.first(size), rank);
    lock.lock();
    const auto range = ranges_.find(place);
    if (range == ranges_.end() || range->second.rank != rank)
      ::unlink(path_of(place, size).c_str());  // it was evicted meanwhile
    else if (stored)
      range->second.written = true;
    else
      erase(range);
  }
}

bool DiskCache::store(const Place& place, ByteView bytes, Rank rank) const {
  std::vector<std::uint64_t> sums;
  for (std::size_t at = 0; at < bytes.size(); at += block_bytes)
    sums.push_back(checksum(bytes.subspan(at, std::min(block_bytes, bytes.size() - at)), place.object,
                            place.offset + at));
  const fs::path path = path_of(place, bytes.size());
  std::error_code ignored;
  fs::create_directories(path.parent_path(), ignored);
  const Descriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (!file || !write_all(file.get(), bytes) || !write_all(file.get(), std::as_bytes(std::span(sums))))
    return false;
  set_time(file, rank);
  return true;
}

}  // namespace tidewright::platform
