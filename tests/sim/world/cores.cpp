#include "sim/world/cores.hpp"

namespace tidewright::sim {
namespace {

using platform::seconds;

constexpr double tunnel_memory_s = 0.02;

}  // namespace

double Cores::tunnel_load(Duration now) const {
  return tunnel_load_ / (1 + seconds(now - tunnel_used_at_) / tunnel_memory_s);
}

double Cores::slowness(Duration now) const {
  const double others = wanted_ + (tunnel_load_ > 0 ? std::min(tunnel_load(now), 1.0) : 0);
  const double company = std::min(others / std::max(count_ - 1, 1U), 1.0);
  return (slowness_.alone + company * (slowness_.together - slowness_.alone)) *
         std::max(1.0, (others + 1) / count_);
}

Duration Cores::pass_tunnel(Duration now, Duration cpu) {
  const Duration took = scaled(cpu, slowness_.together);
  tunnel_load_ = tunnel_load(now) + seconds(took) / tunnel_memory_s;
  tunnel_used_at_ = now;
  tunnel_cpu_ += took;
  tunnel_free_at_ = std::max(tunnel_free_at_, now) + took;
  return tunnel_free_at_ - now;
}

}  // namespace tidewright::sim
