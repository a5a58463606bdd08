// Which columns of a seed file give the places, the times and the starting values.
#pragma once

#include "job/job.hpp"
#include "job/section.hpp"
#include "job/table.hpp"

namespace tidewright::job {

struct SeedColumns {
  static constexpr int time_role = 3;  // the axes are the others

  std::array<std::optional<std::size_t>, 3> place;  // an axis of one point needs none
  std::optional<std::size_t> time;
  double level_numbers = 0;         // a whole z from 1 to this may be the number of a level
  bool z_may_lack = false;          // on a single level, a seed with no `depth` or `level` starts at that one
  std::vector<std::size_t> values;  // those of Seeding::columns
};

Table open_seed_file(const Section& particles, const std::string& path);

// Also notes, in the job's seeding, which starting values the file gives.
SeedColumns choose_columns(const Section& particles, const std::string& path, Table& table, Job& job);

// For refusals: lines to add under [particles], and the advice on a column that may hold the times.
std::string line_naming(int role, const std::string& name);
std::string line_releasing_all(const Job& job);
std::string ways_to_give_times(const std::string& name, const Job& job);

}  // namespace tidewright::job
