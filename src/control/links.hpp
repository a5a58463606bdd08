// Sends control's messages, and counts them.
#pragma once

#include "control/messages.hpp"
#include "platform/platform.hpp"

namespace tidewright::control {

class Links {
 public:
  explicit Links(platform::Network& network) : network_(network) {}

  void send(const std::string& address, const Message& message) { reply(network_.peer(address), message); }
  void reply(platform::Peer to, const Message& message) {
    ++messages_;
    network_.send(to, platform::Channel::control, encode(message));
  }

  void on_frame() { ++messages_; }
  std::uint64_t messages() const { return messages_; }  // sent and received

 private:
  platform::Network& network_;
  std::uint64_t messages_ = 0;
};

}  // namespace tidewright::control
