// Who waits for the answer to each request that a node has passed on. Many are never answered, so the
// oldest are forgotten, and their askers ask again.
#pragma once

#include <map>
#include <optional>

#include "platform/clock.hpp"
#include "platform/network.hpp"

namespace tidewright::platform {

class Askers {
 public:
  struct Asker {
    Peer peer = 0;
    std::uint64_t number = 0;  // that it gave its request
  };

  // Numbers count up from the clock, so an answer meant for an earlier process at this address fits none.
  explicit Askers(const Clock& clock) : last_(clock.now().time_since_epoch().count()) {}

  // Returns the number under which to pass the request on.
  std::uint64_t add(Asker asker) {
    if (waiting_.size() == waiting_max) waiting_.erase(waiting_.begin());
    waiting_[++last_] = asker;
    return last_;
  }
  std::optional<Asker> take(std::uint64_t number) {
    const auto found = waiting_.extract(number);
    return found ? std::optional(found.mapped()) : std::nullopt;
  }

 private:
  static constexpr std::size_t waiting_max = 1024;

  std::map<std::uint64_t, Asker> waiting_;
  std::uint64_t last_;
};

}  // namespace tidewright::platform
