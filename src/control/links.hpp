// Sends control's messages, and notices when a node that it talks to has been killed: a connection
// breaks, and dialling again breaks too. Nothing is concluded from silence here.
#pragma once

#include "control/messages.hpp"
#include "platform/platform.hpp"

namespace tidewright::control {

class Links {
 public:
  Links(platform::Platform platform, std::function<void(const std::string& address)> on_refused);

  void send(const std::string& address, const Message& message);
  void reply(platform::Peer to, const Message& message);

  void on_frame(platform::Peer from);
  void on_broken(platform::Peer peer);
  std::uint64_t messages() const { return messages_; }  // sent and received

 private:
  struct Link {
    std::string address;
    platform::Instant sent_at;
    std::optional<platform::Instant> broke_at;  // with nothing heard since
    bool redial = false;
  };
  void redial();

  platform::Platform platform_;
  std::function<void(const std::string&)> on_refused_;
  std::map<platform::Peer, Link> links_;  // at most one for each node
  std::unique_ptr<platform::Alarm> redial_alarm_;
  std::uint64_t messages_ = 0;
};

}  // namespace tidewright::control
