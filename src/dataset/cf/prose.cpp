#include "dataset/cf/prose.hpp"

#include <boost/algorithm/string.hpp>
#include <utility>

namespace tidewright::dataset::cf {

std::string words_of(const std::string& description) {
  constexpr std::string_view separators = " \t\r\n_,;:.=()[]\"'";
  std::string text = " " + description + " ", words;
  for (char& sign : text) sign = sign >= 'A' && sign <= 'Z' ? static_cast<char>(sign | 0x20) : sign;
  const auto is_letter = [&](std::size_t at) { return text[at] >= 'a' && text[at] <= 'z'; };
  for (std::size_t at = 0; at < text.size(); ++at) {
    const bool parts = !is_letter(at) && (separators.find(text[at]) != separators.npos ||
                                          (text[at] == '-' && is_letter(at - 1) && is_letter(at + 1)));
    if (!parts || !words.ends_with(' ')) words += parts ? ' ' : text[at];
  }
  return words;
}

std::string description_with(const Array& array, Words phrases) {
  for (const char* attribute : descriptions)
    if (has_any_of(words_of(array.text(attribute)), phrases)) return attribute;
  return {};
}

Said sign_in(const std::string& name, const std::string& text) {
  const auto way_of = [](const std::string& word) {
    return is_any_of(word,
                     {"up", "upward", "upwards", "ascent", "ascending", "rising", "upwelling", "updraft"})
               ? Said::up
           : is_any_of(word, {"down", "downward", "downwards", "descent", "descending", "sinking",
                              "subsidence", "downwelling", "downdraft"})
               ? Said::down
               : Said::nothing;
  };
  const std::string all = words_of(text);
  if (all == " ") return Said::nothing;
  const bool names_a_sign = has_any_of(name, {"positive"}) && !has_any_of(name, {"positively"});
  if (const Said way = way_of(boost::trim_copy(all));
      way != Said::nothing && (names_a_sign || has_any_of(words_of(name), {" sign ", " direction ",
                                                                           " orientation ", " convention "})))
    return way;
  if (has_any_of(boost::erase_all_copy(all, "**-1"),
                 {" minus ", " negated ", " -omega ", "*-1 ", " * -1 ", " -1*", " -1 * ", " -1 x ", " by -1 ",
                  " times -1 ", " flipped "}))
    return Said::unknown;
  // Within a clause, signs and directions pair off in their order.
  std::vector<std::string> clauses, words;
  boost::split(clauses, text, boost::is_any_of(",;.()[]"));
  Said said = Said::nothing;
  for (const std::string& clause : clauses) {
    std::string its = words_of(clause);
    for (const auto& [symbol, word] : {std::pair{"> 0 ", " positive "},
                                       {">0 ", " positive "},
                                       {"< 0 ", " negative "},
                                       {"<0 ", " negative "}})
      boost::replace_all(its, symbol, word);
    std::vector<bool> signs, ways;  // true for positive, and for up
    for (const std::string& word : boost::split(words, its, boost::is_any_of(" "))) {
      if (is_any_of(word, {"positive", "+ve"})) signs.push_back(true);
      if (is_any_of(word, {"negative", "-ve"})) signs.push_back(false);
      if (way_of(word) != Said::nothing) ways.push_back(way_of(word) == Said::up);
    }
    if (signs.empty()) continue;
    if (signs.size() != ways.size() ||
        has_any_of(its, {" not ", " unlike ", " instead ", " opposite ", " was "}))
      return Said::unknown;
    for (std::size_t n = 0; n < signs.size(); ++n) {
      const Said way = signs[n] == ways[n] ? Said::up : Said::down;
      if (std::exchange(said, way) == (way == Said::up ? Said::down : Said::up)) return Said::unknown;
    }
  }
  const bool speaks_of_a_sign = names_a_sign || has_any_of(words_of(name) + all, {" sign "});
  return said == Said::nothing && speaks_of_a_sign ? Said::unknown : said;
}

}  // namespace tidewright::dataset::cf
