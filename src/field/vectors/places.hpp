// For a header of loops (base/vectors.hpp), after lanes.hpp: Ruler::locate() for a batch, along one axis.

struct alignas(64) PlacesOfLanes {
  Lanes<std::int32_t> cells{};
  Lanes<float> parts{};
  RecentCells recent;

  // Returns the lanes of `live` that are within the axis. The others' places mean nothing.
  LaneMask locate(const Ruler& ruler, int count, LaneMask live, const Lanes<double>& coordinates) {
    const double turn = ruler.turn, middle = ruler.middle, per_turn = ruler.per_turn;
    const auto x_of = [&](auto i) {
      const Doubles x = get(coordinates, i);
      return turn > 0 ? x - turn * nearest_whole((x - middle) * per_turn) : x;
    };
    if (ruler.even) {
      const double scale = ruler.scale, offset = ruler.offset;
      const auto end = static_cast<std::uint32_t>(ruler.cells);
      LaneMask within = 0;
      for (std::ptrdiff_t i = 0; i < count; i += floats) {
        const auto a = Words(x_of(i) * scale + offset), b = Words(x_of(i + doubles) * scale + offset);
        const Words cell = alternate<1>(a, b) - fixed_point_upper_word;
        put(cells, i, cell);
        put(parts, i, __builtin_convertvector(Ints(alternate<0>(a, b) >> 1), Floats) * 0x1p-31f);
        within |= LaneMask{lanes_of(Ints(cell < end))} << i;
      }
      return live & within;
    }
    alignas(64) Lanes<double> xs;
    fill(count, xs, x_of);
    live &=
        lanes_where(count, [&](auto i) { return (get(xs, i) >= ruler.low) & (get(xs, i) <= ruler.high); });
    const LaneMask kept = lanes_where(count, [&](auto i) {
      return (get(xs, i) >= get(recent.low, i)) & (get(xs, i) < get(recent.high, i));
    });
    each_of(live & ~kept, [&](int lane) { recent.find(ruler, lane, xs[lane]); });
    each(count, [&](auto i) {
      put(parts, i, narrowed((get(xs, i) - get(recent.low, i)) * get(recent.per_width, i)));
    });
    cells = recent.cell;
    return live;
  }
};
