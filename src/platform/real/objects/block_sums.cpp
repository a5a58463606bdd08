#include "platform/real/objects/block_sums.hpp"

#include "base/arithmetic.hpp"
#include "platform/pulse.hpp"
#include "platform/real/objects/samples.hpp"

namespace tidewright::platform {
namespace {

constexpr std::uint64_t block_bytes = 4 * KiB, piece_bytes = 4 * MiB;
constexpr std::size_t known_bytes_max = 16 * MiB, entry_bytes = 128;  // a job takes 512 KiB, and its entries

std::uint64_t key_of(const Object& pinned) {
  return XXH3_64bits_withSeed(pinned.path.data(), pinned.path.size(),
                              pinned.bytes << 32 | pinned.sample.value_or(0));
}

void add_sums(BlockSums::Sums& sums, ByteView blocks) {
  for (std::size_t at = 0; at < blocks.size(); at += block_bytes)
    sums.push_back(XXH3_64bits(blocks.data() + at, std::min(block_bytes, blocks.size() - at)));
}

Result<std::shared_ptr<const BlockSums::Sums>> sums_of(const Object& pinned,
                                                       const BlockSums::Read& unchecked) {
  BlockSums::Sums sums;
  // A whole sample is read in order, and in whole blocks.
  const auto read = [&](std::uint64_t offset, std::span<std::byte> to) -> Result<> {
    TW_TRY(unchecked(offset, to));
    add_sums(sums, to);
    return {};
  };
  TW_TRY(check_sample(pinned, read));
  return std::make_shared<const BlockSums::Sums>(std::move(sums));
}

}  // namespace

std::shared_ptr<const BlockSums::Sums> BlockSums::find(const Object& pinned) {
  const std::lock_guard lock(mutex_);
  const auto found = known_.find(key_of(pinned));
  return found == known_.end() ? nullptr : found->second;
}

BlockSums::Learnt BlockSums::learn(const Object& pinned, const Read& unchecked) {
  const std::uint64_t key = key_of(pinned);
  std::unique_lock lock(mutex_);
  if (const auto found = known_.find(key); found != known_.end()) return found->second;
  if (const auto found = under_way_.find(key); found != under_way_.end()) {
    const std::shared_future<Learnt> theirs = found->second;
    lock.unlock();
    // The thread that reads has a pulse of its own.
    while (theirs.wait_for(std::chrono::milliseconds(100)) != std::future_status::ready) Pulse::beat();
    return theirs.get();
  }
  std::promise<Learnt> promise;
  under_way_[key] = promise.get_future();
  lock.unlock();
  Learnt sums = unavailable(pinned.path + " cannot be read: there is no memory to compare it");
  try {
    sums = sums_of(pinned, unchecked);
  } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): the others must hear of it too
  }
  lock.lock();
  under_way_.erase(key);
  promise.set_value(sums);
  if (!sums) return sums;
  if (known_bytes_ > known_bytes_max) known_.clear(), known_bytes_ = 0;
  known_bytes_ += entry_bytes + std::span(**sums).size_bytes();
  return known_[key] = *sums;
}

Result<> BlockSums::read(const Sums& sums, const Object& pinned, std::uint64_t offset,
                         std::span<std::byte> to, const Read& unchecked) {
  const std::uint64_t end = std::min(divide_up(offset + to.size(), block_bytes) * block_bytes, pinned.bytes);
  for (std::vector<std::byte> piece; !to.empty();) {
    const std::uint64_t start = offset / block_bytes * block_bytes;
    piece.resize(std::min(piece_bytes, end - start));
    TW_TRY(unchecked(start, piece));
    Sums found;
    add_sums(found, piece);
    if (!std::ranges::equal(found, std::span(sums).subspan(start / block_bytes, found.size())))
      return bytes_differ(pinned);
    const std::size_t taken = std::min<std::uint64_t>(to.size(), piece.size() - (offset - start));
    std::copy_n(piece.data() + (offset - start), taken, to.data());
    offset += taken;
    to = to.subspan(taken);
  }
  return {};
}

}  // namespace tidewright::platform
