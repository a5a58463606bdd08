// Real files of few points, from which the slabs of any finer grid are interpolated.
#pragma once

#include <deque>
#include <functional>
#include <mutex>

#include "field/slab.hpp"

namespace tidewright::sim {

class CoarseWind {
 public:
  using ReadSlab = std::function<field::SharedSlab(field::SlabKey)>;

  // The description must outlive it.
  CoarseWind(const field::Description& coarse, ReadSlab read) : coarse_(coarse), read_(std::move(read)) {}

  // `fine` has the same members, snapshots and variables.
  field::Slab slab(const field::Description& fine, field::SlabKey key);

 private:
  const std::vector<float>& whole(field::SlabKey key);

  const field::Description& coarse_;
  const ReadSlab read_;
  std::mutex mutex_;  // the single-machine run has threads
  std::deque<std::pair<field::SlabKey, std::vector<float>>> recent_;
};

}  // namespace tidewright::sim
