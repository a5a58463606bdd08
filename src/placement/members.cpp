#include "placement/members.hpp"

#include <algorithm>

namespace tidewright::placement {
namespace {

// Less of a node than this is not worth loading another member's wind for.
constexpr double sliver = 0.04;

// Work is counted in the nodes' own unit, so that a node is full when it has its share.
class Sharing {
 public:
  Sharing(const std::map<std::uint32_t, MemberDemand>& members, std::span<const Share> nodes)
      : members_(members), nodes_(nodes) {
    double work = 0, shares = 0;
    for (const auto& [member, demand] : members) work += demand.work;
    for (const Share& node : nodes) shares += room_.emplace_back(node.size);
    scale_ = work > 0 ? shares / work : 0;
    for (const auto& [member, demand] : members) left_[member] = demand.work * scale_;
  }

  std::map<std::uint32_t, std::vector<Share>> run() {
    keep();
    for (const auto& [member, parts] : parts_)
      for (const auto& [place, size] : parts) give(member, place, room_[place]);
    lay_out_the_rest();

    std::map<std::uint32_t, std::vector<Share>> shares;
    for (const auto& [member, parts] : parts_)
      for (const auto& [place, size] : parts) shares[member].push_back({nodes_[place].node, size + 1e-12});
    return shares;
  }

 private:
  void give(std::uint32_t member, std::size_t place, double wanted) {
    const double size = std::min({wanted, room_[place], left_[member]});
    parts_[member][place] += size;
    room_[place] -= size;
    left_[member] -= size;
  }

  bool is_worth_it(std::uint32_t member, std::size_t place, double size) const {
    return size > 0 && size >= std::min(sliver * nodes_[place].size, members_.at(member).work * scale_ / 2);
  }

  // The largest holdings first, so that a node with too much gives up its smallest.
  void keep() {
    std::vector<std::tuple<double, std::uint32_t, std::size_t>> holdings;
    for (const auto& [member, demand] : members_)
      for (const auto [node, work] : demand.held) {
        const auto found = std::ranges::lower_bound(nodes_, node, {}, &Share::node);
        if (found != nodes_.end() && found->node == node)
          holdings.emplace_back(work * scale_, member, found - nodes_.begin());
      }
    std::ranges::sort(holdings, std::greater());
    for (const auto& [size, member, place] : holdings)
      if (is_worth_it(member, place, std::min(size, room_[place]))) give(member, place, size);
  }

  void lay_out_the_rest() {
    std::size_t place = 0;
    for (auto& [member, left] : left_) {
      while (left > 0) {
        const double size = std::min(left, room_[place]);
        if (is_worth_it(member, place, size)) {
          give(member, place, size);
        } else {
          left -= size;
          room_[place] -= size;
        }
        if (room_[place] > 0 || place + 1 == nodes_.size()) break;
        ++place;
      }
      if (!parts_.contains(member)) parts_[member][place] = 1;
    }
  }

  const std::map<std::uint32_t, MemberDemand>& members_;
  std::span<const Share> nodes_;
  double scale_ = 0;
  std::vector<double> room_;  // by place in nodes_
  std::map<std::uint32_t, double> left_;
  std::map<std::uint32_t, std::map<std::size_t, double>> parts_;
};

}  // namespace

std::map<std::uint32_t, std::vector<Share>> share_nodes(const std::map<std::uint32_t, MemberDemand>& members,
                                                        std::span<const Share> nodes) {
  TW_CHECK(!nodes.empty());
  return Sharing(members, nodes).run();
}

}  // namespace tidewright::placement
