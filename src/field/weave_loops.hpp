// The loops of weave.cpp, for each instruction set (base/vectors.hpp).

// Register `nth` of those that the components fill, point by point.
template <int components, int nth, int... lane>
[[gnu::always_inline]] inline Floats woven(const Floats (&wind)[3], std::integer_sequence<int, lane...>) {
  constexpr int first = nth * floats;
  const Floats two = __builtin_shufflevector(
      wind[0], wind[1], ((first + lane) % components % 2 * floats + (first + lane) / components)...);
  if constexpr (components == 2) return two;
  return __builtin_shufflevector(two, wind[2],
                                 ((first + lane) % 3 == 2 ? floats + (first + lane) / 3 : lane)...);
}

// Any stride along x will do, and floats that are side by side are quickest.
template <int components, bool stills>
void weave_rows(const Rows& rows) {
  constexpr std::make_integer_sequence<int, floats> lanes;
  const std::ptrdiff_t length = rows.size[0];
  bool has_vectors = length >= floats;
  for (int c = 0; c < components; ++c) has_vectors &= rows.from[c]->strides[0] == sizeof(float);
  for (std::ptrdiff_t z = 0; z < rows.size[2]; ++z)
    for (std::ptrdiff_t y = 0; y < rows.size[1]; ++y) {
      float* const to = rows.to + (z * rows.to_level + y * rows.to_row) * components;
      // Rows are short and far apart, so the processor does not see the next ones coming.
      const bool wraps = y + rows_ahead >= rows.size[1];
      const std::ptrdiff_t y_ahead = wraps ? rows_ahead - rows.size[1] : rows_ahead;
      const std::byte* from[components];
      std::ptrdiff_t ahead[components];
#pragma GCC unroll 3
      for (int c = 0; c < components; ++c) {
        const auto& [along_x, along_y, along_z] = rows.from[c]->strides;
        from[c] = rows.from[c]->corner + rows.skipped * along_x + y * along_y + z * along_z;
        ahead[c] = wraps && z + 1 == rows.size[2] ? 0 : y_ahead * along_y + (wraps ? along_z : 0);
      }
      for (std::ptrdiff_t next = 0; has_vectors && next < length; next += floats) {
        const std::ptrdiff_t x = std::min(next, length - floats);
        Floats wind[3] = {};
#pragma GCC unroll 3
        for (int c = 0; c < components; ++c) {
          const std::byte* const at = from[c] + x * sizeof(float);
          _mm_prefetch(reinterpret_cast<const void*>(reinterpret_cast<std::intptr_t>(at) + ahead[c]),
                       _MM_HINT_T0);
          wind[c] = read<Floats>(at);
          if (stills) wind[c] = wind[c] >= -INFINITY ? wind[c] : 0;
        }
        float* const these = to + x * components;
        if constexpr (components == 1) {
          write(these, wind[0]);
        } else {
          write(these, woven<components, 0>(wind, lanes));
          write(these + floats, woven<components, 1>(wind, lanes));
          if constexpr (components == 3) write(these + 2 * floats, woven<3, 2>(wind, lanes));
        }
      }
      for (std::ptrdiff_t x = 0; !has_vectors && x < length; ++x)
#pragma GCC unroll 3
        for (int c = 0; c < components; ++c) {
          const auto value = load<float>(from[c] + x * rows.from[c]->strides[0]);
          to[x * components + c] = stills && std::isnan(value) ? 0 : value;
        }
    }
}

inline void weave_scalar(const Rows& rows) { weave_rows<1, false>(rows); }

inline void weave_wind(const Rows& rows, std::size_t components, bool stills) {
  if (components == 2) return stills ? weave_rows<2, true>(rows) : weave_rows<2, false>(rows);
  stills ? weave_rows<3, true>(rows) : weave_rows<3, false>(rows);
}
