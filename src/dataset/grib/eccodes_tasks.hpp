// What a helper process is asked about GRIB, and what it answers by ecCodes.
#pragma once

#include <optional>
#include <string>

#include "base/bytes.hpp"
#include "dataset/grib/statistic.hpp"

namespace tidewright::dataset::grib {

// A value as large as this is missing. The library's own choice, 9999, can be a real one.
constexpr double missing_from = 0x1p126;

// What a field is.
struct Label {
  std::string name, long_name, standard_name, units, centre;
  std::string level_kind;  // ecCodes's typeOfLevel, but all pressure levels are "isobaricInhPa"
  double level = 0;
  double step = 0;    // seconds from the reference time to the valid time
  double mean_s = 0;  // the length of a mean that ends then. NaN for a mean over any other period
  double sum_s = 0;   // likewise of an accumulation
  std::optional<double> member;
  std::uint64_t coefficients_hash = 0;
  std::string name_at_other_heights;  // if it differs, as "u" does from "100u"
  Statistic statistic;
  enum class Dated : std::uint8_t { by_start, when_valid, by_local_time, otherwise } dated = Dated::by_start;

  void serialize(auto& archive) {
    archive(name, long_name, standard_name, units, centre, level_kind, level, step, member, coefficients_hash,
            name_at_other_heights, statistic, dated, mean_s, sum_s);
  }
};

struct Grid {
  std::vector<double> longitudes, latitudes;  // in the order stored
  bool by_columns = false;                    // latitude varies fastest
  std::vector<double> coefficients;           // of hybrid levels: GRIB's "pv"
  std::string refusal;
  // A ring grid has one of these two, and neither longitudes nor latitudes.
  std::vector<double> ring_points;  // of a reduced Gaussian grid: GRIB's "pl"
  std::uint32_t nside = 0;          // of HEALPix
  bool is_nested = false, has_winds_along_it = false;
  // With one of these two, the longitudes and latitudes are a map's x and y in metres, or are rotated ones.
  std::string projection;    // for PROJ
  std::vector<double> pole;  // the longitude and latitude of the grid's north pole

  bool operator==(const Grid&) const = default;
  void serialize(auto& archive) {
    archive(longitudes, latitudes, by_columns, coefficients, refusal, ring_points, nside, is_nested,
            has_winds_along_it, projection, pole);
  }
};

// Each is a helper::Task.
Bytes label_fields(ByteView headers);          // from a vector of Field::header, a vector of Label
Bytes read_grid(ByteView header);              // from one Field::header, its Grid
Bytes list_gaussian_latitudes(ByteView half);  // from the std::uint64_t of rings in a hemisphere
Bytes decode_field(ByteView message);          // its values, as bare floats with NaN where they are missing

}  // namespace tidewright::dataset::grib
