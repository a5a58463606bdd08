// Bricks that follow each other along x, in one snapshot. Files are read by rows, so these mostly lie in the
// same slabs, and have together about as few parts as one of them has alone.
#pragma once

#include "supply/kept_parts.hpp"
#include "supply/shelf.hpp"

namespace tidewright::supply {

class BrickRun {
 public:
  BrickRun(field::BrickKey first, std::shared_ptr<const Pin> pin) : first_(first), pins_{std::move(pin)} {}

  // Says whether it took the brick.
  bool extend(field::BrickKey next, const std::shared_ptr<const Pin>& pin);

  field::BrickKey first() const { return first_; }
  const std::shared_ptr<Shelf>& shelf() const { return pins_.front()->shelf; }
  std::span<const std::shared_ptr<const Pin>> pins() const { return pins_; }
  std::vector<field::Part> parts() const { return field::parts_of(shelf()->bricks, first_, size()); }

  // Copies one of its parts into every brick that has a share in it. Any thread may.
  void fill(const field::Part& part, const PartSource& source) const;
  void give_up() const;

 private:
  std::uint32_t size() const { return static_cast<std::uint32_t>(pins_.size()); }
  void for_each_share(const field::Part& part, const auto& copy) const;
  void fill_rings(const field::Part& part, const auto& source) const;

  field::BrickKey first_;
  std::vector<std::shared_ptr<const Pin>> pins_;
};

}  // namespace tidewright::supply
