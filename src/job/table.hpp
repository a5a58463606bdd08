// A table of text, as people, programs and spreadsheets save one: seed files and half levels.
#pragma once

#include <array>
#include <charconv>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

namespace tidewright::job {

// Cells are separated by commas, semicolons or tabs, whichever makes a header of a line. Titles above it,
// empty rows and repeats of the header are skipped. So are comments: lines that begin with '#', and cannot be
// rows. Whatever could be read in two ways is refused.
class Table {
 public:
  struct Malformed {
    std::string message;
  };
  using Names = std::vector<std::string>;
  // A column of degrees holds no thousands, so "12,500" is clear there.
  enum class Content { text, numbers, degrees };

  // Reads up to the first line that `is_header` accepts. If there is none, it says that the file `lacks`
  // that. This and the rest throw Malformed.
  Table(std::string path, const std::function<bool(const Names&)>& is_header, std::string_view lacks);
  ~Table();

  const Names& names() const { return names_; }
  // The place of a column that will be read. Its numbers get a decimal point, if they have a comma.
  std::optional<std::size_t> use(const std::string& name, Content content = Content::numbers);
  bool is_used(std::size_t column) const { return contents_[column].has_value(); }

  // False at the end. Only then is it certain that the numbers were read rightly. Cells last until the next
  // call.
  bool next_row();
  std::string_view cell(std::size_t column) const { return cells_[column]; }
  std::uint32_t line() const { return line_; }
  [[noreturn]] void refuse(std::string_view why) const { refuse(line_, why); }
  [[noreturn]] void refuse(std::uint32_t line, std::string_view why) const;

 private:
  struct Lines;
  enum class Quotes { sound, open, stray };
  // What the numbers so far say of a point or a comma.
  struct Mark {
    bool is_decimal = false;
    std::string doubt;  // the first number in which it could as well set off thousands
    std::uint32_t line = 0;
  };

  const char* next_line();
  bool next_record();
  void continue_record();
  Quotes split(char separator);
  void refuse_rows_above(const std::vector<std::pair<std::uint32_t, std::string>>& titles);
  bool is_comment() const;
  void check_width();
  void note_mark(std::string_view number, Content content);
  void check_marks() const;

  const std::string path_;
  std::unique_ptr<Lines> lines_;
  char separator_ = ',';
  Names names_;
  std::vector<std::optional<Content>> contents_;  // by column
  std::size_t width_ = 0;                         // cells of the first row
  std::array<Mark, 2> marks_;                     // the point and the comma

  std::uint32_t line_ = 0;  // where the record begins
  std::string record_, unquoted_;
  std::vector<std::string_view> cells_;  // in unquoted_
};

// All of the text, or nothing.
inline std::optional<double> number_in(std::string_view text) {
  if (text.starts_with('+')) text.remove_prefix(1);
  double number = 0;
  // As C's %a writes it. Without its exponent it might be a name.
  const bool is_negative = text.starts_with("-0x");
  const bool is_hex = (is_negative || text.starts_with("0x")) && text.find('p') != text.npos &&
                      std::isxdigit(static_cast<unsigned char>(text[is_negative ? 3 : 2])) != 0;
  if (is_hex) text.remove_prefix(is_negative ? 3 : 2);
  const auto [rest, error] = std::from_chars(text.data(), text.data() + text.size(), number,
                                             is_hex ? std::chars_format::hex : std::chars_format::general);
  if (error != std::errc() || rest != text.data() + text.size()) return std::nullopt;
  return is_hex && is_negative ? -number : number;
}

// A heading without its units and any marks around it: "time" of "% time [UTC]".
std::string_view stem_of(std::string_view heading);

}  // namespace tidewright::job
