#include "traversal/workbench.hpp"

#include <algorithm>

namespace tidewright::traversal {

std::unique_ptr<Workbench> Workbenches::take() {
  if (const std::lock_guard lock(mutex_); !idle_.empty()) {
    auto chosen = std::ranges::find(idle_, std::this_thread::get_id(), &Idle::first);
    if (chosen == idle_.end()) chosen = idle_.begin();
    std::unique_ptr<Workbench> bench = std::move(chosen->second);
    idle_.erase(chosen);
    return bench;
  }
  return std::make_unique<Workbench>(*kit_);
}

void Workbenches::give_back(std::unique_ptr<Workbench> bench) {
  const std::lock_guard lock(mutex_);
  idle_.emplace_back(std::this_thread::get_id(), std::move(bench));
}

}  // namespace tidewright::traversal
