#include "store/messages.hpp"

namespace tidewright::store {

bool send(platform::Network& network, platform::Peer to, const Message& message) {
  return network.send(to, platform::Channel::store, wire::encode(message));
}

std::optional<Message> decode_message(ByteView frame) { return wire::decode<Message>(frame); }

}  // namespace tidewright::store
