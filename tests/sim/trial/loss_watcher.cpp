#include "sim/trial/loss_watcher.hpp"

#include "traversal/work.hpp"

namespace tidewright::sim {

void LossWatcher::on_pulse(const job::Pulse& pulse) {
  is_calling_ = false;
  for (const job::Roll& roll : pulse.rolls) {
    is_calling_ |= roll.stage != job::Roll::Stage::none;
    if (!roll.former_homes.empty()) note("a former home's particles were dropped");
  }
  is_recounting_ = false;
  for (const auto& [member, summing] : pulse.summing) {
    if (summing.recount.serial == 0) continue;
    is_recounting_ |= summing.stored_until < summing.recount.leg + summing.recount.legs;
    note(summing.recount.is_afresh ? "a leg was counted again whole" : "a leg's sums were corrected");
  }
}

void LossWatcher::on_worked(const traversal::Work& work) {
  if (!work.posting) return;
  if (work.posting->missed > 0)
    findings_.marks["particles that did not answer a roll call"] += work.posting->missed;
  if (work.posting->late > 0) findings_.marks["particles that were found late"] += work.posting->late;
}

void LossWatcher::on_strike() {
  if (is_calling_) findings_.mark("a fault struck during a roll call");
  if (is_recounting_) findings_.mark("a fault struck during a recount");
}

}  // namespace tidewright::sim
