#include "platform/real/objects/patterns.hpp"

#include <set>

namespace tidewright::platform {
namespace {

constexpr std::size_t alternatives_max = 1'000'000;

// Where the first pair of braces that lies in no other begins, has its own commas, and ends. Empty if there
// is none.
std::vector<std::size_t> marks_of_braces(const std::string& pattern) {
  std::vector<std::vector<std::size_t>> open;
  std::vector<std::size_t> outermost;
  for (std::size_t at = 0; at < pattern.size(); at += pattern[at] == '\\' ? 2 : 1) {
    if (pattern[at] == '{') open.push_back({at});
    if (open.empty() || (pattern[at] != ',' && pattern[at] != '}')) continue;
    open.back().push_back(at);
    if (pattern[at] == ',') continue;
    if (outermost.empty() || open.back().front() < outermost.front()) outermost = std::move(open.back());
    open.pop_back();
  }
  return outermost;
}

Result<std::vector<std::string>> expand_braces(const std::string& pattern) {
  std::vector<std::string> expanded, pending{pattern};
  while (!pending.empty()) {
    const std::string next = std::move(pending.back());
    pending.pop_back();
    const std::vector<std::size_t> marks = marks_of_braces(next);
    if (marks.empty()) expanded.push_back(next);
    if (expanded.size() > alternatives_max) return bad_input(pattern + " has too many alternatives");
    for (std::size_t m = marks.size(); m-- > 1;)
      pending.push_back(next.substr(0, marks.front()) +
                        next.substr(marks[m - 1] + 1, marks[m] - marks[m - 1] - 1) +
                        next.substr(marks.back() + 1));
  }
  return expanded;
}

}  // namespace

Result<Globbed> match_alternatives(
    const std::string& pattern,
    const std::function<Result<std::vector<std::string>>(const std::string&)>& match) {
  const Result<std::vector<std::string>> alternatives = expand_braces(pattern);
  TW_TRY(alternatives);
  std::set<std::string> paths;
  Globbed all;
  for (const std::string& alternative : *alternatives) {
    const Result<std::vector<std::string>> found = match(alternative);
    TW_TRY(found);
    paths.insert(found->begin(), found->end());
    if (found->empty()) all.missing.push_back(alternative);
  }
  all.paths.assign(paths.begin(), paths.end());
  return all;
}

}  // namespace tidewright::platform
