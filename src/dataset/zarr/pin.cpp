#include "dataset/zarr/pin.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include "dataset/parallel.hpp"
#include "dataset/pieces/pieces.hpp"

namespace tidewright::dataset::zarr {
namespace {

using Found = std::optional<platform::Object>;

constexpr std::uint64_t exact_bytes = 16;
constexpr std::uint64_t objects_max = 1 << 24;
// A listing gives about this many objects for the price of asking about one.
constexpr std::uint64_t listed_per_request = 25;
constexpr std::uint64_t few_objects = 4096, threads_max = 32;

std::uint64_t hash_of(std::uint64_t bytes, std::int64_t stamp, std::uint64_t seed) {
  const std::uint64_t both[] = {bytes, static_cast<std::uint64_t>(stamp)};
  return XXH3_64bits_withSeed(both, sizeof both, seed);
}

// Copies of a file may keep only the whole seconds of its time.
std::byte mark_of(const platform::Object& object) {
  const std::int64_t stamp = object.stamp / 1'000'000'000;
  return static_cast<std::byte>(hash_of(object.bytes, stamp, 0));
}

}  // namespace

Result<Pin> Pin::make(platform::Objects& objects, const ObjectGrid& grid, Needed needed,
                      std::uint64_t metadata_hash) {
  Pin pin;
  pin.metadata_hash_ = metadata_hash;
  pin.first_.resize(grid.places.size());
  pin.count_ = grid.places;
  const std::uint64_t all = values_in(grid.places);
  if (needed.dimension >= 0 && all > few_objects) {
    pin.first_[needed.dimension] = needed.first;
    pin.count_[needed.dimension] = needed.last - needed.first + 1;
  }
  const std::uint64_t count = values_in(pin.count_);
  if (count > objects_max)
    return bad_input(
        fmt::format("{}: the run needs over {} chunks; write it with shards", grid.folder, objects_max));
  // A rewritten file shows by its time. An ETag has no order, so only its exact pin would show that.
  if (platform::is_url(grid.folder) && count * exact_bytes > needed.pin_bytes_max)
    return bad_input(fmt::format(
        "{}: the run needs {} objects, and a change could be noticed in only {}; write it with shards, or "
        "split the job",
        grid.folder, count, needed.pin_bytes_max / exact_bytes));

  std::optional<std::vector<platform::Object>> listed;
  if (count * listed_per_request >= all) {
    Result<std::vector<platform::Object>> listing = objects.list(grid.folder);
    if (listing) listed = std::move(*listing);
    if (!listing && listing.error().kind != Error::Kind::bad_input) TW_TRY(listing);
  }
  const auto look_up = [&](std::uint64_t number) -> Result<Found> {
    Shape place = place_of(number, pin.count_);
    for (std::size_t d = 0; d < place.size(); ++d) place[d] += pin.first_[d];
    const std::string path = grid.path_of(place);
    if (!listed) return objects.stat(path);
    const auto found = std::ranges::lower_bound(*listed, path, {}, &platform::Object::path);
    return found != listed->end() && found->path == path ? Found(*found) : std::nullopt;
  };
  for (std::uint64_t first = 0; first < count; first += few_objects) {
    std::vector<Result<Found>> found(std::min(few_objects, count - first));
    in_parallel(found.size(), listed ? 1 : threads_max,
                [&](std::size_t i) { found[i] = look_up(first + i); });
    for (std::size_t i = 0; i < found.size(); ++i) {
      TW_TRY(found[i]);
      pin.note(first + i, *found[i], needed.pin_bytes_max);
    }
  }
  return pin;
}

void Pin::note(std::uint64_t number, const Found& found, std::size_t bytes_max) {
  const platform::Object object = found.value_or(platform::Object{});
  if (!found && (absent_.empty() || absent_.back().second != number)) absent_.emplace_back(number, number);
  if (!found) ++absent_.back().second;
  if (values_in(count_) * exact_bytes <= bytes_max)
    exact_.emplace_back(object.bytes, object.stamp);
  else if (values_in(count_) <= bytes_max)
    marks_.push_back(mark_of(object));
  newest_ = std::max(newest_, object.stamp);
  hash_ = hash_of(object.bytes, object.stamp, hash_);
}

Result<Found> Pin::find(platform::Objects& objects, const ObjectGrid& grid, const Shape& place) const {
  const std::string path = grid.path_of(place);
  Shape within = place;
  for (std::size_t d = 0; d < place.size(); ++d)
    if (d >= std::min(first_.size(), count_.size()) || (within[d] -= first_[d]) >= count_[d])
      return failure(path +
                     " lies outside the times of the run, and only those are pinned in so large a store; "
                     "read the field within the run");
  const std::uint64_t number = number_of(within, count_);
  const auto range = std::ranges::upper_bound(absent_, number, {}, [](auto& pair) { return pair.second; });
  if (range != absent_.end() && range->first <= number) return std::nullopt;
  if (number < exact_.size()) return platform::Object{path, exact_[number].first, exact_[number].second};

  const Result<Found> found = objects.stat(path);
  TW_TRY(found);
  if (!*found) return unavailable(path + " cannot be read: it has gone since the job was submitted");
  // A copy that keeps times has the present one until it is whole, so that alone is no proof of a change.
  if ((*found)->stamp / 1'000'000'000 > newest_ / 1'000'000'000)
    return unavailable(
        path + " has been written since the job was submitted; restore it with its time, or submit again");
  if (number < marks_.size() && marks_[number] != mark_of(**found))
    return failure(path + " has changed since the job was submitted; submit again once the files are final");
  return found;
}

}  // namespace tidewright::dataset::zarr
