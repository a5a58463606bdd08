#include "control/canvass.hpp"

#include "platform/backoff.hpp"

namespace tidewright::control {
namespace {

constexpr std::size_t asked_at_once = 4;
constexpr platform::Backoff between_rounds{1s, 8s, 4};
constexpr Duration answer_holds_for = 2 * between_rounds.most;

}  // namespace

// It begins with its neighbours by number, which started beside it and are the likeliest to be on its side.
void Canvass::ask(const membership::View& view, NodeId self, std::uint64_t random) {
  if (watch_.now() < due_ || view.members[self].service != membership::Service::serving) return;
  if (rounds_ == 0) next_ = 0;
  due_ = watch_.now() + between_rounds.after(rounds_++, random);
  if (has_partner()) return links_.send(view.members[partner_].address, DoesDiskWork{partner_});

  const std::size_t nodes = view.members.size();
  for (std::size_t seen = 0, asked = 0; seen < nodes && asked < asked_at_once; ++seen) {
    next_ = next_ % nodes + 1;
    const std::size_t distance = (next_ + 1) / 2;
    const auto node =
        static_cast<NodeId>((next_ % 2 == 1 ? self + distance : self + nodes - distance) % nodes);
    // Those on this node's side are the very ones that the coordinator calls absent.
    const membership::Member& member = view.members[node];
    if (member.service != membership::Service::serving || member.disk == view.members[self].disk) continue;
    links_.send(member.address, DoesDiskWork{node});
    ++asked;
  }
}

void Canvass::on_answer(const DiskWorks& answer) {
  partner_ = answer.node;
  answered_at_ = watch_.now();
}

bool Canvass::has_partner() const {
  return partner_ != no_node && watch_.now() - answered_at_ < answer_holds_for;
}

}  // namespace tidewright::control
