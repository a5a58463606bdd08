// Which columns of a seed file give the places, the times and the starting values.
#pragma once

#include "job/job.hpp"
#include "job/section.hpp"
#include "job/table.hpp"

namespace tidewright::job {

struct SeedColumns {
  std::array<std::optional<std::size_t>, 3> place;  // an axis of one point needs none
  std::optional<std::size_t> time;
  std::vector<std::size_t> values;  // those of Seeding::columns
};

Table open_seed_file(const Section& particles, const std::string& path);

// Also notes, in the job's seeding, which starting values the file gives.
SeedColumns choose_columns(const Section& particles, const std::string& path, Table& table, Job& job);

// If nothing says when the seeds leave, a column of times that is not used may be meant to. This refuses one.
class UnusedTimes {
 public:
  UnusedTimes(const Table& table, const SeedColumns& columns, const Job& job);
  void check_row();

 private:
  const Table& table_;
  const Job& job_;
  std::vector<std::pair<std::size_t, int>> watched_;  // columns, and how many more of their values to look at
};

}  // namespace tidewright::job
