// What a node is doing for a job, and what it hears back about all the others.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/ids.hpp"
#include "base/result.hpp"
#include "job/cut.hpp"
#include "job/occupancy.hpp"
#include "job/roll.hpp"
#include "job/summing.hpp"
#include "job/time_use.hpp"

namespace tidewright::job {

// Totals since the node began to work on the job.
struct Counts {
  std::uint64_t steps = 0;  // all that it took, useful or not
  std::uint64_t hops = 0;
  std::uint64_t hops_by_cuts = 0, hops_by_theft = 0;  // of those; the rest followed the flow
  std::uint64_t messages = 0;
  std::uint64_t wire_bytes = 0;
  std::uint64_t field_bytes_loaded = 0;
  std::uint64_t source_bytes_read = 0;  // from files or object stores, as stored
  SecondsByUse time;

  void operator+=(const Counts& more) {
    steps += more.steps;
    hops += more.hops;
    hops_by_cuts += more.hops_by_cuts;
    hops_by_theft += more.hops_by_theft;
    messages += more.messages;
    wire_bytes += more.wire_bytes;
    source_bytes_read += more.source_bytes_read;
    field_bytes_loaded += more.field_bytes_loaded;
    time += more.time;
  }
  void fields(auto& visit) {
    visit(100, steps);
    visit(101, hops);
    visit(102, messages);
    visit(103, field_bytes_loaded);
    visit(104, wire_bytes);
    visit(105, source_bytes_read);
    visit(106, hops_by_cuts);
    visit(107, hops_by_theft);
    visit(108, time.seconds);
  }
};

// Seconds of a node's stepping threads, since it started.
struct TimeSpent {
  double stepping = 0, loading = 0, messaging = 0, storing = 0, idle = 0;
  float efficiency = 0;  // as in node::Availability; 0 if it is not known
  Counts jobs;           // all that it has traced

  double busy() const { return stepping + loading + messaging + storing; }
  double all() const { return busy() + idle; }
  void serialize(auto& archive) { archive(stepping, loading, messaging, storing, idle, efficiency, jobs); }
};

// By member: the first leg whose results some home has no room for yet.
using LegLimits = std::map<std::uint32_t, std::uint32_t>;

inline void lower(std::map<std::uint32_t, std::uint32_t>& least, std::uint32_t member, std::uint32_t value) {
  std::uint32_t& known = least.try_emplace(member, value).first->second;
  known = std::min(known, value);
}

// A node cannot step a job, as when its workers are killed or a mount is missing. Others may do better.
struct Unfitness {
  std::string reason;
  bool is_recent = true;     // or else it has had no task for a while, and may be well again
  bool lacks_wind = false;   // and keeps trying to read it
  bool can_be_home = false;  // since others can step its particles

  void serialize(auto& archive) { archive(reason, is_recent, lacks_wind, can_be_home); }
};

struct Activity {
  JobId job = 0;
  Counts counts;
  Workload workload;
  Occupancy occupancy;
  LegLimits leg_limits;
  bool waits_for_homes = false;  // it has particles beyond the limits
  // Shards that this node is home to. One stays here until its last chunk is stored twice.
  std::vector<std::uint32_t> shards;
  std::vector<SumProgress> sums;  // of the sum shards among those
  LegLimits sum_limits;           // likewise
  bool lacks_room = false;        // some of those must wait until others have finished
  bool has_rows_enough = false;   // of the seed file, for shards that have not begun
  bool is_stepping = false;       // it has a task of the user's physics in hand, and that is not overdue
  // `unavailable` pauses the job for as long as it is reported. Any other kind fails the job.
  std::optional<Error> trouble;
  std::optional<Unfitness> unfit;
  std::string printed;  // by the physics, all told; empty unless that has just changed
  RollReport roll;
  // By member: the serial of a recount that it refused, since to count the leg afresh is cheaper.
  std::map<std::uint32_t, std::uint32_t> refused_recounts;

  void serialize(auto& archive) {
    archive(job, counts, workload, occupancy, leg_limits, waits_for_homes, shards, sums, sum_limits,
            lacks_room, has_rows_enough, is_stepping, trouble, unfit, printed, roll, refused_recounts);
  }
};

// The occupancy and the limits join those that all living nodes last reported.
struct Pulse {
  PoolNews pools;
  Occupancy occupancy;  // it may miss a particle between two nodes, so it is a hint, never a proof
  LegLimits leg_limits;
  std::map<std::uint32_t, Summing> summing;  // by member
  // For this long no node has stepped, loaded or stored anything of the job, though it was not paused.
  std::uint32_t still_s = 0;
  std::vector<Roll> rolls;  // by pool

  void serialize(auto& archive) { archive(pools, occupancy, leg_limits, summing, still_s, rolls); }
};

}  // namespace tidewright::job
