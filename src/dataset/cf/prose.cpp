#include "dataset/cf/prose.hpp"

#include <boost/algorithm/string.hpp>

namespace tidewright::dataset::cf {

std::string words_of(const std::string& description) {
  std::string text = " " + boost::to_lower_copy(description, std::locale::classic()) + " ", words;
  const auto is_letter = [&](std::size_t at) { return text[at] >= 'a' && text[at] <= 'z'; };
  for (std::size_t at = 0; at < text.size(); ++at) {
    const bool parts = boost::is_any_of(" \t\r\n_,;:.=()[]\"'")(text[at]) ||
                       (text[at] == '-' && is_letter(at - 1) && is_letter(at + 1));
    if (!parts || !words.ends_with(' ')) words += parts ? ' ' : text[at];
  }
  return words;
}

std::string description_with(const Array& array, Words phrases) {
  for (const char* attribute : descriptions)
    if (has_any_of(words_of(array.text(attribute)), phrases)) return attribute;
  return {};
}

}  // namespace tidewright::dataset::cf
