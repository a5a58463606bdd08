#include "sums/table.hpp"

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <protozero/buffer_string.hpp>
#include <protozero/varint.hpp>

#include "base/schema.hpp"

namespace tidewright::sums {

// Neighbours along x share a line of the cache.
std::size_t Table::first_slot(Cell cell) const {
  return ((cell / 4 * 0x9e3779b97f4a7c15 >> (std::countl_zero(slots_.size()) + 1)) + cell % 4) &
         (slots_.size() - 1);
}

// The one that has it, or else the free one that is to.
inline std::uint32_t& Table::slot_for(Cell cell) {
  for (std::size_t at = first_slot(cell), stride = 1;; at = (at + stride++) & (slots_.size() - 1))
    if (slots_[at] == 0 || entries_[slots_[at] - 1].cell == cell) return slots_[at];
}

void Table::grow() {
  slots_.assign(std::max<std::size_t>(4 * slots_.size(), 64), 0);
  entries_.reserve(slots_.size() / 3 + 1);
  for (std::uint32_t count = 0; const Entry& entry : entries_) slot_for(entry.cell) = ++count;
}

void Table::add(Cell cell, const Sum& sum) {
  if (3 * entries_.size() >= slots_.size()) grow();
  if (std::uint32_t& slot = slot_for(cell); slot != 0) {
    entries_[slot - 1].sum += sum;
  } else {
    entries_.push_back({cell, sum});
    slot = entries_.size();
  }
}

[[gnu::flatten]] void Table::add(std::span<const Entry> entries) {
  constexpr std::size_t ahead = 8;
  for (std::size_t i = 0; i < entries.size(); ++i) {
    add(entries[i].cell, entries[i].sum);
    if (i + 2 * ahead >= entries.size()) continue;
    __builtin_prefetch(&slots_[first_slot(entries[i + 2 * ahead].cell)]);
    const Entry& soon = entries_[std::max(slots_[first_slot(entries[i + ahead].cell)], 1U) - 1];
    __builtin_prefetch(&soon), __builtin_prefetch(&soon.sum.digits.back());
  }
}

Entries Table::take() {
  slots_ = std::vector<std::uint32_t>();
  return std::exchange(entries_, {});
}

Entries Table::take_sorted() {
  Entries entries = take();
  boost::sort::pdqsort_branchless(entries.begin(), entries.end(),
                                  [](const Entry& a, const Entry& b) { return a.cell < b.cell; });
  return entries;
}

std::span<const Entry> within(std::span<const Entry> sorted, CellRange range) {
  return {std::ranges::lower_bound(sorted, range.first, {}, &Entry::cell),
          std::ranges::lower_bound(sorted, range.end, {}, &Entry::cell)};
}

Bytes encode(std::span<const Entry> sorted, bool hastily) {
  Encoder encoder;
  for (const Entry& entry : sorted) encoder.add(entry);
  return std::move(encoder).finish(hastily);
}

void Encoder::add(const Entry& entry) {
  Column* column = columns_.data();
  const auto put = [&](std::uint64_t number) __attribute__((always_inline)) {
    auto& [room, size] = *column++;
    if (size + protozero::max_varint_length > room.size())
      room.resize(size + std::min<std::size_t>(size, 4096) + protozero::max_varint_length);
    size += protozero::add_varint_to_buffer(&room[size], number);
  };
  put(entry.cell - std::exchange(last_, entry.cell));
  put(entry.sum.top);
  for (const std::int64_t digit : entry.sum.digits) put(protozero::encode_zigzag64(digit));
  ++count_;
}

Bytes Encoder::finish(bool hastily) && {
  std::string plain;
  protozero::add_varint_to_buffer(&plain, count_);
  std::size_t size = plain.size();
  for (const Column& column : columns_) size += column.size;
  plain.reserve(size);
  for (Column& column : columns_) plain.append(std::exchange(column.room, {}), 0, column.size);
  const std::string packed = schema::detail::compress(plain, hastily);
  const ByteView bytes = std::as_bytes(std::span(packed));
  return {bytes.begin(), bytes.end()};
}

std::optional<Entries> decode(ByteView bytes) try {
  const std::string plain =
      schema::detail::decompress({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
  const char *at = plain.data(), *end = at + plain.size();
  const auto next = [&] { return protozero::decode_varint(&at, end); };
  const std::uint64_t count = next();
  if (count > plain.size() / (2 + Sum::places)) return std::nullopt;
  Entries entries(count);
  Cell last = 0;
  for (Entry& entry : entries) entry.cell = last += next();
  for (Entry& entry : entries) entry.sum.top = static_cast<std::int64_t>(next() % (2 * Sum::place_of_one));
  for (int place = 0; place < Sum::places; ++place)
    for (Entry& entry : entries) entry.sum.digits[place] = protozero::decode_zigzag64(next());
  if (at != end || std::ranges::adjacent_find(entries, std::greater_equal(), &Entry::cell) != entries.end())
    return std::nullopt;
  return entries;
} catch (const std::exception&) {
  return std::nullopt;
}

}  // namespace tidewright::sums
