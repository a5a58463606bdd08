// From the patterns of a request to the paths of its files.
#pragma once

#include "dataset/cf/request.hpp"
#include "field/description.hpp"
#include "platform/objects.hpp"

namespace tidewright::dataset {

// Of one file or store, or of several GRIB files that are read as one.
using Paths = std::vector<std::string>;
struct Match {
  std::vector<Paths> files;
  std::string pattern = {};  // as shown(). Empty if nothing should be remembered of these files
  std::map<std::string, platform::Listed> listed = {};

  bool operator==(const Match&) const = default;
};
// For each entry of [field] files.
using Matches = std::vector<Match>;
std::size_t files_in(const Matches& matches);

// The paths that match one pattern, which is relative to the request's folder.
Result<platform::Globbed> glob(platform::Objects& objects, const Request& request,
                               const std::string& pattern);
// The same, but `bad_input` if an alternative in its braces matches nothing, or if a "**" misses files.
Result<platform::Globbed> expand(platform::Objects& objects, const Request& request,
                                 const std::string& pattern);

// Each file stands alone. `bad_input` if a pattern matches nothing.
Result<Matches> match_patterns(platform::Objects& objects, const Request& request);

// Puts GRIB files together that hold other levels of the same parameter, member and time. It reads the
// headers of all.
Result<Matches> join_levels(platform::Objects& objects, const Request& request, const Matches& alone);

// As in a message.
std::string shown(const Request& request, const std::string& pattern);

}  // namespace tidewright::dataset
