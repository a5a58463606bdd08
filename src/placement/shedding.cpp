#include "placement/shedding.hpp"

#include <algorithm>
#include <cmath>

namespace tidewright::placement {
namespace {

// Of the level. Less room than this would not pay for the wind that comes with the work.
constexpr double room_min = 0.08;
// To send the wind of sparse particles spares their owner little, and stalls them meanwhile.
constexpr double sparse_overload_min = 1.3;
constexpr int bisections = 16;

class Leveller {
 public:
  Leveller(std::vector<OwnedBrick> bricks, std::span<const Share> nodes,
           const std::map<NodeId, double>& fixed)
      : nodes_(nodes), costs_(nodes.size()), bricks_(nodes.size()) {
    // Among bricks of about one density, neighbours go together.
    std::ranges::sort(bricks, {}, [](const OwnedBrick& at) {
      return std::tuple(-std::ilogb(at.stepping / at.sending + 1e-9), at.member, at.brick);
    });
    for (const OwnedBrick& brick : bricks) {
      const auto node = std::ranges::lower_bound(nodes, brick.owner, {}, &Share::node);
      if (node == nodes.end() || node->node != brick.owner) {
        unowned_.push_back(brick);
        continue;
      }
      costs_[node - nodes.begin()] += brick.stepping + brick.reading;
      if (brick.stepping > brick.sending) bricks_[node - nodes.begin()].push_back(brick);
    }
    for (std::size_t place = 0; place < nodes.size(); ++place)
      if (const auto more = fixed.find(nodes[place].node); more != fixed.end()) costs_[place] += more->second;
  }

  Shedding run() const {
    double low = 0, high = 0, unowned = 0;
    for (const OwnedBrick& brick : unowned_) unowned += brick.stepping + brick.sending;
    for (std::size_t place = 0; place < nodes_.size(); ++place)
      high = std::max(high, (costs_[place] + unowned) / nodes_[place].size / (1 - room_min));
    high = std::max(high, 1e-12);
    for (int turn = 0; turn < bisections; ++turn) {
      const double middle = (low + high) / 2;
      (fits(at(middle)) ? high : low) = middle;
    }
    return at(high);
  }

 private:
  static bool fits(const Shedding& plan) {
    double room = 0;
    for (const Share& taker : plan.takers) room += taker.size;
    for (const OwnedBrick& brick : plan.shed) room -= brick.stepping + brick.sending;
    return room >= 0;
  }

  Shedding at(double level) const {
    Shedding plan{level, unowned_};
    for (std::size_t place = 0; place < nodes_.size(); ++place) {
      const double most = level * nodes_[place].size;
      double cost = costs_[place];
      for (const OwnedBrick& brick : bricks_[place]) {
        if (cost <= most * (brick.is_dense() ? 1 : sparse_overload_min)) break;
        // A brick that is more than one node's work goes to several.
        cost -= brick.stepping - std::min(brick.sending * (1 + brick.stepping / most), brick.stepping);
        plan.shed.push_back(brick);
      }
      if (most - cost >= room_min * most) plan.takers.push_back({nodes_[place].node, most - cost});
      plan.level = std::max(plan.level, cost / nodes_[place].size);
    }
    return plan;
  }

  std::span<const Share> nodes_;
  std::vector<double> costs_;                    // by place in nodes_, if nothing is shed
  std::vector<std::vector<OwnedBrick>> bricks_;  // likewise: those worth shedding, in order
  std::vector<OwnedBrick> unowned_;
};

}  // namespace

Shedding plan_shedding(std::vector<OwnedBrick> bricks, std::span<const Share> nodes,
                       const std::map<NodeId, double>& fixed) {
  return Leveller(std::move(bricks), nodes, fixed).run();
}

}  // namespace tidewright::placement
