// A seed file as cells of text.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

namespace tidewright::job {

// Empty lines are skipped, and so are comments: lines that begin with '#', and cannot be rows.
// One that could be either is refused.
class SeedTable {
 public:
  struct Malformed {
    std::string message;
  };

  // Reads the first line, which names the columns. This and the rest throw Malformed.
  explicit SeedTable(std::string path);
  ~SeedTable();

  const std::vector<std::string>& names() const { return names_; }
  // The place of a column that will be read.
  std::optional<std::size_t> use(const std::string& name);
  // False at the end. The cells last until the next call.
  bool next_row();
  const char* cell(std::optional<std::size_t> column) const { return column ? cells_[*column] : nullptr; }
  std::uint32_t line() const;

 private:
  struct Lines;

  bool next_line();
  bool split();
  bool is_comment() const;
  [[noreturn]] void refuse(const std::string& why) const;

  const std::string path_;
  std::unique_ptr<Lines> lines_;
  char* text_ = nullptr;
  std::vector<std::string> names_;
  std::vector<std::size_t> used_;
  std::vector<char*> cells_;
};

// All of the text, or nothing.
std::optional<double> number_in(std::string_view text);

}  // namespace tidewright::job
