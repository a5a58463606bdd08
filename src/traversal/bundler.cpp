#include "traversal/bundler.hpp"

#include <algorithm>

namespace tidewright::traversal {
namespace {

// Or one record, if that is larger. It is no power of two, or all bundles would share a few sets of the
// cache.
constexpr std::size_t bundle_bytes_max = 2 * KiB - 64;
constexpr std::size_t bundles_max = 128;

std::size_t items_within(std::size_t bytes, std::size_t item_bytes) {
  return std::max<std::size_t>(bytes / item_bytes, 1);
}

}  // namespace

Bundler::Bundler(const job::Job& job)
    : job_(job),
      item_bytes_(sizeof(ledger::BundleIndex) + job.record_bytes()),
      count_max_(items_within(bundle_bytes_max, item_bytes_)),
      bundle_bytes_(std::max(bundle_bytes_max, item_bytes_)),
      bundles_max_(items_within(bundles_max * bundle_bytes_max, bundle_bytes_)),
      room_(std::make_unique_for_overwrite<std::byte[]>(bundles_max_ * bundle_bytes_)) {}

void Bundler::begin(std::uint32_t member) {
  first_trajectory_ = member * job_.seeding.count;
  first_shard_ = member * job_.shards_per_member();
  bundles_.clear();
  bins_.clear();
}

std::uint8_t Bundler::open(Bundle bundle) {
  if (bundles_.size() == bundles_max_) flush();
  bundles_.push_back(bundle);
  return static_cast<std::uint8_t>(bundles_.size() - 1);
}

void Bundler::flush() {
  for (std::size_t number = 0; number < bundles_.size(); ++number) {
    const auto [shard_and_step, home, flags, count] = bundles_[number];
    std::byte* place = bins_.extend(home, sizeof(ledger::BundleHead) + count * item_bytes_);
    new (place) ledger::BundleHead{static_cast<std::uint32_t>(shard_and_step >> 32),
                                   static_cast<Step>(shard_and_step), count, flags};
    std::memcpy(place + sizeof(ledger::BundleHead), place_of(number), count * item_bytes_);
  }
  bundles_.clear();
}

}  // namespace tidewright::traversal
