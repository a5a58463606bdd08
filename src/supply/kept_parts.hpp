// The parts of a run of bricks, still in the slabs and frames that brought them. It keeps those in memory.
#pragma once

#include <atomic>
#include <mutex>
#include <utility>
#include <variant>

#include "base/shared_view.hpp"
#include "field/weave.hpp"

namespace tidewright::supply {

using PartSource = std::variant<field::SharedSlab, SharedView>;  // read here, or the part as it was sent

// Once it is complete, any thread may weave from it, and destroy it.
class KeptParts {
 public:
  using Kept = std::vector<std::pair<field::Part, PartSource>>;

  // `all_frame_bytes` counts what it keeps of frames.
  KeptParts(field::BrickIndex first, std::size_t parts,
            std::shared_ptr<std::atomic<std::size_t>> all_frame_bytes)
      : first_(first), all_frame_bytes_(std::move(all_frame_bytes)) {
    kept_.reserve(parts);
  }
  KeptParts(const KeptParts&) = delete;
  ~KeptParts() { *all_frame_bytes_ -= frame_bytes_; }

  void add(const field::Part& part, PartSource source) {
    if (const auto* floats = std::get_if<SharedView>(&source)) {
      frame_bytes_ += floats->size();
      *all_frame_bytes_ += floats->size();
    }
    kept_.emplace_back(part, std::move(source));
  }
  Kept release() { return std::move(kept_); }  // in place of weaving

  void weave(const field::Bricks& bricks, field::BrickIndex brick, float* values) const {
    std::call_once(stranding_, [&] { find_strands(bricks.field()); });
    field::weave(bricks, brick, first_, strands_, values);
  }

 private:
  void find_strands(const field::Description& field) const {
    strands_.reserve(kept_.size());
    for (const auto& [part, source] : kept_) {
      const auto* floats = std::get_if<SharedView>(&source);
      floats ? strands_.emplace_back(part, floats->view())
             : strands_.emplace_back(part, *std::get<field::SharedSlab>(source));
    }
    field::sort_for_weaving(field, strands_);
  }

  const field::BrickIndex first_;
  const std::shared_ptr<std::atomic<std::size_t>> all_frame_bytes_;
  std::size_t frame_bytes_ = 0;
  Kept kept_;
  mutable std::once_flag stranding_;  // by the first to weave, and so off the event loop
  mutable std::vector<field::Strand> strands_;
};

}  // namespace tidewright::supply
