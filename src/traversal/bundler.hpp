// Gathers records into bundles (ledger/records.hpp) on the thread that makes them, while they are in its
// cache.
#pragma once

#include <utility>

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
  struct Label {
    std::uint32_t shard;
    Step step;
    NodeId home;
    std::uint8_t flags;

    bool operator==(const Label&) const = default;
  };
  using Offset = std::uint32_t;  // in `loose_`
  struct Bundle {
    Label label;
    std::uint16_t count = 0;
    Offset last = 0;
  };
  static constexpr int table_bits = 10;

  const job::Job& job_;
  const std::size_t item_bytes_;  // of a record in its bundle
  const std::uint16_t count_max_;
  Trajectory first_trajectory_ = 0;
  std::uint32_t first_shard_ = 0;
  // Records in the order made. Before each is the Offset of the one before it in its bundle.
  Bytes loose_;
  Offset loose_bytes_ = 0;
  std::vector<Bundle> bundles_;
  // By a label's hash, the bundle last opened. A collision, or a stale entry, only opens another.
  std::array<std::uint16_t, 1 << table_bits> table_{};
  Bins bins_;
};

inline void Bundler::add(const job::ParticleHeader& particle, ByteView values) {
  if (loose_bytes_ == loose_.size()) flush();
  const std::uint64_t id = particle.trajectory - first_trajectory_;
  const auto shard = static_cast<std::uint32_t>(id / job_.plan.shard_size);
  const auto index = static_cast<ledger::BundleIndex>(id % job_.plan.shard_size);
  const Label label{first_shard_ + shard, particle.step, particle.home,
                    static_cast<std::uint8_t>(particle.flags & job::ParticleHeader::odd_leg)};
  std::uint16_t& entry = table_[(shard + (particle.step * 0x9e3779b9U >> (32 - table_bits))) % table_.size()];
  if (entry >= bundles_.size() || bundles_[entry].label != label || bundles_[entry].count == count_max_) {
    entry = static_cast<std::uint16_t>(bundles_.size());
    bundles_.push_back({label});
  }
  Bundle& bundle = bundles_[entry];
  ++bundle.count;
  const Offset before = std::exchange(bundle.last, loose_bytes_);
  std::byte* place = &loose_[loose_bytes_];
  loose_bytes_ += sizeof before + item_bytes_;
  std::memcpy(place, &before, sizeof before);
  std::memcpy(place + sizeof before, &index, sizeof index);
  copy_small(values, place + sizeof before + sizeof index);
}

}  // namespace tidewright::traversal
