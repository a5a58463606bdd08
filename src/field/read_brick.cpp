#include <list>
#include <map>
#include <mutex>

#include "field/netcdf/reader.hpp"
#include "field/source.hpp"

namespace tidewright::field {
namespace {

// The slabs used last, for the whole process. Neighbouring bricks need the same ones.
class RecentSlabs {
 public:
  Result<SharedSlab> get(const Description& field, SlabKey key) {
    const std::lock_guard lock(mutex_);
    if (const auto found = by_name_.find(name_of(field, key)); found != by_name_.end()) {
      by_age_.splice(by_age_.end(), by_age_, found->second);
      return found->second->second;
    }
    // Of the snapshots that are inflated anyway, keep as many as would half fill the cache.
    const auto kept =
        static_cast<std::uint32_t>(std::max<std::uint64_t>(bytes_max / 2 / field.snapshot_bytes(), 1));
    const auto [earliest, latest] = Slabs(field, key).inflated_together();
    const std::uint32_t first = key.snapshot - (key.snapshot - earliest) % kept;
    const std::uint32_t last = std::min(latest, first + kept - 1);
    const auto read = netcdf::read_slabs(field, {{key, first, last}}, pages_);
    TW_TRY(read);
    for (SlabKey each = key; const SharedSlab& slab : *read) {
      each.snapshot = first + static_cast<std::uint32_t>(&slab - read->data());
      keep(name_of(field, each), slab);
    }
    return (*read)[key.snapshot - first];
  }

 private:
  static constexpr std::size_t bytes_max = 256 * MiB;
  using Entry = std::pair<Bytes, SharedSlab>;

  // All that a slab's values depend on, since several jobs may be read in one process.
  static Bytes name_of(const Description& field, SlabKey key) {
    const Slabs slabs(field, key);
    Bytes name;
    wire::Writer{name}(slabs.record(), slabs.box(key.slab), field.variables[key.variable].name, slabs.file(),
                       slabs.layout());
    return name;
  }

  void keep(const Bytes& name, const SharedSlab& slab) {
    if (by_name_.contains(name)) return;
    by_name_[name] = by_age_.insert(by_age_.end(), {name, slab});
    for (bytes_ += slab->bytes; bytes_ > bytes_max && by_age_.size() > 1; by_age_.pop_front()) {
      bytes_ -= by_age_.front().second->bytes;
      by_name_.erase(by_age_.front().first);
    }
  }

  struct ByBytes {
    static std::string_view text(const Bytes& name) {
      return {reinterpret_cast<const char*>(name.data()), name.size()};
    }
    bool operator()(const Bytes& a, const Bytes& b) const { return text(a) < text(b); }
  };

  std::mutex mutex_;
  netcdf::Pages pages_;
  std::list<Entry> by_age_;
  std::map<Bytes, std::list<Entry>::iterator, ByBytes> by_name_;
  std::size_t bytes_ = 0;
};

}  // namespace

Result<> read_brick(const Bricks& bricks, BrickKey key, float* values) {
  static RecentSlabs recent;
  Bytes cut;
  for (const Part& part : parts_of(bricks, key)) {
    const Result<SharedSlab> slab = recent.get(bricks.field(), part.slab);
    TW_TRY(slab);
    cut.resize(part.bytes());
    (*slab)->cut(part.box, cut.data());
    paste(bricks, key.brick, part, cut.data(), values);
  }
  interleave_wind(bricks, key.brick, values);
  return {};
}

}  // namespace tidewright::field
