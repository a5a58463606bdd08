// Reads boxes of an array that is stored in pieces. A format only says where each piece is, and how it
// was encoded. Each piece is read and decoded once for each call, and neighbours in one request.
#pragma once

#include <functional>

#include "dataset/container.hpp"
#include "dataset/pieces/codecs.hpp"

namespace tidewright::dataset {

// A piece has the full size of Array::piece, also at the array's edges.
struct Piece {
  platform::Object object;
  std::uint64_t offset = 0, bytes = 0;
  Codecs codecs;
  // If it was never written: its every value.
  std::optional<double> fill;
  // If only the format can decode it: writes all its values.
  std::function<Result<>(std::span<std::byte> to)> decode;
};

// For Piece::decode, where a library has made the values elsewhere.
Result<> copy_decoded(const Result<Bytes>& values, std::span<std::byte> to, const std::string& path);

// `place` counts pieces along each dimension.
using Locate = std::function<Result<Piece>(const Shape& place)>;

// If the pieces are remote and `far_apart`, small ones are located and read on several threads.
Result<> read_pieces(Means means, const Array& array, std::endian order, const Locate& locate,
                     std::span<const Selection> selections, bool far_apart = false);

// Whether any piece that the selections touch was written.
Result<bool> has_written_piece(const Array& array, const Locate& locate,
                               std::span<const Selection> selections);

// How many pieces there are along each dimension.
Shape places_of(const Array& array);
// The number of a place, and back, with the last dimension varying fastest.
std::uint64_t number_of(const Shape& place, const Shape& places);
Shape place_of(std::uint64_t number, const Shape& places);

}  // namespace tidewright::dataset
