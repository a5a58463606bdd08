#include "base/delta_packing.hpp"

#include <emmintrin.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/arithmetic.hpp"

namespace tidewright {
namespace {

using Quad = std::uint32_t __attribute__((vector_size(16)));
using SignedQuad = std::int32_t __attribute__((vector_size(16)));

constexpr std::size_t quad_bytes = sizeof(Quad), block_items = 32;
constexpr unsigned head_bits = 16, width_bits = 7;
constexpr std::size_t count_max = (1U << head_bits) - 1;
constexpr std::uint32_t by_part = 64;  // added to a width, if the word is compared within its item

// Unlike the operators, these give 0 for 32 bits.
Quad shifted_up(Quad quad, unsigned bits) {
  return Quad(_mm_sll_epi32(__m128i(quad), _mm_cvtsi32_si128(static_cast<int>(bits))));
}
Quad shifted_down(Quad quad, unsigned bits) {
  return Quad(_mm_srl_epi32(__m128i(quad), _mm_cvtsi32_si128(static_cast<int>(bits))));
}

// The sign goes to the lowest bit, so that small differences of either sign begin with zeros.
Quad zigzag(Quad words) { return words << 1 ^ Quad(SignedQuad(words) >> 31); }
Quad unzigzag(Quad words) { return words >> 1 ^ -(words & 1); }

[[gnu::always_inline]] inline void transpose(const Quad* from, Quad* to) {
  const Quad a = __builtin_shufflevector(from[0], from[1], 0, 4, 1, 5);
  const Quad b = __builtin_shufflevector(from[2], from[3], 0, 4, 1, 5);
  const Quad c = __builtin_shufflevector(from[0], from[1], 2, 6, 3, 7);
  const Quad d = __builtin_shufflevector(from[2], from[3], 2, 6, 3, 7);
  to[0] = __builtin_shufflevector(a, b, 0, 1, 4, 5);
  to[1] = __builtin_shufflevector(a, b, 2, 3, 6, 7);
  to[2] = __builtin_shufflevector(c, d, 0, 1, 4, 5);
  to[3] = __builtin_shufflevector(c, d, 2, 3, 6, 7);
}

std::size_t sum_of(Quad quad) { return quad[0] + quad[1] + quad[2] + quad[3]; }

// The streams' length in this many bytes.
std::size_t bits_in(std::size_t bytes) { return bytes / quad_bytes * 32; }

class BitWriter {
 public:
  BitWriter(std::byte* room, std::size_t bits)
      : room_(room), bits_(bits), open_(bits % 32 == 0 ? Quad{} : load<Quad>(place())) {}

  [[gnu::always_inline]] void put(Quad fields, unsigned width) {
    const unsigned used = bits_ % 32;
    open_ |= shifted_up(fields, used);
    std::memcpy(place(), &open_, quad_bytes);
    open_ = shifted_down(open_, (used + width) & 32) | shifted_down(fields, 32 - used);
    bits_ += width;
  }
  std::size_t bits() const { return bits_; }
  std::size_t close() {
    if (bits_ % 32 != 0) std::memcpy(place(), &open_, quad_bytes);
    return bits_;
  }

 private:
  std::byte* place() const { return room_ + bits_ / 32 * quad_bytes; }

  std::byte* room_;
  std::size_t bits_;
  Quad open_;  // the words that are not yet full
};

class BitReader {
 public:
  explicit BitReader(ByteView packed) : packed_(packed.data()), end_(bits_in(packed.size())) {}

  std::size_t bits_left() const { return end_ - bits_; }
  // The width is from 1 to 32, and no more than is left.
  [[gnu::always_inline]] Quad take(unsigned width) {
    const unsigned used = bits_ % 32;
    const Quad low = shifted_down(words_at(bits_), used);
    bits_ += width;
    return (low | shifted_up(words_at(bits_ - 1), 32 - used)) & shifted_down(~Quad{}, 32 - width);
  }

