// Chunks from a disk or a peer. Checksums would stop nearly every input at the door, so the input is also
// tried as the one slice of a chunk whose checksums are right, as docs/storage.md defines them.
#include "store/chunk.hpp"

#include <xxhash.h>

namespace tidewright::store {
namespace {

std::uint64_t hash(ByteView bytes, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

Bytes chunk_around(ByteView rows, const SliceFormat& format, std::size_t alive) {
  ChunkHeader header{.trajectories = format.trajectories, .slices = 1, .format = format};
  const std::uint64_t slice_checksum = hash(bytes_of(header.key), hash(rows, 0));
  const std::uint32_t begin = sizeof header + sizeof(std::uint32_t);
  const std::uint32_t end = begin + sizeof slice_checksum + rows.size();
  const Bytes states(alive * format.state_bytes);
  header.bytes = end + states.size();
  const std::array offsets{begin, end};
  header.fingerprint =
      hash(bytes_of(slice_checksum), hash(bytes_of(offsets), hash(bytes_of(header.tally), 0)));
  header.states_checksum = hash(states, 0);
  header.checksum = hash(bytes_of(header).subspan(offsetof(ChunkHeader, fingerprint)), 0);
  Bytes chunk;
  for (const ByteView part :
       {bytes_of(header), bytes_of(end), bytes_of(slice_checksum), rows, ByteView(states)})
    append(chunk, part);
  return chunk;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, std::size_t size) {
  const ByteView bytes(data, size);
  TW_CHECK(!read_checkpoint(bytes) || check_chunk(bytes));
  if (size < 3) return 0;

  const SliceFormat format{1 + unsigned(data[0]) % 8, unsigned(data[1]) % 64, unsigned(data[2]) % 16};
  const Bytes chunk = chunk_around(bytes.subspan(3), format, unsigned(data[0]) / 8 % 9);
  TW_CHECK(check_chunk(chunk).has_value());
  std::vector<job::Track> tracks(format.trajectories);
  const std::vector<std::uint32_t> offsets = slice_offsets(chunk);
  const bool readable =
      read_slice({}, 0, ByteView(chunk).first(offsets[1]).subspan(offsets[0]), format, tracks);
  // Rows that can be read fit exactly one number of States, and other rows fit none.
  int fits = 0;
  for (std::size_t alive = 0; alive <= (format.state_bytes == 0 ? 0 : format.trajectories); ++alive)
    fits += read_checkpoint(chunk_around(bytes.subspan(3), format, alive)) ? 1 : 0;
  TW_CHECK(fits == (readable ? 1 : 0));
  TW_CHECK(readable || !read_checkpoint(chunk));
  return 0;
}

}  // namespace tidewright::store
