// Adds each step to the job's grids, with the weights, vertical values and classes that they name.
#pragma once

#include "physics/runner.hpp"
#include "sums/binner.hpp"

namespace tidewright::physics {

// For one thread at a time. The job and the runner must outlive it.
class GridAdder {
 public:
  GridAdder(const job::Job& job, Runner& runner);

  // Forgets what was added and not taken.
  void begin(std::uint32_t member);
  // These lanes have taken a step and been settled, and their clocks have moved on. Their brick is in focus.
  Result<> add(const Bunch& bunch, LaneMask lanes) {
    return grids_.empty() || lanes == 0 ? Result<>() : add_to_all(bunch, lanes);
  }
  void take(sums::Entries& into);

 private:
  // A recorded variable.
  struct Source {
    std::size_t offset;
    job::Column::Type type;
  };
  struct Plan {
    const job::Grid& grid;
    sums::Binner binner;
    std::optional<Source> weight, vertical, class_number;
  };

  Result<> add_to_all(const Bunch& bunch, LaneMask lanes);
  Result<> add_to(Plan& plan, const Bunch& bunch, LaneMask lanes, ByteView records);
  void unpack(Source source, LaneMask lanes, ByteView records, Lanes<double>& values) const;

  const job::Job& job_;
  Runner& runner_;
  const std::size_t record_bytes_;
  sums::Table table_;
  std::vector<Plan> grids_;
  bool needs_records_ = false, needs_heights_ = false, needs_densities_ = false;
  alignas(64) Lanes<double> heights_{}, densities_{}, weights_{}, air_weights_{}, verticals_{}, numbers_{};
  Lanes<std::uint32_t> classes_{};
};

}  // namespace tidewright::physics
