#include "store/go_between.hpp"

namespace tidewright::store {

constexpr std::size_t queued_bytes_max = 4 * MiB;

void GoBetween::pass_on(platform::Peer client, Through through, const membership::View& view) {
  if (through.holder >= view.members.size()) return;
  const auto forward = [&](auto& request) {
    if (network_.queued_bytes(client) >= queued_bytes_max)
      return void(send(network_, client, Busy{request.id}));
    request.id = askers_.add({client, request.id});
    send(network_, network_.peer(view.members[through.holder].address), request);
  };
  std::visit(forward, through.request);
}

}  // namespace tidewright::store
