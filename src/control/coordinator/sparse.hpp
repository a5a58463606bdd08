// A value for each shard of a job, which takes memory only near those that have been edited.
#pragma once

#include <algorithm>
#include <vector>

#include "base/result.hpp"

namespace tidewright::control {

template <class T>
class Sparse {
 public:
  explicit Sparse(std::uint32_t size, T blank = {}) : size_(size), blank_(std::move(blank)) {}

  std::uint32_t size() const { return size_; }
  // A reference to a blank value does not follow later edits.
  const T& operator[](std::uint32_t index) const {
    const std::uint32_t page = index / page_size;
    return page < pages_.size() && !pages_[page].empty() ? pages_[page][index % page_size] : blank_;
  }
  // The reference stays valid.
  T& edit(std::uint32_t index) {
    TW_CHECK(index < size_);
    const std::uint32_t page = index / page_size;
    if (page >= pages_.size()) pages_.resize(page + 1);
    if (pages_[page].empty()) pages_[page].assign(std::min(page_size, size_ - page * page_size), blank_);
    return pages_[page][index % page_size];
  }

 private:
  static constexpr std::uint32_t page_size = 1024;

  std::uint32_t size_;
  T blank_;
  std::vector<std::vector<T>> pages_;
};

}  // namespace tidewright::control
