// The files of a long archive that a short run needs. Files whose names differ only in their numbers form a
// series. If its first, second and last files show that it has one for each step of time, their order tells
// where the run lies. Only those round the run and at the ends are then opened, and they must bear that out.
#pragma once

#include "dataset/paths.hpp"

namespace tidewright::dataset {

struct Excerpt {
  Matches matches;
  std::vector<std::string> passed_over;
  // The times that the first member's wind should have, from the start to the end of each series.
  std::vector<std::vector<double>> times;
  std::array<double, 2> covered{};  // no file that is passed over should have a time within these

  // Nothing, unless it would leave out most of the files.
  static std::optional<Excerpt> of(platform::Objects& objects, const Request& request, const Matches& all);
  bool is_borne_out_by(const field::Description& field, const Request& request) const;
};

// True of every file that the excerpt which gave those has passed over, and of any other name of its series.
bool may_be_passed_over(const field::Files& kept, const std::string& path);

// Leaves the field only the snapshots that the run lies between, and one more on each side.
void cut_to_run(const Request& request, field::Description& field);

// Of the first pattern. Nothing, unless they are a small part of all the files.
std::optional<Matches> first_of_each_series(const Matches& all);

}  // namespace tidewright::dataset
