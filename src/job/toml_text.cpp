#include "job/toml_text.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>

namespace tidewright::job {
namespace {

constexpr int key_parts_max = 16;

// The place of the last quote of the string that begins at `at`.
std::size_t end_of_string(std::string_view text, std::size_t at) {
  const char quote = text[at];
  const std::string closing(text.substr(at).starts_with(std::string(3, quote)) ? 3 : 1, quote);
  for (at += closing.size(); at < text.size(); at += quote == '"' && text[at] == '\\' ? 2 : 1) {
    if (closing.size() == 1 && text[at] == '\n') return at;  // it was never closed
    if (text.substr(at).starts_with(closing))
      return closing.size() == 1 ? at : std::min(text.find_first_not_of(quote, at), text.size()) - 1;
  }
  return text.size();
}

}  // namespace

Result<std::string> read_text(const std::filesystem::path& path, std::size_t bytes_max) {
  std::error_code ignored;
  std::ifstream file(path, std::ios::binary);
  if (!file || std::filesystem::is_directory(path, ignored)) {
    return bad_input(fmt::format("cannot read {}; check its path and permissions", path.string()));
  }
  std::string text;
  for (char part[16 * KiB]; file.read(part, sizeof part).gcount() > 0 && text.size() <= bytes_max;)
    text.append(part, file.gcount());
  if (file.bad()) return bad_input(fmt::format("cannot read all of {}; check its disk", path.string()));
  if (text.size() > bytes_max) {
    return bad_input(fmt::format("{} is larger than {} MiB; check that it is the right file", path.string(),
                                 bytes_max / MiB));
  }
  return text;
}

toml::table parse_toml(std::string_view text) {
  int dots = 0;
  for (std::size_t at = 0; at < text.size(); ++at) {
    const char c = text[at];
    if (c == '"' || c == '\'') at = end_of_string(text, at);
    if (c == '#') at = std::min(text.find('\n', at), text.size());
    if (c == '#' || c == '\n' || c == ',' || c == '=') dots = 0;
    if (c != '.' || ++dots < key_parts_max) continue;
    const auto line = static_cast<toml::source_index>(std::ranges::count(text.substr(0, at), '\n') + 1);
    throw toml::parse_error("a key has too many dots", toml::source_position{line, 1});
  }
  return toml::parse(text);
}

std::string without_comments(std::string_view text) {
  std::string kept;
  for (std::size_t at = 0, end = 0; at < text.size(); at = end) {
    if (text[at] == '#') {
      kept.erase(kept.find_last_not_of(" \t") + 1);
      end = std::min(text.find('\n', at), text.size());
      if (kept.empty() || kept.back() == '\n') ++end;
    } else {
      end = (text[at] == '"' || text[at] == '\'' ? end_of_string(text, at) : at) + 1;
      kept += text.substr(at, end - at);
    }
  }
  return kept;
}

std::string parameters_in(std::string_view text) try {
  toml::table job = parse_toml(text);
  toml::table* parameters = job["physics"]["parameters"].as_table();
  if (!parameters || parameters->empty()) return "";
  parameters->is_inline(false);  // a table in braces is no document
  return (std::ostringstream() << *parameters).str();
} catch (const toml::parse_error&) {
  return "";
}

bool is_utf8(const std::string& text) {
  using Handler = nlohmann::json::error_handler_t;
  const nlohmann::json value = text;
  return value.dump(-1, ' ', false, Handler::ignore) == value.dump(-1, ' ', false, Handler::replace);
}

}  // namespace tidewright::job
