// Founds a simulated cluster before its first node starts, so that no test needs a user just for `begin`.
#pragma once

#include "base/wire.hpp"
#include "control/keys.hpp"
#include "sim/world/registry.hpp"

namespace tidewright::sim {

inline void begin_in(RegistryService& registry) {
  TW_CHECK(registry.commit(
      {.put = {{control::keys::disks, wire::encode(control::DiskRecord{.is_settled = true})}}}));
}

}  // namespace tidewright::sim
