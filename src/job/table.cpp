#include "job/table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <fstream>
#include <limits>

#define CSV_IO_NO_THREAD
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wstringop-truncation"
#include <libfccp/csv.h>
#pragma GCC diagnostic pop

namespace tidewright::job {
namespace {

constexpr std::string_view separators = ",;\t";
constexpr std::size_t titles_max = 100, cell_lines_max = 100, record_bytes_max = 1 << 24;

// The library would take a read that fails for the end of the file, and knows no lines that end in CR alone.
class Source : public io::ByteSourceBase {
 public:
  explicit Source(const std::string& path) : path_(path), file_(path, std::ios::binary) {}

  int read(char* buffer, int size) override {
    const std::string_view got(buffer, file_.read(buffer, size).gcount());
    for (std::size_t at = got.find('\r'); at != got.npos; at = got.find('\r', at + 1))
      if ((at + 1 < got.size() ? got[at + 1] : file_.peek()) != '\n') buffer[at] = '\n';
    if (!file_.is_open() || file_.bad())
      throw Table::Malformed{
          fmt::format("cannot read {}; check its path, its permissions and its disk", path_)};
    if (got.find('\0') != got.npos) {
      throw Table::Malformed{path_ +
                             " is not plain text: it holds zero bytes, as NetCDF, a workbook and UTF-16 do; "
                             "save it as CSV in UTF-8"};
    }
    return static_cast<int>(got.size());
  }

