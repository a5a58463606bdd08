// A holder may have died, or been wiped, since it made its claim. Claims that add up to enough copies prove
// that those existed together only if each holder speaks again, after the last of them came in.
#pragma once

#include <map>

#include "control/coordinator/census.hpp"

namespace tidewright::control {

class RollCall {
 public:
  RollCall(std::span<const NodeId> holders, const Census& census) : began_at_(census.now) {
    for (const NodeId node : holders) incarnations_[node] = census.view.members[node].incarnation;
  }

  Duration began_at() const { return began_at_; }
  // One of them will not answer.
  bool has_failed(const Census& census) const {
    return std::ranges::any_of(incarnations_, [&](const auto& each) {
      return !census.view.alive(each.first) || census.view.members[each.first].incarnation != each.second;
    });
  }
  // Unless it has failed.
  bool is_answered(const Census& census) const {
    return std::ranges::all_of(incarnations_,
                               [&](const auto& each) { return census.nodes[each.first].as_of > began_at_; });
  }

 private:
  Duration began_at_;
  std::map<NodeId, std::uint64_t> incarnations_;
};

}  // namespace tidewright::control
