// Gathers records into bundles (ledger/records.hpp) on the thread that makes them, while they are in its
// cache.
#pragma once

#include "job/job.hpp"
#include "ledger/records.hpp"
#include "traversal/bins.hpp"

namespace tidewright::traversal {

class Bundler {
 public:
  explicit Bundler(const job::Job& job);  // which must outlive it

  // Forgets all records. Those that follow are of this member.
  void begin(std::uint32_t member);
  void add(const job::ParticleHeader& particle, ByteView values);
  // Moves what was added to the bins.
  void flush();
  // By home. Each has whole bundles, and fits in a letter.
  const Bins& bins() const { return bins_; }

 private:
  struct Bundle {
    std::uint64_t shard_and_step = 0;
    NodeId home = no_node;
    std::uint8_t flags = 0;
    std::uint16_t count = 0;
  };
  static constexpr int table_bits = 10;

  // Opens a bundle for records like this one, and returns its number.
  std::uint8_t open(Bundle bundle);
  std::byte* place_of(std::size_t bundle) { return &room_[bundle * bundle_bytes_]; }

  const job::Job& job_;
  const std::size_t item_bytes_;  // of a record in its bundle
  const std::size_t count_max_, bundle_bytes_, bundles_max_;
  Trajectory first_trajectory_ = 0;
  std::uint32_t first_shard_ = 0;
  std::vector<Bundle> bundles_;
  std::unique_ptr<std::byte[]> room_;  // for their records
  // By a hash of shard and step, the bundle last opened. A collision, or a stale entry, only opens another.
  std::array<std::uint8_t, 1 << table_bits> table_{};
  Bins bins_;
};

inline void Bundler::add(const job::ParticleHeader& particle, ByteView values) {
  const std::uint64_t id = particle.trajectory - first_trajectory_;
  const std::uint64_t shard = first_shard_ + id / job_.plan.shard_size,
                      shard_and_step = shard << 32 | particle.step;
  const auto index = static_cast<ledger::BundleIndex>(id % job_.plan.shard_size);
  const std::uint8_t flags = particle.flags & job::ParticleHeader::odd_leg;
  const auto has_room = [&](const Bundle& bundle) {
    return bundle.shard_and_step == shard_and_step && bundle.home == particle.home && bundle.flags == flags &&
           bundle.count < count_max_;
  };
  std::uint8_t& entry = table_[(shard + (particle.step * 0x9e3779b9U >> (32 - table_bits))) % table_.size()];
  if (entry >= bundles_.size() || !has_room(bundles_[entry]))
    entry = open({shard_and_step, particle.home, flags});
  std::byte* place = place_of(entry) + bundles_[entry].count++ * item_bytes_;
  __builtin_prefetch(place + 64, 1);
  std::memcpy(place, &index, sizeof index);
  copy_small(values, place + sizeof index);
}

}  // namespace tidewright::traversal
