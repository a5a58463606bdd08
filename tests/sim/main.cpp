#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <optional>
#include <thread>

#include "sim/scale/scale.hpp"
#include "sim/sweep.hpp"

namespace tidewright::sim {
namespace {

void add_scale_options(CLI::App& command, ScaleOptions& options) {
  command.option_defaults()->always_capture_default();
  const auto positive = [&](const char* name, auto& value, const char* help) {
    command.add_option(name, value, help)->check(CLI::PositiveNumber.description(""));
  };
  command.add_option("job", options.job_file, "A job file, at full size")->required();
  command.add_option("--set", options.settings, "section.key=TOML_VALUE")->allow_extra_args(false);
  positive("--particle-weight", options.shrinkage.particles, "Particles that one simulated stands for");
  positive("--step-weight", options.shrinkage.steps, "Steps that one simulated stands for");
  positive("--cell-weight", options.shrinkage.cells, "Cells that one simulated stands for, along each axis");
  command.add_flag("--only-along-x", options.shrinkage.only_along_x, "Keep every row and level of the field");
  command
      .add_option("--coarse", options.shrinkage.coarse, "Like --set, to name the same winds on fewer points")
      ->allow_extra_args(false);
  command.add_option("--legs", options.shrinkage.legs, "Trace only this many, planned as part of the whole");
  positive("--jobs", options.jobs, "Run it this many times in turn, each with other particles");
  command.add_option("--rest-us", options.rest_us, "An idle node looks for tasks no more often than this");

  command.add_option("--nodes", options.nodes)->check(CLI::Range(2, 16384));
  positive("--threads", options.threads, "Of each node");
  positive("--nodes-per-machine", options.nodes_per_machine, "They share its cores, network and disk");
  positive("--cores-per-machine", options.cores_per_machine, "By default, one for each thread");
  command.add_option("--machines-per-zone", options.machines_per_zone,
                     "If given, a loss or pause takes a zone");
  command.add_option("--machines", options.machines_file, "Their speeds, as in tests/sim/scale/machines.txt");
  positive("--field-memory-mib", options.field_memory_mib, "Of each node");
  positive("--particle-memory-mib", options.particle_memory_mib, "Of each node");
  command.add_option("--cache-disk-gib", options.cache_disk_gib, "Of each node");

  command.add_option("--step-ns", options.step_ns, "For one step of one particle");
  command.add_option("--particle-ns", options.particle_ns, "For each visit of a particle to a brick");
  command.add_option("--visit-us", options.visit_us, "For each visit, however many particles make it");
  command.add_option("--task-us", options.task_us, "For choosing and starting each task");
  command.add_option("--field-byte-ns", options.field_byte_ns, "For each byte of a brick that is loaded");
  command.add_option("--file-mb-s", options.file_mb_s, "Put the field in files, which give this much in all");
  command.add_option("--inflate-byte-ns", options.inflate_byte_ns, "For each byte read from them");
  command.add_option("--frame-us", options.frame_us, "For sending and receiving one frame");
  command.add_option("--byte-ns", options.byte_ns, "For sending and receiving each of its bytes");
  command.add_option("--tunnel-us", options.tunnel_us, "For each frame that enters or leaves a machine");
  command.add_option("--tunnel-byte-ns", options.tunnel_byte_ns,
                     "For each byte that enters or leaves a node");
  command.add_option("--stored-byte-ns", options.stored_byte_ns,
                     "For sorting, sealing and writing each byte of results");
  positive("--packed-share", options.packed_share, "Of the bytes of results, once packed for a link");
  command.add_option("--latency-us", options.latency_us, "One way");
  positive("--network-gbit-s", options.network_gbit_s, "Of each machine");
  positive("--disk-mb-s", options.disk_mb_s, "Of each machine");
  command
      .add_option("--network-spread", options.network_spread, "Links differ from that by up to this share")
      ->check(CLI::Range(0.0, 0.99));
  command.add_option("--disk-spread", options.disk_spread, "Disks, likewise")->check(CLI::Range(0.0, 0.99));
  command.add_option("--wander", options.wander, "Hosts take up to this share of the processors, varying")
      ->check(CLI::Range(0.0, 0.9));
  command
      .add_option("--starved", options.starved, "This share of machines have a quarter of theirs, in spells")
      ->check(CLI::Range(0.0, 0.5));
  command.add_option("--sync-ms", options.sync_ms, "For one fsync");

  command.add_option("--losses", options.losses, "Machines that lose power for good, at random");
  command.add_option("--pauses", options.pauses, "Machines that pause for 30 s, at random");
  command.add_option("--faults-from-s", options.faults_from_s, "After submission");
  command.add_option("--faults-until-s", options.faults_until_s, "After submission");
  command.add_option("--churn-s", options.churn_s, "From --faults-from-s on, replace a node this often");
  command.add_option("--turn-s", options.turn_s, "Slow one node after another, each for this long");
  command.add_option("--turn-stopped-share", options.turn_stopped_share, "Of its turn; 1 is a pause")
      ->check(CLI::Range(0.0, 1.0));
  command.add_option("--between-turns-s", options.between_turns_s, "In which no node is slowed");
  command.add_option("--readers", options.readers, "Clients that each read a trajectory about once a second");
  command.add_option("--report-s", options.report_s, "Print the costs so far this often");
  command.add_option("--seed", options.seed);
  // Off, since it buries the figures. Turn it on to see why a run is slow. No gain was measured. See
  // journal/the-simulator-against-real-machines.md.
  command.add_flag("--log", options.show_logs, "Print every node's log");
}

int run(int argc, char** argv) {
  CLI::App app("Runs Tidewright's own nodes and clients on a virtual clock, network and disk.");
  Sweep sweep{.processes = std::thread::hardware_concurrency()};
  std::optional<std::uint64_t> seed;
  bool show_logs = false;
  CLI::Option* one_seed =
      app.add_option("--seed", seed, "Run this seed alone, twice, and compare the traces");
  // Tells what happened in one seed. Off, since it is long; turn it on for a seed that fails. No gain was
  // measured. See journal/the-simulator.md.
  app.add_flag("--log", show_logs, "Print its scenario, its faults and every node's log")->needs(one_seed);
  app.add_option("--seeds", sweep.seeds, "How many seeds to run")->capture_default_str()->excludes(one_seed);
  app.add_option("--from", sweep.first_seed, "The first of them")->capture_default_str();
  app.add_option("-j,--processes", sweep.processes, "How many to run at once")->check(CLI::PositiveNumber);
  // Shows that the seeds still reach every rare path. Off, since a few seeds cannot; `make test` turns it on
  // for its long sweeps. No gain was measured. See journal/the-simulator.md.
  app.add_flag("--demand-coverage", sweep.demand_coverage, "Fail unless every fault and rare event was seen");
  // Reaches the sharing of nodes among unequal members. Off, since it changes what each seed draws; `make
  // test` turns it on for a sweep of its own. No gain was measured. See journal/members-share-the-nodes.md.
  app.add_flag("--unequal", sweep.unequal, "Draw ensembles of unequal members, and aim faults at their cuts");

  ScaleOptions scale;
  CLI::App* at_scale = app.add_subcommand("scale", "Reckon what one job costs on a large cluster");
  add_scale_options(*at_scale, scale);
  CLI11_PARSE(app, argc, argv);

  if (!*at_scale) return (seed ? run_seed(*seed, sweep.unequal, show_logs) : run_sweep(sweep)) ? 0 : 1;
  const Result<> ran = run_at_scale(scale);
  if (!ran) fmt::print(stderr, "tidewright-sim: {}\n", ran.error().message);
  return ran ? 0 : 1;
}

}  // namespace
}  // namespace tidewright::sim

int main(int argc, char** argv) { return tidewright::sim::run(argc, argv); }
