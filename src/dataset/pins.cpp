#include "dataset/pins.hpp"

#include <xxhash.h>

#include <bit>

#include "base/arithmetic.hpp"
#include "base/schema.hpp"
#include "dataset/ahead.hpp"
#include "dataset/formats.hpp"
#include "dataset/parallel.hpp"
#include "dataset/zarr/pin.hpp"
#include "platform/checksums.hpp"
#include "platform/file_marks.hpp"
#include "platform/sample.hpp"

namespace tidewright::dataset {
namespace {

using platform::Object;

constexpr std::uint64_t block_bytes_min = 4 * KiB, task_bytes = 8 * MiB;
constexpr std::size_t threads_max = 32, readers_max = 8;  // the latter hold up to 8 MiB each

bool is_among(Stores stores, const Object& object) {
  return stores == Stores::all || !platform::is_url(object.path);
}

std::vector<Object*> objects_of(field::Files& files) {
  std::vector<Object*> all;
  for (field::File& file : files.files)
    for (Object& object : file.joined.empty() ? std::span(&file.object, 1) : std::span(file.joined))
      all.push_back(&object);
  return all;
}

std::int64_t stamp_of(const auto& pins) {
  const Bytes bytes = wire::encode(pins);
  return static_cast<std::int64_t>(XXH3_64bits(bytes.data(), bytes.size()));
}

zarr::Pin decoded(const Bytes& pin) { return schema::decode<zarr::Pin>(pin).value(); }

std::uint64_t bytes_of_wind(const field::Files& files) {
  std::uint64_t bytes = 0;
  for (const field::File& file : files.files) {
    if (files.format != field::Format::zarr)
      bytes += file.object.bytes;
    else
      for (const auto& [name, pin] : file.pins) bytes += decoded(pin).bytes();
  }
  return bytes;
}

// Each of its arrays has an equal share of the job's room, as in look_into().
Result<> complete_checksums_of_store(platform::Objects& objects, field::File& store, std::size_t stores) {
  Purpose purpose;
  for (const auto& [name, pin] : store.pins)
    if (!decoded(pin).has_checksums()) purpose.variables.push_back(name);
  if (purpose.variables.empty()) return {};
  HeadBytes heads = 0;
  Buffered buffered(objects, heads);
  const OpenContainer container = open_container(buffered, field::Format::zarr, store, purpose);
  TW_TRY(container);
  const Needed needed{.pin_bytes_max = pin_bytes_max / stores / store.pins.size(),
                      .checksummed_bytes_max = UINT64_MAX,
                      .checksums_max = checksums_max / stores / store.pins.size()};
  for (const std::string& name : purpose.variables) {
    Result<Bytes> pin = (*container)->pin(objects, *(*container)->find(name), needed);
    TW_TRY(pin);
    store.pins[name] = std::move(*pin);
  }
  store.object.stamp = stamp_of(store.pins);
  return {};
}

// Checksums vouch only for the bytes that were described, and an edit may keep a file's size and time.
Result<> add_checksums_as_described(platform::Objects& objects, std::span<Object* const> all) {
  std::vector<std::uint32_t> editions;
  for (const Object* object : all) editions.push_back(object->edition);
  TW_TRY(add_checksums(objects, all, checksums_max));
  for (std::size_t i = 0; i < all.size(); ++i) {
    const std::string& path = all[i]->path;
    if (platform::is_url(path)) continue;
    const auto now = objects.stat(path);
    TW_TRY(now);
    if (*now && (*now)->edition == editions[i]) continue;
    return failure(path + " has changed while it was read; try again once the files are final");
  }
  return {};
}

}  // namespace

Result<> add_checksums(platform::Objects& objects, std::span<Object* const> all, std::uint64_t count_max) {
  std::uint64_t bytes = 0;
  for (const Object* object : all) bytes += object->bytes;
  const std::uint64_t block_bytes =
      std::max(std::bit_ceil(divide_up(bytes, std::max<std::uint64_t>(count_max, 1))), block_bytes_min);
  const std::uint64_t each = divide_up(task_bytes, block_bytes);

  struct Task {
    const Object* object;
    std::uint64_t first_block;
    std::span<std::byte> sums;
  };
  std::vector<Task> tasks;
  std::vector<Bytes> sums(all.size());
  for (std::size_t i = 0; i < all.size(); ++i) {
    const std::uint64_t blocks = divide_up(all[i]->bytes, block_bytes);
    sums[i].resize(blocks * platform::checksum_bytes);
    for (std::uint64_t first = 0; first < blocks; first += each)
      tasks.push_back(
          {all[i], first,
           std::span(sums[i]).subspan(first * platform::checksum_bytes,
                                      std::min(each, blocks - first) * platform::checksum_bytes)});
  }
  if (tasks.empty()) return {};
  const auto sum = [&](std::size_t t) {
    return platform::sum_blocks(objects, *tasks[t].object, block_bytes, tasks[t].first_block, tasks[t].sums);
  };
  TW_TRY(try_in_parallel(tasks.size(), bytes / tasks.size() < MiB ? threads_max : readers_max, sum,
                         platform::is_url(all[0]->path) ? 1 : 4));
  for (std::size_t i = 0; i < all.size(); ++i) {
    all[i]->checksums = platform::Checksums(std::move(sums[i]));
    // So equal bytes have equal pins, whichever copy or mirror gave them.
    all[i]->edition &= platform::is_url(all[i]->path) ? Object::by_etag | Object::under_another_name : 0;
  }
  return {};
}

Result<> add_samples(platform::Objects& objects, std::span<Object* const> all) {
  if (all.empty()) return {};
  const auto add = [&](std::size_t i) {
    const auto read = [&](std::uint64_t offset, std::span<std::byte> to) {
      return objects.read(*all[i], offset, to);
    };
    return platform::sample_of(all[i]->bytes, false, read).map([&](std::uint32_t sample) {
      all[i]->sample = sample;
      all[i]->is_sample_whole = false;
    });
  };
  if (!platform::is_url(all[0]->path)) return try_in_parallel(all.size(), threads_max, add, 16);
  Ahead<Result<>> ahead(all.size(), {add, [](const Result<>& added) { return sizeof added; },
                                     [&](std::size_t i) {
                                       return std::max(objects.callers_wanted(all[i]->path), threads_max);
                                     }});
  for (std::size_t i = 0; i < all.size(); ++i) TW_TRY(ahead.next());
  return {};
}

Result<> pin_files(platform::Objects& objects, const Request& request, std::int64_t began,
                   field::Files& files) {
  const std::vector<Object*> all = objects_of(files);
  if (request.pins_bytes || bytes_of_wind(files) <= small_wind_bytes_max) {
    TW_TRY(complete_checksums(objects, files, Stores::all));
  } else if (files.format != field::Format::zarr) {
    std::vector<Object*> to_sample;
    std::ranges::copy_if(all, std::back_inserter(to_sample), &Object::needs_sample);
    TW_TRY(add_samples(objects, to_sample));
    for (field::File& file : files.files)
      if (!file.joined.empty()) file.object.stamp = stamp_of(file.joined);
  }
  if (request.pins_bytes) return {};

  std::map<std::string, std::optional<platform::Sighting>> by_folder;
  for (Object* object : all) {
    const auto [known, is_new] = by_folder.try_emplace(object->path.substr(0, object->path.rfind('/')));
    if (is_new) known->second = objects.sight(object->path);
    if (!known->second) continue;
    // The files of a folder may be links to several disks, and a node holds each to its own.
    const platform::Volume disk = platform::disk_of_sighting(known->second->file_system);
    if (!is_new && !disk.is_shared() && !object->checksums &&
        disk != platform::Volume::in(objects.identity_of(object->path))) {
      object->sighting = objects.sight(object->path).value_or(platform::Sighting());
    } else {
      object->sighting = known->second;
    }
    object->sighting->time = began;
    if (object->checksums) object->sighting->medium = 0;  // it is not needed, and would take room in the job
  }
  for (field::File& file : files.files)
    if (!file.joined.empty()) file.object.sighting = file.joined.front().sighting;
  return {};
}

std::uint64_t bytes_without_checksums(const field::Files& files, Stores stores) {
  std::uint64_t bytes = 0;
  for (const field::File& file : files.files) {
    if (files.format != field::Format::zarr) {
      for (const Object& object : file.joined.empty() ? std::span(&file.object, 1) : std::span(file.joined))
        bytes += is_among(stores, object) && !object.checksums ? object.bytes : 0;
    } else if (is_among(stores, file.object)) {
      for (const auto& [name, encoded] : file.pins)
        if (const zarr::Pin pin = decoded(encoded); !pin.has_checksums()) bytes += pin.bytes();
    }
  }
  return bytes;
}

Result<> complete_checksums(platform::Objects& objects, field::Files& files, Stores stores) {
  if (files.format == field::Format::zarr) {
    for (field::File& store : files.files)
      if (is_among(stores, store.object))
        TW_TRY(complete_checksums_of_store(objects, store, files.files.size()));
    return {};
  }
  std::vector<Object*> lacking = objects_of(files);
  std::erase_if(lacking,
                [&](const Object* object) { return object->checksums || !is_among(stores, *object); });
  for (Object* object : lacking) object->sample.reset(), object->is_sample_whole.reset();
  TW_TRY(add_checksums_as_described(objects, lacking));
  for (field::File& file : files.files)
    if (!file.joined.empty()) file.object.stamp = stamp_of(file.joined);
  return {};
}

}  // namespace tidewright::dataset
