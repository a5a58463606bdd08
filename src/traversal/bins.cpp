#include "traversal/bins.hpp"

#include <algorithm>

namespace tidewright::traversal {
namespace {

constexpr std::size_t first_room_bytes = KiB / 2;
constexpr std::size_t full_room_bytes = 32 * KiB;  // growing copies a bin, so beyond this another is opened
constexpr std::size_t page_bytes = 128 * KiB;
constexpr std::size_t detached_bytes_min = 384;
constexpr std::size_t spare_pages_max = 2;
constexpr std::size_t spare_buffers_max = 40;  // enough for a task's departures

}  // namespace

void Bins::add_all(std::uint64_t key, ByteView items, std::size_t item_bytes) {
  while (!items.empty()) {
    const std::uint32_t entry = entry_for(key);
    const std::size_t used = entry == 0 ? 0 : bins_[entry - 1].used;
    const std::size_t room = used + item_bytes <= full_room_bytes ? full_room_bytes - used : full_room_bytes;
    const std::size_t size = std::min(items.size(), std::max(room - room % item_bytes, item_bytes));
    std::memcpy(extend(key, size), items.data(), size);
    items = items.subspan(size);
  }
}

Bins::Bin& Bins::make_room(std::uint64_t key, std::size_t size) {
  const std::uint32_t entry = entry_for(key);
  if (entry == 0)
    return open(key, std::max(size, size > full_room_bytes / 2 ? full_room_bytes : first_room_bytes));
  Bin& bin = bins_[entry - 1];
  if (bin.room >= full_room_bytes) return open(key, std::max(size, full_room_bytes));
  move_to_room(bin, std::max(std::min(4 * bin.room, full_room_bytes), bin.used + size));
  return bin;
}

void Bins::move_to_room(Bin& bin, std::size_t room) {
  if (room == full_room_bytes) {
    if (!spares_.empty()) {
      bin.buffer = std::move(spares_.back());
      spares_.pop_back();
    }
    bin.buffer.resize(room);
  }
  std::byte* place = room == full_room_bytes ? bin.buffer.data() : allocate(room);
  if (bin.used > 0) std::memcpy(place, bin.place, bin.used);
  bin.place = place;
  bin.room = room;
}

Bins::Bin& Bins::open(std::uint64_t key, std::size_t room) {
  move_to_room(bins_.emplace_back(Bin{key}), room);
  std::size_t first_unlisted = bins_.size() - 1;
  if (8 * bins_.size() > table_.size()) {  // each collision costs a mispredicted branch
    table_.assign(4 * table_.size(), 0);
    first_unlisted = 0;
  }
  for (std::size_t bin = first_unlisted; bin < bins_.size(); ++bin)
    entry_for(bins_[bin].key) = static_cast<std::uint32_t>(bin + 1);
  return bins_.back();
}

std::byte* Bins::allocate(std::size_t size) {
  while (unused_.size() < size) {
    if (pages_begun_ == pages_.size()) {
      const std::size_t bytes = std::max(size, page_bytes);
      pages_.push_back({std::make_unique_for_overwrite<std::byte[]>(bytes), bytes});
    }
    const Page& page = pages_[pages_begun_++];
    unused_ = {page.bytes.get(), page.size};
  }
  std::byte* place = unused_.data();
  unused_ = unused_.subspan(size);
  return place;
}

void Bins::detach() {
  for (Bin& bin : bins_) {
    if (bin.used < detached_bytes_min || bin.is_worth_taking()) continue;
    recycle(std::exchange(bin.buffer, Bytes(bin.place, bin.place + bin.used)));
    bin.place = bin.buffer.data();
    bin.room = bin.used;
  }
}

void Bins::recycle(Bytes buffer) {
  if (buffer.capacity() == full_room_bytes && spares_.size() < spare_buffers_max)
    spares_.push_back(std::move(buffer));
}

void Bins::clear() {
  for (Bin& bin : bins_) recycle(std::move(bin.buffer));
  pages_.resize(std::min(pages_.size(), pages_begun_ + spare_pages_max));
  pages_begun_ = 0;
  unused_ = {};
  bins_.clear();
  std::ranges::fill(table_, 0);
}

}  // namespace tidewright::traversal
