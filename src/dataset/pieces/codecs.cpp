#include "dataset/pieces/codecs.hpp"

#include <blosc.h>
#include <libdeflate.h>
#include <lz4.h>
#include <zstd.h>

#include <algorithm>
#include <boost/crc.hpp>

#include "base/arithmetic.hpp"
#include "dataset/numbers.hpp"

namespace tidewright::dataset {
namespace {

constexpr std::size_t checksum_bytes = 4;

// As HDF5 has it: over big-endian words, in ones' complement.
std::uint32_t fletcher32(ByteView bytes) {
  const auto fold = [](std::uint64_t sum) { return sum == 0 ? 0 : (sum - 1) % 65535 + 1; };
  std::uint64_t low = 0, high = 0;
  for (std::size_t i = 0; i < bytes.size(); i += 2) {
    low += std::to_integer<unsigned>(bytes[i]) << 8 |
           (i + 1 < bytes.size() ? std::to_integer<unsigned>(bytes[i + 1]) : 0);
    high += low;
    if (i % MiB == 0) low = fold(low), high = fold(high);
  }
  return static_cast<std::uint32_t>(fold(high) << 16 | fold(low));
}

[[gnu::target("sse4.2")]] std::uint32_t crc32c_by_instruction(ByteView bytes) {
  std::uint64_t sum = UINT32_MAX;
  for (; bytes.size() >= sizeof sum; bytes = bytes.subspan(sizeof sum))
    sum = __builtin_ia32_crc32di(sum, load<std::uint64_t>(bytes.data()));
  for (const std::byte byte : bytes) sum = __builtin_ia32_crc32qi(sum, std::to_integer<std::uint8_t>(byte));
  return ~static_cast<std::uint32_t>(sum);
}

std::uint32_t crc32c(ByteView bytes) {
  if (__builtin_cpu_supports("sse4.2")) return crc32c_by_instruction(bytes);
  return boost::crc<32, 0x1EDC6F41, 0xFFFFFFFF, 0xFFFFFFFF, true, true>(bytes.data(), bytes.size());
}

// Returns the size of the result.
std::optional<std::size_t> decompress(Codec codec, ByteView from, std::span<std::byte> to) {
  std::size_t size = 0;
  if (codec == Codec::zlib || codec == Codec::gzip) {
    const std::unique_ptr<libdeflate_decompressor, decltype(&libdeflate_free_decompressor)> inflater(
        libdeflate_alloc_decompressor(), libdeflate_free_decompressor);
    const auto inflate = codec == Codec::zlib ? libdeflate_zlib_decompress_ex : libdeflate_gzip_decompress_ex;
    // gzip may have several members.
    do {
      std::size_t taken = 0, made = 0;
      if (inflate(inflater.get(), from.data(), from.size(), to.data() + size, to.size() - size, &taken,
                  &made) != LIBDEFLATE_SUCCESS)
        return std::nullopt;
      from = from.subspan(taken);
      size += made;
    } while (codec == Codec::gzip && !from.empty() && from[0] == std::byte{0x1f});
    return size;
  }
  if (codec == Codec::zstd) {
    size = ZSTD_decompress(to.data(), to.size(), from.data(), from.size());
    return ZSTD_isError(size) ? std::nullopt : std::optional(size);
  }
  int made = -1;
  if (codec == Codec::blosc && blosc_cbuffer_validate(from.data(), from.size(), &size) == 0)
    made = blosc_decompress_ctx(from.data(), to.data(), to.size(), 1);
  if (codec == Codec::lz4 && from.size() > 4)  // numcodecs puts the size first
    made = LZ4_decompress_safe(reinterpret_cast<const char*>(&from[4]), reinterpret_cast<char*>(to.data()),
                               static_cast<int>(from.size() - 4), static_cast<int>(to.size()));
  return made < 0 ? std::nullopt : std::optional<std::size_t>(made);
}

}  // namespace

Access access_with(const Codecs& codecs) {
  return codecs.empty() ? Access::ranges : codecs == Codecs{Codec::blosc} ? Access::blocks : Access::whole;
}

// Sizes are rounded up to a few classes, so that the pages of one piece serve the next.
Scratch::Scratch(Pages& pages, std::size_t bytes) : size_(bytes) {
  const std::size_t step = std::max(std::bit_floor(bytes) / 4, sizeof(float));
  const std::size_t floats = divide_up(bytes, step) * step / sizeof(float);
  memory_ = pages.allocate(floats, floats);
}

Result<ByteView> decode_up_to(std::span<const Codec> codecs, ByteView bytes, std::size_t decoded_bytes,
                              std::size_t value_bytes, Pages& pages, Scratch& room) {
  for (; !codecs.empty(); codecs = codecs.first(codecs.size() - 1)) {
    const Codec codec = codecs.back();
    if (codec == Codec::fletcher32 || codec == Codec::crc32c) {
      if (bytes.size() < checksum_bytes) return failure("is too short");
      const auto stored = load<std::uint32_t>(bytes.last(checksum_bytes).data());
      bytes = bytes.first(bytes.size() - checksum_bytes);
      if (stored != (codec == Codec::crc32c ? crc32c(bytes) : fletcher32(bytes)))
        return failure("fails its checksum");
      continue;
    }
    // What is left to undo may have added a checksum, or failed to compress.
    const std::size_t slack = codecs.size() == 1 ? 0 : decoded_bytes / 64 + 1 * KiB;
    Scratch next(pages, codec == Codec::shuffle ? bytes.size() : decoded_bytes + slack);
    if (codec == Codec::shuffle) {
      const std::size_t count = bytes.size() / value_bytes;
      unshuffle(bytes.data(), count, value_bytes, count, next.bytes().data());
      std::ranges::copy(bytes.subspan(count * value_bytes), next.bytes().begin() + count * value_bytes);
      bytes = next.bytes();
    } else {
      const std::optional<std::size_t> size = decompress(codec, bytes, next.bytes());
      if (!size) return failure("will not decompress");
      bytes = next.bytes().first(*size);
    }
    room = std::move(next);
  }
  return bytes;
}

Result<ByteView> decode(std::span<const Codec> codecs, ByteView stored, std::size_t decoded_bytes,
                        std::size_t value_bytes, Pages& pages, Scratch& room) {
  Result<ByteView> bytes = decode_up_to(codecs, stored, decoded_bytes, value_bytes, pages, room);
  if (bytes && bytes->size() != decoded_bytes) return failure("has the wrong size");
  return bytes;
}

}  // namespace tidewright::dataset
