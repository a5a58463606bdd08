#include "deploy/etcd/hand_over.hpp"

#include "deploy/etcd/admin.hpp"

namespace tidewright::deploy {

Result<> hand_over_etcd(const platform::ClusterFile& cluster, const std::vector<std::string>& leaving) {
  using namespace std::chrono_literals;
  constexpr std::size_t turns_each = 3;
  platform::EventLoop loop;
  EtcdAdmin admin(loop, cluster);
  const auto stays = [&](std::size_t member) {
    return member < cluster.etcd.size() && std::ranges::count(leaving, cluster.etcd[member].node) == 0;
  };
  std::vector<std::size_t> staying = admin.everyone();
  std::erase_if(staying, std::not_fn(stays));

  for (std::size_t turn = 0, moves = 0; turn < turns_each * staying.size(); ++turn) {
    if (turn > 1) loop.run_until([] { return false; }, 1s);
    const std::optional<std::size_t> witness = admin.first_in_quorum(admin.everyone());
    if (!witness) continue;
    const auto before = admin.status(*witness);
    const auto seats = admin.seats(*witness);
    if (!before || !seats) continue;
    const auto leader = std::ranges::find(*seats, before->leader, &Seat::id);
    if (leader == seats->end()) continue;
    if (stays(leader->member) &&
        std::cmp_greater(2 * std::ranges::count_if(admin.all_in_quorum(), stays), cluster.etcd.size())) {
      const auto after = admin.status(leader->member);
      if (after && after->leader == leader->id && after->term == before->term) return {};
    }
    const auto next = std::ranges::find(*seats, staying[moves++ % staying.size()], &Seat::member);
    if (next != seats->end() && next != leader) std::ignore = admin.move_lead(leader->member, *next);
  }
  return failure(
      "the members of etcd that would stay do not reach each other, and would have no quorum: mend the "
      "network "
      "between them");
}

}  // namespace tidewright::deploy
