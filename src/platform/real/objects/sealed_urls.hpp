// Any parameter of a URL may be a secret, and nodes need them all. So a stored job has them only encrypted,
// under a key that comes from the cluster file.
#pragma once

#include <memory>

#include "platform/objects.hpp"
#include "platform/real/credentials.hpp"

namespace tidewright::platform {

// Equal URLs stay equal, so that jobs share what they read. A Zarr store's keys may be appended to the
// result.
std::string sealed_url(const std::string& url, const Credentials& credentials);

// Reads from `store`, and takes sealed URLs too.
std::unique_ptr<Objects> unsealing(std::unique_ptr<Objects> store, const Credentials& credentials);

}  // namespace tidewright::platform
