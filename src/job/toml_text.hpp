// The text of a job file, and of the small files that go with one.
#pragma once

#include <filesystem>
#include <string_view>

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "base/toml.hpp"

namespace tidewright::job {

constexpr std::size_t text_bytes_max = 1 * MiB;

Result<std::string> read_text(const std::filesystem::path& path, std::size_t bytes_max = text_bytes_max);

bool is_utf8(const std::string& text);

// As toml::parse(), which bounds the depth of brackets but not of dotted keys, and recurses over both. For a
// key with too many parts, this throws toml::parse_error too.
toml::table parse_toml(std::string_view text);

// A comment may hold anything, such as a password, so no job keeps one. A line with nothing else goes too.
std::string without_comments(std::string_view text);

// The lines of a job file's [physics.parameters]. Empty if it has none, or is not TOML.
std::string parameters_in(std::string_view text);

}  // namespace tidewright::job
