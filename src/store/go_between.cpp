#include "store/go_between.hpp"

namespace tidewright::store {

constexpr std::size_t queued_bytes_max = 4 * MiB;

void GoBetween::pass_on(platform::Peer reader, ReadThrough request, const membership::View& view) {
  if (request.holder >= view.members.size()) return;
  ReadSlices& slices = request.slices;
  if (network_.queued_bytes(reader) >= queued_bytes_max) return void(send(network_, reader, Busy{slices.id}));
  slices.id = askers_.add({reader, slices.id});
  send(network_, network_.peer(view.members[request.holder].address), slices);
}

}  // namespace tidewright::store
