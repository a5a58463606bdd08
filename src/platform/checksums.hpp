// A checksum of 32 bits for each block of an object. A block's size is a power of two, and so follows from
// the object's size and the number of its checksums. A reader fetches and checks only the blocks that it
// touches.
#pragma once

#include "platform/objects.hpp"

namespace tidewright::platform {

constexpr std::size_t checksum_bytes = 4;

// Fills `sums` with those of the blocks from number `first` on.
Result<> sum_blocks(Objects& objects, const Object& object, std::uint64_t block_bytes, std::uint64_t first,
                    std::span<std::byte> sums);

// As `unchecked.read()`, for an object that has checksums. `failure` if a block differs from its own.
Result<> read_checked(Objects& unchecked, const Object& object, std::uint64_t offset,
                      std::span<std::byte> to);

// The same for all of it.
Result<> check_all(Objects& unchecked, const Object& object);

tl::unexpected<Error> bytes_differ(const Object& pinned);

}  // namespace tidewright::platform
