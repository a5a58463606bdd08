// The loops of numbers.cpp, for each instruction set (base/vectors.hpp).

using Octets = std::uint8_t __attribute__((vector_size(TW_VECTOR_BYTES)));
using Shorts = std::uint16_t __attribute__((vector_size(TW_VECTOR_BYTES)));
using Raw128 = long long __attribute__((vector_size(16)));

// A register of the narrower numbers that are stored there. g++ 12 would convert them in halves.
template <class Wide, class Narrow>
[[gnu::always_inline]] inline Wide read_widened(const std::byte* from) {
  constexpr std::size_t wide_bytes = sizeof(Wide{}[0]), lanes = sizeof(Wide) / wide_bytes;
#if TW_VECTOR_BYTES == 16
  Wide wide{};
  for (std::size_t i = 0; i < lanes; ++i) wide[i] = load<Narrow>(from + i * sizeof(Narrow));
  return wide;
#else
#if TW_VECTOR_BYTES == 64
#define TW_WIDEN(name) Wide(_mm512_##name(narrow))
#else
#define TW_WIDEN(name) Wide(_mm256_##name(narrow))
#endif
  constexpr std::size_t bytes = lanes * sizeof(Narrow);
  std::conditional_t<(bytes > 16), HalfRaw, Raw128> narrow;
  if constexpr (bytes == 4)
    narrow = _mm_cvtsi32_si128(load<int>(from));
  else if constexpr (bytes == 8)
    narrow = _mm_cvtsi64_si128(load<long long>(from));
  else
    narrow = read<decltype(narrow)>(from);
  if constexpr (std::is_same_v<Narrow, std::int8_t>)
    return TW_WIDEN(cvtepi8_epi32);
  else if constexpr (std::is_same_v<Narrow, std::int16_t>)
    return TW_WIDEN(cvtepi16_epi32);
  else if constexpr (std::is_same_v<Narrow, std::uint16_t>)
    return TW_WIDEN(cvtepu16_epi32);
  else if constexpr (wide_bytes == 2)
    return TW_WIDEN(cvtepu8_epi16);
  else if constexpr (wide_bytes == 4)
    return TW_WIDEN(cvtepu8_epi32);
  else
    return TW_WIDEN(cvtepu8_epi64);
#undef TW_WIDEN
#endif
}

template <class Vector>
void unshuffle_as(const std::byte* from, std::size_t plane_bytes, std::size_t count, std::byte* to) {
  constexpr std::size_t size = sizeof(Vector{}[0]), lanes = sizeof(Vector) / size;
  std::size_t i = 0;
  for (; i + lanes <= count; i += lanes) {
    Vector values{};
#pragma GCC unroll 8
    for (std::size_t b = 0; b < size; ++b)
      values |= read_widened<Vector, std::uint8_t>(from + b * plane_bytes + i) << (8 * b);
    write(reinterpret_cast<std::uint8_t*>(to + i * size), values);
  }
  for (; i < count; ++i)
    for (std::size_t b = 0; b < size; ++b) to[i * size + b] = from[b * plane_bytes + i];
}

inline void unshuffle(const std::byte* from, std::size_t plane_bytes, std::size_t value_bytes,
                      std::size_t count, std::byte* to) {
  switch (value_bytes) {
    case 2: return unshuffle_as<Shorts>(from, plane_bytes, count, to);
    case 4: return unshuffle_as<Words>(from, plane_bytes, count, to);
    case 8: return unshuffle_as<LongWords>(from, plane_bytes, count, to);
    default: std::copy_n(from, count, to);
  }
}

template <std::size_t size, std::size_t... lane>
void swap_as(std::byte* values, std::size_t count, std::index_sequence<lane...> /*of a register's bytes*/) {
  std::byte* const end = values + count * size;
  for (; end - values >= TW_VECTOR_BYTES; values += TW_VECTOR_BYTES) {
    const auto bytes = read<Octets>(values);
    write(reinterpret_cast<std::uint8_t*>(values),
          __builtin_shufflevector(bytes, bytes, (lane ^ (size - 1))...));
  }
  for (; values != end; values += size) std::reverse(values, values + size);
}

inline void swap_bytes(std::byte* values, std::size_t value_bytes, std::size_t count) {
  constexpr std::make_index_sequence<TW_VECTOR_BYTES> lanes;
  if (value_bytes == 2) swap_as<2>(values, count, lanes);
  if (value_bytes == 4) swap_as<4>(values, count, lanes);
  if (value_bytes == 8) swap_as<8>(values, count, lanes);
}

