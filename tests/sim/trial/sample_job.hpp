// A tiny job drawn from the seed, with the single-machine run's answer to it.
#pragma once

#include "job/digest.hpp"
#include "job/track.hpp"
#include "sim/world/dice.hpp"
#include "sums/table.hpp"

namespace tidewright::sim {

struct SampleJob {
  job::Submission submission;
  std::vector<job::Track> tracks;  // by trajectory
  job::Digest digest;
  sums::Entries sums;
  std::uint64_t steps = 0;
  // Its physics throws, so it must fail. The tracks are what it would have given otherwise.
  bool doomed = false;
};

SampleJob draw_job(Dice dice, const std::string& name, bool with_grids, bool on_a_mesh);
// An ensemble of many legs, whose members differ in when they are released and in how long they live.
SampleJob draw_unequal_job(Dice dice, bool with_grids);
// On wind files, through many snapshots, from a small region or from everywhere.
SampleJob draw_job_with_owners(Dice dice, const std::string& name);
// With a window for each step or two, so that its tasks are many and each may be dear.
struct Bulk {
  std::uint64_t particles = 0, shard_size = 0, steps = 0, legs = 0;  // the particles of all members
};
SampleJob draw_bulky_job(Dice dice, const std::string& name, Bulk bulk);
// From the text of a job file with a built-in physics.
SampleJob sample_job(std::string_view text);
// The same, as if its particles came from a seed file.
SampleJob listed_sample_job(Dice dice, std::string_view text);
// The same, with a compiled physics in its place whose State is 24 KiB.
SampleJob heavy_sample_job(std::string_view text);

// Compiles the physics and writes the wind files that some jobs use. That is otherwise done on first use,
// and takes seconds, so do it before forking. A child must then end by _Exit, or it removes the files.
void prepare_job_inputs(bool unequal);

}  // namespace tidewright::sim
