// One job, or several in turn, on a large cluster, with costs in place of hardware. docs/simulator.md says
// what it can tell.
#pragma once

#include <string>
#include <vector>

#include "sim/scale/miniature.hpp"

namespace tidewright::sim {

struct ScaleOptions {
  std::string job_file;
  std::vector<std::string> settings;
  Shrinkage shrinkage{.particles = 32, .steps = 4, .cells = 4};
  double rest_us = 0;
  std::uint32_t jobs = 1;

  std::uint32_t nodes = 16;
  std::uint16_t threads = 1;
  std::uint32_t nodes_per_machine = 1;
  std::uint32_t machines_per_zone = 0;  // if not 0, nodes name zones, and a fault takes a whole one
  std::uint32_t cores_per_machine = 0;  // 0: one for each thread
  std::string machines_file;            // their speeds; if there is none, all are the standard machine
  double field_memory_mib = 64, particle_memory_mib = 256, cache_disk_gib = 0;

  // On the standard machine, where the yardstick takes 50 ns a step.
  double step_ns = 33, particle_ns = 40, visit_us = 10, task_us = 5, field_byte_ns = 0.4;
  double frame_us = 54, byte_ns = 1, stored_byte_ns = 4, tunnel_us = 0, tunnel_byte_ns = 0;
  double packed_share = 0.75;  // of the bytes of results, on a link
  double latency_us = 700, network_gbit_s = 10;
  double file_mb_s = 0;  // if not 0, the field is in files, which give all nodes together this much
  double inflate_byte_ns = 5;
  double disk_mb_s = 500, sync_ms = 2;
  double network_spread = 0, disk_spread = 0;  // machines' speeds lie within this share of the mean
  double wander = 0;   // hosts take up to this share of each machine's processor time, and that varies
  double starved = 0;  // this share of the machines have a quarter of theirs, in spells

  std::uint32_t losses = 0, pauses = 0;  // of machines in each job, for good and for 30 s
  double faults_from_s = 1, faults_until_s = 2;
  double churn_s = 0;  // if not 0, a node is lost this often from `faults_from_s` on, and a new one starts
  // If turn_s is not 0, one node after another is stopped for this share of each tenth of a second.
  double turn_s = 0, turn_stopped_share = 0.9, between_turns_s = 0;
  std::uint32_t readers = 0;  // each reads one trajectory, and rests a second

  std::uint64_t seed = 0;
  double report_s = 0;  // if not 0, the costs so far are printed this often
  bool show_logs = false;
};

// Prints what the job cost. It fails if the job does, or if a sample differs from the single-machine run.
Result<> run_at_scale(const ScaleOptions& options);

}  // namespace tidewright::sim
