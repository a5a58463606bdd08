// When its file reaches the quota, etcd raises an alarm, and takes no write until somebody lowers it.
#pragma once

#include "platform/real/etcd/gateway.hpp"

namespace tidewright::platform {

bool says_etcd_is_full(const std::string& problem);

// Drops old revisions, shrinks each member's file, and lowers the alarm. It skips what fails: if etcd is
// still full, the next write will say so. `done` is called unless the gateway is destroyed first.
void relieve_etcd(EtcdGateway& gateway, std::vector<std::string> members, std::function<void()> done);

}  // namespace tidewright::platform
