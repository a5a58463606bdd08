// What the patterns of files and of URLs have in common.
#pragma once

#include <string>
#include <vector>

#include "base/result.hpp"

namespace tidewright::platform {

// The patterns that "{a,b}" stands for, in no particular order. A brace or comma after a backslash is plain.
Result<std::vector<std::string>> expand_braces(const std::string& pattern);

}  // namespace tidewright::platform
