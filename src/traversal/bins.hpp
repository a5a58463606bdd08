// Bytes sorted into bins by a key as they are made, so that the event loop handles whole parcels.
// The bins' memory is used again after `clear`.
#pragma once

#include <cstdint>

#include "base/bytes.hpp"

namespace tidewright::traversal {

class Bins {
 public:
  struct Bin {
    std::uint64_t key = 0;
    Bytes room;  // longer than the contents, since growing a vector by one item is slow
    std::size_t used = 0;

    ByteView contents() const { return {room.data(), used}; }
  };

  void add(std::uint64_t key, ByteView item) {
    std::memcpy(extend(key, item.size()), item.data(), item.size());
  }
  void add(std::uint64_t key, const auto& head, ByteView body) {
    std::byte* item = extend(key, sizeof head + body.size());
    std::memcpy(item, &head, sizeof head);
    std::memcpy(item + sizeof head, body.data(), body.size());
  }
  void clear();

  // In the order opened.
  const Bin* begin() const { return bins_.data(); }
  const Bin* end() const { return bins_.data() + open_; }

 private:
  std::byte* extend(std::uint64_t key, std::size_t size) {
    Bin& bin = find(key);
    bin.used += size;
    if (bin.used > bin.room.size()) bin.room.resize(bin.used + bin.used / 4 + KiB / 2);
    return &bin.room[bin.used - size];
  }

  Bin& find(std::uint64_t key) {
    for (std::size_t place = place_of(key);; place = (place + 1) & (table_.size() - 1)) {
      if (table_[place] == 0) return open(key);
      if (Bin& bin = bins_[table_[place] - 1]; bin.key == key) return bin;
    }
  }

  std::size_t place_of(std::uint64_t key) const {
    return (key * 0x9e3779b97f4a7c15 >> 40) & (table_.size() - 1);
  }
  Bin& open(std::uint64_t key);

  std::vector<Bin> bins_;
  std::size_t open_ = 0;
  std::vector<std::uint32_t> table_ = std::vector<std::uint32_t>(64);  // 1 + a bin's index, or 0
};

}  // namespace tidewright::traversal
