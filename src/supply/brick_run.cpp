#include "supply/brick_run.hpp"

#include <algorithm>

#include "field/rings/ring_parts.hpp"

namespace tidewright::supply {
namespace {

constexpr std::size_t run_bytes_max = 16 * MiB;  // no brick is ready before all are

}  // namespace

bool BrickRun::extend(field::BrickKey next, const std::shared_ptr<const Pin>& pin) {
  const field::Bricks& bricks = shelf()->bricks;
  if (next != field::BrickKey{first_.member, first_.snapshot, first_.brick + size()} ||
      next.brick >= bricks.count() || next.brick % bricks.counts()[0] == 0 ||
      (size() + 1) * shelf()->brick_bytes() > run_bytes_max)
    return false;
  pins_.push_back(pin);
  return true;
}

void BrickRun::for_each_share(const field::Part& part, const auto& copy) const {
  const field::Bricks& bricks = shelf()->bricks;
  const auto [cut, first] = bricks.find(first_.brick);
  const field::Box whole = cut.box(first, size());
  for (std::uint32_t i = 0; i < size(); ++i) {
    const field::Box box = cut.box(first + i);
    const std::int32_t before = box.first[0] - whole.first[0];
    const std::int32_t offset = part.is_other_copy ? whole.size[0] - before - box.size[0] : before;
    const std::int32_t begin = std::max(part.place[0], offset);
    const std::int32_t end = std::min(part.place[0] + part.box.size[0], offset + box.size[0]);
    if (begin >= end) continue;
    field::Part share = part;
    share.box.first[0] += begin - part.place[0];
    share.box.size[0] = end - begin;
    share.place[0] = begin - offset;
    copy(share.box, field::destination_of(bricks, first_.brick + i, share, pins_[i]->slot->room()));
  }
}

void BrickRun::fill_rings(const field::Part& part, const auto& source) const {
  std::vector<float*> values(size());
  std::ranges::transform(pins_, values.begin(), [](const auto& pin) { return pin->slot->room(); });
  field::fill_ring_part(shelf()->bricks, first_.brick, part, source, values);
}

void BrickRun::fill(const field::Part& part, const PartSource& source) const {
  if (const auto* slab = std::get_if<field::SharedSlab>(&source)) {
    if (shelf()->field().rings) return fill_rings(part, **slab);
    return for_each_share(part, [&](const field::Box& box, field::Destination to) { (*slab)->cut(box, to); });
  }
  const ByteView floats = std::get<SharedView>(source).view();
  if (shelf()->field().rings) return fill_rings(part, floats);
  for_each_share(part, [&](const field::Box& box, field::Destination to) {
    field::paste(box, floats.data() + (box.first[0] - part.box.first[0]) * sizeof(float),
                 part.box.size[0] * sizeof(float), to);
  });
}

void BrickRun::give_up() const {
  for (const auto& pin : pins_) pin->is_given_up = true, pin->is_being_fetched = false;
}

}  // namespace tidewright::supply
