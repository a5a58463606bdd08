// What the loops of all meshes share, for one instruction set (base/vectors.hpp).

#include "field/vectors/lanes.hpp"
#include "field/vectors/maths.hpp"
// The formulas need those, and each needs those before it.
#include "field/sphere_formulas.hpp"
#include "field/stage_formulas.hpp"
// Of a cell.
#include "field/grids/quad_formulas.hpp"
// Of its place on the Earth.
#include "field/grids/curvilinear_formulas.hpp"

inline Quad quad_of(const MeshCells& cells, std::ptrdiff_t i) {
  const auto corner = [&](std::size_t n) {
    return Reals<2>{get(cells.corners[2 * n], i), get(cells.corners[2 * n + 1], i)};
  };
  return {corner(0), corner(1), corner(2), corner(3)};
}

inline Quad seen_from(const MeshCells& cells, std::ptrdiff_t i, const Vecs& at) {
  return quad_of(cells, i).seen_from({get(at[0], i), get(at[1], i)});
}

inline Reals<2> parts_of(const MeshCells& cells, std::ptrdiff_t i, const Vecs& at) {
  const Reals<2> parts = seen_from(cells, i, at).parts(cells.handedness);
  return {between(parts[0], all_of(0), all_of(1)), between(parts[1], all_of(0), all_of(1))};
}

inline void keep_done(int count, LaneMask done, const Vecs& ends, Vecs& positions) {
  for (int a = 0; a < 3; ++a)
    fill(count, positions[a], [&](auto i) { return if_in(done, i, get(ends[a], i), get(positions[a], i)); });
}
