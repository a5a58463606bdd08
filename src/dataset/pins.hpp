// What a job keeps of its wind beyond sizes and stamps. A small wind, or any with `pin = "bytes"`, is read
// whole for checksums. Any other gets samples, and files are then known by their inodes and ctimes, unless
// `submit` finds that the cluster needs checksums too: see client/wind_copies.hpp.
#pragma once

#include <span>

#include "dataset/cf/request.hpp"

namespace tidewright::dataset {

constexpr std::uint64_t small_wind_bytes_max = 256 * MiB;
constexpr std::uint64_t checksums_max = 1 << 18;  // in a job, beyond one for each object: 1 MiB

constexpr std::size_t pin_bytes_max = 2 * MiB;  // for the chunks of Zarr stores, of the job's 6

// Blocks are as small as `count_max` allows, beyond one for each object.
Result<> add_checksums(platform::Objects& objects, std::span<platform::Object* const> all,
                       std::uint64_t count_max);
Result<> add_samples(platform::Objects& objects, std::span<platform::Object* const> all);

// A Zarr store's chunks have been pinned by then. `began` is when `submit` began to look, as in a Sighting.
Result<> pin_files(platform::Objects& objects, const Request& request, std::int64_t began,
                   field::Files& files);

enum class Stores { all, paths };
// Of the pinned files, and of the pinned Zarr arrays that lack any.
std::uint64_t bytes_without_checksums(const field::Files& files, Stores stores);
// Reads those. It fails unless they are still as they were pinned.
Result<> complete_checksums(platform::Objects& objects, field::Files& files, Stores stores);

}  // namespace tidewright::dataset
