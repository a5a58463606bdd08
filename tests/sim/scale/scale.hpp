// One job on a large cluster, with costs in place of hardware. docs/simulator.md says what it can tell.
#pragma once

#include <string>
#include <vector>

#include "sim/scale/miniature.hpp"

namespace tidewright::sim {

struct ScaleOptions {
  std::string job_file;
  std::vector<std::string> settings;
  Shrinkage shrinkage{.particles = 32, .steps = 4, .cells = 4};

  std::uint32_t nodes = 16;
  std::uint16_t threads = 1;
  std::uint32_t nodes_per_machine = 1;
  std::uint32_t cores_per_machine = 0;  // 0: one for each thread
  double speed_spread = 1;              // the slowest machine's time over the fastest's
  double field_memory_mib = 64, particle_memory_mib = 256;

  double step_ns = 50, particle_ns = 100, task_us = 5, field_byte_ns = 1;
  double file_mb_s = 0;  // if not 0: all nodes together wait for the field at this rate
  double frame_us = 200, byte_ns = 2, latency_us = 700, network_gbit_s = 10;
  double disk_mb_s = 500, sync_ms = 2;

  std::uint32_t losses = 0, pauses = 0;  // of machines, for good and for 30 s
  double faults_from_s = 1, faults_until_s = 2;
  std::uint32_t readers = 0;  // each reads one trajectory, and rests a second

  std::uint64_t seed = 0;
  bool show_logs = false;
};

// Prints what the job cost. It fails if the job does, or if a sample differs from the single-machine run.
Result<> run_at_scale(const ScaleOptions& options);

}  // namespace tidewright::sim
