// A node on real sockets, a real disk and real threads.
#pragma once

#include <filesystem>

#include "node/node.hpp"
#include "platform/real/cluster_file.hpp"

namespace tidewright::node {

// Returns on SIGTERM or SIGINT, or at once if it cannot start. Logs to spdlog's default logger.
Result<> serve(const platform::ClusterFile& cluster, const std::filesystem::path& data, Settings settings);

}  // namespace tidewright::node
