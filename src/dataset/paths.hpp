// From the patterns of a request to the paths of its files.
#pragma once

#include <map>
#include <set>

#include "dataset/cf/request.hpp"
#include "field/description.hpp"
#include "platform/objects.hpp"

namespace tidewright::dataset {

// Of one file or store, or of several GRIB files that are read as one.
using Paths = std::vector<std::string>;
struct Match {
  std::vector<Paths> files;
  std::vector<std::string> missing;  // as in platform::Globbed
  std::set<std::string> openers;     // those of them with which a run that has no start would have begun
  std::vector<std::string> lacking;  // the patterns that name them

  bool operator==(const Match&) const = default;
};
// For each entry of [field] files.
using Matches = std::vector<Match>;

// The paths that match one pattern.
Result<platform::Globbed> expand(platform::Objects& objects, const Request& request,
                                 const std::string& pattern);

// Adds the openers that only files of other variables, or braces out of the order of time, kept from being
// first. `openings` has the files of the wind's first component, each with the time at which the run would
// come to it, negated if that goes backward.
Result<> add_hidden_openers(platform::Objects& objects, const Request& request,
                            const std::map<std::string, double>& openings, Match& match);

// Each file stands alone. `bad_input` if a pattern matches nothing.
Result<Matches> match_patterns(platform::Objects& objects, const Request& request);

// Puts GRIB files together that hold other levels of the same parameter, member and time. It reads the
// headers of all. Nothing if there are no such files, or some cannot be read.
std::optional<Matches> join_levels(platform::Objects& objects, const Request& request, const Matches& alone);

// As in a message.
std::string shown(const Request& request, const std::string& pattern);

}  // namespace tidewright::dataset