 private:
  Quad words_at(std::size_t bit) const { return load<Quad>(packed_ + bit / 32 * quad_bytes); }

  const std::byte* packed_;
  std::size_t bits_ = 0, end_;
};

// Four words of each item.
struct WholeColumn {
  static Quad read(const std::byte* from) { return load<Quad>(from); }
  static void write(std::byte* to, Quad quad) { std::memcpy(to, &quad, quad_bytes); }
};

// What is left of each item after those.
class LastColumn {
 public:
  LastColumn(std::size_t bytes, const std::byte* end) : bytes_(bytes), end_(end) {
    static constexpr std::array<std::uint64_t, 4> ones_and_zeros{~0ULL, ~0ULL};
    mask_ = load<Quad>(&bytes_of(ones_and_zeros)[quad_bytes - bytes]);
  }

  Quad read(const std::byte* from) const {
    return end_ - from >= std::ptrdiff_t{quad_bytes} ? load<Quad>(from) & mask_ : padded({from, bytes_});
  }
  void write(std::byte* to, Quad quad) const {
    if (bytes_ == 4) return void(std::memcpy(to, &quad, 4));
    if (bytes_ == 8) return void(std::memcpy(to, &quad, 8));
    const Quad copy = quad;
    copy_small(bytes_of(copy).first(bytes_ % quad_bytes), to);
  }

 private:
  [[gnu::noinline]] static Quad padded(ByteView bytes) {
    Quad quad{};
    std::memcpy(&quad, bytes.data(), bytes.size());
    return quad;
  }

  std::size_t bytes_;
  const std::byte* end_;
  Quad mask_;
};

// Where in its own item a column has something like it.
struct Earlier {
  std::size_t back = 0;  // 0 if nowhere
  bool is_narrow = false;

  Quad read(auto column, const std::byte* own) const {
    const Quad words = column.read(own - back);
    if (!is_narrow) return words;
    // Two floats as doubles, if they are normal. In integers, so that no mode of the processor matters.
    const Quad high = (words & 0x80000000) | ((words << 1 >> 4) + ((1023 - 127) << 20));
    return __builtin_shufflevector(words << 29, high, 0, 4, 1, 5);
  }
};

struct Block {
  std::size_t items, item_bytes;
  DeltaPacker::Parts parts;

