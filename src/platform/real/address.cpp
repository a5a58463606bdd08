#include "platform/real/address.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <charconv>

#include "platform/real/resolve.hpp"

namespace tidewright::platform {

Result<Address> Address::parse(std::string_view text) {
  const auto refusal = [&] {
    return bad_input(fmt::format("'{}' is not an address; write HOST:PORT, such as alder:7400", text));
  };
  const std::size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) return refusal();
  std::string_view host = text.substr(0, colon);
  const std::string_view digits = text.substr(colon + 1);
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  if (bracketed) host = host.substr(1, host.size() - 2);
  const auto allowed = [&](unsigned char c) {
    return std::isalnum(c) || c == '.' || c == '-' || c == '_' || (bracketed && c == ':');
  };
  std::uint16_t port = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), port);
  if (error != std::errc() || end != digits.end() || port == 0) return refusal();
  if (host.empty() || !std::ranges::all_of(host, allowed)) return refusal();
  return Address{std::string(host), port};
}

std::string Address::text() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port)
                                             : fmt::format("[{}]:{}", host, port);
}

bool Address::is_wildcard() const {
  if (in_addr ip{}; ::inet_aton(host.c_str(), &ip) != 0) return ip.s_addr == INADDR_ANY;  // it takes "0" too
  const auto endpoint = numeric_endpoint(*this);
  return endpoint && (endpoint->address().is_unspecified() ||
                      endpoint->address() == boost::asio::ip::make_address("::ffff:0.0.0.0"));
}

Result<Address> listening_address(const Address& address) {
  if (numeric_endpoint(address)) return address;
  boost::asio::io_context io;
  boost::system::error_code error;
  const auto found = Tcp::resolver(io).resolve(address.host, "0", Tcp::resolver::numeric_service, error);
  // After a power cut the name server may come up later than we do, or not know us yet.
  if (error) return unavailable(fmt::format("cannot find the host '{}': {}", address.host, error.message()));
  const auto ip = preferred_endpoint(found).address();
  // Debian resolves a machine's own name to 127.0.1.1, which is not what the others will dial.
  if (ip.is_loopback() && address.host != "localhost")
    return Address{ip.is_v6() ? "::" : "0.0.0.0", address.port};
  return Address{ip.to_string(), address.port};
}

}  // namespace tidewright::platform
