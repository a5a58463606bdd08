#include "traversal/bins.hpp"

#include <algorithm>
#include <utility>

namespace tidewright::traversal {

Bins::Bin& Bins::open(std::uint64_t key) {
  if (open_ == bins_.size()) bins_.emplace_back();
  bins_[open_].key = key;
  std::size_t first_unlisted = open_++;
  if (2 * open_ > table_.size()) {
    table_.assign(4 * table_.size(), 0);
    first_unlisted = 0;
  }
  for (std::size_t bin = first_unlisted; bin < open_; ++bin) {
    std::size_t place = place_of(bins_[bin].key);
    while (table_[place] != 0) place = (place + 1) & (table_.size() - 1);
    table_[place] = static_cast<std::uint32_t>(bin + 1);
  }
  return bins_[open_ - 1];
}

// In time every bin would grow as large as the largest, so what is far more than was used is let go.
void Bins::clear() {
  std::size_t used = 0, kept = 0;
  for (Bin& bin : bins_) {
    used += std::exchange(bin.used, 0);
    kept += bin.room.size();
  }
  open_ = 0;
  std::ranges::fill(table_, 0);
  if (kept > 2 * used + 512 * KiB) *this = {};
}

}  // namespace tidewright::traversal
