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
  // No client is told the parameters of a URL, since any may be a secret.
  void reply(platform::Peer to, Reply answered);

  // One that is too large for a frame goes as several.
  void send_in_parts(const std::string& address, Bundle bundle) {
    Message whole = std::move(bundle);
    Bytes frame = encode(whole);
    Bundle& all = std::get<Bundle>(whole);
    if (frame.size() > platform::frame_bytes_max / 2) {
      for (Report& report : all.reports) send(address, Bundle{all.relay, {std::move(report)}});
      return;
    }
    ++messages_;
    network_.send(network_.peer(address), platform::Channel::control, std::move(frame));
  }

  // Earlier messages still wait to leave. A state should then be kept back, for a newer one to replace.
  bool is_backed_up(const std::string& address) {
    constexpr std::size_t queued_bytes_max = 64 * KiB;
    return network_.queued_on(network_.peer(address), platform::Channel::control) > queued_bytes_max;
  }

  void on_frame() { ++messages_; }
  std::uint64_t messages() const { return messages_; }  // sent and received

 private:
  platform::Network& network_;
  std::uint64_t messages_ = 0;
};

}  // namespace tidewright::control
