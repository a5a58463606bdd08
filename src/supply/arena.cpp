#include "supply/arena.hpp"

#include <algorithm>

namespace tidewright::supply {
namespace {

constexpr std::size_t cache_line = 64, page = SharedMemory::huge_page_bytes;

std::size_t round_up(std::size_t size, std::size_t unit) { return (size + unit - 1) / unit * unit; }

}  // namespace

Arena::Arena(std::size_t bytes)
    : memory_(SharedMemory::create(bytes)), populated_(bytes / page + 1), gaps_{{0, bytes}} {}

std::shared_ptr<float> Arena::allocate(std::size_t bytes) {
  bytes = round_up(bytes, cache_line);
  const std::lock_guard lock(mutex_);
  const auto gap = std::ranges::find_if(gaps_, [&](const auto& entry) { return entry.second >= bytes; });
  if (gap == gaps_.end()) return nullptr;
  const auto [offset, size] = *gap;
  gaps_.erase(gap);
  if (size > bytes) gaps_[offset + bytes] = size - bytes;
  return {reinterpret_cast<float*>(memory_->data() + offset),
          [arena = shared_from_this(), at = offset, bytes](float*) { arena->release(at, bytes); }};
}

bool Arena::is_fresh(const float* values, std::size_t bytes) {
  const std::size_t offset = memory_->offset_of(values);
  const std::lock_guard lock(mutex_);
  for (std::size_t index = offset / page; index * page < offset + bytes; ++index)
    if (!populated_[index]) return true;
  return false;
}

void Arena::populate(const float* values, std::size_t bytes) {
  const std::size_t offset = memory_->offset_of(values);
  for (std::size_t index = offset / page; index * page < offset + bytes; ++index) {
    std::unique_lock lock(mutex_);
    if (populated_[index]) continue;
    populated_[index] = true;
    lock.unlock();
    memory_->populate_huge_page(index * page);
  }
}

void Arena::trim() {
  const std::lock_guard lock(mutex_);
  for (const auto& [offset, size] : gaps_)
    for (std::size_t index = round_up(offset, page) / page; (index + 1) * page <= offset + size; ++index) {
      if (populated_[index]) memory_->discard(index * page, page);
      populated_[index] = false;
    }
}

void Arena::release(std::size_t offset, std::size_t bytes) {
  const std::lock_guard lock(mutex_);
  if (auto after = gaps_.extract(offset + bytes)) bytes += after.mapped();
  const auto gap = gaps_.emplace(offset, bytes).first;
  if (gap == gaps_.begin()) return;
  if (const auto before = std::prev(gap); before->first + before->second == offset) {
    before->second += bytes;
    gaps_.erase(gap);
  }
}

}  // namespace tidewright::supply
