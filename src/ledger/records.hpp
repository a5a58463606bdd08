// How records travel home: in bundles, each of one shard and one step. So a home finds the leg and the place
// once for many records, and no record repeats what it shares with the others.
#pragma once

#include "base/ids.hpp"

namespace tidewright::ledger {

// Each of the `count` records that follow is a BundleIndex, and then its values.
struct [[gnu::packed]] BundleHead {
  std::uint32_t shard;
  Step step;
  std::uint16_t count;
  std::uint8_t flags;  // the particles' odd_leg
};

using BundleIndex = std::uint32_t;  // of a particle within its shard

}  // namespace tidewright::ledger
