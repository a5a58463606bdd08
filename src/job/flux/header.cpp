#include "job/flux/header.hpp"

#include <fmt/format.h>

#include "dataset/cf/prose.hpp"

namespace tidewright::job::flux {

using namespace dataset::cf;

constexpr std::size_t letters_max = 1 << 16;  // of one attribute, that are searched for words

std::string Remark::quoted() const {
  return attribute.empty() ? fmt::format(R"(the name "{:.200}")", text)
                           : fmt::format(R"({}{} = "{:.200}")", is_own ? "" : "the file's ", attribute, text);
}

std::vector<Remark> remarks_on(const Variable& variable) {
  std::vector<Remark> remarks;
  const auto add = [&](const std::string& attribute, const std::string& text, bool is_own) {
    if (text.empty() ||
        has_any_of(attribute, {"history", "geospatial", "vertical", "referenc", "licen", "citation",
                               "acknowledg", "keyword", "institut", "author", "creator", "contact",
                               "publisher", "email", "url", "coordinates", "ancillary"}))
      return;
    std::string spaced = text.substr(0, letters_max);
    std::ranges::replace(spaced, '/', ' ');
    remarks.push_back({attribute, text, words_of(spaced), is_own});
  };
  for (const auto& [attribute, value] : variable.array().attributes) add(attribute, value.text, true);
  add("", variable.array().name, true);
  for (const auto& [attribute, value] : variable.container().attributes()) add(attribute, value.text, false);
  return remarks;
}

std::string history_of(const Variable& variable) {
  const auto& attributes = variable.container().attributes();
  const auto found = attributes.find("history");
  return variable.array().text("history") + (found == attributes.end() ? "" : found->second.text);
}

}  // namespace tidewright::job::flux
