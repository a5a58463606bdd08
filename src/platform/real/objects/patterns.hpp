// What the patterns of files and of URLs have in common.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "platform/objects.hpp"

namespace tidewright::platform {

// `match` is given each pattern that "{a,b}" stands for. A brace or comma after a backslash is plain.
Result<Globbed> match_alternatives(
    const std::string& pattern,
    const std::function<Result<std::vector<std::string>>(const std::string&)>& match);

}  // namespace tidewright::platform
