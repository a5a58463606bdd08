#include "dataset/pieces/pieces.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/arithmetic.hpp"
#include "dataset/numbers.hpp"
#include "dataset/parallel.hpp"
#include "dataset/pieces/runs.hpp"

namespace tidewright::dataset {
namespace {

constexpr std::uint64_t whole_bytes_max = 1 * GiB;   // of a piece that can only be decoded all at once
constexpr std::uint64_t joined_bytes_max = 4 * MiB;  // of neighbours in one request
constexpr std::uint64_t gap_bytes_max = 4 * KiB;     // HDF5 puts parts of its index between chunks

// Steps `at` through the box [first, end) along its first `rank` dimensions. False once it is through.
bool advance(Shape& at, const Shape& first, const Shape& end, std::size_t rank) {
  for (std::size_t d = rank; d-- > 0; at[d] = first[d])
    if (++at[d] < end[d]) return true;
  return false;
}

Bytes value_of(double number, Type type, std::endian order) {
  Bytes bytes = with_type(type, [&]<class Raw>(Raw) {
    using Limits = std::numeric_limits<Raw>;
    Raw raw = Limits::max();
    if (number < static_cast<double>(Limits::max()))
      raw = static_cast<Raw>(std::max<double>(number, Limits::lowest()));
    if (!std::isfinite(number) && !Limits::is_integer) raw = Limits::quiet_NaN();
    return Bytes(bytes_of(raw).begin(), bytes_of(raw).end());
  });
  if (order != std::endian::native) std::ranges::reverse(bytes);
  return bytes;
}

using Touching = std::vector<const Selection*>;
using Touched = std::pair<Shape, Touching>;  // a piece's place, and the selections that have some of it

std::vector<Touched> places_touched(const Array& array, std::span<const Selection> selections) {
  std::map<Shape, Touching> touched;
  for (const Selection& selection : selections) {
    Shape first, end;
    for (std::size_t d = 0; d < array.piece.size(); ++d) {
      first.push_back(selection.start[d] / array.piece[d]);
      end.push_back((selection.start[d] + selection.count[d] - 1) / array.piece[d] + 1);
    }
    Shape place = first;
    do touched[place].push_back(&selection);
    while (advance(place, first, end, place.size()));
  }
  return {std::move_iterator(touched.begin()), std::move_iterator(touched.end())};
}

class PieceReader {
 public:
  PieceReader(Means means, const Array& array, std::endian order)
      : means_(means),
        array_(array),
        order_(order),
        value_bytes_(size_of(array.type)),
        piece_bytes_(values_in(array.piece) * value_bytes_) {}

  Result<> run(const Locate& locate, std::span<Touched> pieces) {
    for (auto& [place, touching] : pieces) {
      Result<Piece> piece = locate(place);
      TW_TRY(piece);
      TW_TRY(take({std::move(*piece), std::move(place), std::move(touching)}));
    }
    TW_TRY(plain_.finish());
    return read_compressed();
  }

 private:
  struct Wanted {
    Piece piece;
    Shape place;
    Touching selections;
  };

  Runs runs_of(const Wanted& wanted) const { return {array_, wanted.place, wanted.selections}; }

  tl::unexpected<Error> bad(const Wanted& wanted, const std::string& what) const {
    return damaged(wanted.piece.object.path, fmt::format("a piece of \"{}\" {}", array_.name, what));
  }

  // Deals with it now, or leaves it to be read along with its neighbours.
  Result<> take(Wanted wanted) {
    const Piece& piece = wanted.piece;
    if (piece.fill) {
      const Bytes value = value_of(*piece.fill, array_.type, order_);
      runs_of(wanted).for_each([&](Run run) {
        for (std::size_t at = 0; at < run.bytes; at += value_bytes_) std::ranges::copy(value, run.to + at);
      });
      return {};
    }
    if (piece.offset > piece.object.bytes || piece.bytes > piece.object.bytes - piece.offset)
      return bad(wanted, "lies beyond its end, so it may be truncated");
    if (piece.codecs.empty() && !piece.decode) {
      if (piece.bytes != piece_bytes_) return bad(wanted, "has the wrong size");
      return plain_.add(piece.object, piece.offset, piece_bytes_, runs_of(wanted));
    }
    const bool too_large = piece.bytes + piece_bytes_ > means_.scratch_bytes_max;
    if (access_with(piece.codecs) == Access::blocks && (too_large || piece_bytes_ > 8 * MiB))
      return read_blosc_runs(means_, piece, piece_bytes_, runs_of(wanted));
    if (too_large && can_stream(piece.codecs))
      return read_streamed_runs(means_, piece, piece_bytes_, value_bytes_, runs_of(wanted));
    if (std::max(piece_bytes_, piece.bytes) > whole_bytes_max)
      return failure(fmt::format("{}: variable \"{}\" has pieces of over 1 GiB; write it in smaller ones",
                                 piece.object.path, array_.name));
    if (!piece.decode) {
      compressed_.push_back(std::move(wanted));
      return {};
    }
    const Runs runs = runs_of(wanted);
    if (std::byte* const to = runs.place_of_whole(piece_bytes_)) return piece.decode({to, piece_bytes_});
    const Scratch decoded(means_.pages, piece_bytes_);
    TW_TRY(piece.decode(decoded.bytes()));
    runs.scatter(decoded.bytes(), 0);
    return {};
  }