 private:
  std::string path_;
  std::ifstream file_;
};

bool is_digit(char c) { return c >= '0' && c <= '9'; }

bool is_number_with_either_mark(std::string_view text) {
  std::string number(text);
  std::ranges::replace(number, ',', '.');
  return number_in(number).has_value();
}

// Such as #N/A or #DIV/0!, which in a table of one column look like comments.
bool is_spreadsheets_error(std::string_view line) {
  return line == "#N/A" || (line.find(' ') == line.npos && (line.ends_with('!') || line.ends_with('?')));
}

// As in 1,500, but not in 0,500, 1000,500 or 1,50.
bool could_set_off_thousands(std::string_view number, std::size_t mark) {
  const std::size_t first = number[0] == '-' || number[0] == '+';
  return mark + 4 == number.size() && mark > first && mark <= first + 3 && number[first] != '0' &&
         std::ranges::all_of(number.substr(mark + 1), is_digit);
}

}  // namespace

struct Table::Lines : io::LineReader {
  explicit Lines(const std::string& path) : io::LineReader(path, std::make_unique<Source>(path)) {}
};

Table::Table(std::string path, const std::function<bool(const Names&)>& is_header, std::string_view lacks)
    : path_(std::move(path)), lines_(std::make_unique<Lines>(path_)) {
  std::vector<std::pair<std::uint32_t, std::string>> titles;
  while (titles.size() < titles_max && next_record()) {
    if (record_[0] == '#' && !is_spreadsheets_error(record_)) continue;
    for (const char separator : separators) {
      separator_ = separator;
      while (split(separator) == Quotes::open) continue_record();
      if (names_.assign(cells_.begin(), cells_.end());
          split(separator) != Quotes::sound || !is_header(names_))
        continue;
      contents_.resize(names_.size());
      refuse_rows_above(titles);
      return;
    }
    titles.emplace_back(line_, record_.substr(0, 1 << 16));
  }
  if (titles.empty()) throw Malformed{fmt::format("{} is empty, and {}", path_, lacks)};
  throw Malformed{
      fmt::format("{}, whose line {} is '{:.80}', {}", path_, titles[0].first, titles[0].second, lacks)};
}

Table::~Table() = default;

void Table::refuse_rows_above(const std::vector<std::pair<std::uint32_t, std::string>>& titles) {
  for (const auto& [line, text] : titles) {
    record_ = text;
    split(separator_);
    if (cells_.size() >= names_.size() && std::ranges::count_if(cells_, is_number_with_either_mark) > 1)
      refuse(line, "it looks like a row, but is above the header; move it below, or put # before it");
  }
}

std::optional<std::size_t> Table::use(const std::string& name, Content content) {
  const auto found = std::ranges::find(names_, name);
  if (found == names_.end()) return std::nullopt;
  if (std::ranges::count(names_, name) > 1) refuse(fmt::format("two columns are named {}; rename one", name));
  const std::size_t column = found - names_.begin();
  contents_[column] = content;
  return column;
}

bool Table::next_row() {
  while (next_record()) {
    Quotes quotes = split(separator_);
    if (record_[0] == '#') {
      if (quotes != Quotes::sound || is_comment()) continue;
      refuse(
          "it begins with #, but has the cells of a row; put its first cell in quotes if it is one, or else "
          "remove it");
    }
    for (; quotes == Quotes::open; quotes = split(separator_)) continue_record();
    if (quotes == Quotes::stray) refuse("text follows a closing quote; write a quote within quotes as \"\"");
    if (std::ranges::all_of(cells_, &std::string_view::empty) || std::ranges::equal(cells_, names_)) continue;
    check_width();
    // Most rows of a plain file can tell nothing new.
    const bool has_only_points =
        marks_[0].is_decimal && separator_ == ',' && record_.find('"') == record_.npos;
    for (std::size_t column = 0; column < contents_.size(); ++column) {
      const std::string_view text = cells_[column];
      if (has_only_points && (!marks_[0].doubt.empty() || text.size() < 5 || text[text.size() - 4] != '.'))
        continue;
      if (const Content content = contents_[column].value_or(Content::text); content != Content::text)
        note_mark(text, content);
    }
    return true;
  }
  check_marks();
  return false;
}

const char* Table::next_line() try { return lines_->next_line(); } catch (const io::error::base& error) {
  throw Malformed{error.what()};
}

bool Table::next_record() {
  const char* text = next_line();
  while (text != nullptr && io::empty_line_comment::is_comment(text)) text = next_line();
  if (text == nullptr) return false;
  record_ = text;
  line_ = lines_->get_file_line();
  return true;
}

// A cell in quotes may have several lines. But a stray quote must not swallow a row.
void Table::continue_record() {
  const char* text = next_line();
  const auto could_be_a_row = [&](std::string_view line) {
    return !contents_.empty() &&
           std::cmp_greater_equal(std::ranges::count(line, separator_) + 1, names_.size());
  };
  if (text == nullptr || lines_->get_file_line() > line_ + cell_lines_max ||
      record_.size() > record_bytes_max || (could_be_a_row(record_) && could_be_a_row(text)))
    refuse("a quote is not closed; close it on that line, or remove it");
  (record_ += '\n') += text;
}

Table::Quotes Table::split(char separator) {
  const auto is_blank = [&](char c) { return c == ' ' || (c == '\t' && separator != '\t'); };
  unquoted_ = record_;
  cells_.clear();
  char* const end = unquoted_.data() + unquoted_.size();
  for (char* at = unquoted_.data();; ++at) {
    at = std::find_if_not(at, end, is_blank);
    char *const first = at, *last = at;
    if (at != end && *at == '"') {
      for (++at; at != end && (*at != '"' || (at + 1 != end && at[1] == '"')); ++at) {
        at += *at == '"';
        *last++ = *at;
      }
      cells_.emplace_back(first, last);
      if (at == end) return Quotes::open;
      at = std::find_if_not(at + 1, end, is_blank);
      if (at != end && *at != separator) return Quotes::stray;
    } else {
      at = last = at + std::min<std::size_t>(std::string_view(at, end).find(separator), end - at);
      while (last != first && is_blank(last[-1])) --last;
      cells_.emplace_back(first, last);
    }
    if (at == end) return Quotes::sound;
  }
}

// Not if it may be a row that begins with a name such as #2, or with a spreadsheet's #N/A.
bool Table::is_comment() const {
  if (cells_.size() != (width_ > 0 ? width_ : names_.size())) return true;
  const std::string_view first = cells_[0];
  if (cells_.size() == 1) return !is_spreadsheets_error(first);
  const std::size_t start = first.find_first_not_of("# \t");
  const bool was_a_row =
      start != first.npos && std::string_view("0123456789+-.").find(first[start]) != first.npos;
  if (was_a_row && is_used(0) && !boost::iequals(names_[0], "name")) return true;
  for (std::size_t column = 1; column < std::min(cells_.size(), names_.size()); ++column)
    if (is_used(column) && (is_number_with_either_mark(cells_[column]) || cells_[column].starts_with('#')))
      return false;
  return true;
}

// The header or the rows may end in separators. But rows that differ may have their cells out of place.
void Table::check_width() {
  const std::size_t count = cells_.size(), shared = std::min(count, names_.size());
  const bool fits =
      width_ > 0 ? count == width_
                 : std::all_of(names_.begin() + shared, names_.end(), std::mem_fn(&std::string::empty));
  if (!fits || !std::all_of(cells_.begin() + shared, cells_.end(), std::mem_fn(&std::string_view::empty))) {
    const std::size_t wanted = !fits && width_ > 0 ? width_ : names_.size();
    refuse(fmt::format("too {} columns in '{:.80}': {}, for {}; {}", count < wanted ? "few" : "many", record_,
                       count, wanted,
                       count < wanted ? "give it a cell for each, or put # before it if it is a note"
                                      : "put quotes around any cell that holds the separator"));
  }
  width_ = count;
  cells_.resize(names_.size());
}

void Table::note_mark(std::string_view number, Content content) {
  const auto found = std::ranges::find_if(number, [](char c) { return c == '.' || c == ','; });
  if (found == number.end()) return;
  const bool is_comma = *found == ',';
  if (is_comma && !is_number_with_either_mark(number)) return;  // it will be refused as it stands
  Mark& mark = marks_[is_comma];
  if (content == Content::degrees || !could_set_off_thousands(number, found - number.begin())) {
    mark.is_decimal = true;
  } else if (mark.doubt.empty()) {
    mark.doubt = number;
    mark.line = line_;
  }
  unquoted_[found - unquoted_.data()] = '.';
}

void Table::check_marks() const {
  for (const bool is_comma : {false, true}) {
    const Mark &mark = marks_[is_comma], &other = marks_[!is_comma];
    const bool is_decimal = mark.is_decimal || (!is_comma && separator_ == ',');
    if (mark.doubt.empty() || (is_decimal && !other.is_decimal)) continue;
    const std::string_view text = mark.doubt, whole = text.substr(0, text.size() - 4),
                           rest = text.substr(text.size() - 3);
    refuse(mark.line, fmt::format("'{0}' could be {1}{2} or {1}.{2}0; write it as one of those, and use one "
                                  "decimal mark and no separator of thousands in the whole file",
                                  text, whole, rest));
  }
}

void Table::refuse(std::uint32_t line, std::string_view why) const {
  throw Malformed{fmt::format("{}, line {}: {}", path_, line, why)};
}

std::string_view stem_of(std::string_view heading) {
  const auto is_mark = [](unsigned char c) { return std::isalnum(c) == 0 && c != '_'; };
  while (!heading.empty() && is_mark(heading.front())) heading.remove_prefix(1);
  heading = heading.substr(0, heading.find_first_of("[("));
  while (!heading.empty() && is_mark(heading.back())) heading.remove_suffix(1);
  return heading;
}

}  // namespace tidewright::job
