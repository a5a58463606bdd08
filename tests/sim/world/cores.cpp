#include "sim/world/cores.hpp"

namespace tidewright::sim {
namespace {

using platform::seconds;

constexpr double tunnel_memory_s = 0.02;

}  // namespace

double Cores::tunnel_load(Duration now) const {
  return tunnel_load_ / (1 + seconds(now - tunnel_used_at_) / tunnel_memory_s);
}

double Cores::pace(double others) const {
  const double company = std::min(others / std::max(count_ - 1, 1U), 1.0);
  return slowness_.alone + company * (slowness_.together - slowness_.alone);
}

double Cores::slowness(Duration now) const {
  const double others = wanted_ + (tunnel_load_ > 0 ? tunnel_load(now) : 0);
  return pace(others) * std::max(1.0, (others + 1) / count_);
}

Duration Cores::pass_tunnel(Duration now, Duration cpu) {
  const Duration took = scaled(cpu, pace(wanted_ + tunnel_load(now)));
  tunnel_load_ = tunnel_load(now) + seconds(took) / tunnel_memory_s;
  tunnel_used_at_ = now;
  tunnel_cpu_ += took;
  return took;
}

}  // namespace tidewright::sim
