// GRIB's Lambert and polar stereographic grids. They are given by their first point's longitude and latitude,
// so that one point is projected here. Every node indexes the files, and nodes need no PROJ.
#pragma once

#include <array>
#include <string>

namespace tidewright::dataset::grib {

// Its origin is the pole. Angles are in degrees, and lengths in metres.
struct ConformalMap {
  double major = 0, minor = 0;  // the Earth's half axes
  double meridian = 0;
  std::array<double, 2> parallels{};  // along which it is true to scale
  bool is_polar = false;

  std::string for_proj() const;
  std::array<double, 2> place_of(double longitude, double latitude) const;
  double scale_at(double latitude) const;
};

}  // namespace tidewright::dataset::grib
