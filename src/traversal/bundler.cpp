#include "traversal/bundler.hpp"

#include <algorithm>

namespace tidewright::traversal {
namespace {

// Or one record, if that is larger. Both keep counts within 16 bits.
constexpr std::size_t bundle_bytes_max = 16 * KiB;
constexpr std::size_t loose_bytes_max = 96 * KiB;

std::size_t items_within(std::size_t bytes, std::size_t item_bytes) {
  return std::max<std::size_t>(bytes / item_bytes, 1);
}

}  // namespace

Bundler::Bundler(const job::Job& job)
    : job_(job),
      item_bytes_(sizeof(ledger::BundleIndex) + job.record_bytes()),
      count_max_(items_within(bundle_bytes_max, item_bytes_)),
      loose_(items_within(loose_bytes_max, sizeof(Offset) + item_bytes_) * (sizeof(Offset) + item_bytes_)) {}

void Bundler::begin(std::uint32_t member) {
  first_trajectory_ = member * job_.seeding.count;
  first_shard_ = member * job_.shards_per_member();
  loose_bytes_ = 0;
  bundles_.clear();
  bins_.clear();
}

void Bundler::flush() {
  const std::size_t item_bytes = item_bytes_;
  const std::byte* loose = loose_.data();
  for (const auto [label, count, last] : bundles_) {
    std::byte* first = bins_.extend(label.home, sizeof(ledger::BundleHead) + count * item_bytes);
    new (first) ledger::BundleHead{label.shard, label.step, count, label.flags};
    first += sizeof(ledger::BundleHead);
    Offset at = last;
    for (std::size_t place = count; place-- > 0; at = load<Offset>(loose + at))
      copy_small({loose + at + sizeof at, item_bytes}, first + place * item_bytes);
  }
  loose_bytes_ = 0;
  bundles_.clear();
}

}  // namespace tidewright::traversal
