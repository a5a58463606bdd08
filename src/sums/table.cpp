#include "sums/table.hpp"

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <protozero/buffer_string.hpp>
#include <protozero/varint.hpp>

#include "base/schema.hpp"

namespace tidewright::sums {

struct Table::Map : boost::unordered_flat_map<Cell, Sum> {};

Table::Table() : map_(std::make_unique<Map>()) {}
Table::Table(Table&&) noexcept = default;
Table& Table::operator=(Table&&) noexcept = default;
Table::~Table() = default;

void Table::add(Cell cell, const Sum& sum) { (*map_)[cell] += sum; }

void Table::add(std::span<const Entry> entries) {
  for (const Entry& entry : entries) add(entry.cell, entry.sum);
}

std::size_t Table::size() const { return map_->size(); }

Entries Table::take() {
  Entries entries;
  entries.reserve(map_->size());
  for (const auto& [cell, sum] : *map_) entries.push_back({cell, sum});
  // Emptying takes as long as the table has ever been large.
  if (map_->bucket_count() > 8 * entries.size() + 4096) *map_ = {};
  map_->clear();
  return entries;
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
  std::string* column = columns_.data();
  const auto put = [&](std::uint64_t number) { protozero::add_varint_to_buffer(column++, number); };
  put(entry.cell - std::exchange(last_, entry.cell));
  put(entry.sum.top);
  for (const std::int64_t digit : entry.sum.digits) put(protozero::encode_zigzag64(digit));
  ++count_;
}

Bytes Encoder::finish(bool hastily) && {
  std::string plain;
  protozero::add_varint_to_buffer(&plain, count_);
  std::size_t size = plain.size();
  for (const std::string& column : columns_) size += column.size();
  plain.reserve(size);
  for (std::string& column : columns_) plain += std::exchange(column, {});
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
