// Lossless packing of fixed-width items for a link. Each word of 32 bits goes as its difference from the same
// word of an earlier item, in 0, 2, 3 or 4 bytes. Nothing is stored in this form.
//
// After the distance back to that item, in 32 bits, come pieces. Each has a byte that counts plain bytes, and
// one that counts groups of four words; then the plain bytes, a byte of lengths for each group, and the
// groups.
#pragma once

#include <optional>

#include "base/bytes.hpp"

namespace tidewright {

class DeltaPacker {
 public:
  // The most that packing can write, with this many calls of `pack`.
  static std::size_t room_for(std::size_t bytes, std::size_t runs);

  // Items are compared with one that lies at least `distance_min` bytes before them. A near one is likelier
  // to be alike, and one 64 bytes back is quicker to unpack.
  DeltaPacker(ByteView whole, std::size_t item_bytes, std::size_t distance_min, std::byte* room);
  // `run` is items that lie in the whole, after the last run. What lies between runs goes as it is.
  void pack(ByteView run);
  // The packed whole, in the room. Nothing if that saves too little to be worth unpacking.
  std::optional<ByteView> finish();

 private:
  void write(std::size_t plain_bytes, std::size_t groups);

  ByteView whole_;
  std::size_t distance_;
  std::byte *room_, *to_;
  const std::byte* from_;
};

// Safe on any bytes. False unless they fill `whole` exactly.
bool unpack_deltas(ByteView packed, std::span<std::byte> whole);
constexpr std::size_t unpacked_bytes_max(ByteView packed) { return 16 * packed.size(); }

}  // namespace tidewright
