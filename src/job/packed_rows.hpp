// The later rows of a seed table, as the Python package hands them over: parsing a million takes as long as
// tracing them for hours. docs/job-file.md has the format, under particles.packed.
#pragma once

#include <cstdint>
#include <fstream>
#include <span>
#include <string>
#include <vector>

namespace tidewright::job {

// It throws Table::Malformed.
class PackedRows {
 public:
  explicit PackedRows(std::string path);

  std::size_t width() const { return width_; }  // it has that many of the table's first columns
  std::uint64_t count() const { return count_; }
  // Empty at the end. It lasts until the next call.
  std::span<const double> next();
  // What a number in the column of times stands for.
  std::string_view text(double number) const;

 private:
  [[noreturn]] void refuse() const;

  const std::string path_;
  std::size_t width_ = 0;
  std::ifstream file_;
  std::vector<std::string> texts_;
  std::uint64_t count_ = 0, left_ = 0;  // in the file
  std::vector<double> block_;
  std::size_t taken_ = 0;
};

}  // namespace tidewright::job
