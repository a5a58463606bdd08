#include "ledger/result_packing.hpp"

#include <algorithm>

namespace tidewright::ledger {
namespace {

#ifdef __clang__  // which only lints and fuzzes, and cannot combine the two
#define FOR_EACH_PROCESSOR
#else  // newer processors have unsigned minima in vectors, and cheaper shifts
#define FOR_EACH_PROCESSOR [[gnu::target_clones("arch=x86-64-v3", "default"), gnu::flatten]]
#endif

using Word = std::uint32_t;
using Quad = Word __attribute__((vector_size(16)));

constexpr unsigned word_bits = 32, count_bits = 6, width_bits = 6, list_bits = 16;
constexpr std::size_t block_items_max = 1 << count_bits, block_items_min = 6;
constexpr std::size_t items_min = 4, bytes_min = 96;
constexpr std::size_t slack_bytes =
    sizeof(std::uint64_t);  // after the stream, which is accessed that much at once

// A base is rounded down to a sixteenth of the range that its width covers, and only the rest of it is sent.
unsigned bits_dropped(unsigned width) { return std::max(width, 4U) - 4; }

class BitWriter {
 public:
  explicit BitWriter(std::byte* room) : next_(room) {}

  void put(std::uint64_t field, unsigned width) {  // of at most 56 bits
    open_ |= field << used_;
    std::memcpy(next_, &open_, sizeof open_);
    used_ += width;
    next_ += used_ / 8;
    open_ >>= used_ / 8 * 8;
    used_ %= 8;
  }
  std::byte* next() const { return next_; }

 private:
  std::byte* next_;
  std::uint64_t open_ = 0;
  unsigned used_ = 0;
};

class BitReader {
 public:
  explicit BitReader(ByteView packed) : packed_(packed.data()), end_(8 * (packed.size() - slack_bytes) + 7) {}

  bool has(std::size_t bits) const { return bits <= end_ - at_; }
  std::uint64_t take(unsigned width) {  // of at most 56 bits, which it has
    const std::uint64_t bits = load<std::uint64_t>(packed_ + at_ / 8) >> at_ % 8;
    at_ += width;
    return bits & ((std::uint64_t{1} << width) - 1);
  }

 private:
  const std::byte* packed_;
  std::size_t at_ = 0, end_;
};

// One word, or one of the last bytes, of each item of a block.
template <class Value, class Byte>
struct Column {
  Byte* first;
  std::size_t stride, count;

