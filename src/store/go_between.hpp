// Asks a holder on behalf of a client that cannot reach it, and passes the answer back.
// It repeats nothing and checks nothing: the client does both.
#pragma once

#include "membership/view.hpp"
#include "platform/askers.hpp"
#include "store/messages.hpp"

namespace tidewright::store {

class GoBetween {
 public:
  GoBetween(const platform::Clock& clock, platform::Network& network) : network_(network), askers_(clock) {}

  void pass_on(platform::Peer client, Through through, const membership::View& view);
  // Slices, Verified or Busy.
  void pass_back(auto answer) {
    const auto asker = askers_.take(answer.id);
    if (!asker) return;
    answer.id = asker->number;
    send(network_, asker->peer, std::move(answer));
  }

 private:
  platform::Network& network_;
  platform::Askers askers_;
};

}  // namespace tidewright::store
