// For a header of loops (base/vectors.hpp), after lanes.hpp: one variable's corners in the cell of each lane.
//
// A lane keeps them for both snapshots, and reads the brick only when it changes cell. They lie in quads,
// each with two neighbours along x on two levels. A register holds one quad of every fourth lane, so no
// shuffle crosses a quad.

inline Floats between(Floats a, Floats b, Floats part) { return a + part * (b - a); }

// Within each quad: two floats of `a`, and then two of `b`.
template <int first, int second, int third, int fourth, int... n>
Floats picked(Floats a, Floats b, std::integer_sequence<int, n...>) {
  return __builtin_shufflevector(
      a, b, (n / 4 * 4 + std::array{first, second, floats + third, floats + fourth}[n % 4])...);
}
template <int first, int second, int third = first, int fourth = second>
Floats picked(Floats a, Floats b) {
  return picked<first, second, third, fourth>(a, b, std::make_integer_sequence<int, floats>());
}

class alignas(64) KeptQuads {
 public:
  struct Source {
    const float *earlier, *later;
    std::ptrdiff_t dy;
  };
  struct Values {
    Floats lower, upper;
  };

  // From the corners that begin at `offset`, and those `dz` further on. Neighbours along x are `dx` apart.
  // Of a steady variable, only the earlier snapshot is kept.
  template <int dx = 1, bool is_steady = false>
  void load(int lane, Source from, std::ptrdiff_t offset, std::ptrdiff_t dz) {
    const auto quad = [&](const float* corner) {
      if constexpr (dx == 1)
        return _mm_loadh_pi(__m128(_mm_loadu_si64(corner)), reinterpret_cast<const __m64*>(corner + dz));
      else
        return __m128(
            __builtin_shufflevector(_mm_loadu_ps(corner), _mm_loadu_ps(corner + dz), 0, dx, 4, 4 + dx));
    };
    float* const to = &quads_[starts[lane]];
#pragma GCC unroll 2
    for (std::ptrdiff_t y = 0; y < 2; ++y) {
      const __m128 before = quad(from.earlier + offset + y * from.dy);
      write(to + 2 * y * floats, before);
      if (!is_steady) write(to + (2 * y + 1) * floats, quad(from.later + offset + y * from.dy) - before);
    }
  }

  // For `floats` lanes: linear in time, y and then x, without fused products.
  template <bool is_steady = false>
  Values at(std::ptrdiff_t lane, Floats x, Floats y, Floats later) const {
    const Floats a = line<0, is_steady>(lane, y, later), b = line<1, is_steady>(lane, y, later),
                 c = line<2, is_steady>(lane, y, later), d = line<3, is_steady>(lane, y, later);
    const auto along_x = [&](Floats front, Floats back) {
      return between(picked<0, 2>(front, back), picked<1, 3>(front, back), x);
    };
    return {along_x(picked<0, 1>(a, b), picked<0, 1>(c, d)), along_x(picked<2, 3>(a, b), picked<2, 3>(c, d))};
  }

 private:
  template <int j, bool is_steady>
  Floats line(std::ptrdiff_t lane, Floats y, Floats later) const {
    const float* const from = &quads_[(4 * lane + std::ptrdiff_t{j} * floats) * 4];
    const auto now = [&](std::ptrdiff_t row) {
      const auto earlier = read<Floats>(from + 2 * row * floats);
      return is_steady ? earlier
                       : earlier + picked<j, j>(later, later) * read<Floats>(from + (2 * row + 1) * floats);
    };
    return between(now(0), now(1), picked<j, j>(y, y));
  }

  static constexpr Lanes<std::uint16_t> starts = [] {
    Lanes<std::uint16_t> all{};
    for (int n = 0; n < lanes_max; ++n) all[n] = (n / floats * 4 + n % 4) * 4 * floats + n % floats / 4 * 4;
    return all;
  }();

  // By [lane / floats][lane % 4][y][earlier, or the rise to the later].
  std::array<float, 16 * std::size_t{lanes_max}> quads_{};
};

// What each lane's KeptQuads were loaded for.
struct alignas(64) Keys {
  Lanes<std::uint32_t> keys;

  void forget() { keys.fill(Columns::nowhere); }
  // Notes those of `live`. Returns the lanes whose keys have changed.
  template <class KeysAt>
  LaneMask renew(int count, LaneMask live, KeysAt keys_at) {
    LaneMask changed = 0;
    for (std::ptrdiff_t i = 0; i < count; i += floats) {
      const auto old = read<Words>(&keys[i]);
      const Words now = old ^ ((old ^ Words(keys_at(i))) & where(static_cast<unsigned>(live >> i)));
      changed |= LaneMask{differing(old, now)} << i;
      put(keys, i, now);
    }
    return changed;
  }
};
