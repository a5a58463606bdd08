// Splits preprocessed C++ into tokens, for simple_step.hpp. It knows only the plainest spellings.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

namespace tidewright::physics {

// Line markers are skipped. Gives nothing for more than `count_max` tokens, or for text that g++ might split
// differently: a directive, a digraph, a character literal, or a string with a prefix, a suffix or an escape.
std::optional<std::vector<std::string_view>> tokenize(std::string_view text, std::size_t count_max);

// What follows `prefix` in `text`, if that begins with the same lines. Both are the preprocessor's output,
// whose line markers and blank lines do not count.
std::optional<std::string_view> text_after(std::string_view prefix, std::string_view text);

}  // namespace tidewright::physics
