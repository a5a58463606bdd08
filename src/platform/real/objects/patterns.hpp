// What the patterns of files and of URLs have in common.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "platform/objects.hpp"

namespace tidewright::platform {

// The patterns that "{a,b}" stands for, in their order. A brace or comma after a backslash is plain.
Result<std::vector<std::string>> expand_braces(const std::string& pattern);

// What the alternatives of a pattern yield, taken in their order.
class Gleanings {
 public:
  void add(const std::vector<std::string>& paths);
  void add_missing(const std::string& name);
  Globbed all() const;

 private:
  std::set<std::string> paths_, missing_;
  std::vector<std::string> leading_, trailing_;
};

}  // namespace tidewright::platform
