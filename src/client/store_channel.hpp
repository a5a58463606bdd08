// A client's end of Channel::store. One may exist at a time on each network.
// A holder that is silent may only be behind a cut link, so any request can go through another node.
#pragma once

#include "platform/clock.hpp"
#include "store/messages.hpp"

namespace tidewright::client {

class StoreChannel : private platform::Network::Receiver {
 public:
  // Addresses of living nodes, in the order to try them.
  void use_go_betweens(std::vector<std::string> addresses) { go_betweens_ = std::move(addresses); }

 protected:
  // How a holder is reached.
  struct Way {
    NodeId holder = no_node;
    platform::Peer direct = 0;
    platform::Peer by = 0;    // where requests are sent: to `direct`, or to a go-between
    std::uint32_t tries = 0;  // of other ways, since it last answered
  };

  StoreChannel(platform::Clock& clock, platform::Network& network);
  StoreChannel(const StoreChannel&) = delete;
  ~StoreChannel() override;

  virtual void on_message(platform::Peer from, store::Message message) = 0;

  Way way_to(NodeId holder, const std::string& address);
  bool send(const Way& way, store::Through::Request request);
  bool knows_go_betweens() const { return go_betweens_.has_value(); }
  // False if there is no other.
  bool try_another(Way& way);
  void note_answer(Way& way, platform::Peer by);

  platform::Network& network_;
  // Rises with each request, and is above any that an earlier user of this network may yet have answered.
  std::uint64_t next_id_;

 private:
  void on_frame(platform::Peer from, ByteView frame) final;

  std::optional<std::vector<std::string>> go_betweens_;
  std::size_t go_betweens_tried_ = 0;
  std::optional<platform::Peer> proven_go_between_;  // the last to bring an answer
};

}  // namespace tidewright::client
