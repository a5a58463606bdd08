// Notes the seeds that a job leaves out in its Seeding::outsiders.
#pragma once

#include "job/buried.hpp"

namespace tidewright::job {

// With no `member`, all share the seed. It is `buried` if that is why it is left out.
void note_outsider(Job& job, const Seed& seed, std::optional<std::uint32_t> member = std::nullopt,
                   const Buried* buried = nullptr);

}  // namespace tidewright::job
