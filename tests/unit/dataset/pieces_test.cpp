#include "dataset/pieces/pieces.hpp"

#include <blosc.h>
#include <gtest/gtest.h>
#include <libdeflate.h>
#include <zstd.h>

#include <random>

#include "unit/dataset/memory_store.hpp"

namespace tidewright::dataset {
namespace {

using enum Codec;

Bytes encoded(Bytes bytes, const Codecs& codecs) {
  for (const Codec codec : codecs) {
    Bytes out(2 * bytes.size() + 1000);
    std::size_t size = bytes.size();
    const std::unique_ptr<libdeflate_compressor, decltype(&libdeflate_free_compressor)> deflater(
        libdeflate_alloc_compressor(1), libdeflate_free_compressor);
    if (codec == shuffle)
      for (std::size_t i = 0; i < size; ++i) out[i % 4 * (size / 4) + i / 4] = bytes[i];
    if (codec == zlib)
      size = libdeflate_zlib_compress(deflater.get(), bytes.data(), size, out.data(), out.size());
    if (codec == gzip)
      size = libdeflate_gzip_compress(deflater.get(), bytes.data(), size, out.data(), out.size());
    if (codec == zstd) size = ZSTD_compress(out.data(), out.size(), bytes.data(), size, 1);
    if (codec == blosc)
      size = blosc_compress_ctx(3, 1, 4, size, bytes.data(), out.data(), out.size(), "zstd", 4000, 3);
    out.resize(size);
    bytes = std::move(out);
  }
  return bytes;
}

// An array in one object, whose every value is its own number.
class Stored {
 public:
  Stored(const Shape& shape, const Shape& piece, Codecs codecs) : codecs_(std::move(codecs)) {
    for (const std::uint64_t length : shape) array_.dimensions.push_back({"", length});
    array_.piece = piece;
    for (std::uint64_t p = 0; p < values_in(places_of(array_)); ++p) {
      const Shape place = place_of(p, places_of(array_));
      std::vector<std::uint32_t> plain;
      for (std::uint64_t v = 0; v < values_in(piece); ++v) {
        Shape at = place_of(v, piece);
        for (std::size_t d = 0; d < at.size(); ++d) at[d] += place[d] * piece[d];
        plain.push_back(number_of(at, shape));
      }
      const ByteView raw = std::as_bytes(std::span(plain));
      append(bytes, encoded({raw.begin(), raw.end()}, codecs_));
      ends_.push_back(bytes.size());
    }
  }

  Result<> read_and_check(std::vector<Selection> selections, std::size_t scratch_bytes) {
    const platform::Object object = store.put("/a.nc", bytes);
    const auto locate = [&](const Shape& place) {
      const std::uint64_t number = number_of(place, places_of(array_));
      return Piece{object, ends_[number], ends_[number + 1] - ends_[number], codecs_};
    };
    std::vector<std::vector<std::uint32_t>> values;
    for (Selection& selection : selections)
      selection.to = reinterpret_cast<std::byte*>(values.emplace_back(values_in(selection.count)).data());
    Pages pages;
    TW_TRY(read_pieces({store, pages, scratch_bytes}, array_, std::endian::little, locate, selections,
                       far_apart));
    for (std::size_t s = 0; s < selections.size(); ++s)
      for (std::uint64_t v = 0; v < values[s].size(); ++v) {
        Shape at = place_of(v, selections[s].count);
        for (std::size_t d = 0; d < at.size(); ++d) at[d] += selections[s].start[d];
        if (values[s][v] != number_of(at, array_.shape())) return bad_input("a wrong value");
      }
    return {};
  }

  bool far_apart = false;
  MemoryStore store;
  Bytes bytes;

