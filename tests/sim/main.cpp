#include <CLI/CLI.hpp>
#include <optional>
#include <thread>

#include "sim/sweep.hpp"

int main(int argc, char** argv) {
  using namespace tidewright::sim;
  CLI::App app("Runs Tidewright's own nodes and clients on a virtual clock, network and disk.");

  Sweep sweep{.processes = std::thread::hardware_concurrency()};
  std::optional<std::uint64_t> seed;
  bool show_logs = false;
  CLI::Option* one_seed =
      app.add_option("--seed", seed, "Run this seed alone, twice, and compare the traces");
  app.add_flag("--log", show_logs, "Print its scenario, its faults and every node's log")->needs(one_seed);
  app.add_option("--seeds", sweep.seeds, "How many seeds to run")->capture_default_str()->excludes(one_seed);
  app.add_option("--from", sweep.first_seed, "The first of them")->capture_default_str();
  app.add_option("-j,--processes", sweep.processes, "How many to run at once")->check(CLI::PositiveNumber);
  app.add_flag("--demand-coverage", sweep.demand_coverage, "Fail unless every fault and rare event was seen");
  CLI11_PARSE(app, argc, argv);

  return (seed ? run_seed(*seed, show_logs) : run_sweep(sweep)) ? 0 : 1;
}
