#include "placement/crowds.hpp"

namespace tidewright::placement {

void Crowds::review() {
  if (total_ >= 2 * memory_) {
    total_ /= 2;
    for (float& released : released_) released /= 2;
  }
  // Chance alone puts twice the mean in some bricks of an even flow, but hardly ever four times.
  const double mean = total_ / static_cast<double>(released_.size());
  double in_dense_bricks = 0;
  for (const float released : released_)
    if (released > 4 * mean + 4) in_dense_bricks += released;
  uneven_ = in_dense_bricks > total_ / 10;
  crowd_min_ = mean + 1;  // a particle has counted itself
}

}  // namespace tidewright::placement
