// A [[release]] with the key `flux`.
#pragma once

#include "job/flux/inventory.hpp"

namespace tidewright::job::flux {

// Checks the release's other keys, and reads its map once. The release has its region and period. It becomes
// drawn, and its mass the sum of both signs' sizes. The map's files join the job's inputs.
Inventory read_inventory(const Section& section, const std::filesystem::path& folder, Job& job,
                         Release& release);

// What it releases, with which sign and when, for `describe` and `submit`.
field::Decisions summary_of(const Inventory& inventory, const Job& job, const Release& release,
                            const Section& section);

// Once the release has its count. It then gets its net mass.
Emissions draw(const Inventory& inventory, const Section& section, const Job& job, Release& release);

}  // namespace tidewright::job::flux