  std::size_t bits(Quad widths) const { return divide_up(items, 4) * sum_of(widths); }
  Earlier earlier_than(std::size_t at) const {
    if (parts.count == 0) return {};
    if (const std::size_t end = parts.count * parts.bytes; at >= end)
      return {parts.bytes < 2 * sizeof(float) ? 0 : parts.bytes + (at - end) / 2, true};
    const std::size_t distance =
        parts.bytes >= quad_bytes ? parts.bytes : parts.bytes * divide_up(quad_bytes, parts.bytes);
    return {at >= distance ? distance : 0};
  }
  // Calls visit(column, its place in an item), until that fails.
  bool for_each_column(const std::byte* whole_end, auto&& visit) const {
    for (std::size_t at = 0; const std::size_t end : {parts.count * parts.bytes, item_bytes}) {
      for (; at + quad_bytes <= end; at += quad_bytes)
        if (!visit(WholeColumn(), at)) return false;
      if (at < end && !visit(LastColumn(end - at, whole_end), at)) return false;
      at = end;
    }
    return true;
  }
};

using Differences = std::array<Quad, block_items>;

// Returns their widths.
Quad find_differences(Block block, auto column, const std::byte* from, Earlier earlier, Differences& found) {
  Quad all{};
  for (std::size_t i = 0; i < block.items; ++i, from += block.item_bytes)
    all |= found[i] = zigzag(column.read(from) - earlier.read(column, from));
  const auto width = [](std::uint64_t word) { return std::uint32_t(std::bit_width(2 * word + 1) - 1); };
  return Quad{width(all[0]), width(all[1]), width(all[2]), width(all[3])};
}

bool pack_column(Block block, auto column, const std::byte* from, Earlier earlier, BitWriter& writer,
                 std::size_t bits_max) {
  Differences differences;
  Quad widths = find_differences(block, column, from, {block.item_bytes}, differences), within{};
  if (earlier.back > 0) {
    Differences others;
    const Quad narrower = find_differences(block, column, from, earlier, others);
    within = Quad(SignedQuad(narrower) < SignedQuad(widths));
    widths ^= (widths ^ narrower) & within;
    for (std::size_t i = 0; i < block.items; ++i) differences[i] ^= (differences[i] ^ others[i]) & within;
  }
  if (writer.bits() + width_bits + block.bits(widths) > bits_max) return false;
  writer.put(widths | (within & by_part), width_bits);
  for (std::size_t i = block.items; i % 4 != 0; ++i) differences[i] = Quad{};
  for (std::size_t i = 0; i < block.items; i += 4) {
    std::array<Quad, 4> by_word;
    transpose(&differences[i], by_word.data());
#pragma GCC unroll 4
    for (int word = 0; word < 4; ++word)
      if (widths[word] > 0) writer.put(by_word[word], widths[word]);
  }
  return true;
}

bool unpack_column(Block block, auto column, std::byte* to, Earlier earlier, BitReader& reader) {
  if (reader.bits_left() < width_bits) return false;
  const Quad codes = reader.take(width_bits), widths = codes % by_part, within = Quad(codes != widths);
  if (std::max({widths[0], widths[1], widths[2], widths[3]}) > 32 || reader.bits_left() < block.bits(widths))
    return false;
  Differences differences;
  for (std::size_t i = 0; i < block.items; i += 4) {
    std::array<Quad, 4> by_word;
#pragma GCC unroll 4
    for (int word = 0; word < 4; ++word)
      by_word[word] = widths[word] > 0 ? unzigzag(reader.take(widths[word])) : Quad{};
    transpose(by_word.data(), &differences[i]);
  }
  Quad last = column.read(to - block.item_bytes);
  for (std::size_t i = 0; i < block.items; ++i, to += block.item_bytes) {
    last = earlier.back == 0 ? last + differences[i]
                             : (last & ~within) + ((earlier.read(column, to) & within) + differences[i]);
    column.write(to, last);
  }
  return true;
}

std::size_t bits_of_plain(std::size_t bytes) { return divide_up(bytes, 4) * 8; }

void put_plain(ByteView bytes, BitWriter& writer) {
  for (; bytes.size() >= quad_bytes; bytes = bytes.subspan(quad_bytes))
    writer.put(load<Quad>(bytes.data()), 32);
  const auto byte = [&](std::size_t at) {
    return at < bytes.size() ? std::to_integer<std::uint32_t>(bytes[at]) : 0;
  };
  for (std::size_t at = 0; at < bytes.size(); at += 4)
    writer.put(Quad{byte(at), byte(at + 1), byte(at + 2), byte(at + 3)}, 8);
}

void take_plain(BitReader& reader, std::span<std::byte> bytes) {
  for (; bytes.size() >= quad_bytes; bytes = bytes.subspan(quad_bytes))
    WholeColumn::write(bytes.data(), reader.take(32));
  Quad four{};
  for (std::size_t at = 0; at < bytes.size(); ++at) {
    if (at % 4 == 0) four = reader.take(8);
    bytes[at] = static_cast<std::byte>(four[at % 4]);
  }
}

}  // namespace

void DeltaPacker::pack(ByteView run, std::size_t item_bytes, Parts parts) {
  constexpr std::size_t items_min = 4;
  if (item_bytes > count_max || run.size() < items_min * item_bytes) return;
  write(static_cast<std::size_t>(run.data() - from_) + item_bytes, run.size() / item_bytes - 1, item_bytes,
        parts.bytes == 0 ? Parts{} : parts);
}

std::optional<ByteView> DeltaPacker::finish() {
  write(static_cast<std::size_t>(whole_.data() + whole_.size() - from_), 0, 0, {});
  if (is_too_large_ || whole_.empty()) return std::nullopt;
  return ByteView(room_, divide_up(bits_, 32) * quad_bytes);
}

[[gnu::flatten]] void DeltaPacker::write(std::size_t plain_bytes, std::size_t items, std::size_t item_bytes,
                                         Parts parts) {
  if (std::exchange(is_too_large_, true)) return;
  const std::size_t bits_max = bits_in(whole_.size() - whole_.size() / 8);
  const std::byte *from = from_, *const end = whole_.data() + whole_.size();
  BitWriter writer(room_, bits_);
  while (plain_bytes + items > 0) {
    const std::size_t its_plain_bytes = std::min(plain_bytes, count_max);
    plain_bytes -= its_plain_bytes;
    const std::size_t its_items = plain_bytes > 0 ? 0 : std::min(items, count_max);
    items -= its_items;
    if (writer.bits() + 2 * head_bits + bits_of_plain(its_plain_bytes) > bits_max) return;
    writer.put(Quad{std::uint32_t(its_plain_bytes), std::uint32_t(its_items), std::uint32_t(item_bytes),
                    std::uint32_t(parts.count)},
               head_bits);
    if (parts.count > 0) writer.put(Quad{std::uint32_t(parts.bytes)}, head_bits);
    put_plain({from, its_plain_bytes}, writer);
    from += its_plain_bytes;
    for (std::size_t done = 0; done < its_items; done += block_items) {
      const Block block{std::min(its_items - done, block_items), item_bytes, parts};
      if (!block.for_each_column(end, [&](auto column, std::size_t at) {
            return pack_column(block, column, from + at, block.earlier_than(at), writer, bits_max);
          }))
        return;
      from += block.items * item_bytes;
    }
  }
  from_ = from;
  bits_ = writer.close();
  is_too_large_ = false;
}

std::optional<ByteView> pack_deltas(ByteView items, std::size_t item_bytes, Bytes& room) {
  constexpr std::size_t bytes_min = 192;
  if (items.size() < std::max(bytes_min, 4 * item_bytes)) return std::nullopt;
  if (room.size() < items.size()) room.resize(items.size());
  DeltaPacker packer(items, room.data());
  packer.pack(items, item_bytes);
  return packer.finish();
}

[[gnu::flatten]] bool unpack_deltas(ByteView packed, std::span<std::byte> whole) {
  BitReader reader(packed);
  std::byte *to = whole.data(), *const end = to + whole.size();
  while (to != end) {
    if (reader.bits_left() < head_bits) return false;
    const Quad head = reader.take(head_bits);
    const std::size_t plain_bytes = head[0], items = head[1], item_bytes = head[2];
    DeltaPacker::Parts parts{head[3], 0};
    if (parts.count > 0) {
      if (reader.bits_left() >= head_bits) parts.bytes = reader.take(head_bits)[0];
      if (parts.bytes == 0 || parts.count * parts.bytes > item_bytes) return false;
    }
    if (plain_bytes + items * item_bytes > static_cast<std::size_t>(end - to) ||
        reader.bits_left() < bits_of_plain(plain_bytes))
      return false;
    take_plain(reader, {to, plain_bytes});
    to += plain_bytes;
    if (items > 0 && (item_bytes == 0 || item_bytes > static_cast<std::size_t>(to - whole.data())))
      return false;
    for (std::size_t done = 0; done < items; done += block_items) {
      const Block block{std::min(items - done, block_items), item_bytes, parts};
      if (!block.for_each_column(end, [&](auto column, std::size_t at) {
            return unpack_column(block, column, to + at, block.earlier_than(at), reader);
          }))
        return false;
      to += block.items * item_bytes;
    }
  }
  const std::size_t spare = reader.bits_left();
  return packed.size() % quad_bytes == 0 && spare < 32 &&
         (spare == 0 || sum_of(Quad(reader.take(spare) != 0)) == 0);
}

}  // namespace tidewright
