// The index that lies beside a GRIB file: wgrib's or wgrib2's "FILE.idx", or ECMWF's "STEM.index".
// Its words are never interpreted. They only show in what one file differs from another.
#pragma once

#include <array>
#include <atomic>

#include "platform/objects.hpp"

namespace tidewright::dataset::grib {

class Index {
 public:
  // Of one field.
  struct Line {
    std::uint64_t offset = 0;             // of its message
    std::vector<std::string_view> words;  // but for those that say where it is
    std::uint32_t place = 0;              // among the fields of that message
  };

  // Nothing, unless every line has an offset.
  static std::optional<Index> parse(Bytes text);

  Index(Index&&) = default;
  Index& operator=(Index&&) = default;

  // By their words, since ECMWF's messages are in another order in each file.
  const std::vector<Line>& lines() const { return lines_; }
  // Indexes that differ only in their digits and their order have the same.
  std::uint64_t hash_of_letters() const { return hash_of_letters_; }
  std::size_t memory_bytes() const { return 4 * text_.size() + sizeof(Line) * lines_.size(); }

 private:
  explicit Index(Bytes text) : text_(std::move(text)) {}

  Bytes text_;  // the words refer to it
  std::vector<Line> lines_;
  std::uint64_t hash_of_letters_ = 0;
};

// Of its messages, in order. None if there is no index.
std::vector<std::uint64_t> offsets_in(const std::optional<Index>& index);

// It gives up on a kind of name under which an archive has shown no index. Safe on any thread.
class IndexFinder {
 public:
  explicit IndexFinder(platform::Objects& objects) : objects_(objects) {}

  // An index that cannot be read counts as none.
  std::optional<Index> index_of(const std::string& path);

 private:
  struct Tally {
    std::atomic<std::size_t> found = 0, missed = 0;
  };
  std::optional<Index> read(const std::string& path);

  platform::Objects& objects_;
  std::array<Tally, 2> tallies_;  // by kind of name
};

}  // namespace tidewright::dataset::grib
