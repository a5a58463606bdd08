// A [[grid]]: sums over every step, by member, time bin, class and cell.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "base/ids.hpp"

namespace tidewright::job {

// The rows of a [[sample]], as a job carries them.
struct PackedSamples {
  std::uint32_t count = 0;
  Bytes bytes;

  void fields(auto& visit) {
    visit(1, count);
    visit(2, bytes);
  }
};

struct Grid {
  // A cell has a volume or a mass of air by its shape alone. A second sum gives the other one.
  enum class AirSum : std::uint8_t { none, times_density, over_density };
  // A footprint divides a factor by the number of particles, and an amount by what was released.
  enum class WeightKind : std::uint8_t { unstated, factor, amount };
  // A receptor's footprint is divided by what it released itself, and a part of one by the whole.
  enum class ClassKind : std::uint8_t { unstated, receptor, part };

  std::string name;
  std::array<std::vector<double>, 3> edges;  // ascending; with none along z, one layer holds everything
  Step every = 1;                            // the steps in a time bin; the last bin may have fewer
  // Recorded columns, or empty for a weight of 1, the position's z, and a single class. The vertical value
  // may also be "height" with no such column, and is then the height above the ground.
  std::string weight, vertical, class_column;
  std::uint32_t classes = 1;
  WeightKind weight_is = WeightKind::unstated;
  ClassKind class_is = ClassKind::unstated;
  // These two are set once the physics' columns are known.
  std::string vertical_units;
  AirSum air_sum = AirSum::none;
  std::optional<bool> is_within_the_mesh;  // if set, the field has a mesh, and no cell reaches beyond it
  std::optional<PackedSamples> samples;    // if set, they are its cells along x, and it has no edges

  static std::vector<double> even_edges(double from, double to, double cells) {
    std::vector<double> edges;
    for (int i = 0; i < cells; ++i) edges.push_back(from + (to - from) * i / cells);
    edges.push_back(to);
    return edges;
  }
  std::uint64_t cells(int axis) const {
    return samples && axis == 0 ? samples->count : edges[axis].empty() ? 1 : edges[axis].size() - 1;
  }
  std::uint64_t layer_cells() const { return cells(0) * cells(1); }
  std::uint64_t cells() const { return layer_cells() * cells(2) * classes; }  // of one member and time bin

  void fields(auto& visit) {
    visit(1, name);
    visit(2, edges);
    visit(3, every);
    visit(4, weight);
    visit(5, vertical);
    visit(6, class_column);
    visit(7, classes);
    visit(8, vertical_units);
    visit(9, air_sum);
    visit(10, weight_is);
    visit(11, class_is);
    visit(12, samples);
    visit(13, is_within_the_mesh);
  }
};

}  // namespace tidewright::job
