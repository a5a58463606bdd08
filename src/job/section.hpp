// One table of a job file, read with messages that name the key and the remedy.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/toml.hpp"

#include "base/result.hpp"

namespace tidewright::job {

// Thrown while a job file is read. parse_job() returns it as an error.
struct Mistake {
  std::string message;
  Error::Kind kind = Error::Kind::bad_input;
};

class Section {
 public:
  explicit Section(const toml::table& root) : table_(&root) {}

  Section section(std::string_view key) const;                // empty if it is not there
  std::vector<Section> sections(std::string_view key) const;  // of [[key]]
  void allow_only(const std::vector<std::string_view>& keys) const;
  std::vector<std::string> keys() const;
  bool has(std::string_view key) const { return table_->contains(key); }

  // Each of these refuses a key that is missing. `example` shows a good value.
  const toml::node& value(std::string_view key, std::string_view example) const;
  std::string text(std::string_view key, std::string_view example) const;
  std::vector<std::string> texts(std::string_view key, std::string_view example) const;
  std::vector<double> numbers(std::string_view key, std::string_view example) const;  // finite
  bool flag(std::string_view key) const;  // false if it is not there
  double positive(std::string_view key, std::string_view example) const;
  std::int64_t whole(std::string_view key, std::int64_t least, std::int64_t most) const;
  std::vector<std::int32_t> wholes(std::string_view key, std::size_t count, std::int32_t least,
                                   std::int32_t most) const;

  [[noreturn]] void refuse(std::string_view key, std::string_view why) const;

 private:
  Section(const toml::table& table, std::string prefix) : table_(&table), prefix_(std::move(prefix)) {}

  const toml::table* table_;
  std::string prefix_;  // such as "field."
};

std::optional<double> finite_number(const toml::node& node);

}  // namespace tidewright::job
