// The loop of Binner, for one instruction set (base/vectors.hpp).

#include "field/vectors/lanes.hpp"

// Cells are counted from the member's first, in doubles, which hold such numbers exactly.
inline Binner::Found find_cells(const Binner::Layout layout, const Terms& terms, Lanes<Cell>& cells) {
  constexpr double shifter = 0x1.8p52;  // adding it leaves a whole number of under 2^51 in the lowest bits
  const Binner::EvenAxis &across = layout.axes[0], &up = layout.axes[1];
  const double lowest = layout.cuts.front(), highest = layout.cuts.back();
  alignas(64) Lanes<double> layers;
  constexpr std::ptrdiff_t together = 8;  // registers, so that their counts do not wait for each other
  for (std::ptrdiff_t first = 0; first < field::lanes_max; first += together * doubles) {
    Doubles counts[together];
#pragma GCC unroll 8
    for (Doubles& count : counts) count = all_of(layout.first_layer);
    for (std::size_t next = 1; next + 1 < layout.cuts.size(); ++next) {
#pragma GCC unroll 8
      for (std::ptrdiff_t n = 0; n < together; ++n)
        counts[n] += get(terms.z, first + n * doubles) >= layout.cuts[next] ? all_of(1) : Doubles{};
    }
#pragma GCC unroll 8
    for (std::ptrdiff_t n = 0; n < together; ++n) put(layers, first + n * doubles, counts[n]);
  }

  LaneMask inside = 0, sure = 0;
  each(field::lanes_max, [&](auto i) {
    Doubles x = (get(terms.x, i) - across.from) * across.per_width;
    x -= across.turn * nearest_whole(x * across.per_turn - 0.5);
    const Doubles y = (get(terms.y, i) - up.from) * up.per_width, z = get(terms.z, i), layer = get(layers, i);
    const Doubles column = nearest_whole(x - 0.5), row = nearest_whole(y - 0.5);
    const Doubles bin = nearest_whole((widened(read<HalfInts>(&terms.step[i])) - 0.5) * layout.per_bin - 0.5);
    const auto is_sure = (magnitude(x - 0.5 - column) < 0.5 - across.doubt) &
                         (magnitude(x - across.turn) > across.doubt) &
                         (magnitude(get(terms.x, i)) < across.size_max) &
                         (magnitude(y - 0.5 - row) < 0.5 - up.doubt) & (z >= lowest) & (z < highest);
    const auto is_inside = (column >= 0) & (column < across.cells) & (row >= 0) & (row < up.cells) &
                           (layer >= 0) & (layer < layout.layers);
    const Doubles sheet = terms.classes ? get(*terms.classes, i) * layout.layers + layer : layer;
    const Doubles cell = bin * layout.sheet_size + (sheet * up.cells + row) * across.cells + column;
    put(cells, i, LongWords(cell + shifter) - LongWords(all_of(shifter)));
    inside |= LaneMask{lanes_of(Longs(is_inside))} << i;
    sure |= LaneMask{lanes_of(Longs(is_sure))} << i;
  });
  return {~inside, ~sure};
}
