// Adds each step to the job's samples: see job/samples/samples.hpp.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "job/samples/finder.hpp"
#include "physics/calls/runner.hpp"
#include "sums/table.hpp"

namespace tidewright::physics {

// As a GridAdder, which has one.
class SampleAdder {
 public:
  SampleAdder(const job::Job& job, Runner& runner) : job_(job), runner_(runner) {}

  void begin(std::uint32_t member);
  // What the grids have already read, and for which lanes.
  struct Known {
    const Lanes<double>&heights, &densities;
    LaneMask with_heights, with_densities;
  };
  Result<> add(const Bunch& bunch, LaneMask lanes, const Known& known) {
    return has_samples_ ? add_to_all(bunch, lanes, known) : Result<>();
  }
  void take(sums::Entries& into);

 private:
  struct Plan {
    std::uint32_t grid;
    std::shared_ptr<const job::SampleFinder> finder;
    std::vector<detail::Pick> picks;  // the weight, and any class
    boost::unordered_flat_map<std::uint64_t, std::pair<std::int64_t, sums::Sum>>
        sums;  // both, by class and row
  };
  using Hit = job::SampleFinder::Hit;
  // Of the air at this step.
  struct Values {
    alignas(64) Lanes<double> by_lane{};
    LaneMask known = 0;

    void begin(LaneMask lanes, const Lanes<double>& given) {
      if (known = lanes; known != 0) by_lane = given;
    }
    double operator[](int lane) const { return by_lane[lane]; }
  };

  Result<> add_to_all(const Bunch& bunch, LaneMask lanes, const Known& known);
  Result<> add_hits(Plan& plan, const Bunch& bunch);
  Result<> read_air(const job::Samples& samples, const Bunch& bunch);
  Result<> read(const Bunch& bunch, LaneMask lanes, auto at_once, auto alone, Values& values);

  const job::Job& job_;
  Runner& runner_;
  const bool has_samples_ = !job_.grids.empty() && job_.grids.back().samples;
  const sums::Cells cells_{job_};
  std::vector<Plan> plans_;  // made at the first step, since not every visitor takes one
  std::uint32_t member_ = 0;
  std::vector<Hit> hits_;
  Values heights_, densities_;
  Values pressures_, grounds_;  // in Pa where z is a height. Otherwise z is the pressure, and gives the units
};

}  // namespace tidewright::physics