 private:
  Array array_{"u", Type::u32};
  Codecs codecs_;
  std::vector<std::uint64_t> ends_{0};
};

const Codecs every_pipeline[] = {{},     {shuffle}, {zlib},          {shuffle, zlib},
                                 {gzip}, {zstd},    {shuffle, zstd}, {blosc}};

TEST(Pieces, AnyBoxesOfAnyPiecesAreReadRightlyWithRoomOrWithout) {
  std::mt19937 random(1);
  for (int round = 0; round < 60; ++round) {
    Shape shape, piece;
    std::vector<Selection> selections(1 + random() % 4);
    for (std::size_t d = 0, rank = 1 + random() % 4; d < rank; ++d) {
      shape.push_back(1 + random() % (rank == 1 ? 5000 : 14));
      piece.push_back(random() % 3 == 0 ? shape[d] : 1 + random() % (shape[d] + 2));
      for (Selection& selection : selections) {
        const bool whole = random() % 2 == 0;
        selection.start.push_back(whole ? 0 : random() % shape[d]);
        selection.count.push_back(whole ? shape[d] : 1 + random() % (shape[d] - selection.start[d]));
      }
    }
    for (const Codecs& codecs : every_pipeline)
      for (const std::size_t scratch_bytes : {0, 1 << 30}) {
        Stored stored(shape, piece, codecs);
        stored.far_apart = round % 2 == 0;
        const Result<> read = stored.read_and_check(selections, scratch_bytes);
        ASSERT_TRUE(read) << read.error().message << " in round " << round;
      }
  }
}

TEST(Pieces, APieceThatManyWindowsSpanIsReadOnceForAllItsBoxes) {
  for (const Codecs& codecs : every_pipeline) {
    Stored stored({4, 300, 400}, {4, 300, 400}, codecs);
    EXPECT_TRUE(stored.read_and_check({{{3, 0, 0}, {1, 300, 400}}, {{0, 7, 9}, {3, 290, 300}}}, 0));
    EXPECT_LE(stored.store.bytes_read, stored.bytes.size() + 8 * KiB);
  }
}

TEST(Pieces, EachValueMayBeARunOfItsOwn) {
  for (const Codecs& codecs : every_pipeline) {
    Stored stored({300, 400, 10}, {300, 400, 10}, codecs);
    EXPECT_TRUE(stored.read_and_check({{{0, 0, 3}, {300, 400, 1}}, {{7, 9, 4}, {290, 300, 2}}}, 0));
  }
}

TEST(Pieces, OnlyTheWantedBlocksOfALargeBloscPieceAreRead) {
  Stored stored({40, 100, 200}, {40, 100, 200}, {blosc});
  EXPECT_TRUE(stored.read_and_check({{{17, 0, 0}, {1, 100, 200}}}, 0));
  EXPECT_LT(stored.store.bytes_read, stored.bytes.size() / 8);
}

TEST(Pieces, NeighboursComeInOneRequest) {
  for (const Codecs& codecs : every_pipeline) {
    Stored stored({8, 20, 20}, {1, 10, 20}, codecs);
    EXPECT_TRUE(stored.read_and_check({{{2, 0, 0}, {2, 20, 20}}, {{4, 0, 0}, {2, 20, 20}}}, 1 * GiB));
    EXPECT_EQ(stored.store.requests, 1);
  }
}

TEST(Pieces, ADeflatedPieceWithAnyBitFlippedIsRightOrDamaged) {
  Stored stored({6, 30}, {6, 30}, {shuffle, zlib});
  for (std::size_t bit = 0; bit < 8 * stored.bytes.size(); ++bit) {
    stored.bytes[bit / 8] ^= std::byte(1 << bit % 8);
    for (const std::size_t scratch_bytes : {0, 1 << 30})
      if (const Result<> read = stored.read_and_check({{{1, 0}, {1, 30}}}, scratch_bytes); !read) {
        ASSERT_TRUE(read.error().message.starts_with("/a.nc is damaged")) << read.error().message;
      }
    stored.bytes[bit / 8] ^= std::byte(1 << bit % 8);
  }
}

}  // namespace
}  // namespace tidewright::dataset
