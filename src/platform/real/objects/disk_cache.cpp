#include "platform/real/objects/disk_cache.hpp"

#include <fmt/format.h>
#include <xxhash.h>

namespace tidewright::platform {
namespace {

constexpr auto watch_period = std::chrono::milliseconds(100);

CachedRanges::Hash hash_of(const Object& object) {
  // Another version may have vetted its ranges less well.
  const std::string text = fmt::format("{} {} {} {} {}", TIDEWRIGHT_VERSION, object.bytes, object.stamp,
                                       object.edition, object.path);
  const XXH128_hash_t hash =
      XXH3_128bits_withSeed(text.data(), text.size(), object.sample.value_or(0) ^ object.checksums.digest());
  return {hash.low64, hash.high64};
}

}  // namespace

DiskCache::DiskCache(std::unique_ptr<Objects> source, std::filesystem::path folder, Limits limits,
                     std::chrono::milliseconds patience)
    : source_(std::move(source)),
      ranges_(std::make_shared<CachedRanges>(std::move(folder), limits)),
      for_readers_(patience),
      for_watcher_(patience),
      watcher_([this](const std::stop_token& stop) { watch(stop); }) {}

void DiskCache::watch(const std::stop_token& stop) {
  std::condition_variable_any never;
  std::mutex mutex;
  std::unique_lock lock(mutex);
  while (!stop.stop_requested()) {
    for_watcher_.run([ranges = ranges_](Loan&) { ranges->tend(); });
    never.wait_for(lock, stop, watch_period, [] { return false; });
  }
}

Result<std::size_t> DiskCache::read_through_cache(const Object& object, std::uint64_t offset,
                                                  std::span<std::byte> to, std::int64_t pass) {
  // A server that gives neither an ETag nor a time could change the object unseen.
  if (is_url(object.path) && object.stamp == 0) return Objects::read_through_cache(object, offset, to, pass);
  const Result<Object> here = source_->as_it_is_here(object);
  TW_TRY(here);
  std::size_t fetched = 0;
  for (CachedRanges::Place place{hash_of(*here), offset}; !to.empty();) {
    CachedRanges::Piece piece{to.size()};
    for_readers_.run([ranges = ranges_, place, to, pass, &piece](Loan& loan) {
      const CachedRanges::Piece first = ranges->read_first(place, to, pass, loan);
      loan.use([&] { piece = first; });
    });
    if (const auto lacking = to.first(piece.bytes); !piece.was_read) {
      TW_TRY(source_->read(object, place.offset, lacking));
      fetched += lacking.size();
      for_readers_.run(
          [ranges = ranges_, place, lacking, pass](Loan& loan) { ranges->keep(place, lacking, pass, loan); });
    }
    place.offset += piece.bytes;
    to = to.subspan(piece.bytes);
  }
  return fetched;
}

void DiskCache::distrust(const Object& object) {
  ranges_->distrust(hash_of(source_->as_it_is_here(object).value_or(object)));
  for_readers_.run([ranges = ranges_](Loan&) { ranges->purge(); });
}

}  // namespace tidewright::platform
