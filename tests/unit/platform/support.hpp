// What the tests of the real platform share.
#pragma once

#include <arpa/inet.h>
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <cstdlib>

#include "platform/real/files.hpp"
#include "platform/real/services.hpp"

namespace tidewright::platform {

using namespace std::chrono_literals;

// False after a time far beyond what any test needs.
inline bool run_until(EventLoop& loop, const std::function<bool()>& done, Duration limit = 120s) {
  bool late = false;
  const auto alarm = make_clock(loop)->alarm([&] { late = true; });
  const auto glance = make_clock(loop)->alarm([] {});
  alarm->set(limit);
  while (!done() && !late) {
    if (!glance->is_set()) glance->set(10ms);
    loop.run_one();
  }
  return !late;
}

inline void run_for(EventLoop& loop, Duration time) {
  run_until(
      loop, [] { return false; }, time);
}

inline Bytes bytes(std::string_view text) {
  const auto view = std::as_bytes(std::span(text));
  return {view.begin(), view.end()};
}

struct TemporaryFolder {
  TemporaryFolder() {
    std::string name = testing::TempDir() + "tidewright-XXXXXX";
    path = ::mkdtemp(name.data());
  }
  ~TemporaryFolder() { std::filesystem::remove_all(path); }
  std::filesystem::path path;
};

// Holds a loopback port against everyone but a listener that asks for it by number.
struct ReservedPort {
  ReservedPort() {
    const int on = 1;
    ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    socklen_t size = sizeof endpoint;
    TW_CHECK(::bind(socket.get(), generic(), size) == 0 &&
             ::getsockname(socket.get(), generic(), &size) == 0);
  }
  sockaddr* generic() { return reinterpret_cast<sockaddr*>(&endpoint); }
  std::string number() const { return std::to_string(ntohs(endpoint.sin_port)); }

  Descriptor socket{::socket(AF_INET, SOCK_STREAM, 0)};
  sockaddr_in endpoint{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
};

}  // namespace tidewright::platform
