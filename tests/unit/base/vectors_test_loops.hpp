// Applies each operation to some numbers, a multiple of 16, and lists the results lane by lane.
std::vector<std::vector<double>> apply_all(const std::vector<double>& values) {
  std::vector<std::vector<double>> all(values.size());
  for (std::size_t first = 0; first < values.size(); first += floats) {
    const Doubles halves[2] = {read<Doubles>(&values[first]), read<Doubles>(&values[first + doubles])};
    const Floats y = narrowed(halves[0], halves[1]);
    const unsigned negative = lanes_of(Ints(y < 0)),
                   large = differing(least(Words(y), 0x41000000 + Words{}), Words(y));
    for (int lane = 0; lane < floats; ++lane) {
      const int i = lane % doubles;
      const Doubles x = halves[lane / doubles], one = all_of(1);
      all[first + lane] = {square_root(magnitude(x))[i],
                           square_root(magnitude(y))[lane],
                           clamped(x, -one, one)[i],
                           fused(x, x, -x * x)[i],
                           fused(y, y, -y * y)[lane],
                           floor_of(x)[i],
                           floor_of(y)[lane],
                           widened(truncated(x))[i],
                           static_cast<double>(truncated(y)[lane]),
                           widened(narrowed(x))[i],
                           half_of(y, lane / doubles)[i],
                           chosen(less(x, one), x, -one)[i],
                           static_cast<double>(at_most(x, one) >> i & 1),
                           static_cast<double>(Ints(where(negative))[lane]),
                           static_cast<double>(large >> lane & 1)};
    }
  }
  return all;
}
