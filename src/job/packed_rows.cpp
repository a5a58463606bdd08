#include "job/packed_rows.hpp"

#include <cmath>
#include <filesystem>
#include <utility>

#include "job/table.hpp"

namespace tidewright::job {

PackedRows::PackedRows(std::string path) : path_(std::move(path)) {
  std::error_code error;
  const std::uint64_t size = std::filesystem::file_size(path_, error);
  if (error) refuse();
  file_.open(path_, std::ios::binary);
  if (!(file_ >> width_) || width_ == 0 || width_ > size || file_.get() != '\n') refuse();
  for (std::array<char, 1024> line; file_.getline(line.data(), line.size()) && line[0] == '=';)
    texts_.emplace_back(&line[1]);
  if (!file_.good() || file_.gcount() != 1) refuse();
  const std::uint64_t bytes = size - static_cast<std::uint64_t>(file_.tellg());
  if (bytes % (width_ * sizeof(double)) != 0) refuse();
  left_ = count_ = bytes / (width_ * sizeof(double));
}

std::span<const double> PackedRows::next() {
  if (taken_ == block_.size()) {
    const std::uint64_t rows = std::min<std::uint64_t>(left_, 8192 / width_ + 1);
    if (rows == 0) return {};
    block_.resize(rows * width_);
    if (!file_.read(reinterpret_cast<char*>(block_.data()), std::ssize(std::as_bytes(std::span(block_)))))
      refuse();
    for (double& number : block_) number = std::isnan(number) ? NAN : number;  // as "nan" is read
    left_ -= rows;
    taken_ = 0;
  }
  return std::span(block_).subspan(std::exchange(taken_, taken_ + width_), width_);
}

std::string_view PackedRows::text(double number) const {
  if (!(number >= 0 && number < static_cast<double>(texts_.size()))) refuse();
  return texts_[static_cast<std::size_t>(number)];
}

void PackedRows::refuse() const {
  throw Table::Malformed{path_ + " cannot be read as packed rows of that file; remove particles.packed"};
}

}  // namespace tidewright::job
