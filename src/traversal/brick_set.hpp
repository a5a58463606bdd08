// A set of bricks, from which whole snapshots are dropped as tracing leaves them behind.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <limits>
#include <map>

#include "field/brick.hpp"

namespace tidewright::traversal {

class BrickSet {
 public:
  explicit BrickSet(bool backward) : direction_(backward ? -1 : 1) {}

  std::size_t size() const { return size_; }
  bool contains(field::BrickKey key) const {
    const auto found = snapshots_.find({key.member, direction_ * key.snapshot});
    return found != snapshots_.end() && found->second.contains(key.brick);
  }
  void insert(field::BrickKey key) {
    if (snapshots_[{key.member, direction_ * key.snapshot}].insert(key.brick).second) ++size_;
  }
  void forget(std::uint32_t member) { erase(member, {member + 1, earliest}); }
  // In the order traced.
  void forget_before(std::uint32_t member, std::uint32_t snapshot) {
    erase(member, {member, direction_ * snapshot});
  }

 private:
  using Snapshot = std::pair<std::uint32_t, std::int64_t>;
  static constexpr auto earliest = std::numeric_limits<std::int64_t>::min();

  void erase(std::uint32_t member, Snapshot end) {
    auto next = snapshots_.lower_bound({member, earliest});
    for (; next != snapshots_.end() && next->first < end; next = snapshots_.erase(next))
      size_ -= next->second.size();
  }

  const std::int64_t direction_;
  std::map<Snapshot, boost::unordered_flat_set<field::BrickIndex>> snapshots_;
  std::size_t size_ = 0;
};

}  // namespace tidewright::traversal
