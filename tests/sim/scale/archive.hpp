// A shared filesystem of wind files that do not exist. Their values are a synthetic flow's or those of
// coarser files, and reading them takes virtual time. The linker sends Dataset::read here, so all else is as
// shipped.
#pragma once

#include <map>

#include "dataset/dataset.hpp"
#include "sim/scale/coarse_wind.hpp"
#include "sim/scale/miniature.hpp"
#include "sim/world/world.hpp"

namespace tidewright::sim {

struct ArchiveSpeed {
  double bytes_per_second = 0;  // for all readers together, first come first served
  double inflate_byte_ns = 0;   // on a core of the reader's, after that
  double disk_bytes_per_second = 0;
};

// There may be one at a time.
class Archive {
 public:
  Archive(World& world, const Miniature& job, ArchiveSpeed speed);
  Archive(const Archive&) = delete;
  ~Archive();

  // The small job's field as files, with its levels cut into strips, since it has so few of them.
  field::Description describe() const;
  // Gives a machine its way to the files, and a disk cache of that many of their bytes at full size.
  void mount(Machine& machine, double cache_bytes);
  std::vector<field::SharedSlab> read(const field::Description& files, platform::Objects& objects,
                                      std::span<const field::SlabKey> keys);
  void reset_counts() { bytes_read_ = bytes_from_caches_ = 0; }
  // At full size.
  double bytes_read() const { return bytes_read_; }
  double bytes_from_caches() const { return bytes_from_caches_; }

 private:
  class Mount;

  double full_bytes(const field::Description& files, const field::Box& box) const;
  field::Slab generate(const field::Description& files, field::SlabKey key);
  field::SharedSlab slab(const field::Description& files, field::SlabKey key);
  std::shared_ptr<float> snapshot(std::uint32_t member, std::uint32_t index);

  World& world_;
  const Miniature& job_;
  const ArchiveSpeed speed_;
  const field::Bricks whole_;  // the grid as one brick
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::weak_ptr<float>> snapshots_;
  std::optional<CoarseWind> coarse_;
  Duration free_at_{};
  double bytes_read_ = 0, bytes_from_caches_ = 0;
};

}  // namespace tidewright::sim
