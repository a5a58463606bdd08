// Has the holders reread all that is stored of a job: its chunks, its seeds and its deed. Each call blocks.
#pragma once

#include "client/client.hpp"
#include "client/verifier.hpp"

namespace tidewright::client {

Result<Verification> audit(Client& client, const control::Estate& estate, store::Outcomes ends);

// Whether all that these nodes hold of it has its copies on nodes that stay, by what those have just read.
// It is false too if `go_on` says to stop first.
Result<bool> can_do_without(Client& client, const control::Estate& estate,
                            const std::vector<std::string>& addresses, const std::function<bool()>& go_on);

}  // namespace tidewright::client
