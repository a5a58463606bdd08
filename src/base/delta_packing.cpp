#include "base/delta_packing.hpp"

#include <emmintrin.h>

#include <algorithm>
#include <array>

#include "base/arithmetic.hpp"

namespace tidewright {
namespace {

constexpr std::size_t group_bytes = 16, count_max = 255;
using Order = std::array<std::uint8_t, group_bytes>;
constexpr std::uint8_t zero_byte = 0x80;  // in an Order

// By a group's byte of lengths, in which bits w and w + 4 are of word w.
struct Layouts {
  std::array<Order, 256> packing{}, unpacking{};
  std::array<std::uint8_t, 256> bytes{};
};

constexpr Layouts make_layouts() {
  constexpr std::array<std::size_t, 4> word_bytes{0, 2, 3, 4};
  Layouts all;
  for (std::size_t lengths = 0; lengths < 256; ++lengths) {
    all.unpacking[lengths].fill(zero_byte);
    for (std::size_t word = 0; word < 4; ++word) {
      for (std::size_t i = 0; i < word_bytes[(lengths >> word & 1) + 2 * (lengths >> (word + 4) & 1)]; ++i) {
        all.packing[lengths][all.bytes[lengths]] = static_cast<std::uint8_t>(4 * word + i);
        all.unpacking[lengths][4 * word + i] = all.bytes[lengths]++;
      }
    }
  }
  return all;
}
alignas(64) constexpr Layouts layouts = make_layouts();

__m128i load_group(const void* from) { return _mm_loadu_si128(static_cast<const __m128i_u*>(from)); }
void store_group(void* to, __m128i group) { _mm_storeu_si128(static_cast<__m128i_u*>(to), group); }

[[gnu::cold, gnu::noinline]] __m128i shuffled_slowly(__m128i group, const Order& order) {
  Order from{}, to{};
  store_group(from.data(), group);
  for (std::size_t i = 0; i < group_bytes; ++i) to[i] = order[i] == zero_byte ? 0 : from[order[i]];
  return load_group(to.data());
}

// In assembly, so that its callers are compiled once for all processors.
inline __m128i shuffled(__m128i group, const Order& order) {
  if (!__builtin_cpu_supports("ssse3")) return shuffled_slowly(group, order);
  asm volatile("pshufb %1, %0" : "+x"(group) : "x"(load_group(order.data())));
  return group;
}

unsigned lengths_of(__m128i words) {
  const auto nonzero = [](__m128i some) {
    return 15U ^ static_cast<unsigned>(
                     _mm_movemask_ps(_mm_castsi128_ps(_mm_cmpeq_epi32(some, _mm_setzero_si128()))));
  };
  const unsigned over_two = nonzero(_mm_srli_epi32(words, 16));
  return (nonzero(words) ^ over_two ^ nonzero(_mm_srli_epi32(words, 24))) | over_two << 4;
}

// The sign goes to the lowest bit, so that small differences of either sign begin with zeros.
__m128i zigzag(__m128i words) { return _mm_slli_epi32(words, 1) ^ _mm_srai_epi32(words, 31); }
__m128i unzigzag(__m128i words) {
  return _mm_srli_epi32(words, 1) ^ _mm_srai_epi32(_mm_slli_epi32(words, 31), 31);
}

// As much of a group as lies before `end`.
__m128i load_last_group(const std::byte* from, const std::byte* end) {
  Order padded{};
  std::memcpy(padded.data(), from, static_cast<std::size_t>(end - from));
  return load_group(padded.data());
}

bool unpack(ByteView pieces, std::size_t distance, std::span<std::byte> whole) {
  const std::byte *from = pieces.data(), *const end = from + pieces.size();
  const auto left = [&] { return static_cast<std::size_t>(end - from); };
  std::size_t done = 0;
  while (left() >= 2) {
    const auto plain_bytes = std::to_integer<std::size_t>(from[0]),
               groups = std::to_integer<std::size_t>(from[1]);
    if (left() < 2 + plain_bytes + groups || whole.size() - done < plain_bytes + groups * group_bytes ||
        (groups > 0 && done + plain_bytes < distance))
      return false;
    copy_small({from + 2, plain_bytes}, whole.data() + done);
    done += plain_bytes;
    const ByteView all_lengths(from + 2 + plain_bytes, groups);
    from += 2 + plain_bytes + groups;
    for (const std::byte its : all_lengths) {
      const auto lengths = std::to_integer<std::size_t>(its);
      if (left() < layouts.bytes[lengths]) return false;
      const __m128i packed = left() >= group_bytes ? load_group(from) : load_last_group(from, end);
      store_group(&whole[done], _mm_add_epi32(load_group(&whole[done - distance]),
                                              unzigzag(shuffled(packed, layouts.unpacking[lengths]))));
      from += layouts.bytes[lengths];
      done += group_bytes;
    }
  }
  return left() == 0 && done == whole.size();
}

}  // namespace

std::size_t DeltaPacker::room_for(std::size_t bytes, std::size_t runs) {
  return bytes + bytes / 8 + 4 * runs + 2 * group_bytes;
}

DeltaPacker::DeltaPacker(ByteView whole, std::size_t item_bytes, std::size_t distance_min, std::byte* room)
    : whole_(whole),
      distance_(item_bytes * divide_up(std::max(distance_min, group_bytes), item_bytes)),
      room_(room),
      to_(room + sizeof(std::uint32_t)),
      from_(whole.data()) {
  copy_small(bytes_of(static_cast<std::uint32_t>(distance_)), room);
}

void DeltaPacker::pack(ByteView run) {
  if (run.size() < distance_ + group_bytes) return;
  write(static_cast<std::size_t>(run.data() - from_) + distance_, (run.size() - distance_) / group_bytes);
}

std::optional<ByteView> DeltaPacker::finish() {
  write(static_cast<std::size_t>(whole_.data() + whole_.size() - from_), 0);
  const ByteView packed(room_, to_);
  return packed.size() < whole_.size() - whole_.size() / 8 ? std::optional(packed) : std::nullopt;
}

void DeltaPacker::write(std::size_t plain_bytes, std::size_t groups) {
  const std::byte* from = from_;
  std::byte* to = to_;
  const std::size_t distance = distance_;
  while (plain_bytes + groups > 0) {
    const std::size_t its_plain_bytes = std::min(plain_bytes, count_max);
    plain_bytes -= its_plain_bytes;
    const std::size_t its_groups = plain_bytes > 0 ? 0 : std::min(groups, count_max);
    groups -= its_groups;
    *to++ = static_cast<std::byte>(its_plain_bytes);
    *to++ = static_cast<std::byte>(its_groups);
    copy_small({from, its_plain_bytes}, to);
    from += its_plain_bytes;
    const std::span all_lengths(to + its_plain_bytes, its_groups);
    to += its_plain_bytes + its_groups;
    for (std::byte& its : all_lengths) {
      const __m128i words = zigzag(_mm_sub_epi32(load_group(from), load_group(from - distance)));
      const unsigned lengths = lengths_of(words);
      its = static_cast<std::byte>(lengths);
      store_group(to, shuffled(words, layouts.packing[lengths]));
      to += layouts.bytes[lengths];
      from += group_bytes;
    }
  }
  from_ = from;
  to_ = to;
}

bool unpack_deltas(ByteView packed, std::span<std::byte> whole) {
  if (packed.size() < sizeof(std::uint32_t)) return false;
  const auto distance = load<std::uint32_t>(packed.data());
  return distance >= group_bytes && unpack(packed.subspan(sizeof distance), distance, whole);
}

}  // namespace tidewright
