// A job's seeds lie in the store as chunks of one leg, with a shard for each piece of the list. They go under
// an id of their own, and so have their own files, and are never taken for results.
#pragma once

#include "store/chunk.hpp"
#include "store/paper.hpp"

namespace tidewright::store {

// Also the job's id, from that of its seeds.
constexpr JobId seeds_id(JobId job) { return ~job; }

constexpr const char* seeds_suffix = ".seeds";  // of their files

// It names the cluster, since seeds may lie in a folder before any deed does.
constexpr Tally seeds_tally(ClusterId cluster) {
  return {.digest = {cluster, 0}, .steps = ~std::uint64_t{0}};
}
constexpr bool holds_seeds(const Tally& tally) { return tally.steps == seeds_tally(0).steps; }

}  // namespace tidewright::store
