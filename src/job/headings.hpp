// What the words of a table's heading say of its column.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace tidewright::job {

class Heading {
 public:
  explicit Heading(std::string_view text);

  // As `nav_lon` and `XLAT` do, for axes 0 and 1.
  bool names_degrees(int axis) const;
  // A moment or a part of one, as `release_time`, `yr` and `t0` do. `travel_time` and `start_mass` do not.
  bool names_a_time() const;
  // One that is plainly when the particle leaves, as `start_date` is.
  bool names_the_release() const;
  bool names_a_duration() const;  // or a rate, such as `kg/day`
  // The seconds in what it divides: a day for `hour`, an hour for `minute`, and otherwise 0.
  double seconds_divided() const;
  // As `hour` and `start_time` do. `settle_time` may be anything.
  bool plainly_names_a_clock() const;
  bool names_a_time_zone() const;
  bool names_a_hemisphere() const;
  // As `side` does, or one with no name.
  bool may_name_a_hemisphere() const;
  // As `c` and `Field3` are, or one that hints at a direction in some language. `bank` has another meaning.
  bool is_vague() const;
  // Whose values may be any letters, such as names or wind directions.
  bool names_a_label() const;
  bool may_name_a_side_or_a_flag() const;  // N and S, or E and W, are then a bank's, or Spanish yes and no
  // `words` are between blanks.
  bool has_any(std::string_view words) const;
  bool has_only(std::string_view words) const;

 private:
  std::vector<std::string> words_;  // in lower case
};

}  // namespace tidewright::job
