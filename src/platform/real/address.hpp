// "host:port", where the host is a name, an IPv4 address, or an IPv6 address in brackets.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.hpp"

namespace tidewright::platform {

struct Address {
  std::string host;  // without brackets
  std::uint16_t port = 0;

  static Result<Address> parse(std::string_view text);
  std::string text() const;
  bool is_wildcard() const;  // such as 0.0.0.0, by which no other machine reaches this one
};

// The numeric address to listen on, so as to be reached as `address`. It may wait for a name server.
Result<Address> listening_address(const Address& address);

}  // namespace tidewright::platform
