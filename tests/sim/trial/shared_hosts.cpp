#include "sim/trial/shared_hosts.hpp"

namespace tidewright::sim {

using membership::Standing;

SharedHosts::SharedHosts(const Stage& stage, Findings& findings, Dice dice)
    : stage_(stage),
      findings_(findings),
      dice_(dice),
      starved_part_(dice_.one_of({0.1, 0.2, 0.4})),
      recovery_(dice_.one_of({0.0, 0.03, 0.2})),
      hosts_(stage.cluster.size()) {
  for (Host& host : hosts_) host.is_starved = dice_.chance(starved_part_);
  stage_.world.after(0s, [this] { wander(); });
}

void SharedHosts::wander() {
  for (std::size_t node = 0; node < hosts_.size(); ++node) {
    Host& host = hosts_[node];
    const Standing standing = standing_of(node);
    if (standing == Standing::present && std::exchange(host.was_called_slow, false))
      findings_.mark("a starved node was tried again");
    host.was_called_slow |= host.is_starved && standing == Standing::slow;

    host.is_starved =
        dice_.chance(host.is_starved ? 1 - recovery_ : recovery_ * starved_part_ / (1 - starved_part_));
    if (Machine& machine = stage_.cluster.machine(node); machine.running())
      machine.latest().loop.cores().set_share((host.is_starved ? 0.25 : 1) * (1 - 0.3 * dice_.fraction()));
  }
  stage_.world.after(500ms, [this] { wander(); });
}

void SharedHosts::on_strike() {
  if (stage_.onlooker.any_job_open() && std::ranges::any_of(hosts_, &Host::was_called_slow))
    findings_.mark("a fault struck while a starved node was slow");
}

Standing SharedHosts::standing_of(std::size_t node) const {
  const auto& members = stage_.onlooker.view().members;
  const auto member =
      std::ranges::find(members, stage_.cluster.machine(node).address, &membership::Member::address);
  return member == members.end() ? Standing::absent : member->standing;
}

}  // namespace tidewright::sim
