#include "client/store_channel.hpp"

namespace tidewright::client {

// Requests take far longer than a nanosecond each.
StoreChannel::StoreChannel(platform::Clock& clock, platform::Network& network)
    : network_(network), next_id_(clock.now().time_since_epoch().count()) {
  network_.listen(platform::Channel::store, *this);
}

StoreChannel::~StoreChannel() { network_.stop_listening(platform::Channel::store); }

void StoreChannel::on_frame(platform::Peer from, ByteView frame) {
  if (std::optional<store::Message> message = store::decode_message(frame))
    on_message(from, std::move(*message));
}

}  // namespace tidewright::client
