#include "platform/checksums.hpp"

#include <xxhash.h>

#include <algorithm>
#include <bit>

#include "base/arithmetic.hpp"

namespace tidewright::platform {
namespace {

// A larger block is hashed in steps of this size, each seeded by the last. Stored jobs depend on it.
constexpr std::uint64_t step_bytes = 1 * MiB;
constexpr std::uint64_t request_bytes = 8 * MiB;
constexpr int remote_tries = 3;  // a proxy may garble one answer, or a redirect choose a bad mirror

// As sum_blocks(). It also copies the object's bytes from `offset` on into `to`.
Result<> sum_and_copy(Objects& objects, const Object& object, std::uint64_t block_bytes, std::uint64_t first,
                      std::span<std::byte> sums, std::uint64_t offset, std::span<std::byte> to) {
  const std::uint64_t start = first * block_bytes,
                      end = std::min(start + sums.size() / checksum_bytes * block_bytes, object.bytes);
  const std::uint64_t room = std::min(is_url(object.path) ? request_bytes : step_bytes, end - start);
  const auto buffer = std::make_unique_for_overwrite<std::byte[]>(room);
  std::uint64_t hash = 0;
  for (std::uint64_t at = start; at < end;) {
    std::span piece(buffer.get(), std::min(room, end - at));
    TW_TRY(objects.read(object, at, piece));
    const std::uint64_t from = std::max(at, offset), until = std::min(at + piece.size(), offset + to.size());
    if (from < until) std::copy_n(&piece[from - at], until - from, &to[from - offset]);
    while (!piece.empty()) {
      const std::size_t step = std::min({piece.size(), block_bytes, step_bytes});
      hash = XXH3_64bits_withSeed(piece.data(), step, at % block_bytes == 0 ? 0 : hash);
      std::memcpy(&sums[(at - start) / block_bytes * checksum_bytes], &hash, checksum_bytes);
      at += step;
      piece = piece.subspan(step);
    }
  }
  return {};
}

// Checks the blocks that hold `bytes` bytes from `offset` on. `to` takes as many of those as it has room for.
Result<> check_and_copy(Objects& unchecked, const Object& object, std::uint64_t offset, std::uint64_t bytes,
                        std::span<std::byte> to) {
  const ByteView pinned = object.checksums.bytes();
  const std::uint64_t count = std::max<std::uint64_t>(pinned.size() / checksum_bytes, 1);
  const std::uint64_t block_bytes = std::bit_ceil(divide_up(object.bytes, count));
  const std::uint64_t first = offset / block_bytes, end = divide_up(offset + bytes, block_bytes);
  if (end * checksum_bytes > pinned.size()) return bytes_differ(object);
  Bytes found((end - first) * checksum_bytes);
  for (int tries = is_url(object.path) ? remote_tries : 1; tries > 0; --tries) {
    TW_TRY(sum_and_copy(unchecked, object, block_bytes, first, found, offset, to));
    if (std::ranges::equal(found, pinned.subspan(first * checksum_bytes, found.size()))) return {};
  }
  return bytes_differ(object);
}

}  // namespace

Result<> sum_blocks(Objects& objects, const Object& object, std::uint64_t block_bytes, std::uint64_t first,
                    std::span<std::byte> sums) {
  return sum_and_copy(objects, object, block_bytes, first, sums, 0, {});
}

Result<> read_checked(Objects& unchecked, const Object& object, std::uint64_t offset,
                      std::span<std::byte> to) {
  if (to.empty() || offset > object.bytes || to.size() > object.bytes - offset)
    return unchecked.read(object, offset, to);
  return check_and_copy(unchecked, object, offset, to.size(), to);
}

Result<> check_all(Objects& unchecked, const Object& object) {
  return check_and_copy(unchecked, object, 0, object.bytes, {});
}

tl::unexpected<Error> bytes_differ(const Object& pinned) {
  return failure(pinned.path +
                 " has changed since the job was submitted, or is damaged (its bytes differ); submit "
                 "again once the files are final");
}

}  // namespace tidewright::platform
