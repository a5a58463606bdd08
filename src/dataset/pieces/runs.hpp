// Runs: the stretches of a piece that are wanted, and the ways to get them without holding all of it.
#pragma once

#include "dataset/pieces/pieces.hpp"

namespace tidewright::dataset {

struct Run {
  std::uint64_t first = 0, bytes = 0;
  std::byte* to = nullptr;

  std::uint64_t end() const { return first + bytes; }
};

using Runs = std::span<const Run>;  // sorted by `first`

// Copies what the runs have in a window that begins at `first`, and drops those that end within it.
void scatter(ByteView window, std::uint64_t first, Runs& runs);

// Here `first` counts from the start of the object.
Result<> read_plain_runs(Means means, const platform::Object& object, Runs runs);

// These count from the start of the decoded piece, which has `decoded_bytes`. They take a few MiB.
// A blosc piece is made of blocks that are compressed apart. Only those that the runs touch are read.
Result<> read_blosc_runs(Means means, const Piece& piece, std::uint64_t decoded_bytes, Runs runs);
// The others are decoded from end to end, since the checksum comes last.
bool can_stream(const Codecs& codecs);
Result<> read_streamed_runs(Means means, const Piece& piece, std::uint64_t decoded_bytes,
                            std::size_t value_bytes, Runs runs);

}  // namespace tidewright::dataset
