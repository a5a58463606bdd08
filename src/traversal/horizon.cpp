#include "traversal/horizon.hpp"

#include <algorithm>

namespace tidewright::traversal {
namespace {

// With less, a moment's stall moves a crowd. With more, a late node is relieved only once others must wait.
constexpr double distance_windows = 12;

}  // namespace

void Horizon::place(std::uint32_t member, std::optional<double> mean_window_nearby) {
  const double mean = mean_window_nearby.value_or(mean_window(member));
  members_[member].horizon = std::min<double>(mean + distance_windows, windows_);
}

double Horizon::mean_window(std::uint32_t member) const {
  const auto found = members_.find(member);
  if (found == members_.end()) return 0;
  double sum = 0, all_ns = 0;
  for (const auto& [window, ns] : found->second.visits_ns) sum += window * ns, all_ns += ns;
  return all_ns > 0 ? sum / all_ns : 0;
}

double Horizon::weight(QueueKey key) const {
  const auto found = members_.find(key.member);
  return found == members_.end() ? 1 : std::max(found->second.horizon - key.window, 0.0) / distance_windows;
}

double Horizon::backlog_ns() const {
  double backlog = 0;
  for (const auto& [member, its] : members_)
    for (const auto& [window, ns] : its.visits_ns) backlog += ns * weight({window, member});
  return backlog;
}

}  // namespace tidewright::traversal