  Result<> read_compressed() {
    std::ranges::sort(compressed_, {}, [](auto& w) { return std::tie(w.piece.object.path, w.piece.offset); });
    for (auto wanted = compressed_.begin(); wanted != compressed_.end();) {
      const Piece& first = wanted->piece;
      std::uint64_t end = first.offset + first.bytes;
      auto last = wanted + 1;
      for (; last != compressed_.end() && last->piece.object == first.object; ++last) {
        const Piece& next = last->piece;
        if (next.offset < end) return bad(*last, "overlaps another");
        if (next.offset > end + gap_bytes_max || next.offset + next.bytes > first.offset + joined_bytes_max)
          break;
        end = next.offset + next.bytes;
      }
      const Scratch stored(means_.pages, end - first.offset);
      if (end > first.offset) TW_TRY(means_.objects.read(first.object, first.offset, stored.bytes()));
      for (; wanted != last; ++wanted)
        TW_TRY(decode_and_copy(
            *wanted, stored.bytes().subspan(wanted->piece.offset - first.offset, wanted->piece.bytes)));
    }
    return {};
  }

  // A last shuffle is undone on the way to the selections, which saves a copy.
  Result<> decode_and_copy(const Wanted& wanted, ByteView stored) const {
    const std::span codecs(wanted.piece.codecs);
    const bool shuffled = !codecs.empty() && codecs.front() == Codec::shuffle;
    Scratch room;
    const Result<ByteView> bytes =
        decode(codecs.subspan(shuffled), stored, piece_bytes_, value_bytes_, means_.pages, room);
    if (!bytes) return bad(wanted, bytes.error().message);
    runs_of(wanted).for_each([&](Run run) {
      if (shuffled)
        unshuffle(bytes->data() + run.first / value_bytes_, piece_bytes_ / value_bytes_, value_bytes_,
                  run.bytes / value_bytes_, run.to);
      else
        std::memcpy(run.to, bytes->data() + run.first, run.bytes);
    });
    return {};
  }

  Means means_;
  const Array& array_;
  const std::endian order_;
  const std::size_t value_bytes_;
  const std::uint64_t piece_bytes_;
  PlainReader plain_{means_};
  std::vector<Wanted> compressed_;
};

}  // namespace

Result<> read_pieces(Means means, const Array& array, std::endian order, const Locate& locate,
                     std::span<const Selection> selections, bool far_apart) {
  constexpr std::size_t shares_max = 8, small_piece_bytes = 512 * KiB;
  std::vector<Touched> pieces = places_touched(array, selections);
  const bool shared = far_apart && values_in(array.piece) * size_of(array.type) <= small_piece_bytes;
  std::vector<Result<>> shares(shared ? std::min(pieces.size(), shares_max) : 1);
  const auto read_share = [&](std::size_t share) {
    const auto start_of = [&](std::size_t s) { return pieces.begin() + pieces.size() * s / shares.size(); };
    shares[share] = PieceReader(means, array, order).run(locate, {start_of(share), start_of(share + 1)});
  };
  in_parallel(shares.size(), shares_max, read_share, 1);
  for (const Result<>& share : shares) TW_TRY(share);
  if (order != std::endian::native)
    for (const Selection& selection : selections)
      swap_bytes(selection.to, size_of(array.type), values_in(selection.count));
  return {};
}

Result<> copy_decoded(const Result<Bytes>& values, std::span<std::byte> to, const std::string& path) {
  TW_TRY(values);
  if (values->size() != to.size()) return damaged(path, "a piece has the wrong size");
  std::copy_n(values->data(), to.size(), to.data());
  return {};
}

Result<bool> has_written_piece(const Array& array, const Locate& locate,
                               std::span<const Selection> selections) {
  for (const auto& [place, touching] : places_touched(array, selections)) {
    const Result<Piece> piece = locate(place);
    TW_TRY(piece);
    if (!piece->fill) return true;
  }
  return false;
}

Shape places_of(const Array& array) {
  Shape places = array.shape();
  for (std::size_t d = 0; d < places.size(); ++d) places[d] = divide_up(places[d], array.piece[d]);
  return places;
}

std::uint64_t number_of(const Shape& place, const Shape& places) {
  std::uint64_t number = 0;
  for (std::size_t d = 0; d < place.size(); ++d) number = number * places[d] + place[d];
  return number;
}

Shape place_of(std::uint64_t number, const Shape& places) {
  Shape place(places.size());
  for (std::size_t d = places.size(); d-- > 0; number /= places[d]) place[d] = number % places[d];
  return place;
}

}  // namespace tidewright::dataset
