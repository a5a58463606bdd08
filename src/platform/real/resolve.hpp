// From an address to an endpoint, without holding up the event loop.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <memory>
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

// Calls done(std::optional<Tcp::endpoint>) later.
template <class Done>
void resolve(boost::asio::io_context& io, const Address& address, Done done) {
  if (const auto endpoint = numeric_endpoint(address)) {
    boost::asio::post(io, [endpoint, done = std::move(done)]() mutable { done(endpoint); });
    return;
  }
  const auto resolver = std::make_shared<Tcp::resolver>(io);
  const auto shared = std::make_shared<Done>(std::move(done));
  try {
    resolver->async_resolve(
        address.host, std::to_string(address.port), Tcp::resolver::numeric_service,
        [resolver, shared](boost::system::error_code error, const Tcp::resolver::results_type& found) {
          (*shared)(error ? std::nullopt : std::optional(preferred_endpoint(found)));
        });
  } catch (const boost::system::system_error&) {  // it has no thread
    boost::asio::post(io, [shared] { (*shared)(std::optional<Tcp::endpoint>()); });
  }
}

}  // namespace tidewright::platform
