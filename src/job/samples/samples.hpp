// A [[sample]]: places and times at which a mixing ratio is wanted. journal/samples.md has the reasons.
//
// It is summed as a grid with one time bin, whose cells are its rows. A cell's plain sum counts the particles
// within reach at each step. Its air sum adds each one's mass over the kg of air for each square metre.
#pragma once

#include <cmath>

#include "job/job.hpp"

namespace tidewright::job {

struct Samples {
  struct Row {
    double lon = 0, lat = 0, time = 0;
    double height = NAN;      // above the ground; NaN for a column
    std::uint32_t site = 0;   // its place among the names, if there are any
    bool is_dropped = false;  // it lies outside the field or the run

    bool is_column() const { return std::isnan(height); }
  };

  double radius = 0, depth = 0;  // in metres
  double molar_mass = 0;         // in g/mol; 0 if it is not given
  Step window = 1;
  std::optional<bool> drops;  // if set, a row outside the field is NaN, and is not refused
  std::vector<Row> rows;
  std::vector<std::string> names;
  std::vector<double> levels;  // of the kernels, ascending: in Pa, or else as shares of the ground's pressure
  bool are_levels_in_pascals = false;
  std::vector<double> kernels;  // a value for each level: once for all rows, or row by row

  // The first and the last step at whose ends a row counts particles.
  std::array<Step, 2> steps_of(const Row& row, const Timeline& timeline) const;
  Span layer_of(const Row& row) const {
    return {std::max(row.height - depth / 2, 0.0), row.height + depth / 2};
  }
  // Linear between the levels, and constant beyond them.
  double kernel_at(std::size_t row, double pascals, double ground_pascals) const;
  // The straight distance to the circle's edge, on a sphere of radius 1. Its area is pi times the square of
  // that.
  double chord(const field::Description& field) const;
  // How far the circle reaches in longitude and in latitude. It is 180 in longitude round a pole.
  Span reach_of(const Row& row, const field::Description& field) const;
};

// Places are rounded to 1e-6 degrees and 1 cm, times to 1 ms, and kernels to 1e-4, so that 100,000 fit in a
// job.
PackedSamples pack(const Samples& samples);
Result<Samples> unpack(const PackedSamples& packed);

}  // namespace tidewright::job
