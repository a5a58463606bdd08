#include "field/files.hpp"

#include <algorithm>

namespace tidewright::field {

const Stretch& Files::stretch(std::uint32_t member, std::uint32_t variable, std::uint32_t snapshot) const {
  const auto& all = members.at(member).at(variable);
  const auto after = std::ranges::upper_bound(all, snapshot, {}, &Stretch::first_snapshot);
  TW_CHECK(after != all.begin());
  return after[-1];
}

std::uint32_t Files::slab_snapshots_max() const {
  return std::ranges::max(layouts, {}, &Layout::slab_snapshots).slab_snapshots;
}

}  // namespace tidewright::field
