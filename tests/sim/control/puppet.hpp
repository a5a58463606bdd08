// A node that only asks to join, and answers pulses for itself and for those behind it. It keeps no view, so
// that 16,384 of them fit in memory. It costs the coordinator what an idle node would.
#pragma once

#include "control/messages.hpp"
#include "platform/platform.hpp"

namespace tidewright::sim {

class Puppet final : private platform::Network::Receiver {
 public:
  Puppet(platform::Platform platform, membership::Member self);

 private:
  void on_frame(platform::Peer from, ByteView frame) override;
  void on_broken(platform::Peer) override {}

  platform::Platform platform_;
  std::map<NodeId, store::DiskList::Version> lists_;  // that those nodes have been sent
};

}  // namespace tidewright::sim
