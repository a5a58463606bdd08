#include "dataset/pieces/runs.hpp"

#include <blosc.h>
#include <zlib.h>
#include <zstd.h>

#include <algorithm>

#include "base/arithmetic.hpp"
#include "dataset/parallel.hpp"

namespace tidewright::dataset {
namespace {

constexpr std::uint64_t request_bytes_max = 4 * MiB;
constexpr std::uint64_t gap_bytes_max = 1 * KiB;  // cheaper to read than to skip
constexpr std::uint64_t listed_runs_max = 16'384;

// Undoes zlib, gzip or zstd, a window at a time.
class Stream {
 public:
  explicit Stream(Codec codec) : zstd_(codec == Codec::zstd ? ZSTD_createDStream() : nullptr) {
    constexpr int gzip_header = 16;
    if (zstd_ == nullptr)
      TW_CHECK(inflateInit2(&zlib_, MAX_WBITS + (codec == Codec::gzip ? gzip_header : 0)) == Z_OK);
  }
  Stream(const Stream&) = delete;
  ~Stream() { zstd_ != nullptr ? void(ZSTD_freeDStream(zstd_)) : void(inflateEnd(&zlib_)); }

  bool ended() const { return ended_; }

  // Takes from the front of `from`, and returns how much it made. Nothing if it is damaged or cut short.
  std::optional<std::size_t> step(ByteView& from, std::span<std::byte> to) {
    ZSTD_inBuffer in{from.data(), from.size(), 0};
    ZSTD_outBuffer out{to.data(), to.size(), 0};
    if (zstd_ != nullptr) {
      const std::size_t status = ZSTD_decompressStream(zstd_, &out, &in);
      if (ZSTD_isError(status)) return std::nullopt;
      ended_ = status == 0;
    } else {
      if (ended_) inflateReset(&zlib_);  // gzip may have several members
      zlib_.next_in = reinterpret_cast<Bytef*>(const_cast<std::byte*>(from.data()));
      zlib_.avail_in = static_cast<uInt>(from.size());
      zlib_.next_out = reinterpret_cast<Bytef*>(to.data());
      zlib_.avail_out = static_cast<uInt>(to.size());
      const int status = inflate(&zlib_, Z_NO_FLUSH);
      if (status != Z_OK && status != Z_STREAM_END) return std::nullopt;
      ended_ = status == Z_STREAM_END;
      in.pos = from.size() - zlib_.avail_in;
      out.pos = to.size() - zlib_.avail_out;
    }
    from = from.subspan(in.pos);
    return in.pos == 0 && out.pos == 0 && !ended_ ? std::nullopt : std::optional(out.pos);
  }

 private:
  ZSTD_DStream* zstd_;
  z_stream zlib_{};
  bool ended_ = false;
};

// As scatter(), for a window of the bytes that are number `plane` of each value. `first` counts values.
void scatter_plane(ByteView window, std::uint64_t first, std::size_t plane, std::size_t value_bytes,
                   const Runs& runs) {
  runs.within(first * value_bytes, (first + window.size()) * value_bytes, [&](Run run) {
    const std::byte* from = &window[run.first / value_bytes - first];
    for (std::uint64_t at = plane; at < run.bytes; at += value_bytes) run.to[at] = *from++;
  });
}

struct BloscHeader {
  std::uint8_t version, codec_version, flags, value_bytes;
  std::uint32_t decoded_bytes, block_bytes, stored_bytes;
};

// The blocks of a blosc piece. After the header comes each one's offset, and they may lie in any order.
class BloscBlocks {
 public:
  BloscBlocks(Means means, const Piece& piece, BloscHeader header)
      : means_(means), piece_(piece), header_(header) {}

  Result<> read(ByteView head, const Runs& runs) {
    TW_TRY(read_offsets(head));
    std::vector<std::uint32_t> wanted;
    std::vector<bool> is_wanted(offsets_.size());
    runs.for_each([&](Run run) {
      for (std::uint64_t block = run.first / header_.block_bytes; first_of(block) < run.end(); ++block)
        is_wanted[block] = true;
    });
    for (std::uint32_t block = 0; block < is_wanted.size(); ++block)
      if (is_wanted[block]) wanted.push_back(block);
    std::ranges::sort(wanted, {}, [&](std::uint32_t block) { return offsets_[block]; });
    for (auto block = wanted.begin(); block != wanted.end();) {
      const std::uint32_t first = offsets_[*block];
      auto end = block + 1;
      while (end != wanted.end() && offsets_[*end] == end_of(end[-1]) &&
             end_of(*end) - first <= 2 * request_bytes_max)
        ++end;
      const Scratch stored(means_.pages, end_of(end[-1]) - first);
      TW_TRY(means_.objects.read(piece_.object, piece_.offset + first, stored.bytes()));
      for (; block != end; ++block) {
        const std::uint32_t offset = offsets_[*block];
        TW_TRY(decode_block(*block, stored.bytes().subspan(offset - first, end_of(*block) - offset), runs));
      }
    }
    return {};
  }

