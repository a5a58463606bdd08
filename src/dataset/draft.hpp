// A field while it is being described: what describe.cpp, admission.cpp and snapshots.cpp share.
#pragma once

#include "dataset/pairing.hpp"

namespace tidewright::dataset {

// One snapshot of one variable.
struct Record {
  double time;
  std::uint32_t file, layout, index, member_in_file;
  double middle = time;  // of its period, if it is a mean
  double period = 0;     // as in cf::SurfaceFlux
};

// Of one variable, by member. What has none belongs to all of a pattern's members.
using Records = std::map<std::optional<MemberId>, std::vector<Record>>;

struct Draft {
  const Request& request;
  std::vector<std::string> names;                 // the wind, then the scalars
  std::vector<std::optional<cf::Survey>> firsts;  // each variable, as its first file has it
  std::optional<cf::Survey> first;                // the first of them with times, which sets the calendar
  field::Description field;
  std::map<std::size_t, std::vector<double>>
      periods;  // of the variables that have any, as in field::Variable

  field::Calendar calendar() const {
    return first ? first->times.calendar
                 : field::calendar_named(request.calendar).value_or(field::Calendar::standard);
  }
  std::string date_of(double time) const { return to_string(date_at(time, calendar())); }
  const std::string& path_of(std::uint32_t file) const { return field.files.files[file].object.path; }
};

}  // namespace tidewright::dataset
