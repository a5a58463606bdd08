// A [[release]] whose `file` has a row for each of many releases, such as the receptors of an inversion.
#pragma once

#include <filesystem>
#include <functional>

#include "job/job.hpp"
#include "job/section.hpp"

namespace tidewright::job {

// Gives `take` each row as a [[release]] of its own, with the section's other keys. A Mistake gets the row's
// line.
void for_each_row(const Section& section, const std::filesystem::path& folder, const Job& job,
                  const std::function<void(const Section&)>& take);

}  // namespace tidewright::job
