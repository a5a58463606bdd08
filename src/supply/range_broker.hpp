// Finds the cheapest way to one range of an object at a URL that this node's disk cache lacks: another node's
// disk, the node that joins that region's ranges, or a request of its own.
#pragma once

#include "supply/shelf.hpp"

namespace tidewright::supply {

class RangeBroker final : public platform::Broker {
 public:
  // `slab` is any that the range is read for. With none, only the store is asked.
  RangeBroker(Shelf& shelf, const platform::Object& object, std::optional<field::SlabKey> slab)
      : shelf_(shelf), object_(object), slab_(slab) {}
  RangeBroker(const RangeBroker&) = delete;
  ~RangeBroker() override { end_turn(); }

  Result<bool> supply(std::uint64_t offset, std::span<std::byte> to) override;
  void note(const platform::Toll& toll) override { shelf_.line.note(toll); }

  std::size_t relayed_bytes() const { return relayed_bytes_; }

 private:
  bool relay(Order::Range whole, std::span<std::byte> to);
  void end_turn();

  Shelf& shelf_;
  const platform::Object& object_;
  const std::optional<field::SlabKey> slab_;
  std::size_t relayed_bytes_ = 0;
  bool has_turn_ = false;
};

}  // namespace tidewright::supply
