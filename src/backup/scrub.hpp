// Rereads the packs of a back-up, and proves every chunk as `restore` would.
#pragma once

#include "backup/archive.hpp"
#include "client/client.hpp"

namespace tidewright::backup {

// `packs` must cover `all`. A pack that is damaged or unreadable is written again from `source`, the cluster
// that has the job, and then reread. Without a source it is an error. Returns how many bytes were written.
Result<std::uint64_t> scrub(const Place& folder, const Shards& all, const Packs& packs,
                            client::Client* source);

}  // namespace tidewright::backup
