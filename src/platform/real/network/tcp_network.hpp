// The real Network: a queue for each peer, and a connection while there is something to say.
#pragma once

#include <memory>
#include <string>

#include "platform/real/services.hpp"

namespace tidewright::platform {

struct NetworkSettings {
  // Raise the number after the slash whenever the layout of any message changes.
  std::string version = TIDEWRIGHT_VERSION "/22";
  // Patience is counted in ticks of our own loop, so a node that was paused blames nobody for it.
  Duration tick = std::chrono::seconds(1);
  // For sockets, TLS and framing. With none, the loop does that.
  std::size_t threads = 0;
  OnOtherVersion on_other_version;
};

// With an empty address it is a client's.
Result<std::unique_ptr<Network>> make_tcp_network(EventLoop& loop, const Credentials& credentials,
                                                  const std::string& address, spdlog::logger* log,
                                                  const NetworkSettings& settings = {});

}  // namespace tidewright::platform
