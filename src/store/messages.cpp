#include "store/messages.hpp"

namespace tidewright::store {

bool send(platform::Network& network, platform::Peer to, const Message& message) {
  return network.send(to, platform::Channel::store, wire::encode(message));
}

bool send_chunk(platform::Network& network, platform::Peer to, const Ticket& ticket, SharedView chunk) {
  return network.send_pieces(to, platform::Channel::store, wire::encode(Message{Put{ticket}}),
                             {std::move(chunk)});
}

std::optional<Message> decode_message(ByteView frame) { return wire::decode<Message>(frame); }

}  // namespace tidewright::store
