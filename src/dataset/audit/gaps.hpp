// A snapshot that has no wind is a gap. Only the whole snapshot can show that, since any one slab may be
// land. So the rest is read only once a slab turns out to be empty, and only until something is found. The
// verdict depends on the snapshot alone, and not on who reads which of its slabs.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <span>

#include "dataset/cf/packing.hpp"
#include "dataset/container.hpp"
#include "field/slab.hpp"

namespace tidewright::dataset {

// What a slab of a wind holds. A snapshot's component has the greatest of its slabs'.
enum class Content : std::uint8_t {
  missing,
  blank,   // only what is read where nothing was written, which may also be a true 0
  narrow,  // a C-grid's values, no two of which are side by side across the flow, as in a channel
  values,
};

// Where a slab was read from.
struct SlabOrigin {
  const Container& container;
  const Array& array;
  const cf::Packing& packing;
  std::span<const Selection> boxes;
};

Result<Content> content_of(const field::Description& field, field::SlabKey key, const field::Slab& slab,
                           Means means, const SlabOrigin& stored);

// Safe on any thread. The description must outlive it.
class Gaps {
 public:
  using Read = std::function<Result<std::vector<Content>>(std::span<const field::SlabKey>)>;

  explicit Gaps(const field::Description& field) : field_(field) {}

  // For each of the slabs, which hold those `contents`: why it is part of a gap, or else an empty string.
  Result<std::vector<std::string>> judge(std::span<const field::SlabKey> keys,
                                         std::span<const Content> contents, const Read& read);

 private:
  using Components = std::vector<field::SlabKey>;  // of snapshots. Their `slab` is 0

  // A lower bound of a component's content, unless all its slabs have been seen.
  struct Known {
    Content content = Content::missing;
    bool is_exact = false;
  };

  // Removes those whose content is at least `enough`.
  Result<> keep_below(Content enough, Components& components, const Read& read);
  // Removes those in whose snapshot `variable` has that much.
  Result<> keep_if_below(Content enough, std::uint32_t variable, Components& components, const Read& read);
  Result<Components> find_lost(Components components, const Read& read);
  Result<Components> find_windless(Components components, const Read& read);
  void note(field::SlabKey key, Known found);
  Known known(field::SlabKey component) const;
  std::string explain(field::SlabKey component, bool is_alone) const;

  const field::Description& field_;
  mutable std::mutex mutex_;  // for known_
  std::map<field::SlabKey, Known> known_;
  // Land stays where it is, so a search begins where values were seen last.
  std::array<std::atomic<std::uint32_t>, 3> likely_slabs_{};
  std::atomic<std::uint32_t> likely_variable_ = 0;
};

}  // namespace tidewright::dataset
