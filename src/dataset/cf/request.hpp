// The job file's [field] table, and the span of its run.
#pragma once

#include <filesystem>
#include <map>

#include "dataset/array.hpp"
#include "field/calendar.hpp"
#include "field/files.hpp"

namespace tidewright::dataset {

// A model's half levels, from the top: ap in Pa, and b.
struct HalfLevels {
  std::vector<double> ap, b;
};

// Where the wind's components are in a cell: all at its corners, or on its faces as one of these models has
// them.
enum class Staggering { none, nemo, roms, mitgcm, sgrid };

struct Request {
  std::filesystem::path folder;       // patterns that are not URLs are relative to this
  std::vector<std::string> patterns;  // `files`: shell patterns, each for one member or several
  std::vector<std::string> wind;      // two or three names
  std::vector<std::string> scalars;
  std::vector<std::string> methods;          // those calls of a Python physics that could mean a variable
  std::map<std::string, std::string> units;  // [field.units]: by variable or coordinate; overrules the files
  std::string calendar;                      // if not empty, overrules the files
  double radius = 6'371'229;                 // used if the grid is in longitude and latitude
  std::optional<field::Date> start, end;     // in either order; without a start, the run begins with the data
  field::Format format = field::Format::netcdf;
  bool pins_bytes = false;  // the files get checksums, however large they are
  bool ignore_projection = false;
  bool uneven_axes = false;                   // a lone wide cell is no gap
  bool levels_as_labelled = false;            // they are pressures or heights, whatever hints at hybrid ones
  bool levels_are_hybrid = false;             // whether or not anything hints at that
  HalfLevels half_levels;                     // if not empty, overrules the files
  std::string level_one;                      // of numbered levels: "top", "ground", or empty
  std::string z_positive;                     // "up" or "down" overrules the files
  std::string z_above;                        // "sea" or "ground" overrules the files
  bool shared_levels = false;                 // the field may lose levels that only a scalar lacks
  std::string surface_pressure, temperature;  // variables; on hybrid levels the first is found if it is empty
  std::vector<std::string> level_heights;     // variables, whose sum is the height of each point
  std::string ground_height;                  // a variable
  // Variables, which are among the scalars too: those whose sum is the pressure at each point, and then in
  // place of `surface_pressure`, that at the ground.
  std::vector<std::string> level_pressures;
  std::string ground_pressure;
  double runtime = 0;  // in seconds, if there is no `end`; negative when tracing backward
  // By an entry of `patterns`: more patterns, whose files belong with its own.
  std::map<std::size_t, std::vector<std::string>> more_patterns;
  std::optional<Dimension> model_levels;     // no key, but what describe() finds: see second_store.hpp
  bool stays_within_run = false;             // no key either: the physics reads the field at no other time
  std::vector<std::string> read_by_periods;  // nor this: scalars that it reads only by their files' periods
  // If the wind was chosen by a few files: their variables, and which have levels. No file may have more.
  std::optional<std::map<std::string, bool>> sampled_variables;

  std::vector<std::string> time_coordinate;  // none, the valid times, or a forecast's start and its step
  std::optional<double> longest_interval;    // in seconds; without it, the run's snapshots must be even
  bool members_by_place = false;             // whatever their numbers or labels
  bool scans_all = false;                    // nothing is presumed of a GRIB file: see grib/likeness.hpp

  std::optional<double> fastest;  // in m/s; overrules the usual bound on the wind
  bool calm = false;              // a snapshot that has no wind is at rest, and no gap

  bool steady = false;                // a variable's only snapshot holds at all times
  std::optional<bool> land_is_still;  // these three overrule what is usual, or what the files say
  std::optional<Staggering> staggering;
  std::optional<bool> along_grid;
  std::optional<bool> w_is_upward;
  std::optional<bool> is_healpix_nested;  // either way, it says that the grid is HEALPix
  std::string projection;                 // a PROJ string or WKT, which overrules the files
  std::string mesh;                       // a file that has the grid
  std::vector<std::string> coordinates;   // none, or the two arrays that give its points or corners
};

}  // namespace tidewright::dataset
