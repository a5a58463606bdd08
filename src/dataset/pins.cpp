#include "dataset/pins.hpp"

#include <xxhash.h>

#include <bit>

#include "base/arithmetic.hpp"
#include "dataset/ahead.hpp"
#include "dataset/parallel.hpp"
#include "platform/checksums.hpp"
#include "platform/sample.hpp"

namespace tidewright::dataset {
namespace {

using platform::Object;

constexpr std::uint64_t block_bytes_min = 4 * KiB, task_bytes = 8 * MiB, request_cost = 256 * KiB;
constexpr std::size_t threads_max = 32, readers_max = 8;  // the latter hold up to 8 MiB each

// One for each of very many files would crowd the job. They then share one, which changes with any of theirs,
// and a node knows a file by its ctime alone.
void merge_editions(std::vector<field::File>& files) {
  if (files.size() <= 32'768) return;
  std::uint32_t all = 0;
  for (const field::File& file : files) all = 31 * all + file.object.edition;
  for (field::File& file : files) {
    file.object.set_edition(all);
    file.object.is_sample_whole.reset();
    if (file.object.sighting) file.object.sighting->file_system ^= 2;  // no longer that of any path
  }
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

std::uint64_t cost_of_reading(const Object& object) {
  return object.needs_sample() ? object.bytes : std::max(object.bytes, request_cost);
}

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
                   std::vector<field::File>& files) {
  std::vector<Object*> all;
  for (field::File& file : files)
    for (Object& object : file.joined.empty() ? std::span(&file.object, 1) : std::span(file.joined))
      all.push_back(&object);
  if (request.format != field::Format::zarr) {
    std::uint64_t cost = 0;
    for (const Object* object : all) cost += cost_of_reading(*object);
    std::vector<Object*> to_sample;
    std::ranges::copy_if(all, std::back_inserter(to_sample), &Object::needs_sample);
    TW_TRY(request.pins_bytes || cost <= small_wind_bytes_max ? add_checksums_as_described(objects, all)
                                                              : add_samples(objects, to_sample));
  }
  for (field::File& file : files) {
    if (file.joined.empty()) continue;
    const Bytes pins = wire::encode(file.joined);
    file.object.stamp = static_cast<std::int64_t>(XXH3_64bits(pins.data(), pins.size()));
  }

  std::map<std::string, std::optional<platform::Sighting>> by_folder;
  for (Object* object : request.pins_bytes ? std::span<Object*>() : std::span(all)) {
    const auto [known, is_new] = by_folder.try_emplace(object->path.substr(0, object->path.rfind('/')));
    if (is_new) known->second = objects.sight(object->path);
    if (known->second) object->sighting = {began, known->second->file_system};
  }
  for (field::File& file : files)
    if (!file.joined.empty()) file.object.sighting = file.joined.front().sighting;
  merge_editions(files);
  return {};
}

}  // namespace tidewright::dataset
