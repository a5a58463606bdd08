#include "sim/world/scheduler.hpp"

namespace tidewright::sim {

void Scheduler::after(Duration delay, Action action, const void* owner) {
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const std::uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  slots_[slot] = {std::move(action), owner};
  due_.push({now_ + std::max(delay, Duration{}), events_asked_++, slot});
}

void Scheduler::cancel_all_of(const void* owner) {
  std::vector<Slot> cancelled;  // destroyed last, since a destructor may ask for another event
  for (Slot& slot : slots_) {
    if (slot.owner == owner) cancelled.push_back(std::exchange(slot, {}));
  }
}

bool Scheduler::step(Duration limit) {
  if (due_.empty() || due_.top().time > limit) {
    now_ = std::max(now_, limit);
    return false;
  }
  const Due due = due_.top();
  due_.pop();
  now_ = due.time;
  const Slot slot = std::exchange(slots_[due.slot], {});
  free_slots_.push_back(due.slot);
  if (slot.action) {
    ++events_run_;
    note(now_.count());
    slot.action();
  }
  return true;
}

}  // namespace tidewright::sim
