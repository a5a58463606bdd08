#include "physics/compile/tokens.hpp"

#include <algorithm>
#include <boost/regex.hpp>

namespace tidewright::physics {
namespace {

std::string_view take_line(std::string_view& text) {
  const std::string_view line = text.substr(0, text.find('\n'));
  text.remove_prefix(std::min(line.size() + 1, text.size()));
  return line;
}

// Empty at the end of the text.
std::string_view take_code_line(std::string_view& text) {
  while (!text.empty()) {
    const std::string_view line = take_line(text);
    if (!line.starts_with("# ") && line.find_first_not_of(' ') != line.npos) return line;
  }
  return {};
}

}  // namespace

// No token that is accepted spans lines, so a line that looks like a marker is one.
std::optional<std::vector<std::string_view>> tokenize(std::string_view text, std::size_t count_max) {
  constexpr std::size_t line_bytes_max = 4096;
  static const boost::regex token(
      R"re( *+((?:[A-Za-z_][A-Za-z0-9_]*+|\.?[0-9](?:[eEpP][-+]|[A-Za-z0-9_.])*+)(?!"))re"  // word, number
      R"re(|"[^"\\\r]*+"(?![A-Za-z_]))re"
      R"re(|(?!<%|%>|<:|:>|%:|//|/\*)(?:::|\+\+|--|->|<<|>>|&&|[-+*/<>=!]=|[-+*/%<>=!&|^~?:;,.(){}\[\]])) *+)re");
  std::vector<std::string_view> tokens;
  for (std::string_view line = take_code_line(text); !line.empty(); line = take_code_line(text)) {
    if (line.size() > line_bytes_max) return std::nullopt;
    for (boost::cmatch found; !line.empty(); line.remove_prefix(found.length())) {
      if (tokens.size() == count_max ||
          !boost::regex_search(line.data(), line.data() + line.size(), found, token, boost::match_continuous))
        return std::nullopt;
      tokens.emplace_back(found[1].first, found[1].second);
    }
  }
  return tokens;
}

std::optional<std::string_view> text_after(std::string_view prefix, std::string_view text) {
  for (std::string_view line = take_code_line(prefix); !line.empty(); line = take_code_line(prefix))
    if (take_code_line(text) != line) return std::nullopt;
  return text;
}

}  // namespace tidewright::physics
