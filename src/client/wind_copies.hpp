// Gives a wind that lies in files the checksums that it needs on this cluster. A node reads a copy, or a file
// that has been moved, linked or restored, only if the job has them.
#pragma once

#include "client/client.hpp"

namespace tidewright::client {

// It reads the wind whole if that is cheap, or if a node has a copy of it. It reads no URL.
Result<> pin_for_cluster(Client& client, field::Files& files);

}  // namespace tidewright::client
