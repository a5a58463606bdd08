// Adds each step to the job's grids, with the weights, vertical values and classes that they name.
#pragma once

#include "physics/calls/runner.hpp"
#include "physics/visits/sample_adder.hpp"
#include "sums/binner.hpp"

namespace tidewright::physics {

// For one thread at a time. The job and the runner must outlive it.
class GridAdder {
 public:
  GridAdder(const job::Job& job, Runner& runner);

  // Forgets what was added and not taken.
  void begin(std::uint32_t member);
  // These lanes have taken a step and been settled, and their clocks have moved on. Their brick is in focus.
  // Those that have `left` are beyond an uneven wall.
  Result<> add(const Bunch& bunch, LaneMask lanes, LaneMask left = 0) {
    if (lanes == 0) return {};
    if (!grids_.empty()) TW_TRY(add_to_all(bunch, lanes, left & lanes));
    return samples_.add(bunch, lanes, {heights_, densities_, with_heights(lanes), with_densities(lanes)});
  }
  void take(sums::Entries& into) {
    sums_.take(into);
    samples_.take(into);
  }

 private:
  struct Plan {
    const job::Grid& grid;
    sums::Binner binner;
    const Lanes<double>*weights, *verticals, *classes;  // among the picks, or null
    bool is_by_z;
    std::vector<double> layers;  // job::counting_edges()

    bool is_by_heights() const { return grid.vertical == "height" && !verticals; }  // the air's
  };

  LaneMask with_heights(LaneMask lanes) const { return needs_heights_ ? lanes & ~aloft_ : 0; }
  LaneMask with_densities(LaneMask lanes) const {
    return needs_densities_aloft_ ? lanes : needs_densities_ ? lanes & ~aloft_ : 0;
  }

  const Lanes<double>* pick_named(std::string_view name);
  Result<> add_to_all(const Bunch& bunch, LaneMask lanes, LaneMask left);
  Result<> check_heightless(const Plan& plan, const Bunch& bunch, LaneMask lanes);
  Result<> add_to(Plan& plan, const Bunch& bunch, LaneMask lanes, const Lanes<double>& own_z);

  const job::Job& job_;
  Runner& runner_;
  SampleAdder samples_{job_, runner_};
  const InstructionSet set_ = runner_.set();
  sums::Accumulator sums_{2 * job_.grids.size(), set_};
  std::vector<detail::Pick> picks_;
  std::vector<Plan> grids_;
  bool needs_position_ = false, needs_heights_ = false, needs_densities_ = false;
  bool needs_densities_aloft_ = false;
  LaneMask aloft_ = 0;                // at this step: surely above every grid by the air's heights
  alignas(64) Lanes<double> tops_{};  // of the highest of those, in each lane
  alignas(64) Lanes<double> heights_{}, densities_{}, air_weights_{}, within_walls_{};
};

}  // namespace tidewright::physics
