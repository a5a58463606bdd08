// A fingerprint covers the ends of the job that `from` names, which may be deleted once it has served.
#pragma once

#include <filesystem>

#include "job/track.hpp"

namespace tidewright::cli {

// Keeps what `read_job` gives in `folder`, and gives that from then on.
job::JobReader keeping_ends(job::JobReader read_job, const std::filesystem::path& folder);

}  // namespace tidewright::cli