 private:
  std::uint64_t first_of(std::uint64_t block) const { return block * header_.block_bytes; }
  std::uint32_t end_of(std::uint32_t block) const {
    return *std::ranges::upper_bound(ends_, offsets_[block]);
  }

  Result<> read_offsets(ByteView head) {
    const std::uint64_t count = divide_up(header_.decoded_bytes, header_.block_bytes);
    const std::uint64_t table_end = sizeof header_ + count * sizeof(std::uint32_t);
    if (table_end > header_.stored_bytes) return damaged(piece_.object.path, "a chunk is too short");
    offsets_.resize(count);
    const std::span table = std::as_writable_bytes(std::span(offsets_));
    if (table_end <= head.size())
      std::ranges::copy(head.subspan(sizeof header_, table.size()), table.begin());
    else
      TW_TRY(means_.objects.read(piece_.object, piece_.offset + sizeof header_, table));
    ends_ = offsets_;
    std::ranges::sort(ends_);
    ends_.push_back(header_.stored_bytes);
    if (ends_.front() != table_end || std::ranges::adjacent_find(ends_, std::greater_equal{}) != ends_.end())
      return damaged(piece_.object.path, "a chunk's table of blocks makes no sense");
    return {};
  }

  // The library is given a piece that has only this block.
  Result<> decode_block(std::uint32_t block, ByteView stored, const Runs& runs) {
    constexpr std::uint32_t offset = sizeof(BloscHeader) + sizeof(std::uint32_t);
    BloscHeader alone = header_;
    alone.decoded_bytes =
        std::min<std::uint64_t>(header_.block_bytes, header_.decoded_bytes - first_of(block));
    alone.stored_bytes = offset + stored.size();
    frame_.clear();
    for (const ByteView part : {bytes_of(alone), bytes_of(offset), stored}) append(frame_, part);
    const Scratch decoded(means_.pages, header_.block_bytes);
    const int made = blosc_decompress_ctx(frame_.data(), decoded.bytes().data(), header_.block_bytes, 1);
    if (std::cmp_not_equal(made, alone.decoded_bytes))
      return damaged(piece_.object.path, "a chunk will not decompress");
    runs.scatter(decoded.bytes().first(made), first_of(block));
    return {};
  }

