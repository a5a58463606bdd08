#include "client/store_channel.hpp"

namespace tidewright::client {

// Requests take far longer than a nanosecond each.
StoreChannel::StoreChannel(platform::Clock& clock, platform::Network& network)
    : network_(network), next_id_(clock.now().time_since_epoch().count()) {
  network_.listen(platform::Channel::store, *this);
}

StoreChannel::~StoreChannel() { network_.stop_listening(platform::Channel::store); }

StoreChannel::Way StoreChannel::way_to(NodeId holder, const std::string& address) {
  const platform::Peer peer = network_.peer(address);
  return {.holder = holder, .direct = peer, .by = peer};
}

bool StoreChannel::send(const Way& way, store::Through::Request request) {
  if (way.by != way.direct) return store::send(network_, way.by, store::Through{way.holder, request});
  return std::visit([&](const auto& plain) { return store::send(network_, way.by, plain); }, request);
}

// The direct way has its turns too: it may be mended, and be the only one.
bool StoreChannel::try_another(Way& way) {
  constexpr std::uint32_t direct_every = 4;
  if (!go_betweens_ || go_betweens_->empty()) return false;
  const platform::Peer likeliest = proven_go_between_.value_or(network_.peer(go_betweens_->front()));
  const std::uint32_t turn = ++way.tries % direct_every;
  if (turn == 0) {
    way.by = way.direct;
  } else if (turn == 1 && likeliest != way.by) {
    way.by = likeliest;
  } else {
    way.by = network_.peer((*go_betweens_)[++go_betweens_tried_ % go_betweens_->size()]);
  }
  return true;
}

void StoreChannel::note_answer(Way& way, platform::Peer by) {
  way.by = by;
  way.tries = 0;
  if (by != way.direct) proven_go_between_ = by;
}

void StoreChannel::on_frame(platform::Peer from, ByteView frame) {
  if (std::optional<store::Message> message = store::decode_message(frame))
    on_message(from, std::move(*message));
}

}  // namespace tidewright::client
