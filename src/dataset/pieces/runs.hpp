// Runs: the stretches of a piece that are wanted, and the ways to get them without holding all of it.
#pragma once

#include "dataset/pieces/pieces.hpp"

namespace tidewright::dataset {

struct Run {
  std::uint64_t first = 0, bytes = 0;
  std::byte* to = nullptr;

  std::uint64_t end() const { return first + bytes; }
};

// The runs that some selections have in one piece. They are worked out as they are needed, since each value
// may be a run of its own, and a list of them would then outweigh the values.
class Runs {
 public:
  Runs(const Array& array, const Shape& place, std::span<const Selection* const> selections);

  std::uint64_t count() const;
  // Visits what they have from `first` up to `end`, in no order. Both are bytes from the piece's start.
  void within(std::uint64_t first, std::uint64_t end, const auto& visit) const {
    for (const Box& box : boxes_) walk(box, 0, box.corner, first, end, visit);
  }
  void for_each(const auto& visit) const { within(0, UINT64_MAX, visit); }
  // Where the piece goes, if they are all of it in one run. Else null.
  std::byte* place_of_whole(std::uint64_t piece_bytes) const {
    return boxes_.size() == 1 && boxes_[0].corner.bytes == piece_bytes ? boxes_[0].corner.to : nullptr;
  }
  // Copies what they have in a window that begins at `first`.
  void scatter(ByteView window, std::uint64_t first) const;

 private:
  struct Repeat {
    std::uint64_t count, from_stride, to_stride;
    std::uint64_t extent;  // of each, from its first byte to its last
  };
  struct Box {
    Run corner;
    std::vector<Repeat> repeats;  // the slowest first
  };

  static void walk(const Box& box, std::size_t depth, Run run, std::uint64_t first, std::uint64_t end,
                   const auto& visit) {
    const auto visit_part = [&](const Run& whole) {
      const std::uint64_t from = std::max(whole.first, first), to = std::min(whole.end(), end);
      if (from < to) visit(Run{from, to - from, whole.to + (from - whole.first)});
    };
    if (depth == box.repeats.size()) return visit_part(run);
    const auto [count, from_stride, to_stride, extent] = box.repeats[depth];
    std::uint64_t i = run.first + extent > first ? 0 : (first - run.first - extent) / from_stride + 1;
    for (; i < count && run.first + i * from_stride < end; ++i) {
      const Run next{run.first + i * from_stride, run.bytes, run.to + i * to_stride};
      depth + 1 == box.repeats.size() ? visit_part(next) : walk(box, depth + 1, next, first, end, visit);
    }
  }

  std::vector<Box> boxes_;
};

// Reads runs that are stored as they are, and neighbours in one request.
class PlainReader {
 public:
  explicit PlainReader(Means means) : means_(means) {}

  // Reads them now, or leaves them for later. Their piece has `bytes`, from `offset` in the object.
  Result<> add(const platform::Object& object, std::uint64_t offset, std::uint64_t bytes, const Runs& runs);
  Result<> finish();

 private:
  Means means_;
  platform::Object object_;
  std::vector<Run> listed_;  // from the start of the object
};

// These count from the start of the decoded piece, which has `decoded_bytes`. They take a few MiB.
// A blosc piece is made of blocks that are compressed apart. Only those that the runs touch are read.
Result<> read_blosc_runs(Means means, const Piece& piece, std::uint64_t decoded_bytes, const Runs& runs);
// The others are decoded from end to end, since the checksum comes last.
bool can_stream(const Codecs& codecs);
Result<> read_streamed_runs(Means means, const Piece& piece, std::uint64_t decoded_bytes,
                            std::size_t value_bytes, const Runs& runs);

}  // namespace tidewright::dataset
