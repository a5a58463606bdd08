#include "ledger/loose_ends.hpp"

#include <bit>

namespace tidewright::ledger {

Marks marks_of(std::span<const End> ends, Trajectory first_of_member) {
  Marks marks = 0;
  for (const End end : ends)
    marks += static_cast<Marks>(end.sign()) * mark_of(first_of_member + end.id(), end.step());
  return marks;
}

void LooseEnds::add(std::span<const End> ends) {
  constexpr std::size_t prefetched = 16;
  for (std::size_t i = 0; i < ends.size(); ++i) {
    if (2 * count_ >= slots_.size()) grow();
    if (i + prefetched < ends.size()) __builtin_prefetch(&slots_[first_slot(ends[i + prefetched])], 1);
    add_one(ends[i]);
  }
}

// No slot is free between an end's first slot and its own, so those that follow a cancelled one move up.
void LooseEnds::add_one(End end) {
  const std::size_t mask = slots_.size() - 1;
  std::size_t at = first_slot(end);
  while (slots_[at] != End() && !slots_[at].cancels(end)) at = (at + 1) & mask;
  if (slots_[at] == End()) {
    slots_[at] = end;
    ++count_;
    return;
  }
  for (std::size_t next = (at + 1) & mask; slots_[next] != End(); next = (next + 1) & mask)
    if (((next - first_slot(slots_[next])) & mask) >= ((next - at) & mask))
      slots_[std::exchange(at, next)] = slots_[next];
  slots_[at] = End();
  --count_;
}

void LooseEnds::grow() {
  const Ends before = std::exchange(slots_, Ends(std::max<std::size_t>(2 * slots_.size(), 16)));
  shift_ = 64 - std::countr_zero(slots_.size());
  count_ = 0;
  for (const End end : before)
    if (end != End()) add_one(end);
}

Ends LooseEnds::take() {
  Ends ends = std::exchange(*this, {}).slots_;
  std::erase(ends, End());
  ends.shrink_to_fit();
  return ends;
}

// Each end after the first step is cancelled by a copy that stops there. Copies that go on to the end then
// leave exactly one run that begins at the first step.
std::vector<Correction> corrections_for(std::span<const End> ends, Step first) {
  std::vector<Correction> corrections;
  int runs = 0;
  for (const End end : ends) {
    runs -= end.sign();
    if (end.step() > first) corrections.push_back({-end.sign(), end.step()});
  }
  for (; runs != 1; runs += corrections.back().sign) corrections.push_back({runs < 1 ? 1 : -1, std::nullopt});
  return corrections;
}

}  // namespace tidewright::ledger
