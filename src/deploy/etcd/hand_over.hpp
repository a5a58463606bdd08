// Before members of etcd are stopped on purpose.
#pragma once

#include "platform/real/cluster_file.hpp"

namespace tidewright::deploy {

// Gives the lead to a member whose node is not `leaving`, and sees that a majority of such members follow it.
// That they serve reads shows less: they may reach each other only through a leader that leaves.
Result<> hand_over_etcd(const platform::ClusterFile& cluster, const std::vector<std::string>& leaving);

}  // namespace tidewright::deploy
