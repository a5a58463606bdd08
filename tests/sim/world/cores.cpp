#include "sim/world/cores.hpp"

namespace tidewright::sim {
namespace {

using platform::seconds;

constexpr double aside_memory_s = 0.02;

}  // namespace

double Cores::aside_load(Duration now) const {
  return aside_load_ / (1 + seconds(now - aside_used_at_) / aside_memory_s);
}

double Cores::pace(double others) const {
  const double company = std::min(others / std::max(count_ - 1, 1U), 1.0);
  return slowness_.alone + company * (slowness_.together - slowness_.alone);
}

double Cores::slowness(Duration now) const {
  const double others = other_threads(now);
  return pace(others) * std::max(1.0, (others + 1) / count_) / share_;
}

double Cores::efficiency(Duration now) const {
  return share_ / std::max(1.0, (other_threads(now) + 1) / count_);
}

Duration Cores::work_aside(Duration now, Duration cpu) {
  const Duration took = scaled(cpu, pace(wanted_ + aside_load(now)) / share_);
  aside_load_ = aside_load(now) + seconds(took) / aside_memory_s;
  aside_used_at_ = now;
  aside_cpu_ += took;
  return took;
}

}  // namespace tidewright::sim
