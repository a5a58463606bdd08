// Bytes sorted into bins by a key as they are made, so that the event loop handles whole parcels.
#pragma once

#include <cstdint>

#include "base/bytes.hpp"

namespace tidewright::traversal {

class Bins {
 public:
  struct Bin {
    std::uint64_t key;
    Bytes bytes;
  };

  Bytes& operator[](std::uint64_t key) {
    for (std::size_t place = place_of(key);; place = (place + 1) & (table_.size() - 1)) {
      if (table_[place] == 0) return open(key);
      if (Bin& bin = bins_[table_[place] - 1]; bin.key == key) return bin.bytes;
    }
  }

  // In the order opened.
  auto begin() { return bins_.begin(); }
  auto end() { return bins_.end(); }

 private:
  std::size_t place_of(std::uint64_t key) const {
    return (key * 0x9e3779b97f4a7c15 >> 40) & (table_.size() - 1);
  }

  Bytes& open(std::uint64_t key) {
    bins_.push_back({key, {}});
    std::size_t first_unlisted = bins_.size() - 1;
    if (2 * bins_.size() > table_.size()) {
      table_.assign(4 * table_.size(), 0);
      first_unlisted = 0;
    }
    for (std::size_t bin = first_unlisted; bin < bins_.size(); ++bin) {
      std::size_t place = place_of(bins_[bin].key);
      while (table_[place] != 0) place = (place + 1) & (table_.size() - 1);
      table_[place] = static_cast<std::uint32_t>(bin + 1);
    }
    bins_.back().bytes.reserve(KiB / 2);
    return bins_.back().bytes;
  }

  std::vector<Bin> bins_;
  std::vector<std::uint32_t> table_ = std::vector<std::uint32_t>(64);  // 1 + a bin's index, or 0
};

}  // namespace tidewright::traversal