// Gives `convert` the stored numbers of each register, and writes its floats. The last register is padded.
template <std::size_t stored_bytes, class Convert>
[[gnu::always_inline]] inline void convert_all(const Convert& convert, const std::byte* raw,
                                               std::size_t count, float* to) {
  constexpr std::size_t lanes = sizeof(convert(raw)) / sizeof(float);
  for (; count >= lanes; count -= lanes, raw += lanes * stored_bytes, to += lanes) write(to, convert(raw));
  if (count == 0) return;
  std::array<std::byte, lanes * stored_bytes> last{};
  std::memcpy(last.data(), raw, count * stored_bytes);
  const auto values = convert(last.data());
  std::memcpy(to, &values, count * sizeof(float));
}

// For floats, and for integers that a float holds exactly.
template <class Stored>
struct UnpackAsFloats {
  float least, most;
  std::span<const float> marks;
  double scale, offset;
  bool is_scaled = scale != 1 || offset != 0;

  [[gnu::always_inline]] Floats operator()(const std::byte* raw) const {
    Floats values;
    if constexpr (std::is_same_v<Stored, float>)
      values = read<Floats>(raw);
    else
      values = __builtin_convertvector((read_widened<Ints, Stored>(raw)), Floats);
    values = values >= least ? values : NAN;
    values = values <= most ? values : NAN;
    for (const float mark : marks) values = values == mark ? NAN : values;
    if (!is_scaled) return values;
    return narrowed(half_of(values, 0) * scale + offset, half_of(values, 1) * scale + offset);
  }
};

template <class Stored>
struct UnpackAsDoubles {
  Unpacking rule;
  bool is_scaled = rule.scale != 1 || rule.offset != 0;

  [[gnu::always_inline]] HalfFloats operator()(const std::byte* raw) const {
    Doubles values{};
    if constexpr (std::is_same_v<Stored, double>)
      values = read<Doubles>(raw);
    else if constexpr (std::is_same_v<Stored, std::int32_t>)
      values = widened(read<HalfInts>(raw));
    else
      for (int i = 0; i < doubles; ++i)
        values[i] = static_cast<double>(load<Stored>(raw + i * sizeof(Stored)));
    constexpr double nan = NAN;
    values = values >= rule.least ? values : nan;
    values = values <= rule.most ? values : nan;
    for (const double mark : rule.marks) {
      values = values == mark ? nan : values;
      if (rule.marks_are_floats)
        values = widened(narrowed(values)) == double{static_cast<float>(mark)} ? nan : values;
    }
    return narrowed(is_scaled ? values * rule.scale + rule.offset : values);
  }
};

// The range lies within that of a float.
template <class Stored>
void unpack(const Unpacking& rule, const std::byte* raw, std::size_t count, float* to) {
  if constexpr (sizeof(Stored) <= 2 || std::is_same_v<Stored, float>) {
    const std::vector<float> marks(rule.marks.begin(), rule.marks.end());
    const UnpackAsFloats<Stored> convert{static_cast<float>(rule.least), static_cast<float>(rule.most), marks,
                                         rule.scale, rule.offset};
    convert_all<sizeof(Stored)>(convert, raw, count, to);
  } else {
    convert_all<sizeof(Stored)>(UnpackAsDoubles<Stored>{rule}, raw, count, to);
  }
}

struct ScaleWords {
  GribScale scale;

  [[gnu::always_inline]] HalfFloats operator()(const std::byte* raw) const {
    return narrowed((widened(read<HalfInts>(raw)) * scale.binary + scale.reference) * scale.decimal);
  }
};

struct ScalePairs {
  GribScale scale;

  [[gnu::always_inline]] Floats operator()(const std::byte* raw) const {
    const Ints little = read_widened<Ints, std::uint16_t>(raw);
    const Floats packed = __builtin_convertvector(little >> 8 | (little & 0xff) << 8, Floats);
    return narrowed((half_of(packed, 0) * scale.binary + scale.reference) * scale.decimal,
                    (half_of(packed, 1) * scale.binary + scale.reference) * scale.decimal);
  }
};

inline void scale_big_endian_pairs(GribScale scale, const std::byte* from, std::span<float> to) {
  convert_all<2>(ScalePairs{scale}, from, to.size(), to.data());
}

inline void scale_in_place(GribScale scale, std::span<float> values) {
  convert_all<4>(ScaleWords{scale}, std::as_bytes(values).data(), values.size(), values.data());
}

inline float largest_magnitude(std::span<const float> values) {
  constexpr std::size_t chains = 4;
  Floats largest[chains] = {};
  for (; values.size() >= chains * floats; values = values.subspan(chains * floats))
#pragma GCC unroll 4
    for (std::size_t chain = 0; chain < chains; ++chain) {
      const Floats sizes = magnitude(read<Floats>(&values[chain * floats]));
      largest[chain] = sizes > largest[chain] ? sizes : largest[chain];
    }
  Floats of_all = largest[0];
  for (const Floats some : largest) of_all = some > of_all ? some : of_all;
  float most = 0;
  for (int lane = 0; lane < floats; ++lane) most = std::max(most, float{of_all[lane]});
  for (const float value : values) most = std::max(most, std::abs(value));
  return most;
}
