// The loop of MeshCells::find(), for one instruction set (base/vectors.hpp).

#include "field/grids/mesh_loops.hpp"

// Of these lanes. A register that has none of them is passed over.
[[gnu::flatten]] inline Moves find_moves(const MeshCells& cells, LaneMask lanes, const Vecs& at) {
  Moves moves;
  each(std::bit_width(lanes), [&](auto i) {
    if ((lanes >> i & first_lanes(doubles)) == 0) return;
    const auto mask = [&](auto truth) { return LaneMask{lanes_of(Longs(truth))} << i; };
    const Quad::Clearances room = seen_from(cells, i, at).clearances(cells.handedness);
    const LaneMask moved = lanes & mask(~(room.are_inside() & (get(at[2], i) >= get(cells.low, i)) &
                                          (get(at[2], i) < get(cells.high, i))));
    if (moved == 0) return;
    moves.any |= moved;
    const auto is_near = [&](Doubles a, Doubles b) { return magnitude(a - b) < 3 * (a + b); };
    moves.near |= moved & mask(is_near(room.west, room.east) & is_near(room.south, room.north));
    moves.back[0] |= mask(room.west < 0), moves.on[0] |= mask(room.east <= 0);
    moves.back[1] |= mask(room.south < 0), moves.on[1] |= mask(room.north <= 0);
  });
  return moves;
}
