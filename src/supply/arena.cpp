#include "supply/arena.hpp"

#include <sys/mman.h>

#include <algorithm>

#include "base/bytes.hpp"
#include "base/result.hpp"

namespace tidewright::supply {
namespace {

constexpr std::size_t huge_page = 2 * MiB;
constexpr std::size_t cache_line = 64;

std::size_t round_up(std::size_t size, std::size_t unit) { return (size + unit - 1) / unit * unit; }

}  // namespace

Arena::Arena(std::size_t bytes)
    : bytes_(bytes),
      mapping_(mmap(nullptr, bytes + huge_page, PROT_READ | PROT_WRITE,
                    MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0)),
      gaps_{{0, bytes}} {
  TW_CHECK(mapping_ != MAP_FAILED);
  const auto address = reinterpret_cast<std::uintptr_t>(mapping_);
  base_ = static_cast<std::byte*>(mapping_) + (round_up(address, huge_page) - address);
  madvise(base_, bytes / huge_page * huge_page, MADV_HUGEPAGE);
}

Arena::~Arena() { munmap(mapping_, bytes_ + huge_page); }

std::shared_ptr<float> Arena::allocate(std::size_t bytes) {
  bytes = round_up(bytes, cache_line);
  const std::lock_guard lock(mutex_);
  const auto gap = std::ranges::find_if(gaps_, [&](const auto& entry) { return entry.second >= bytes; });
  if (gap == gaps_.end()) return nullptr;
  const auto [offset, size] = *gap;
  gaps_.erase(gap);
  if (size > bytes) gaps_[offset + bytes] = size - bytes;
  return {reinterpret_cast<float*>(base_ + offset),
          [arena = shared_from_this(), at = offset, bytes](float*) { arena->release(at, bytes); }};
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
