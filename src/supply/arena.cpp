#include "supply/arena.hpp"

#include <algorithm>

namespace tidewright::supply {
namespace {

constexpr std::size_t cache_line = 64;

std::size_t round_up(std::size_t size, std::size_t unit) { return (size + unit - 1) / unit * unit; }

}  // namespace

Arena::Arena(std::size_t bytes) : memory_(SharedMemory::create(bytes)), gaps_{{0, bytes}} {}

std::shared_ptr<float> Arena::allocate(std::size_t bytes) {
  bytes = round_up(bytes, cache_line);
  const std::lock_guard lock(mutex_);
  const auto gap = std::ranges::find_if(gaps_, [&](const auto& entry) { return entry.second >= bytes; });
  if (gap == gaps_.end()) return nullptr;
  const auto [offset, size] = *gap;
  gaps_.erase(gap);
  if (size > bytes) gaps_[offset + bytes] = size - bytes;
  for (; populated_bytes_ < offset + bytes; populated_bytes_ += SharedMemory::huge_page_bytes)
    memory_->populate_huge_page(populated_bytes_);
  return {reinterpret_cast<float*>(memory_->data() + offset),
          [arena = shared_from_this(), at = offset, bytes](float*) { arena->release(at, bytes); }};
}

void Arena::trim() {
  constexpr std::size_t page = SharedMemory::huge_page_bytes;
  const std::lock_guard lock(mutex_);
  for (const auto& [offset, size] : gaps_) {
    const std::size_t first = round_up(offset, page);
    const std::size_t end = std::min((offset + size) / page * page, populated_bytes_);
    if (first >= end) continue;
    memory_->discard(first, end - first);
    if (end == populated_bytes_) populated_bytes_ = first;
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
