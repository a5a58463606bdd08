// The loop of Lookahead, for one instruction set (base/vectors.hpp).

#include "field/vectors/lanes.hpp"

inline void look_ahead(const Answers& from, const Vecs& winds, double by, Answers& stage) {
  for (int a = 0; a < 3; ++a)
    fill(batch_size_max, stage.position[a],
         [&](auto i) { return get(from.position[a], i) + by * get(winds[a], i); });
  fill(batch_size_max, stage.time, [&](auto i) { return get(from.time, i) + by; });
}
