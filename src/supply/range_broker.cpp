#include "supply/range_broker.hpp"

namespace tidewright::supply {
namespace {

// A larger range is worth a request of its own.
constexpr std::uint64_t joined_bytes_max = 1 * MiB;

}  // namespace

Result<bool> RangeBroker::supply(std::uint64_t offset, std::span<std::byte> to) {
  end_turn();
  if (!slab_ || to.empty()) return false;
  const std::uint32_t file = field::Slabs(shelf_.field(), *slab_).stretch().file;
  if (!belongs_to(object_, shelf_.field().files, file)) return false;
  // The cache names a range by its object's checksums too, which are too large to send.
  if (!object_.checksums && shelf_.line.borrows() && relay({*slab_, file, object_, offset, 0, true}, to))
    return true;
  if (to.size() > joined_bytes_max || to.size() == object_.bytes) return false;
  has_turn_ = shelf_.line.await_turn();
  if (has_turn_) return false;
  platform::Object unchecked = object_;
  unchecked.checksums = {};
  return relay({*slab_, file, std::move(unchecked), offset, 0, false}, to);
}

bool RangeBroker::relay(Order::Range whole, std::span<std::byte> to) {
  const std::size_t all = to.size();
  for (Order::Range range = std::move(whole); !to.empty(); range.offset += range.bytes) {
    range.bytes = std::min(to.size(), region_bytes - range.offset % region_bytes);
    const SharedView bytes = shelf_.line.relay(range);
    if (bytes.size() != range.bytes) return false;
    std::memcpy(to.data(), bytes.view().data(), range.bytes);
    to = to.subspan(range.bytes);
    platform::Pulse::beat();
  }
  relayed_bytes_ += all;
  return true;
}

void RangeBroker::end_turn() {
  if (std::exchange(has_turn_, false)) shelf_.line.end_turn();
}

}  // namespace tidewright::supply
