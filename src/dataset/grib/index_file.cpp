#include "dataset/grib/index_file.hpp"

#include <xxhash.h>

#include <algorithm>
#include <charconv>

#include "dataset/witness.hpp"

namespace tidewright::dataset::grib {
namespace {

constexpr std::size_t index_bytes_max = 8 * MiB, usual_index_bytes = 128 * KiB, misses_max = 64;

// Takes the text up to the separator off `rest`.
std::string_view take_until(char separator, std::string_view& rest) {
  const std::string_view taken = rest.substr(0, rest.find(separator));
  rest.remove_prefix(std::min(taken.size() + 1, rest.size()));
  return taken;
}

std::optional<std::uint64_t> number_in(std::string_view word) {
  word.remove_prefix(std::min(word.find_first_of("0123456789"), word.size()));
  std::uint64_t number = 0;
  return std::from_chars(word.data(), word.data() + word.size(), number).ec == std::errc()
             ? std::optional(number)
             : std::nullopt;
}

// As `3:9876:d=2020010100:UGRD:500 mb:anl:`, or `{"param": "u", "_offset": 9876, "_length": 1234}`.
std::optional<Index::Line> line_in(std::string_view text) {
  Index::Line line;
  line.words.reserve(16);
  std::optional<std::uint64_t> offset;
  const bool is_json = text.starts_with('{');
  if (!is_json) {
    take_until(':', text);
    offset = number_in(take_until(':', text));
  }
  while (!text.empty()) {
    const std::string_view word = take_until(is_json ? ',' : ':', text);
    if (is_json && word.find("\"_offset\"") != word.npos)
      offset = number_in(word);
    else if (!is_json || word.find("\"_length\"") == word.npos)
      line.words.push_back(word);
  }
  if (!offset || line.words.empty()) return std::nullopt;
  line.offset = *offset;
  return line;
}

}  // namespace

std::optional<Index> Index::parse(Bytes text) {
  Index index(std::move(text));
  std::map<std::uint64_t, std::uint32_t> fields_at;
  std::string letters;
  for (std::string_view rest(reinterpret_cast<const char*>(index.text_.data()), index.text_.size());
       !rest.empty();) {
    const std::string_view row = take_until('\n', rest);
    if (row.find_first_not_of(" \r") == row.npos) continue;
    std::optional<Line> line = line_in(row);
    if (!line) return std::nullopt;
    line->place = fields_at[line->offset]++;
    letters.clear();
    for (const std::string_view word : line->words)
      std::ranges::copy_if(word, std::back_inserter(letters), [](char c) { return c < '0' || c > '9'; });
    index.hash_of_letters_ += XXH3_64bits(letters.data(), letters.size());
    index.lines_.push_back(std::move(*line));
  }
  if (index.lines_.empty()) return std::nullopt;
  std::ranges::stable_sort(index.lines_, {}, &Line::words);
  return index;
}

std::vector<std::uint64_t> offsets_in(const std::optional<Index>& index) {
  std::vector<std::uint64_t> offsets;
  if (!index) return offsets;
  for (const Index::Line& line : index->lines())
    if (line.place == 0) offsets.push_back(line.offset);
  std::ranges::sort(offsets);
  return offsets;
}

std::optional<Index> IndexFinder::index_of(const std::string& path) {
  if (platform::is_url(path) && path.find('?') != path.npos) return std::nullopt;
  const std::size_t dot = path.find_last_of("./");
  const std::array names{path + ".idx",
                         path.substr(0, dot != path.npos && path[dot] == '.' ? dot : path.npos) + ".index"};
  const std::size_t likelier = tallies_[1].found > tallies_[0].found ? 1 : 0;
  for (const std::size_t kind : {likelier, 1 - likelier}) {
    Tally& tally = tallies_[kind];
    if (tally.found == 0 && tally.missed >= misses_max) continue;
    std::optional<Index> index = read(names[kind]);
    ++(index ? tally.found : tally.missed);
    if (index) return index;
  }
  return std::nullopt;
}

std::optional<Index> IndexFinder::read(const std::string& path) {
  Witness witness(objects_, path, usual_index_bytes);  // which saves a request
  const auto found = witness.stat(path);
  if (!found) objects_.allow_for(found.error());
  if (!found || !*found || (*found)->bytes == 0 || (*found)->bytes > index_bytes_max) return std::nullopt;
  Bytes text((*found)->bytes);
  const Result<> read = witness.read(**found, 0, text);
  if (!read) objects_.allow_for(read.error());
  return read ? Index::parse(std::move(text)) : std::nullopt;
}

}  // namespace tidewright::dataset::grib
