// A client's end of Channel::store. One may exist at a time on each network.
#pragma once

#include "platform/clock.hpp"
#include "store/messages.hpp"

namespace tidewright::client {

class StoreChannel : private platform::Network::Receiver {
 protected:
  StoreChannel(platform::Clock& clock, platform::Network& network);
  StoreChannel(const StoreChannel&) = delete;
  ~StoreChannel() override;

  virtual void on_message(platform::Peer from, store::Message message) = 0;

  platform::Network& network_;
  // Rises with each request, and is above any that an earlier user of this network may yet have answered.
  std::uint64_t next_id_;

 private:
  void on_frame(platform::Peer from, ByteView frame) final;
};

}  // namespace tidewright::client
