// Lossless packing of fixed-width items. Each word of 32 bits goes as its difference from a like
// one, in as few bits as that word needs in a block of 32 items. Results are stored in this form.
//
// The packed form is four streams of bits, interleaved by words, which always take fields of the same width.
// So one vector holds a field of each. It is a row of pieces, each with a head, some plain bytes, and blocks.
// For every four words of an item, a block has their widths, and then their differences.
#pragma once

#include <optional>

#include "base/bytes.hpp"

namespace tidewright {

class DeltaPacker {
 public:
  // An item may begin with parts that are like each other, and go on with doubles that the last part's first
  // floats are roundings of. Only the size of the packed form depends on whether that is so.
  struct Parts {
    std::size_t count, bytes;
  };

  // `room` must be as large as the whole.
  DeltaPacker(ByteView whole, std::byte* room) : whole_(whole), room_(room), from_(whole.data()) {}

  // `run` is items that lie in the whole, after the last run. What lies between runs goes as it is.
  // A word is compared with the same one of the item before, or of an earlier part.
  void pack(ByteView run, std::size_t item_bytes, Parts parts = {});
  // The packed whole, in the room. Nothing if that saves too little to be worth unpacking.
  std::optional<ByteView> finish();

 private:
  void write(std::size_t plain_bytes, std::size_t items, std::size_t item_bytes, Parts parts);

  ByteView whole_;
  std::byte* room_;
  const std::byte* from_;
  std::size_t bits_ = 0;  // in each stream
  bool is_too_large_ = false;
};

// The same, for a whole that is one run. The room grows as needed.
std::optional<ByteView> pack_deltas(ByteView items, std::size_t item_bytes, Bytes& room);

// Safe on any bytes. False unless they fill `whole` exactly.
bool unpack_deltas(ByteView packed, std::span<std::byte> whole);
constexpr std::size_t unpacked_bytes_max(ByteView packed) { return 147 * packed.size(); }

}  // namespace tidewright
