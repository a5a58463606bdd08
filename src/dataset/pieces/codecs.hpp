// What was done to a piece's bytes before they were stored, and how to undo it in memory.
#pragma once

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "dataset/array.hpp"
#include "dataset/pages.hpp"

namespace tidewright::dataset {

enum class Codec : std::uint8_t { shuffle, zlib, gzip, zstd, blosc, lz4, fletcher32, crc32c };

using Codecs = std::vector<Codec>;  // in the order applied when writing

Access access_with(const Codecs& codecs);

// Memory that is not cleared.
class Scratch {
 public:
  Scratch() = default;
  Scratch(Pages& pages, std::size_t bytes);
  std::span<std::byte> bytes() const { return {reinterpret_cast<std::byte*>(memory_.get()), size_}; }

 private:
  std::shared_ptr<float> memory_;
  std::size_t size_ = 0;
};

// Returns exactly `decoded_bytes`, which lie in `stored` or in `room`. The error only says what is wrong.
Result<ByteView> decode(std::span<const Codec> codecs, ByteView stored, std::size_t decoded_bytes,
                        std::size_t value_bytes, Pages& pages, Scratch& room);
// The same, if only a bound is known.
Result<ByteView> decode_up_to(std::span<const Codec> codecs, ByteView stored, std::size_t decoded_bytes,
                              std::size_t value_bytes, Pages& pages, Scratch& room);

}  // namespace tidewright::dataset
