// What stepping has cost on this node, by member and brick: to size tasks and backlogs, and for the next cut.
#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "job/cut.hpp"

namespace tidewright::traversal {

class Costs {
 public:
  // For one particle.
  struct Cost {
    float visit_ns = 0, step_ns = 0;
  };

  // The member's usual cost, if the brick has none of its own.
  Cost of(std::uint32_t member, field::BrickIndex brick) const;
  // For the long run. A brick counts as usual unless it differs by more than chance would explain.
  float lasting_step_ns(std::uint32_t member, field::BrickIndex brick) const;
  // It leaves out visits in which the physics was costly, so that nodes agree on it whatever their bricks.
  float usual_step_ns(std::uint32_t member) const;
  // The same, unless long experience shows the brick to be far dearer. A few stragglers are always dear.
  float proven_step_ns(std::uint32_t member, field::BrickIndex brick) const;
  // Lately, so that its time for a step says nothing of the machine.
  bool is_busy_with_costly_bricks() const;
  // Zeros, if it has none of its own.
  Cost measured(std::uint32_t member, field::BrickIndex brick) const;
  // Another node's measure serves until this one has its own.
  void hear(std::uint32_t member, field::BrickIndex brick, Cost cost);
  void note_visit(std::uint32_t member, field::BrickIndex brick, double particles, double steps, double ns);
  void note_hops(std::uint32_t member, double particles) { members_[member].hops += particles; }
  void note_processor_time(double seconds) { processor_s_ += seconds; }
  // How much longer things take here than on a processor of their own. A physics may also be asleep.
  double crowding() const { return std::clamp(stepped_s_ / std::max(processor_s_, 1e-9), 1.0, 16.0); }
  double stepped_s() const { return stepped_s_; }  // in all
  // Call it once a beat. What was done counts for less each time.
  void age();

  enum class Summary { merged, heaviest };  // as in job::MemberWork
  // Adds what was done lately to `members`, whose bricks say what is left, and leaves `bricks_max` in all.
  // Nodes whose `phase` differs, from 0 to 1, take different samples.
  void complete(std::map<std::uint32_t, job::MemberWork>& members, Summary summary, std::size_t bricks_max,
                double phase = 0) const;

 private:
  // Of many visits, so that one stalled task hardly moves their ratios.
  struct Totals {
    double ns = 0, steps = 0, particles = 0;

    // Earlier visits count for less, so that the sum is of about `memory_ns`.
    void add(const Totals& more, double memory_ns);
    Cost cost() const;
  };
  struct Brick {
    Cost cost;  // as last known
    Totals lasting;
    double lately_ns = 0, all_ns = 0;
    std::uint32_t costly_visits = 0;
  };
  struct Member {
    Cost usual{20'000, 50};  // the first guess is high, since a short first task is harmless
    Totals lasting, plain;   // the second without the costly visits
    float plain_step_ns = usual.step_ns;
    double cheapest_step_ns = 1e30;
    double lately_steps = 0, hops = 0;
  };

  Cost mean_of(std::uint32_t member) const;

  static std::uint64_t key_of(std::uint32_t member, field::BrickIndex brick) {
    return std::uint64_t{member} << 32 | brick;
  }

  boost::unordered_flat_map<std::uint64_t, Brick> bricks_;
  std::map<std::uint32_t, Member> members_;
  double stepped_s_ = 0, processor_s_ = 0;
};

}  // namespace tidewright::traversal
