// From an address to an endpoint, without holding up the event loop.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <functional>
#include <optional>

#include "platform/real/address.hpp"

namespace tidewright::platform {

using Tcp = boost::asio::ip::tcp;

inline std::optional<Tcp::endpoint> numeric_endpoint(const Address& address) {
  boost::system::error_code error;
  const auto ip = boost::asio::ip::make_address(address.host, error);
  if (error) return std::nullopt;
  return Tcp::endpoint(ip, address.port);
}

// IPv4 if there is a choice: those who listen and those who dial must choose alike.
inline Tcp::endpoint preferred_endpoint(const Tcp::resolver::results_type& found) {
  for (const auto& entry : found) {
    if (entry.endpoint().address().is_v4()) return entry.endpoint();
  }
  return found.begin()->endpoint();
}

using Resolved = std::function<void(const std::optional<Tcp::endpoint>&)>;
// Calls `done` later. A name that is slow to look up holds up no other.
void resolve(boost::asio::io_context& io, const Address& address, Resolved done);

}  // namespace tidewright::platform
