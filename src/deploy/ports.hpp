// Loopback ports for local clusters. They lie below the range from which the kernel gives ports to
// outgoing connections, so none is taken while its node is down.
#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

#include "base/result.hpp"
#include "platform/real/address.hpp"

namespace tidewright::deploy {

// Free ports, which this user's other clusters will avoid for as long as the folder `owner` exists.
Result<std::vector<std::uint16_t>> claim_ports(std::size_t count, const std::filesystem::path& owner);

// Whether a server could listen on this numeric address now.
bool can_listen(const platform::Address& address);

inline std::string loopback(std::uint16_t port) { return platform::Address{"127.0.0.1", port}.text(); }

}  // namespace tidewright::deploy
