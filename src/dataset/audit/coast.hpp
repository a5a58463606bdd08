// What a C-grid's wind has on the land of its mask is never used, and may be any number.
#pragma once

#include <mutex>

#include "field/slab.hpp"
#include "platform/objects.hpp"

namespace tidewright::dataset {

// Safe on any thread. The description must outlive it.
class Coast {
 public:
  explicit Coast(const field::Description& field) : field_(field) {}

  // The slab's values, with NaN on each face that is closed or lies outside the cells. The first call reads
  // the mask, since a node reads slabs for others before it has the grid.
  Result<std::vector<float>> on_open_faces(platform::Objects& objects, field::SlabKey key,
                                           const field::Slab& slab);

 private:
  struct Mask {
    std::size_t columns, rows;
    std::vector<bool> is_wet;  // x fastest
  };

  Result<std::shared_ptr<const Mask>> mask(platform::Objects& objects);

  const field::Description& field_;
  std::mutex mutex_;  // for mask_. It is not held during a read, which may hang
  std::shared_ptr<const Mask> mask_;
};

}  // namespace tidewright::dataset
