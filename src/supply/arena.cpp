#include "supply/arena.hpp"

#include <utility>

namespace tidewright::supply {
namespace {

constexpr std::size_t cache_line = 64, page = SharedMemory::huge_page_bytes;

std::size_t round_up(std::size_t size, std::size_t unit) { return (size + unit - 1) / unit * unit; }

}  // namespace

Arena::Arena(std::size_t bytes, std::size_t brick_bytes)
    : memory_(SharedMemory::create(bytes)),
      stride_(round_up(brick_bytes, cache_line)),
      populated_(memory_->size() / page + 1) {}

std::shared_ptr<float> Arena::allocate() {
  std::unique_lock lock(mutex_);
  std::set<std::size_t>& free = spare_.empty() ? trimmed_ : spare_;
  if (free.empty() && end_ + stride_ > memory_->size()) return nullptr;
  const std::size_t offset =
      free.empty() ? std::exchange(end_, end_ + stride_) : free.extract(free.begin()).value();
  spare_bytes_ = spare_.size() * stride_;
  taken_bytes_ = end_ - trimmed_.size() * stride_;
  lock.unlock();
  populate(offset);
  return {reinterpret_cast<float*>(memory_->data() + offset),
          [arena = shared_from_this(), offset](float*) { arena->release(offset); }};
}

// Another thread may write to the same page meanwhile.
void Arena::populate(std::size_t offset) {
  for (std::size_t index = offset / page; index * page < offset + stride_; ++index) {
    std::unique_lock lock(mutex_);
    if (populated_[index]) continue;
    populated_[index] = true;
    lock.unlock();
    memory_->populate_huge_page(index * page);
  }
}

// Free neighbours are discarded with each brick, since a page may hold parts of several.
void Arena::trim() {
  const std::lock_guard lock(mutex_);
  while (!spare_.empty()) {
    std::size_t first = *spare_.begin(), end = first;
    while (first > 0 && *spare_.begin() - first < page && trimmed_.contains(first - stride_))
      first -= stride_;
    for (std::size_t last = end; spare_.contains(end) || (trimmed_.contains(end) && end - last <= page);
         end += stride_)
      if (trimmed_.insert(spare_.extract(end)).inserted) last = end;
    memory_->discard(first, end - first);
    for (std::size_t index = round_up(first, page) / page; (index + 1) * page <= end; ++index)
      populated_[index] = false;
  }
  spare_bytes_ = 0;
  taken_bytes_ = end_ - trimmed_.size() * stride_;
}

void Arena::release(std::size_t offset) {
  const std::lock_guard lock(mutex_);
  spare_.insert(offset);
  spare_bytes_ = spare_.size() * stride_;
}

}  // namespace tidewright::supply
