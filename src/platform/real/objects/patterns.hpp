// What the patterns of files and of URLs have in common.
#pragma once

#include <string>
#include <vector>

#include "base/result.hpp"

namespace tidewright::platform {

// The patterns that "{a,b}" stands for, in no particular order. A brace or comma after a backslash is plain.
Result<std::vector<std::string>> expand_braces(const std::string& pattern);

// The error for a file or folder that one of those patterns names in full, and that is not there.
tl::unexpected<Error> missing_alternative(const std::string& path, const std::string& pattern);

}  // namespace tidewright::platform
