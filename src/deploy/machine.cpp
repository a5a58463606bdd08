#include "deploy/machine.hpp"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <thread>

#include "base/arithmetic.hpp"
#include "base/bytes.hpp"

namespace tidewright::deploy {
namespace {

namespace fs = std::filesystem;

// Both are 0 if the file is missing, or says "max" or -1.
std::pair<std::uint64_t, std::uint64_t> numbers_in(const fs::path& file) {
  std::int64_t first = 0, second = 0;
  std::ifstream(file) >> first >> second;
  return {std::max<std::int64_t>(first, 0), std::max<std::int64_t>(second, 0)};
}

void tighten(CgroupLimits& limits, const fs::path& group) {
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"})
    if (const std::uint64_t bytes = numbers_in(group / name).first; bytes > 0)
      limits.memory_bytes = std::min(limits.memory_bytes, bytes);
  const std::pair of_version_1(numbers_in(group / "cpu.cfs_quota_us").first,
                               numbers_in(group / "cpu.cfs_period_us").first);
  for (const auto& [quota, period] : {numbers_in(group / "cpu.max"), of_version_1})
    if (quota > 0 && period > 0) limits.cores = std::min(limits.cores, divide_up(quota, period));
}

}  // namespace

CgroupLimits CgroupLimits::read(const fs::path& root) {
  CgroupLimits limits;
  std::ifstream list(root / "proc/self/cgroup");
  for (std::string number, controllers, path;
       std::getline(list, number, ':') && std::getline(list, controllers, ':') && std::getline(list, path);) {
    // In a container the top is the container's own group, and the path may lead nowhere.
    fs::path group = root / "sys/fs/cgroup" / controllers;
    tighten(limits, group);
    for (const fs::path& part : fs::path(path).relative_path()) tighten(limits, group /= part);
  }
  return limits;
}

unsigned usable_cores() {
  cpu_set_t allowed;
  const unsigned cores = ::sched_getaffinity(0, sizeof allowed, &allowed) == 0
                             ? CPU_COUNT(&allowed)
                             : std::thread::hardware_concurrency();
  return std::min<std::uint64_t>(cores, CgroupLimits::read().cores);
}

Machine Machine::here() {
  const auto bytes = static_cast<std::uint64_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGE_SIZE));
  rlimit mapped{}, data{};
  ::getrlimit(RLIMIT_DATA, &data);
  ::getrlimit(RLIMIT_AS, &mapped);
  return {std::min(bytes, CgroupLimits::read().memory_bytes),
          bytes / std::max(std::thread::hardware_concurrency(), 1U),
          std::min(mapped.rlim_cur, data.rlim_cur)};
}

// The overheads are those of docs/cluster.md.
NodeMemory default_memory(const Machine& machine, unsigned nodes, unsigned threads) {
  const auto left_of = [&](std::uint64_t bytes) {
    return (bytes - std::min<std::uint64_t>(bytes, 96 * MiB + 32 * MiB * threads)) / 19 * 16 / MiB;
  };
  const std::uint64_t share = machine.memory_bytes / nodes;
  const std::uint64_t usual_field = 256, usual_particles = std::uint64_t{256} * threads;  // all in MiB

  if (const std::uint64_t most = left_of(share / 8 * 7); most < usual_field + usual_particles) {
    const std::uint64_t field = std::min(most / 2, usual_field);
    return {std::max<std::uint64_t>(field, 16) * MiB, std::max<std::uint64_t>(most - field, 32) * MiB};
  }
  const std::uint64_t spare =
      left_of(std::min({share, machine.bytes_per_core * threads, machine.address_space_bytes / 4}) / 2);
  const std::uint64_t particles = std::clamp(spare / 3, usual_particles, 2 * usual_particles);
  const std::uint64_t field =
      std::clamp(spare - std::min(spare, particles), usual_field, 4 * usual_particles);
  return {field * MiB, particles * MiB};
}

}  // namespace tidewright::deploy
