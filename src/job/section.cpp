#include "job/section.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace tidewright::job {

std::optional<double> finite_number(const toml::node& node) {
  if (const auto* whole = node.as_integer()) return static_cast<double>(whole->get());
  const auto* real = node.as_floating_point();
  if (real && std::isfinite(real->get())) return real->get();
  return std::nullopt;
}

void Section::refuse(std::string_view key, std::string_view why) const {
  throw Mistake{fmt::format("{}{}: {}", prefix_, key, why)};
}

Section Section::section(std::string_view key) const {
  static const toml::table empty;
  const toml::node* node = table_->get(key);
  if (node && !node->is_table()) refuse(key, fmt::format("must be a table; write [{}{}]", prefix_, key));
  return {node ? *node->as_table() : empty, fmt::format("{}{}.", prefix_, key)};
}

std::vector<Section> Section::sections(std::string_view key) const {
  std::vector<Section> all;
  if (!has(key)) return all;
  const toml::array* list = table_->get(key)->as_array();
  if (!list || !(list->empty() || list->is_array_of_tables()))
    refuse(key, fmt::format("must be a list of tables; write [[{}{}]] above each", prefix_, key));
  for (const toml::node& item : *list) {
    const std::string which = list->size() > 1 ? fmt::format("[{}]", all.size()) : "";
    all.push_back({*item.as_table(), fmt::format("{}{}{}.", prefix_, key, which)});
  }
  return all;
}

std::vector<std::string> Section::keys() const {
  std::vector<std::string> keys;
  for (const auto& [key, node] : *table_) keys.emplace_back(key.str());
  return keys;
}

void Section::allow_only(const std::vector<std::string_view>& allowed) const {
  for (const std::string& key : keys()) {
    if (std::ranges::find(allowed, key) != allowed.end()) continue;
    refuse(key, fmt::format("unknown key; remove it, or use one of {}", fmt::join(allowed, ", ")));
  }
}

const toml::node& Section::value(std::string_view key, std::string_view example) const {
  if (!has(key)) refuse(key, fmt::format("is missing; add it, as in {} = {}", key, example));
  return *table_->get(key);
}

std::string Section::text(std::string_view key, std::string_view example) const {
  const auto* text = value(key, example).as_string();
  if (!text || text->get().empty()) refuse(key, fmt::format("must be text in quotes, such as {}", example));
  return text->get();
}

std::vector<std::string> Section::texts(std::string_view key, std::string_view example) const {
  const toml::node& node = value(key, example);
  if (node.is_string()) return {text(key, example)};
  const toml::array* list = node.as_array();
  if (!list || !(list->empty() || list->is_homogeneous<std::string>())) {
    refuse(key, fmt::format("must be a list of texts, such as {}", example));
  }
  std::vector<std::string> texts;
  for (const toml::node& item : *list) texts.push_back(item.as_string()->get());
  return texts;
}

std::vector<double> Section::numbers(std::string_view key, std::string_view example) const {
  const toml::array* list = value(key, example).as_array();
  std::vector<double> numbers;
  for (std::size_t i = 0; list && i < list->size(); ++i)
    if (const std::optional<double> number = finite_number((*list)[i])) numbers.push_back(*number);
  if (!list || numbers.size() != list->size())
    refuse(key, fmt::format("must be a list of finite numbers, such as {}", example));
  return numbers;
}

bool Section::flag(std::string_view key) const {
  if (!has(key)) return false;
  const toml::node& given = value(key, "true");
  if (!given.is_boolean()) refuse(key, "must be true or false");
  return given.as_boolean()->get();
}

double Section::positive(std::string_view key, std::string_view example) const {
  const std::optional<double> number = finite_number(value(key, example));
  if (!number || *number <= 0)
    refuse(key, fmt::format("must be a finite number above 0, such as {}", example));
  return *number;
}

std::int64_t Section::whole(std::string_view key, std::int64_t least, std::int64_t most) const {
  const toml::node& node = value(key, "1000");
  std::optional<std::int64_t> number = node.value_exact<std::int64_t>();
  const std::optional<double> real = finite_number(node);
  if (!number && real && *real == std::floor(*real) && std::abs(*real) < 0x1p53) number = *real;  // as in 1e6
  if (!number || *number < least || *number > most) {
    refuse(key, fmt::format("must be a whole number from {} to {}", least, most));
  }
  return *number;
}

std::vector<std::int32_t> Section::wholes(std::string_view key, std::size_t count, std::int32_t least,
                                          std::int32_t most) const {
  const std::string example = fmt::format("[{}]", fmt::join(std::vector(count, 16), ", "));
  const toml::array* list = value(key, example).as_array();
  std::vector<std::int32_t> numbers;
  for (std::size_t i = 0; list && list->size() == count && i < count; ++i) {
    const std::optional<std::int64_t> number = (*list)[i].value_exact<std::int64_t>();
    if (number && *number >= least && *number <= most) numbers.push_back(*number);
  }
  if (numbers.size() != count) {
    refuse(key,
           fmt::format("must be {} whole numbers from {} to {}, such as {}", count, least, most, example));
  }
  return numbers;
}

}  // namespace tidewright::job
