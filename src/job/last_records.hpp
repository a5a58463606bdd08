// What a job that goes on needs of the earlier one, from an export or from a cluster.
#pragma once

#include <fmt/format.h>

#include <cmath>

#include "job/outsiders.hpp"
#include "job/section.hpp"
#include "job/track.hpp"

namespace tidewright::job {

// The last record of each of some consecutive trajectories. The vectors are all of one length.
struct LastRecords {
  struct Variable {
    std::string name, units;
    std::vector<double> values;
  };
  std::vector<double> members, times, endings;
  std::vector<Variable> variables;
  std::vector<std::string> sources;  // the job's
  std::string physics;               // its source
  std::string z_positive, calendar;  // empty if it does not say
  std::string wind;                  // the first component's name; empty for an export whose job named none
  std::optional<field::Datum> z_datum;
  std::optional<Handover> handover;  // an export of 0.16.0 or earlier has none
  // For an export, which a user may have cut: the job's clock, and the rows that have no padding.
  double start = NAN, end = NAN, every = NAN;
  std::vector<bool> is_full;
  std::uint64_t rows_before = 0, rows_after = 0;  // the job's other trajectories
};

// What `from` names, for messages.
struct Origin {
  const Section& particles;
  std::string name;

  [[noreturn]] void refuse(const std::string& why) const {
    particles.refuse("from", fmt::format("{}: {}", name, why));
  }
};

template <class T>
double starting_value(T recorded) {
  const auto value = static_cast<double>(recorded);
  if constexpr (std::is_integral_v<T>)
    if (static_cast<long double>(value) != static_cast<long double>(recorded)) return Seed::too_long;
  return value;
}

// The first in a job file's field.wind. Empty if it has none.
std::string wind_named_in(const std::string& job_text);

LastRecords last_records_of_export(const Origin& origin);
Result<LastRecords> last_records_of_job(const DoneJob& done, TrajectoryRange range);

}  // namespace tidewright::job
