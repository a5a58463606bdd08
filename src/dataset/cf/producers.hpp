// The one table of known producers: how each is recognised, what it writes, and what it gets wrong.
// docs/producers.md shows it to users, and journal/evidence-not-guesses.md gives its reasons.
#pragma once

#include <string_view>

#include "dataset/container.hpp"

namespace tidewright::dataset::cf {

// Something that the producer itself writes. A word in free prose is never one.
struct Mark {
  enum Kind {
    attribute,             // of the file or the variable
    coordinate_attribute,  // of the coordinate of one of the variable's dimensions
    dimension,             // of the variable
    command,               // part of a command in the file's history
    array,                 // of the file; along the dimension `start`, if that is given
  };
  Kind kind;
  std::string_view name;
  std::string_view start = {};  // of the attribute's text, in any case; if empty, any value will do
};

struct Producer {
  enum class Along { unknown, grid, east_and_north };
  enum class End { unknown, top, ground };
  struct Pair {
    std::string_view u, v;
    Along along = Along::unknown;  // on a curved grid
  };
  using Names = std::vector<std::string_view>;
  // The variables that give the heights of its model levels.
  struct Heights {
    Names of_faces = {}, of_middles = {}, of_terrain = {};
    Names witnesses = {};     // which show whether it was cut, turned or masked rightly
    bool are_added = false;   // those of the faces are terms, and no alternatives
    bool are_steady = false;  // even if they are written with a time
    double gravity = 9.80665;

    bool include(std::string_view variable) const;
  };

  std::string_view name;
  std::vector<Mark> marks;  // any one is enough

  // What it writes.
  std::vector<Pair> winds = {};   // the horizontal components, the most usual first
  Names upward = {};              // vertical speeds, which are positive upward whichever way its levels run
  Names omega = {};               // rates of pressure
  End level_one = End::unknown;   // of its model levels
  std::string_view time = {};     // the variable that dates a snapshot
  bool is_always_curved = false;  // so on longitudes and latitudes, it has been regridded
  Heights heights;
  Names pressures = {};  // whose sum is the air's
  // The variable that holds a potential temperature, and the K that have been taken from it.
  std::pair<std::string_view, double> potential_temperature = {};

  // What it gets wrong.
  bool labels_level_numbers_as_heights = false;
  bool dates_means_by_their_end = false;
  Names nominal_axes = {};              // longitudes that may be true nowhere
  Names nominal_axes_in_cap = {};       // those that are true south of a tripolar grid's cap
  bool misplaces_coefficients = false;  // of hybrid levels, when it selects some
  bool regrids_without_turning = false;
  bool calls_any_wind_eastward = false;  // even one that lies along a map's axes
};

struct Recognised {
  const Producer* producer;
  std::string evidence;  // such as `NEMO, by the dimension "depthw"`
  std::string mark;      // such as `the dimension "depthw"`

  const Producer* operator->() const { return producer; }
};

const std::vector<Producer>& known_producers();

// All that have left a mark on this variable or its file: models, then centres, then tools such as CDO.
// The container must have been opened with its attributes and its other arrays.
std::vector<Recognised> producers_of(const Container& container, const Array& array);

// Whether its history shows that CDO has selected among its levels.
bool has_selected_levels(const Container& container);

}  // namespace tidewright::dataset::cf
