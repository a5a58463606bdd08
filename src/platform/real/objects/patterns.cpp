#include "platform/real/objects/patterns.hpp"

#include <fmt/format.h>

namespace tidewright::platform {
namespace {

constexpr std::size_t alternatives_max = 1'000'000;

// Where the first pair of braces that holds no other begins, has its commas, and ends. Empty if there is
// none.
std::vector<std::size_t> marks_of_braces(const std::string& pattern) {
  std::vector<std::size_t> marks;
  for (std::size_t at = 0; at < pattern.size(); at += pattern[at] == '\\' ? 2 : 1) {
    if (pattern[at] == '{') marks = {at};
    if (marks.empty() || (pattern[at] != ',' && pattern[at] != '}')) continue;
    marks.push_back(at);
    if (pattern[at] == '}') return marks;
  }
  return {};
}

}  // namespace

Result<std::vector<std::string>> expand_braces(const std::string& pattern) {
  std::vector<std::string> expanded, pending{pattern};
  while (!pending.empty()) {
    const std::string next = std::move(pending.back());
    pending.pop_back();
    const std::vector<std::size_t> marks = marks_of_braces(next);
    if (marks.empty()) expanded.push_back(next);
    if (expanded.size() > alternatives_max) return bad_input(pattern + " has too many alternatives");
    for (std::size_t m = 1; m < marks.size(); ++m)
      pending.push_back(next.substr(0, marks.front()) +
                        next.substr(marks[m - 1] + 1, marks[m] - marks[m - 1] - 1) +
                        next.substr(marks.back() + 1));
  }
  return expanded;
}

tl::unexpected<Error> missing_alternative(const std::string& path, const std::string& pattern) {
  return bad_input(
      fmt::format("the wind file {} is missing, though \"{}\" names it; restore it, or take it out of the "
                  "braces in [field] files",
                  path, pattern));
}

}  // namespace tidewright::platform
