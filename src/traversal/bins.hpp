// Bytes sorted into bins by a key as they are made, so that the event loop handles whole parcels.
// Small bins lie in a few pages, which are used again after `clear` and so stay in the processor's cache.
// A large one has a buffer to itself, which can be handed on without a copy.
#pragma once

#include <cstdint>
#include <utility>

#include "base/bytes.hpp"

namespace tidewright::traversal {

class Bins {
 public:
  struct Bin {
    std::uint64_t key = 0;
    std::byte* place = nullptr;
    std::size_t used = 0, room = 0;
    Bytes buffer;  // if it has its own

    ByteView contents() const { return {place, used}; }
    // Whether `take` is allowed. It leaves the bin empty.
    bool is_worth_taking() const { return !buffer.empty() && used >= room / 8 * 7; }
    Bytes take() {
      buffer.resize(std::exchange(used, 0));
      room = 0;
      return std::move(buffer);
    }
    // Takes the contents, or copies them if they are few.
    Bytes release() { return is_worth_taking() ? take() : Bytes(place, place + used); }
  };

  void add(std::uint64_t key, ByteView item) { copy_small(item, extend(key, item.size())); }
  void add_all(std::uint64_t key, ByteView items, std::size_t item_bytes);
  // Returns room for one item, which the caller fills before it adds another.
  std::byte* extend(std::uint64_t key, std::size_t size) {
    std::uint32_t& entry = entry_for(key);
    Bin& bin = entry != 0 && has_room(bins_[entry - 1], size) ? bins_[entry - 1] : make_room(key, size);
    bin.used += size;
    __builtin_prefetch(bin.place + bin.used + 64, 1);
    return bin.place + bin.used - size;
  }
  // Makes all but the smallest bins worth taking. Nothing may be added until they are cleared.
  void detach();
  void clear();
  // Keeps the buffer for a later bin, if it is of that size and few are spare.
  void recycle(Bytes buffer);

  // In the order opened. A key with many items has several bins, each of at most 32 KiB and one more item.
  auto begin() const { return bins_.begin(); }
  auto end() const { return bins_.end(); }
  auto begin() { return bins_.begin(); }
  auto end() { return bins_.end(); }

 private:
  struct Page {
    std::unique_ptr<std::byte[]> bytes;
    std::size_t size;
  };

  static bool has_room(const Bin& bin, std::size_t size) { return bin.used + size <= bin.room; }
  std::uint32_t& entry_for(std::uint64_t key) {
    for (std::size_t place = key * 0x9e3779b97f4a7c15 >> 40;; ++place) {
      std::uint32_t& entry = table_[place & (table_.size() - 1)];
      if (entry == 0 || bins_[entry - 1].key == key) return entry;
    }
  }
  Bin& make_room(std::uint64_t key, std::size_t size);
  Bin& open(std::uint64_t key, std::size_t room);
  void move_to_room(Bin& bin, std::size_t room);
  std::byte* allocate(std::size_t size);

  std::vector<Bin> bins_;
  std::vector<std::uint32_t> table_ = std::vector<std::uint32_t>(64);  // 1 + the key's last bin, or 0
  std::vector<Bytes> spares_;
  std::vector<Page> pages_;
  std::size_t pages_begun_ = 0;
  std::span<std::byte> unused_;  // of the last page begun
};

}  // namespace tidewright::traversal
