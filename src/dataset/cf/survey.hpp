// What one file says about one variable: its coordinates, its times, its members and its units.
#pragma once

#include "dataset/cf/curved.hpp"
#include "dataset/cf/direction.hpp"
#include "dataset/cf/hybrid.hpp"
#include "dataset/cf/members.hpp"
#include "dataset/cf/rings.hpp"
#include "dataset/cf/surface_flux.hpp"
#include "dataset/cf/times.hpp"
#include "field/description.hpp"

namespace tidewright::dataset::cf {

struct Producer;

struct Coordinate {
  std::string name;            // empty if the variable has no such dimension
  std::string units;           // may be empty for a single level
  std::vector<double> points;  // in the file's order
  std::string positive;        // "up", "down" or empty
  std::optional<field::Datum> datum;
};

struct Survey {
  std::string path, name;
  std::string units;  // may be empty
  Direction direction;
  std::optional<field::Datum> datum;  // of its own values
  std::array<Coordinate, 3> axes;
  std::optional<Coordinate> lone_level;       // a level that is given as a single number, with no dimension
  std::optional<double> height_apart;         // as in field::Vertical
  std::optional<Hybrid> hybrid;               // then z's points are its pressures()
  bool needs_heights = false;                 // for each point. Then z's points only label its levels
  const Producer* levels_producer = nullptr;  // whose own model levels those are, if that is known
  std::string vertical_grid;                  // ICON's name for the set-up of those levels
  bool may_have_merged_levels = false;   // CDO makes one dimension of two that it has cut to the same numbers
  bool levels_cross_the_ground = false;  // those labels are pressures, heights or temperatures
  bool is_above_the_ground = false;      // it says so, if it is a height
  bool is_depth = false;                 // likewise
  std::optional<std::uint8_t> on_faces_across;  // x or y. Then all else here is said of the centres
  std::string doubt_of_z;                       // a refusal, should anything depend on which way z runs
  bool is_z_unsaid = false;              // that is only for lack of evidence, which another variable may have
  bool is_named_as_ground = false;       // by the job
  bool is_logarithm = false;             // as far as its names tell
  std::optional<bool> holds_logarithms;  // if its names deny that, or its values tell
  std::optional<Curved> curved;          // then x and y only label its columns and rows
  std::optional<field::Rings> rings;  // then x and y are what they are spread over, and it has cells along x
  std::array<std::string, 2> dimension_names;  // of x and y
  bool steady = false;                         // then it has one time, which means nothing
  Times times;
  SurfaceFlux flux;
  Members members;
  std::array<std::int8_t, 5> dimensions{};  // as in Layout
  field::Decisions decisions;

  tl::unexpected<Error> refuse(const std::string& problem_and_remedy) const {
    return refusal(path, name, problem_and_remedy);
  }
};

// Refuses, by name, the kinds of grid that we cannot trace on.
Result<Survey> survey(Variable variable);

}  // namespace tidewright::dataset::cf
