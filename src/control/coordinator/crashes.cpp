#include "control/coordinator/crashes.hpp"

#include <fmt/format.h>

#include <cmath>

namespace tidewright::control {

// A lost node's work is taken up within seconds. A later crash came from other work, which may be sound.
constexpr double same_work_within_s = 600;

void Crashes::add(const job::Crash& crash) {
  if (verdict_) return;
  for (const auto& [address, other] : latest_) {
    if (address == crash.address || std::abs(crash.at - other.at) > same_work_within_s) continue;
    verdict_ = fmt::format(
        "it crashed the nodes at {} ({}) and {} ({}), so it is not started again: check its files for "
        "damage, and report this with those nodes' logs",
        address, other.signal, crash.address, crash.signal);
    return;
  }
  job::Crash& latest = latest_.try_emplace(crash.address, crash).first->second;
  if (crash.at >= latest.at) latest = crash;
}

}  // namespace tidewright::control