  Word operator[](std::ptrdiff_t i) const {
    return load<Value>(first + i * static_cast<std::ptrdiff_t>(stride));
  }
  void set(std::size_t i, Word word) const {
    const auto value = static_cast<Value>(word);
    std::memcpy(first + i * stride, &value, sizeof value);
  }
};

struct Range {
  Word least = ~Word{0}, most = 0;
};

Range range_of(auto column) {
  Range range;
  for (std::size_t i = 0; i < column.count; ++i)
    range = {std::min(range.least, column[i]), std::max(range.most, column[i])};
  return range;
}

// Of four words at once.
std::array<Range, 4> ranges_of(const std::byte* first, std::size_t stride, std::size_t count) {
  Quad least = ~Quad{}, most{};
  for (std::size_t i = 0; i < count; ++i) {
    const auto words = load<Quad>(first + i * stride);
    least = words < least ? words : least;
    most = words > most ? words : most;
  }
  return {{{least[0], most[0]}, {least[1], most[1]}, {least[2], most[2]}, {least[3], most[3]}}};
}

// Its first bit says that it only repeats the value of the item before the block.
void put_column(auto column, Range range, bool has_item_before, BitWriter& writer) {
  if (range.least == range.most && has_item_before && column[-1] == range.least) return writer.put(1, 1);
  const auto base_for = [&](unsigned width) {
    return range.least >> bits_dropped(width) << bits_dropped(width);
  };
  unsigned width = std::bit_width(range.most - range.least);
  width = std::max<unsigned>(width, std::bit_width(range.most - base_for(width)));
  const Word base = base_for(width);
  writer.put(width << 1, 1 + width_bits);
  writer.put(base >> bits_dropped(width), word_bits - bits_dropped(width));
  if (width == 0) return;
  std::size_t i = 0;
  for (; 2 * width <= 56 && i + 1 < column.count; i += 2)
    writer.put((column[i] - base) | std::uint64_t{column[i + 1] - base} << width, 2 * width);
  for (; i < column.count; ++i) writer.put(column[i] - base, width);
}

bool take_column(auto column, bool has_item_before, BitReader& reader) {
  if (!reader.has(1)) return false;
  Word base = 0;
  unsigned width = 0;
  if (reader.take(1) != 0) {
    if (!has_item_before) return false;
    base = column[-1];
  } else {
    if (!reader.has(width_bits)) return false;
    width = reader.take(width_bits);
    if (width > word_bits || !reader.has(word_bits - bits_dropped(width) + column.count * width))
      return false;
    base = reader.take(word_bits - bits_dropped(width)) << bits_dropped(width);
  }
  std::size_t i = 0;
  for (; 2 * width <= 56 && i + 1 < column.count; i += 2) {
    const std::uint64_t both = reader.take(2 * width);
    column.set(i, base + (both & ((std::uint64_t{1} << width) - 1)));
    column.set(i + 1, base + (both >> width));
  }
  for (; i < column.count; ++i) column.set(i, base + reader.take(width));
  return true;
}

// Returns the end of the stream, or null once that has passed `limit`.
FOR_EACH_PROCESSOR std::byte* put_blocks(ByteView items, std::size_t item_bytes, std::span<const Word> ids,
                                         std::span<const std::size_t> breaks, BitWriter writer,
                                         const std::byte* limit) {
  using Words = Column<Word, const std::byte>;
  for (std::size_t first = 0, count = 0; first < ids.size() && writer.next() <= limit; first += count) {
    while (!breaks.empty() && breaks.front() < (first + block_items_min) * item_bytes)
      breaks = breaks.subspan(1);
    const std::size_t left = (breaks.empty() ? ids.size() : breaks.front() / item_bytes) - first;
    count = divide_up(left, divide_up(left, block_items_max));
    writer.put(count - 1, count_bits);
    const Words own_ids{std::as_bytes(ids.subspan(first)).data(), sizeof(Word), count};
    put_column(own_ids, range_of(own_ids), false, writer);
    const std::byte* const block = &items[first * item_bytes];
    std::size_t at = sizeof(Word);
    while (at + sizeof(Quad) <= item_bytes) {
      for (const Range range : ranges_of(block + at, item_bytes, count))
        put_column(Words{block + std::exchange(at, at + sizeof(Word)), item_bytes, count}, range, first > 0,
                   writer);
    }
    for (; at + sizeof(Word) <= item_bytes; at += sizeof(Word)) {
      const Words words{block + at, item_bytes, count};
      put_column(words, range_of(words), first > 0, writer);
    }
    for (; at < item_bytes; ++at) {
      const Column<std::uint8_t, const std::byte> bytes{block + at, item_bytes, count};
      put_column(bytes, range_of(bytes), first > 0, writer);
    }
  }
  return writer.next() <= limit ? writer.next() + slack_bytes : nullptr;
}

FOR_EACH_PROCESSOR bool take_blocks(std::span<std::byte> items, std::size_t item_bytes, BitReader reader) {
  for (std::size_t first = 0, count = 0; first < items.size(); first += count * item_bytes) {
    if (!reader.has(count_bits)) return false;
    count = reader.take(count_bits) + 1;
    if (count * item_bytes > items.size() - first) return false;
    std::size_t at = 0;
    for (; at + sizeof(Word) <= item_bytes; at += sizeof(Word))
      if (!take_column(Column<Word, std::byte>{&items[first + at], item_bytes, count}, first > 0, reader))
        return false;
    for (; at < item_bytes; ++at)
      if (!take_column(Column<std::uint8_t, std::byte>{&items[first + at], item_bytes, count}, first > 0,
                       reader))
        return false;
  }
  return true;
}

}  // namespace

// Leaves the list empty, and the ids as they are, unless that costs more bits.
void ResultPacker::list_shards(ByteView items, std::size_t item_bytes) {
  places_.resize(shards_ + 1);  // the last is for ids that no particle has
  listed_.clear();
  ids_.resize(items.size() / item_bytes);
  const std::uint32_t shard_size = shard_size_, shards = shards_;
  const Divisor by_shard_size(shard_size);
  std::uint32_t* const places = places_.data();
  const std::byte* item = items.data();
  for (Word& listed_id : ids_) {
    __builtin_prefetch(item + KiB);
    const auto id = load<ParticleId>(std::exchange(item, item + item_bytes));
    const std::uint32_t shard = std::min(by_shard_size.quotient(id), shards);
    if (places[shard] == 0) [[unlikely]] {
      listed_.push_back(shard);
      places[shard] = listed_.size();
    }
    listed_id = id + (places[shard] - 1 - shard) * shard_size;
  }
  const bool may_list = places[shards] == 0 && listed_.size() < 1U << list_bits;
  for (const std::uint32_t shard : listed_) places[shard] = 0;
  const std::size_t bits_saved = ids_.size() * std::bit_width(shards / listed_.size() / 2);
  if (may_list && bits_saved > listed_.size() * std::bit_width(shards)) return;
  listed_.clear();
  for (std::size_t i = 0; i < ids_.size(); ++i) ids_[i] = load<ParticleId>(&items[i * item_bytes]);
}

std::optional<ByteView> ResultPacker::pack(ByteView items, std::size_t item_bytes,
                                           std::span<const std::size_t> breaks) {
  if (items.size() < std::max(bytes_min, items_min * item_bytes)) return std::nullopt;
  list_shards(items, item_bytes);
  // The list is shorter than the ids. The block that passes the limit has at most five bytes for each value
  // more.
  const std::size_t room_bytes = 2 * items.size() + 5 * item_bytes + 4 * slack_bytes;
  if (room_.size() < room_bytes) room_.resize(room_bytes);
  BitWriter writer(room_.data());
  writer.put(listed_.size(), list_bits);
  for (const std::uint32_t shard : listed_) writer.put(shard, std::bit_width(shards_));
  const std::byte* const end =
      put_blocks(items, item_bytes, ids_, breaks, writer, &room_[items.size() / 8 * 7 - slack_bytes]);
  if (end == nullptr) return std::nullopt;
  const std::size_t used = end - room_.data(),
                    size = std::max(used, divide_up(items.size(), packing_ratio_max));
  std::fill(room_.begin() + used - slack_bytes + 1, room_.begin() + size, std::byte{0});
  return ByteView(room_).first(size);
}

bool unpack_results(const job::Job& job, ByteView packed, std::span<std::byte> items,
                    std::size_t item_bytes) {
  if (packed.size() < slack_bytes + list_bits / 8 || item_bytes < sizeof(ParticleId)) return false;
  BitReader reader(packed);
  const std::size_t count = reader.take(list_bits);
  const unsigned shard_bits = std::bit_width(std::uint32_t{job.shards_per_member()});
  if (!reader.has(count * shard_bits)) return false;
  const std::uint32_t shard_size = job.plan.shard_size;
  std::vector<Word> shifts(count);  // from a listed id to the true one
  for (std::uint32_t place = 0; place < count; ++place)
    shifts[place] = (reader.take(shard_bits) - place) * shard_size;
  if (!take_blocks(items, item_bytes, reader)) return false;
  const Divisor by_shard_size(shard_size);
  for (std::size_t at = 0; count > 0 && at < items.size(); at += item_bytes) {
    auto id = load<ParticleId>(&items[at]);
    const std::uint32_t place = by_shard_size.quotient(id);
    if (place >= count) return false;
    id += shifts[place];
    std::memcpy(&items[at], &id, sizeof id);
  }
  return true;
}

}  // namespace tidewright::ledger
