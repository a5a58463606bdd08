// What a job keeps of its wind beyond sizes and stamps. A small wind, or any with `pin = "bytes"`, is read
// whole for checksums. Any other gets samples, and files are then known by their inodes and ctimes.
#pragma once

#include <span>

#include "dataset/cf/request.hpp"

namespace tidewright::dataset {

constexpr std::uint64_t small_wind_bytes_max = 256 * MiB;
constexpr std::uint64_t checksums_max = 1 << 18;  // in a job, beyond one for each object: 1 MiB

// In bytes. A request to a server takes as long as receiving many.
std::uint64_t cost_of_reading(const platform::Object& object);

// Blocks are as small as `count_max` allows, beyond one for each object.
Result<> add_checksums(platform::Objects& objects, std::span<platform::Object* const> all,
                       std::uint64_t count_max);
Result<> add_samples(platform::Objects& objects, std::span<platform::Object* const> all);

// A Zarr store's chunks have been pinned by then. `began` is when `submit` began to look, as in a Sighting.
Result<> pin_files(platform::Objects& objects, const Request& request, std::int64_t began,
                   std::vector<field::File>& files);

}  // namespace tidewright::dataset
