#include "sim/sweep.hpp"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <cstring>

#include "base/wire.hpp"
#include "sim/trial/faults.hpp"
#include "sim/trial/sample_job.hpp"
#include "sim/trial/trial.hpp"

namespace tidewright::sim {
namespace {

using Marks = std::map<std::string, std::uint64_t>;

constexpr std::uint64_t run_twice_every = 50;
constexpr int cpu_seconds_max = 120;  // for one seed, beyond which it is taken to be in an endless loop

constexpr std::array rare_events = {
    "a client died",
    "a client saw a job paused",
    "a client saw a job repairing",
    "a copy was destroyed in a race with done",
    "a fault struck during a roll call",
    "a fault was never undone",
    "a job failed for its physics",
    "a job was cancelled",
    "a job was deleted",
    "a submission was tried again",
    "a third copy was awaited",
    "every node was hit at done",
    "running job hit in: a gatherer",
    "running job hit in: a group",
    "running job hit in: every holder of a chunk",
    "running job hit in: the coordinator",
    "seeds in which a member's tiles passed to other owners",
    "seeds in which a proper prefix was read",
    "seeds in which bricks were shed by their owners",
    "seeds in which steps were repeated",
    "the coordinator changed during a job",
    "verify found a damaged copy",
};

constexpr std::array rare_events_if_unequal = {
    "a fault struck during a cut",
    "seeds in which a job had several pools",
    "seeds in which pools were joined",
    "seeds in which a late release was made again",
    "seeds in which a leg limit fell",
    "seeds in which a node passed to a member that began late",
    "seeds in which a node passed to a member under way",
    "seeds in which particles were released again",
};

constexpr std::array rare_events_on_shared_hosts = {
    "a fault struck while a starved node was slow",
    "a starved node was tried again",
    "seeds in which a job had several pools",
    "seeds in which bricks were shed by their owners",
};

// In memory that a child shares with its parent, and so outlives it.
struct Desk {
  std::uint64_t seed = 0;  // being run
  std::uint64_t failures = 0;
  std::size_t marks_size = 0;
  std::array<std::byte, 16 * KiB> marks_encoded;

  Marks marks() const { return wire::decode<Marks>({marks_encoded.data(), marks_size}).value_or(Marks{}); }
  void set_marks(const Marks& marks) {
    const Bytes encoded = wire::encode(marks);
    TW_CHECK(encoded.size() <= marks_encoded.size());
    marks_size = std::ranges::copy(encoded, marks_encoded.begin()).out - marks_encoded.begin();
  }
};

template <class T>
T* share() {
  void* memory = mmap(nullptr, sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  TW_CHECK(memory != MAP_FAILED);
  return new (memory) T{};
}

void add(Marks& to, const Marks& more) {
  for (const auto& [what, count] : more) to[what] += count;
}

void report(std::uint64_t seed, bool unequal, std::string_view how) {
  fmt::print("seed {0} FAILED: {1}\n  repeat it with: build/bin/tidewright-sim --seed {0}{2} --log\n", seed,
             how, unequal ? " --unequal" : "");
  std::fflush(stdout);
}

Findings judge_seed(std::uint64_t seed, bool unequal, bool twice, bool show_logs) {
  Findings findings = run_trial(seed, {.show_logs = show_logs, .unequal = unequal});
  if (twice) {
    findings.mark("seeds run twice");
    if (run_trial(seed, {.unequal = unequal}).trace != findings.trace)
      findings.breach(Promise::repeatable, "two runs had different traces");
  }
  if (!findings.sound()) report(seed, unequal, findings.how);
  return findings;
}

[[noreturn]] void work(Desk& desk, std::atomic<std::uint64_t>& next_seed, const Sweep& sweep) {
  Marks marks = desk.marks();
  while ((desk.seed = next_seed++) < sweep.first_seed + sweep.seeds) {
    const itimerval limit{.it_value = {.tv_sec = cpu_seconds_max}};
    setitimer(ITIMER_VIRTUAL, &limit, nullptr);
    const Findings findings = judge_seed(desk.seed, sweep.unequal, desk.seed % run_twice_every == 0, false);
    desk.failures += !findings.sound();
    add(marks, findings.marks);
    desk.set_marks(marks);
  }
  std::_Exit(0);
}

bool is_covered(const Marks& marks, const Sweep& sweep) {
  std::vector<std::string> wanted(rare_events.begin(), rare_events.end());
  if (sweep.unequal) wanted.assign(rare_events_if_unequal.begin(), rare_events_if_unequal.end());
  if (sweep.first_seed >= first_seed_on_shared_hosts)
    wanted.assign(rare_events_on_shared_hosts.begin(), rare_events_on_shared_hosts.end());
  for (const Faults::Kind& kind : Faults::kinds())
    wanted.push_back(fmt::format("running job hit by: {}", kind.name));
  std::erase_if(wanted, [&](const std::string& what) { return marks.contains(what); });
  const auto hit = marks.find("seeds in which a running job was hit");
  if (hit == marks.end() || hit->second < sweep.seeds / 2)
    wanted.push_back("a running job hit in half of the seeds");
  for (const std::string& what : wanted) fmt::print("FAILED, since this never came about: {}\n", what);
  return wanted.empty();
}

}  // namespace

bool run_seed(std::uint64_t seed, bool unequal, bool show_logs) {
  const Findings findings = judge_seed(seed, unequal, true, show_logs);
  for (const auto& [what, count] : findings.marks) fmt::print("{:>10} {}\n", count, what);
  fmt::print("seed {} has the trace {:016x}\n", seed, findings.trace);
  return findings.sound();
}

bool run_sweep(const Sweep& sweep) {
  prepare_job_inputs(sweep.unequal);
  auto* const next_seed = share<std::atomic<std::uint64_t>>();
  *next_seed = sweep.first_seed;
  std::map<pid_t, Desk*> children;
  const auto hire = [&](Desk* desk) {
    const pid_t child = fork();
    TW_CHECK(child >= 0);
    if (child == 0) work(*desk, *next_seed, sweep);
    children[child] = desk;
  };
  for (unsigned process = 0; process < sweep.processes; ++process) hire(share<Desk>());

  Marks marks;
  std::uint64_t failures = 0;
  while (!children.empty()) {
    int status = 0;
    const auto child = children.extract(wait(&status));
    if (!child) continue;
    Desk* const desk = child.mapped();
    if (status == 0) {
      add(marks, desk->marks());
      failures += desk->failures;
      continue;
    }
    ++failures;
    report(desk->seed, sweep.unequal,
           WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "its process gave up");
    if (desk->seed < sweep.first_seed + sweep.seeds) hire(desk);
  }

  for (const auto& [what, count] : marks) fmt::print("{:>12} {}\n", count, what);
  fmt::print("{} seeds from {}: {} failed\n", sweep.seeds, sweep.first_seed, failures);
  return (!sweep.demand_coverage || is_covered(marks, sweep)) && failures == 0;
}

}  // namespace tidewright::sim
