#include "dataset/zarr/pin.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <set>

#include "base/arithmetic.hpp"
#include "dataset/parallel.hpp"
#include "dataset/pieces/pieces.hpp"
#include "dataset/pins.hpp"
#include "platform/checksums.hpp"

namespace tidewright::dataset::zarr {
namespace {

using Found = Pin::Found;

constexpr std::uint64_t exact_bytes = 16, edition_bytes = 5, sample_bytes = 6, checksum_bytes = 6,
                        group_bytes = 11;  // as stored
constexpr std::uint64_t objects_max = 1 << 25, few_objects = 4096, objects_at_once = 32'768;
constexpr std::uint64_t group_size_max = 4095, absent_mask = group_size_max, fractions_mask = 0xfffff000;
// A listing gives about this many objects for the price of asking about one.
constexpr double listed_per_request = 25;
constexpr std::uint64_t threads_max = 32;
constexpr std::int64_t second_ns = 1'000'000'000;

std::uint64_t hash_of(std::uint64_t bytes, std::int64_t stamp, std::uint64_t seed) {
  const std::uint64_t both[] = {bytes, static_cast<std::uint64_t>(stamp)};
  return XXH3_64bits_withSeed(both, sizeof both, seed);
}

// Copies of a file may keep only the whole seconds of its time. So the fractions have bits of their own,
// which are 0 unless every file has one.
std::uint64_t summary_of(std::span<const Found> group, bool is_url) {
  std::uint64_t hash = 0, fractions = 0, absent = 0;
  bool has_fractions = !is_url;
  for (const Found& found : group) {
    hash = found ? hash_of(found->bytes, found->stamp / (is_url ? 1 : second_ns), hash)
                 : hash_of(UINT64_MAX, 0, hash);
    absent += found ? 0 : 1;
    if (!found) continue;
    fractions = hash_of(0, found->stamp / (second_ns / 1000), fractions);
    has_fractions &= found->stamp % second_ns != 0;
  }
  fractions = has_fractions ? std::max(fractions & fractions_mask, absent_mask + 1) : 0;
  return (hash & ~(fractions_mask | absent_mask)) | fractions | absent;
}

bool agree(std::uint64_t summary, std::uint64_t other) {
  const bool have_fractions = (summary & fractions_mask) != 0 && (other & fractions_mask) != 0;
  return have_fractions ? summary == other : (summary | fractions_mask) == (other | fractions_mask);
}

// Keys that differ only in their last few indices can be listed together. Of the ways to cover these paths
// so, it takes one with many short listings, unless that costs much more. None, if asking about each is as
// cheap.
std::vector<std::string> prefixes_to_list(const ObjectGrid& grid, const std::vector<std::string>& paths) {
  const Shape places = grid.storage.in_metadata_order(grid.places);
  std::vector<std::string> best;
  std::set<std::string_view> prefixes(paths.begin(), paths.end());
  double best_cost = static_cast<double>(paths.size()), each_holds = 1;
  for (std::size_t d = places.size(); d-- > 0;) {
    for (const std::string_view longer : std::exchange(prefixes, {}))
      prefixes.insert(prefixes.end(), longer.substr(0, longer.find_last_of("./", longer.size() - 2) + 1));
    each_holds *= static_cast<double>(places[d]);
    const double cost = static_cast<double>(prefixes.size()) * (1 + each_holds / listed_per_request);
    if (cost > 0.75 * best_cost) continue;
    best_cost = cost;
    best.assign(prefixes.begin(), prefixes.end());
  }
  return best;
}

// `bad_input` if the store cannot list.
Result<std::vector<Found>> find_by_listing(platform::Objects& objects,
                                           const std::vector<std::string>& prefixes,
                                           const std::vector<std::string>& paths) {
  std::vector<Result<std::vector<platform::Object>>> listings(prefixes.size());
  in_parallel(
      prefixes.size(), threads_max, [&](std::size_t i) { listings[i] = objects.list(prefixes[i]); }, 1);
  for (const auto& listing : listings) TW_TRY(listing);
  std::vector<Found> all;
  for (const std::string& path : paths) {
    const auto& listed = *listings[std::ranges::upper_bound(prefixes, path) - prefixes.begin() - 1];
    const auto found = std::ranges::lower_bound(listed, path, {}, &platform::Object::path);
    all.push_back(found != listed.end() && found->path == path ? Found(*found) : std::nullopt);
  }
  return all;
}

// Each error may take seconds, so the first ends it.
Result<> ask_about_absent(platform::Objects& objects, const std::vector<std::string>& paths,
                          std::vector<Found>& all) {
  std::vector<std::size_t> unknown;
  for (std::size_t i = 0; i < all.size(); ++i)
    if (!all[i]) unknown.push_back(i);
  std::vector<Result<Found>> found(unknown.size());
  std::atomic<bool> failed = false;
  const auto ask = [&](std::size_t u) {
    if (!failed && !(found[u] = objects.stat(paths[unknown[u]]))) failed = true;
  };
  in_parallel(unknown.size(), threads_max, ask, platform::is_url(paths.front()) ? 2 : 256);
  for (std::size_t u = 0; u < unknown.size(); ++u) {
    if (!found[u] && platform::is_denial(found[u].error()))
      return unavailable(found[u].error().message +
                         ". If the chunk was never written, only the right to list the bucket can show that");
    TW_TRY(found[u]);
    all[unknown[u]] = std::move(*found[u]);
  }
  return {};
}

bool needs_sample(const Found& found) { return found && found->needs_sample(); }

// Those that size and stamp may not tell from another forecast's. Where neighbours differ in size, it depends
// on the values.
std::vector<platform::Object*> alike_in(std::span<Found> all) {
  std::vector<platform::Object*> alike;
  for (std::size_t i = 0; i < all.size(); ++i) {
    Found& found = all[i];
    if (!found) continue;
    const auto differs = [&](const Found& other) { return other && other->bytes != found->bytes; };
    if (!differs(all[(i + 1) % all.size()]) || !differs(all[(i + all.size() - 1) % all.size()]))
      alike.push_back(&*found);
  }
  return alike;
}

std::vector<platform::Object*> present_in(std::span<Found> all) {
  std::vector<platform::Object*> present;
  for (Found& found : all)
    if (found) present.push_back(&*found);
  return present;
}

// A node must choose the same ones of a group, though its server may answer otherwise.
std::vector<platform::Object*> to_sample(std::span<Found> all, std::size_t group_size) {
  std::vector<platform::Object*> chosen;
  if (group_size == 0) {
    std::ranges::copy_if(alike_in(all), std::back_inserter(chosen), &platform::Object::needs_sample);
    return chosen;
  }
  for (std::size_t i = 0; i < all.size(); i += group_size)
    if (const std::span group = all.subspan(i, std::min(group_size, all.size() - i));
        std::ranges::any_of(group, needs_sample))
      std::ranges::copy(alike_in(group), std::back_inserter(chosen));
  return chosen;
}

// Of those marks of a group's objects that are not 0.
std::uint32_t hash_of(std::span<const Found> group, std::uint64_t (*mark_of)(const platform::Object&)) {
  std::uint64_t hash = 0;
  for (const Found& found : group)
    if (const std::uint64_t mark = found ? mark_of(*found) : 0; mark != 0) hash = hash_of(mark, 0, hash);
  return static_cast<std::uint32_t>(hash);
}
std::uint64_t sample_of(const platform::Object& object) { return object.sample.value_or(0); }
std::uint64_t checksums_of(const platform::Object& object) { return object.checksums.digest(); }
std::uint64_t edition_of(const platform::Object& object) { return object.edition; }

// A list of marks leaves out the empty ones at its end.
template <class T>
void note(std::vector<T>& marks, std::uint64_t number, T mark) {
  if (mark == T()) return;
  marks.resize(number);
  marks.push_back(std::move(mark));
}
template <class T>
T mark_at(const std::vector<T>& marks, std::uint64_t number) {
  return number < marks.size() ? marks[number] : T();
}

Result<> check_presence(platform::Objects& objects, const std::string& array) {
  for (const char* key : {"/zarr.json", "/.zarray"}) {
    const Result<Found> document = objects.stat(array + key);
    TW_TRY(document);
    if (*document) return {};
  }
  return unavailable(array + " cannot be read: its metadata has gone");
}

}  // namespace

std::string Pin::path_of(const ObjectGrid& grid, std::uint64_t number) const {
  Shape place = place_of(number, count_);
  for (std::size_t d = 0; d < place.size(); ++d) place[d] += first_[d];
  return grid.path_of(place);
}

Result<Pin::Group> Pin::look_up(platform::Objects& objects, const ObjectGrid& grid, std::uint64_t first,
                                std::uint64_t count, std::optional<std::uint64_t> expected) const {
  std::vector<std::string> paths(count);
  for (std::size_t i = 0; i < count; ++i) paths[i] = path_of(grid, first + i);
  const bool is_url = platform::is_url(grid.folder);
  Group all(count);
  if (const std::vector<std::string> prefixes = prefixes_to_list(grid, paths); !prefixes.empty()) {
    Result<Group> listed = find_by_listing(objects, prefixes, paths);
    if (listed ? expected && agree(summary_of(*listed, is_url), *expected)
               : listed.error().kind != Error::Kind::bad_input)
      return listed;
    if (listed) all = std::move(*listed);
  }

  // A listing may lag, or spell the keys otherwise than the URL does.
  TW_TRY(ask_about_absent(objects, paths, all));
  if (expected || metadata_hash_ == 0) return all;  // the latter has no document of its own
  // While a store is away, all its chunks seem absent. So they are asked about again once it is seen to be
  // there, until no more turn up.
  for (std::size_t absent = 0, before = SIZE_MAX;; before = absent) {
    absent = static_cast<std::size_t>(std::ranges::count(all, false, &Found::has_value));
    if (absent == 0 || absent == before) break;
    TW_TRY(check_presence(objects, grid.folder));
    TW_TRY(ask_about_absent(objects, paths, all));
  }
  return all;
}

Result<Pin> Pin::make(platform::Objects& objects, const ObjectGrid& grid, Needed needed,
                      std::uint64_t metadata_hash) {
  Pin pin;
  pin.metadata_hash_ = metadata_hash;
  pin.first_.resize(grid.places.size());
  pin.count_ = grid.places;
  if (needed.dimension >= 0 && values_in(grid.places) > few_objects) {
    pin.first_[needed.dimension] = needed.first;
    pin.count_[needed.dimension] = needed.last - needed.first + 1;
  }
  TW_TRY(pin.note_all(objects, grid, needed));
  return pin;
}

Result<Pin> Pin::renewed(platform::Objects& objects, const ObjectGrid& grid, const Needed& needed) const {
  Pin pin;
  pin.metadata_hash_ = metadata_hash_, pin.first_ = first_, pin.count_ = count_;
  Pin afterwards = pin;
  Result<std::uint64_t> found = pin.note_all(objects, grid, needed);
  // A server holds each read to the object's stamp, but an edit of a file may keep that.
  if (found && *found == as_found_ && !platform::is_url(grid.folder))
    found = afterwards.note_all(objects, grid, {.pin_bytes_max = needed.pin_bytes_max});
  TW_TRY(found);
  if (*found != as_found_)
    return failure(grid.folder + " has changed while it was read; try again once the store is final");
  return pin;
}

Result<std::uint64_t> Pin::note_all(platform::Objects& objects, const ObjectGrid& grid,
                                    const Needed& needed) {
  const std::uint64_t count = values_in(count_);
  if (count > objects_max)
    return bad_input(
        fmt::format("{}: the run needs over {} chunks; write it with shards", grid.folder, objects_max));
  Found largest;
  std::uint64_t as_found = 0;
  bool lacks_checksums = false;
  const bool is_url = platform::is_url(grid.folder), pins_bytes = needed.checksummed_bytes_max == UINT64_MAX;
  const std::uint64_t for_bytes = pins_bytes ? checksum_bytes
                                  : needed.wants_samples && !platform::is_in_bucket(grid.folder)
                                      ? sample_bytes
                                      : 0;
  const std::uint64_t for_edition = platform::is_in_bucket(grid.folder) ? 0 : edition_bytes;
  if (count * (exact_bytes + for_edition + for_bytes) > needed.pin_bytes_max) {
    const std::uint64_t each_takes = group_bytes + for_bytes + (is_url ? 0 : for_edition);
    group_size_ = std::min(divide_up(count, std::max<std::uint64_t>(needed.pin_bytes_max / each_takes, 1)),
                           group_size_max);
  }

  const std::uint64_t each = std::max<std::uint64_t>(group_size_, 1), batch = objects_at_once / each * each;
  for (std::uint64_t first = 0; first < count; first += batch) {
    Result<Group> found = look_up(objects, grid, first, std::min(batch, count - first));
    TW_TRY(found);
    const std::vector<platform::Object*> present = present_in(*found);
    std::uint64_t bytes = 0;
    for (const platform::Object* object : present) bytes += object->bytes;
    bytes_ = bytes_.value_or(0) + bytes;
    for (const Found& object : *found)
      as_found = object ? hash_of(object->bytes, object->stamp, as_found ^ (is_url ? 0 : object->edition))
                        : hash_of(UINT64_MAX, 0, as_found);
    const auto share_of = [&](std::uint64_t all) { return all * found->size() / count; };
    // A node takes a group's checksums anew, so there each object is one block.
    const bool gets_checksums = pins_bytes || bytes <= share_of(needed.checksummed_bytes_max);
    lacks_checksums |= !gets_checksums;
    if (gets_checksums)
      TW_TRY(add_checksums(objects, present, group_size_ == 0 ? share_of(needed.checksums_max) : 0));
    else if (needed.wants_samples)
      TW_TRY(add_samples(objects, to_sample(*found, group_size_)));
    for (std::size_t i = 0; i < found->size(); ++i) {
      const Found& object = (*found)[i];
      if (group_size_ == 0)
        note_exactly(first + i, object);
      else if (i % each == 0)
        note_group(std::span(*found).subspan(i, std::min(each, found->size() - i)), is_url);
      if (object && (!largest || object->bytes > largest->bytes)) largest = object;
      if (object) newest_ = std::max(newest_, object->stamp);
      hash_ = object ? hash_of(object->bytes, object->stamp, hash_ ^ object->edition) : hash_of(0, 0, hash_);
    }
  }
  // Old nested stores do not say that they are, and would be all fill values.
  if (!largest && count > 0 && grid.storage.key_separator == '.' && grid.places.size() > 1) {
    Storage nested = grid.storage;
    nested.key_separator = '/';
    for (std::uint64_t number = 0; number < count; number += divide_up(count, std::uint64_t{16})) {
      const Result<Found> chunk = objects.stat(path_of({grid.folder, nested, grid.places}, number));
      TW_TRY(chunk);
      if (*chunk)
        return bad_input(grid.folder +
                         R"( keeps its chunks in folders; add "dimension_separator": "/" to its .zarray)");
    }
  }
  // A server that ignores ranges serves only small objects, and no node would ever read this one.
  if (std::byte first{}; largest && platform::is_url(grid.folder) && largest->bytes > 64 * MiB)
    TW_TRY(objects.read(*largest, 0, {&first, 1}));
  if (lacks_checksums) as_found_ = as_found;
  return as_found;
}

void Pin::note_exactly(std::uint64_t number, const Found& found) {
  if (!found && (absent_.empty() || absent_.back().second != number)) absent_.emplace_back(number, number);
  if (!found) ++absent_.back().second;
  exact_.emplace_back(found ? found->bytes : 0, found ? found->stamp : 0);
  if (!found) return;
  const ByteView sums = found->checksums.bytes();
  note(editions_, number, found->edition);
  note(samples_, number, found->sample.value_or(0));
  note(checksums_, number, Bytes(sums.begin(), sums.end()));
  if (found->sample) are_samples_whole_ = false;
}

void Pin::note_group(std::span<const Found> group, bool is_url) {
  note(samples_of_groups_, groups_.size(), hash_of(group, sample_of));
  note(checksums_of_groups_, groups_.size(), hash_of(group, checksums_of));
  if (!is_url) note(editions_of_groups_, groups_.size(), hash_of(group, edition_of));
  groups_.push_back(summary_of(group, is_url));
}

Result<std::shared_ptr<const Pin::Group>> Pin::check_group(platform::Objects& objects, const ObjectGrid& grid,
                                                           std::uint64_t index) const {
  const std::uint64_t first = index * group_size_, size = std::min(group_size_, values_in(count_) - first);
  const bool is_url = platform::is_url(grid.folder);
  Result<Group> group = look_up(objects, grid, first, size, groups_[index]);
  TW_TRY(group);
  const std::uint64_t summary = summary_of(*group, is_url), pinned = groups_[index];
  const bool have_their_stamps = agree(summary, pinned);
  if (have_their_stamps) {
    const std::uint32_t sample = mark_at(samples_of_groups_, index),
                        sums = mark_at(checksums_of_groups_, index),
                        editions = mark_at(editions_of_groups_, index);
    if (sample != 0) TW_TRY(add_samples(objects, alike_in(*group)));
    if (sums != 0) TW_TRY(add_checksums(objects, present_in(*group), 0));
    // These are not the very files that `submit` saw, so the store must examine each that it reads.
    if (editions != 0 && hash_of(*group, edition_of) != editions)
      for (platform::Object* object : present_in(*group)) object->edition = 0;
    if (hash_of(*group, sample_of) == sample && hash_of(*group, checksums_of) == sums)
      return std::make_shared<const Group>(std::move(*group));
  }

  const auto one_from = [&](std::uint64_t number) {
    return number + 1 == first + size ? path_of(grid, number)
                                      : fmt::format("{}, or another chunk up to {},", path_of(grid, number),
                                                    path_of(grid, first + size - 1));
  };
  if ((summary & absent_mask) > (pinned & absent_mask)) {
    const std::uint64_t gone = first + (std::ranges::find(*group, false, &Found::has_value) - group->begin());
    return unavailable(((pinned & absent_mask) == 0 ? path_of(grid, gone) : one_from(gone)) +
                       " cannot be read: it has gone since the job was submitted");
  }
  if (have_their_stamps) return platform::bytes_differ({one_from(first)});
  // A copy that keeps times has the present one until it is whole, so that alone is no proof of a change.
  for (const Found& found : *group)
    if (found && !is_url && found->stamp / second_ns > newest_ / second_ns)
      return unavailable(
          found->path +
          " has been written since the job was submitted; restore it with its time, or submit again");
  // A web server's stamps do not tell which is the later.
  if (is_url && !platform::is_in_bucket(grid.folder))
    return unavailable(
        one_from(first) +
        " has been written since the job was submitted; restore it with its time, or submit again");
  return failure(one_from(first) +
                 " has changed since the job was submitted; submit again once the store is final");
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
  if (number < exact_.size())
    return platform::Object{path,
                            exact_[number].first,
                            exact_[number].second,
                            mark_at(editions_, number),
                            mark_at(samples_, number) != 0 ? std::optional(samples_[number]) : std::nullopt,
                            are_samples_whole_,
                            platform::Checksums(mark_at(checksums_, number))};
  if (group_size_ == 0 || group_size_ > group_size_max || number / group_size_ >= groups_.size())
    return failure(path + " was pinned by an earlier version; submit the job again");

  const std::uint64_t index = number / group_size_;
  const auto check = [&] { return check_group(objects, grid, index); };
  const auto bytes_of = [&](const Group& group) {
    return 256 + group.size() * (sizeof(Found) + path.size() + 64);
  };
  return checked_->get(index, check, bytes_of).map([&](const auto& group) {
    return (*group)[number % group_size_];
  });
}

}  // namespace tidewright::dataset::zarr
