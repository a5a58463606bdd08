// Heights above the ground, and the air's temperature and density.
//
// With a temperature in the field, a level's altitude follows from the columns around a position
// (altitudes.hpp), and a height is the altitude of z less that of the ground. Without one, the air is the
// standard atmosphere (ISO 2533), whose temperature depends on the pressure alone, and is taken as constant
// above 11 km. Where the field has Heights, ground() may not be asked, and the air needs its Pressures.
#pragma once

#include "field/air_column.hpp"

namespace tidewright::field {

// A result that sampled a fill value is NaN. Positions and times must be finite. It is cheap to make.
class Air {
 public:
  Air(const Description& field, Sampler& sampler);

  double pressure(const Vec& position, double time) const;     // Pa
  double temperature(const Vec& position, double time) const;  // K
  double density(const Vec& position, double time) const;      // kg/m3
  // These need a ground. Heights are in metres, and negative under it. Each undoes the other.
  double ground(const Vec& position, double time) const;           // as the Sampler's
  double ground_pressure(const Vec& position, double time) const;  // Pa
  double height(const Vec& position, double time) const;
  double z_at_height(const Vec& position, double time, double height) const;

 private:
  static constexpr std::uint64_t no_focus = ~std::uint64_t{0};
  // What is known of the last place and time.
  struct Spot {
    std::uint64_t focus = no_focus;  // in which all of it was read; if there is none, it serves only once
    std::array<double, 3> place{};   // x, y and time
    double ground = 0;
    std::optional<AirColumn> column;
    double altitude = 0;  // of the ground
    AirColumn::Found last{};
  };

  double scalar(std::uint32_t variable, const Vec& position, double time) const;
  Spot& spot_at(const Vec& position, double time) const;
  const AirColumn& column_of(Spot& spot) const;

  const Description& field_;
  const Vertical& vertical_;
  Sampler& sampler_;
  const std::ptrdiff_t levels_to_means_;
  mutable Spot spot_;
};

}  // namespace tidewright::field
