#include "job/seed_table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <limits>

#define CSV_IO_NO_THREAD
#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wstringop-truncation"
#include <libfccp/csv.h>
#pragma GCC diagnostic pop

namespace tidewright::job {

// The library takes a read that fails for the end of the file, so the stream is ours.
struct SeedTable::Lines {
  explicit Lines(const std::string& path) : file(path, std::ios::binary), reader(path, file) {}

  std::ifstream file;
  io::LineReader reader;
};

SeedTable::SeedTable(std::string path) : path_(std::move(path)), lines_(std::make_unique<Lines>(path_)) {
  do {
    if (!next_line()) throw Malformed{path_ + " is empty; begin it with the line x,y,z or x,y,z,time"};
  } while (text_[0] == '#');
  if (!split()) refuse("a quote is not closed");
  names_.assign(cells_.begin(), cells_.end());
}

SeedTable::~SeedTable() = default;

std::optional<std::size_t> SeedTable::use(const std::string& name) {
  const auto found = std::ranges::find(names_, name);
  if (found == names_.end()) return std::nullopt;
  if (std::ranges::count(names_, name) > 1) refuse(fmt::format("two columns are named {}", name));
  return used_.emplace_back(found - names_.begin());
}

bool SeedTable::next_row() {
  while (next_line()) {
    const bool is_marked = text_[0] == '#', is_closed = split();
    if (is_marked && (!is_closed || is_comment())) continue;
    if (!is_closed) refuse("a quote is not closed");
    if (is_marked)
      throw Malformed{
          fmt::format("{}, line {}: it begins with #, but has the cells of a row; put its first cell in "
                      "quotes if it is one, or else remove it",
                      path_, line())};
    if (cells_.size() != names_.size())
      refuse(fmt::format("too {} columns", cells_.size() < names_.size() ? "few" : "many"));
    return true;
  }
  return false;
}

std::uint32_t SeedTable::line() const { return lines_->reader.get_file_line(); }

bool SeedTable::next_line() try {
  do {
    text_ = lines_->reader.next_line();
    if (!lines_->file.is_open() || lines_->file.bad())
      throw Malformed{fmt::format("cannot read {}; check its path, its permissions and its disk", path_)};
  } while (text_ != nullptr && io::empty_line_comment::is_comment(text_));
  return text_ != nullptr;
} catch (const io::error::base& error) {
  throw Malformed{error.what()};
}

bool SeedTable::split() try {
  using Quotes = io::double_quote_escape<',', '"'>;
  cells_.clear();
  for (char* rest = text_; rest != nullptr;) {
    char *begin = nullptr, *end = nullptr;
    io::detail::chop_next_column<Quotes>(rest, begin, end);
    io::trim_chars<' ', '\t'>::trim(begin, end);
    Quotes::unescape(begin, end);
    cells_.push_back(begin);
  }
  return true;
} catch (const io::error::base&) {
  return false;
}

// Not if it may be a row that begins with a name such as #2, or with a spreadsheet's #N/A.
bool SeedTable::is_comment() const {
  if (cells_.size() != names_.size()) return true;
  const std::string_view first = cells_[0];
  const std::size_t start = first.find_first_not_of("# \t");
  const bool was_a_row =
      start != first.npos && std::string_view("0123456789+-.").find(first[start]) != first.npos;
  if (was_a_row && std::ranges::count(used_, 0) > 0) return true;
  return std::ranges::none_of(used_, [&](std::size_t column) {
    return number_in(cells_[column]).has_value() || (column > 0 && cells_[column][0] == '#');
  });
}

void SeedTable::refuse(const std::string& why) const {
  throw Malformed{fmt::format("{}, line {}: {}. It must be CSV with the columns x,y,z and perhaps time",
                              path_, line(), why)};
}

std::optional<double> number_in(std::string_view text) {
  if (text.starts_with('+')) text.remove_prefix(1);
  double number = 0;
  const auto [rest, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || rest != text.data() + text.size()) return std::nullopt;
  return number;
}

}  // namespace tidewright::job