  Means means_;
  const Piece& piece_;
  const BloscHeader header_;
  std::vector<std::uint32_t> offsets_, ends_;
  Bytes frame_;
};

}  // namespace

Runs::Runs(const Array& array, const Shape& place, std::span<const Selection* const> selections) {
  for (const Selection* selection : selections) {
    std::uint64_t from_stride = size_of(array.type), to_stride = from_stride, extent = from_stride;
    Box box{{0, from_stride, selection->to}};
    for (std::size_t d = array.piece.size(); d-- > 0;) {
      const std::uint64_t origin = place[d] * array.piece[d], first = std::max(origin, selection->start[d]);
      const std::uint64_t count =
          std::min(origin + array.piece[d], selection->start[d] + selection->count[d]) - first;
      box.corner.first += (first - origin) * from_stride;
      box.corner.to += (first - selection->start[d]) * to_stride;
      // A run goes on for as long as there is no gap on either side.
      if (box.corner.bytes == from_stride && box.corner.bytes == to_stride)
        box.corner.bytes *= count;
      else if (count > 1)
        box.repeats.insert(box.repeats.begin(), {count, from_stride, to_stride, extent});
      extent += (count - 1) * from_stride;
      from_stride *= array.piece[d], to_stride *= selection->count[d];
    }
    boxes_.push_back(std::move(box));
  }
}

std::uint64_t Runs::count() const {
  std::uint64_t all = 0;
  for (const Box& box : boxes_) {
    std::uint64_t each = 1;
    for (const Repeat& repeat : box.repeats) each *= repeat.count;
    all += each;
  }
  return all;
}

void Runs::scatter(ByteView window, std::uint64_t first) const {
  within(first, first + window.size(),
         [&](Run run) { std::memcpy(run.to, &window[run.first - first], run.bytes); });
}

Result<> PlainReader::add(const platform::Object& object, std::uint64_t offset, std::uint64_t bytes,
                          const Runs& runs) {
  if (object != object_ || listed_.size() + runs.count() > listed_runs_max) TW_TRY(finish());
  object_ = object;
  if (runs.count() <= listed_runs_max) {
    runs.for_each([&](Run run) { listed_.push_back({offset + run.first, run.bytes, run.to}); });
    return {};
  }
  for (std::uint64_t at = 0; at < bytes; at += request_bytes_max) {
    std::uint64_t first = UINT64_MAX, end = 0;
    runs.within(at, at + request_bytes_max,
                [&](Run run) { first = std::min(first, run.first), end = std::max(end, run.end()); });
    if (end == 0) continue;
    const Scratch window(means_.pages, end - first);
    TW_TRY(means_.objects.read(object, offset + first, window.bytes()));
    runs.scatter(window.bytes(), first);
  }
  return {};
}

Result<> PlainReader::finish() {
  std::vector<Run> all = std::exchange(listed_, {});
  std::ranges::sort(all, {}, &Run::first);
  std::vector<std::pair<std::span<const Run>, std::uint64_t>> requests;  // each with its end
  for (std::span<const Run> runs = all; !runs.empty();) {
    const Run& first = runs.front();
    std::uint64_t end = first.end();
    std::size_t count = 1;
    for (; count < runs.size() && runs[count].first <= end + gap_bytes_max &&
           runs[count].end() - first.first <= request_bytes_max;
         ++count)
      end = std::max(end, runs[count].end());
    requests.emplace_back(runs.first(count), end);
    runs = runs.subspan(count);
  }
  const auto read = [&](std::size_t r) -> Result<> {
    const auto& [together, end] = requests[r];
    const Run& first = together.front();
    if (together.size() == 1) return means_.objects.read(object_, first.first, {first.to, first.bytes});
    const Scratch window(means_.pages, end - first.first);
    TW_TRY(means_.objects.read(object_, first.first, window.bytes()));
    for (const Run& run : together) std::memcpy(run.to, &window.bytes()[run.first - first.first], run.bytes);
    return {};
  };
  return try_in_parallel(requests.size(), means_.objects.ranges_at_once(object_.path), read, 1);
}

Result<> read_blosc_runs(Means means, const Piece& piece, std::uint64_t decoded_bytes, const Runs& runs) {
  Bytes head(std::min<std::uint64_t>(piece.bytes, 8 * KiB));
  if (head.size() < sizeof(BloscHeader)) return damaged(piece.object.path, "a chunk is too short");
  TW_TRY(means.objects.read(piece.object, piece.offset, head));
  const auto header = load<BloscHeader>(head.data());
  const bool is_plain = (header.flags & BLOSC_MEMCPYED) != 0;
  if (header.decoded_bytes != decoded_bytes || header.stored_bytes != piece.bytes ||
      header.block_bytes == 0 || header.block_bytes > decoded_bytes ||
      (is_plain && piece.bytes != sizeof header + decoded_bytes))
    return damaged(piece.object.path, "a chunk has the wrong size");
  if (!is_plain) return BloscBlocks(means, piece, header).read(head, runs);
  PlainReader plain(means);
  TW_TRY(plain.add(piece.object, piece.offset + sizeof header, decoded_bytes, runs));
  return plain.finish();
}

bool can_stream(const Codecs& codecs) {
  const auto is_stream = [](Codec c) { return c == Codec::zlib || c == Codec::gzip || c == Codec::zstd; };
  return !codecs.empty() && is_stream(codecs.back()) &&
         (codecs.size() == 1 || (codecs.size() == 2 && codecs.front() == Codec::shuffle));
}

Result<> read_streamed_runs(Means means, const Piece& piece, std::uint64_t decoded_bytes,
                            std::size_t value_bytes, const Runs& runs) {
  const bool shuffled = piece.codecs.front() == Codec::shuffle;
  const std::uint64_t plane_bytes = shuffled ? decoded_bytes / value_bytes : decoded_bytes;
  const Scratch stored(means.pages, std::min(request_bytes_max, piece.bytes)), window(means.pages, 256 * KiB);
  Stream stream(piece.codecs.back());
  ByteView unused;
  std::uint64_t fetched = 0, made = 0;
  while (!stream.ended() || made < decoded_bytes) {
    if (unused.empty() && fetched < piece.bytes) {
      const std::span next = stored.bytes().first(std::min(stored.bytes().size(), piece.bytes - fetched));
      TW_TRY(means.objects.read(piece.object, piece.offset + fetched, next));
      fetched += next.size();
      unused = next;
    }
    const std::uint64_t first = made % plane_bytes;
    const auto size =
        stream.step(unused, window.bytes().first(std::min(window.bytes().size(), plane_bytes - first)));
    if (!size || (*size == 0 && stream.ended() && made < decoded_bytes) || made + *size > decoded_bytes)
      return damaged(piece.object.path, "a chunk will not decompress");
    if (shuffled)
      scatter_plane(window.bytes().first(*size), first, made / plane_bytes, value_bytes, runs);
    else
      runs.scatter(window.bytes().first(*size), first);
    made += *size;
  }
  return {};
}

}  // namespace tidewright::dataset
