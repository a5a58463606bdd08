// From a grid's sums to what users want of them. docs/grids.md has the formulas.
#pragma once

#include "job/track.hpp"

namespace tidewright::exports {

enum class Quantity { sum, concentration, mixing_ratio, footprint, deposition };

// A cell's value is its sum of weights, or of air weights, times each of its factors.
struct Scaling {
  std::string name, long_name, units;
  bool uses_air_sums = false;
  bool classes_are_sources = false;  // so they have the names of Seeding::sources()
  std::vector<double> by_bin;        // in the order traced
  std::vector<double> by_class, by_layer;
  std::vector<double> by_column;  // x fastest

  // All but by_column. Layers are counted through all classes.
  double of_layer(std::size_t bin, std::size_t layer) const {
    return by_bin[bin] * by_class[layer / by_layer.size()] * by_layer[layer % by_layer.size()];
  }
};

constexpr double air_molar_mass = 0.0289644;  // kg/mol

// One over each cell's area, x fastest: in square metres, or else in the axes' own units.
std::vector<double> per_area(const field::Description& field, const job::Grid& grid);
double ppm_per_mixing_ratio(double molar_mass);  // in g/mol

// With a molar mass, in g/mol, a mixing ratio is by volume and in ppm. Bad input, if the grid cannot give it.
// A footprint needs the weight that each class `released`.
Result<Scaling> scaling_of(const job::Job& job, const job::Grid& grid, Quantity quantity, double molar_mass,
                           std::span<const double> released);

}  // namespace tidewright::exports
