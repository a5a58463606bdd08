// Whether a series is whole. A lost file leaves no trace but an interval that is longer than the others.
#pragma once

#include <map>
#include <span>

#include "dataset/cf/times.hpp"

namespace tidewright::dataset {

class Series {
 public:
  // What one file says of the variable that dates the snapshots.
  void add(const cf::Times& times);

  // A stretch of the run that may lack snapshots.
  struct Gap {
    std::size_t before;  // the snapshot
    std::string problem_and_remedy;
  };
  // `times` ascend, and the run from `early` to `late` lies within them.
  tl::expected<field::Decision, Gap> check(std::span<const double> times, double early, double late,
                                           field::Calendar calendar,
                                           std::optional<double> longest_interval) const;

 private:
  double slack_of(double step) const;
  bool are_adjacent_means(double from, double to) const;
  bool is_one_step(double from, double to, double step) const;

  std::map<double, cf::Times::Bounds> means_;  // by their times
  double rounding_s_ = 0;
  bool has_file_of_several_ = false;  // snapshots
};

}  // namespace tidewright::dataset
