// Drives a stepper as a cluster would, with any plan and on any field that a formula gives.
#pragma once

#include <gtest/gtest.h>

#include <functional>

#include "physics/stepper.hpp"

namespace tidewright::physics::test {

using field::Vec;

// The value of each variable at a grid point.
using Formula = std::function<std::array<double, 4>(const Vec& position, double time)>;

struct Case {
  job::Submission submission;
  Formula formula;  // none, for a synthetic flow
  field::InstructionSet set = field::best_instruction_set();
  Pace pace = Pace::fast;
  std::size_t visit_size_max = 1000;
  std::chrono::nanoseconds time_limit = std::chrono::nanoseconds::max();
  bool may_linger = false;
  std::function<void(const Program&)> before_each_visit;

  job::Job& job() { return submission.job; }
  void start_at(const std::vector<Vec>& positions);
  // `body` is the inside of a physics struct.
  void use_physics(const std::string& body);
};

// Two hundred particles for 120 steps, in a small flow with 3 members.
Case synthetic(const std::string& flow, std::vector<std::string> settings = {});
// With the variables u, v, w and t.
Case gridded(std::array<field::Axis, 3> axes, std::vector<double> times, job::Timeline timeline,
             Formula formula);
field::Axis even_axis(double first, double spacing, int points, double period = 0);

struct Outcome {
  std::vector<job::Track> tracks;
  std::vector<Bytes> last_forms;  // each particle as it arrived at its end
  std::uint64_t steps = 0;
  // These depend on the plan, and are not compared.
  std::uint64_t hops_within_windows = 0, reads_of_other_bricks = 0, bricks_read_to_seed = 0;

  // A record of doubles.
  std::vector<double> row(std::size_t trajectory, std::size_t record) const;
  std::vector<double> last(std::size_t trajectory) const {
    return row(trajectory, tracks[trajectory].steps.size() - 1);
  }
  bool operator==(const Outcome& other) const {
    return tracks == other.tracks && last_forms == other.last_forms && steps == other.steps;
  }
};

Result<Outcome> try_trace(Case test);
Outcome trace(const Case& test);         // which must succeed
std::string error_of(const Case& test);  // which must not

// Under several plans, visit sizes, time limits and instruction sets.
void expect_same_bits_however_traced(const Case& test);

inline testing::AssertionResult mentions(const std::string& text,
                                         std::initializer_list<std::string_view> parts) {
  for (const std::string_view part : parts) {
    if (text.find(part) == text.npos)
      return testing::AssertionFailure() << "'" << part << "' is not in: " << text;
  }
  return testing::AssertionSuccess();
}

}  // namespace tidewright::physics::test
