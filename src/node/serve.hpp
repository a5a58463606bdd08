// A node on real sockets, a real disk and real threads.
#pragma once

#include <filesystem>

#include "node/node.hpp"
#include "platform/real/cluster_file.hpp"

namespace tidewright::node {

// Makes a service that shares the node's network and event loop, but is no part of its protocols.
using Lodger = std::function<std::shared_ptr<void>(platform::Network&)>;

// Returns on SIGTERM or SIGINT, or at once if it cannot start. Logs to spdlog's default logger.
Result<> serve(const platform::ClusterFile& cluster, const std::filesystem::path& data,
               const Settings& settings, const Lodger& lodger);

}  // namespace tidewright::node
