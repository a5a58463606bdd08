// What a cluster says about its jobs and its nodes.
#pragma once

#include <string_view>

#include "control/high_water_mark.hpp"
#include "job/activity.hpp"
#include "job/crash.hpp"
#include "job/digest.hpp"
#include "job/plan.hpp"
#include "membership/view.hpp"
#include "store/holders.hpp"
#include "store/store.hpp"

namespace tidewright::control {

// Clients are never shown `deleted`: for them the job does not exist.
enum class JobState : std::uint8_t { queued, running, paused, done, repairing, failed, cancelled, deleted };

std::string_view name_of(JobState state);
// Whether there is nothing more to wait for.
inline bool has_ended(JobState state) { return state == JobState::done || state >= JobState::failed; }
inline bool is_stopped(JobState state) { return state == JobState::failed || state == JobState::cancelled; }

// A reason goes into every pulse, into etcd and to every node. Its URLs lose their parameters, and a long one
// its middle.
constexpr std::size_t reason_bytes_max = 8 * KiB;
std::string abridged(std::string text);
// Where the UTF-8 character begins that has this byte.
std::size_t character_at(std::string_view text, std::size_t at);

// Sixteen hex digits.
std::string job_id_text(JobId id);
std::optional<JobId> parse_job_id(std::string_view text);

// Chunks that should have more copies on living nodes than they have. Those on their way are left out.
struct Shortage {
  std::uint64_t missing = 0;           // of a job that is not running, with no copy
  std::uint64_t under_replicated = 0;  // with fewer than the job asks for
  bool is_beyond_repair = false;       // some have long been missing, and cannot be traced again just now
  // The fewest copies of any of its seeds, if they may be needed and are not safe.
  std::optional<std::uint32_t> seed_copies;
  std::optional<std::uint32_t> deed_copies;  // if it is not safe
  bool lacks_third_place = false;  // it asks for three copies, and has done without a living zone or host

  bool operator==(const Shortage&) const = default;
  void fields(auto& visit) {
    visit(1, missing);
    visit(2, under_replicated);
    visit(3, is_beyond_repair);
    visit(100, seed_copies);
    visit(101, deed_copies);
    visit(102, lacks_third_place);
  }
};

// What etcd, and through the bulletin every node, keeps of a deletion.
struct Tombstone {
  std::uint64_t affirmed = 0;  // the last restore that the deletion is known to follow: see store::Stamp
  // Etcd had lost the deletion, and has it from a node's note. Like that note, it does not end a later
  // restore.
  bool is_from_notes = false;

  bool spares(const store::Stamp& deed) const {
    return is_from_notes && deed.rank != store::Rank::deleted && deed.affirmed > affirmed;
  }
  void fields(auto& visit) {
    visit(1, affirmed);
    visit(2, is_from_notes);
  }
};

struct JobStatus {
  JobId id = 0;
  std::string name;
  JobState state = JobState::queued;
  std::string reason;
  std::uint64_t trajectories = 0, finished = 0;
  double submitted_at = 0;  // seconds since 1970
  double elapsed_s = 0;
  double stored_until = 0;
  double share_done = 0;             // 1 only when every leg is traced
  std::uint64_t steps = 0;           // those that stored chunks account for
  std::uint64_t steps_repeated = 0;  // a lower bound until the job is done
  job::Counts counts;
  std::uint64_t field_bytes = 0;
  std::optional<job::Digest> digest;  // once it has been done
  job::Endings endings{};             // of those that are finished
  std::uint64_t stored_bytes = 0;     // one copy
  std::string calendar;               // of `stored_until`; empty for a synthetic field
  std::string printed;                // by the physics on a few nodes; left out of a ClusterStatus
  // The coordinator's estimates, until the job ends. They are never stored.
  std::optional<double> share_stepped, seconds_left;
  std::optional<Shortage> shortage;  // only in a coordinator's answers, once it has counted
  std::int32_t priority = 0;
  std::optional<std::uint64_t>
      sums;  // a hash of its grids, which the digest leaves out, once it has been done
  // A restored job gets a new id, so that no note of a deletion and no old chunk can be taken for its own.
  // These are the ids of the back-ups that it came through, oldest first.
  std::vector<JobId> former_ids;
  std::optional<HighWaterMark> mark;   // unless it has been done. A running job's is not sent to the nodes
  std::optional<Tombstone> tombstone;  // of a job that was deleted by 0.18.0 or later

  // Tells the run that was confirmed from any other.
  std::uint64_t results() const { return digest.value_or(job::Digest()).low ^ sums.value_or(0); }
  JobId first_id() const { return former_ids.empty() ? id : former_ids.front(); }
  // Whether both are done, and are one job or were restored from one.
  bool is_copy_of(const JobStatus& other) const {
    return digest && digest == other.digest && sums == other.sums && first_id() == other.first_id();
  }
  double share_stepped_or_done() const {
    return digest || has_ended(state) ? share_done : share_stepped.value_or(std::min(share_done, 0.99));
  }
  // In a message, roughly.
  std::size_t bytes() const {
    return 256 + name.size() + reason.size() + printed.size() + former_ids.size() * sizeof(JobId) +
           (mark ? mark->bands.size() * sizeof(std::uint64_t) : 0);
  }
  void fields(auto& visit) {
    visit(1, id);
    visit(2, name);
    visit(3, state);
    visit(4, reason);
    visit(5, trajectories);
    visit(6, finished);
    visit(7, submitted_at);
    visit(8, elapsed_s);
    visit(9, stored_until);
    visit(10, share_done);
    visit(11, steps);
    visit(12, steps_repeated);
    visit(13, counts);
    visit(14, field_bytes);
    visit(15, digest);
    visit(100, endings);
    visit(101, stored_bytes);
    visit(102, calendar);
    visit(103, printed);
    visit(104, share_stepped);
    visit(105, seconds_left);
    visit(120, shortage);
    visit(121, priority);
    visit(122, sums);
    visit(130, former_ids);
    visit(150, mark);
    visit(160, tombstone);
  }
};

struct NodeStatus {
  bool ready = false;       // this incarnation has reported, and the coordinator has its whole inventory
  std::uint32_t homes = 0;  // shards that it is home to
  job::TimeSpent time_spent;
  std::uint64_t control_messages = 0;  // sent and received since it started, clients' included
  store::DiskHealth disk;
  std::string etcd_fault;  // why the member of etcd that it runs has no vote; mostly empty

  void serialize(auto& archive) { archive(ready, homes, time_spent, control_messages, disk, etcd_fault); }
};

struct ClusterStatus {
  membership::View view;
  std::vector<NodeStatus> nodes;   // by NodeId
  std::vector<JobStatus> jobs;     // oldest first
  std::string trouble;             // why no job can be taken or finished, or some are not listed; or empty
  std::optional<JobId> more_from;  // jobs from this id on did not fit
  std::vector<std::string> etcd_lacks;  // the addresses of its members that serve no reads
  std::vector<std::string> warnings;    // that the rest does not show
  std::vector<JobId> deleted;           // only in an unconfirmed answer, to overrule nodes that list them
  bool knows_jobs = true;               // or else none is listed, and the trouble says why
  store::DiskAddresses awaited;         // by a registry that is new or has gone back
  bool lists_all_jobs = false;  // whatever the trouble: a coordinator has etcd, and no job is returning

  static constexpr std::size_t page_bytes = 2 * MiB;
  void serialize(auto& archive) {
    archive(view, nodes, jobs, trouble, more_from, etcd_lacks, warnings, deleted, knows_jobs, awaited,
            lists_all_jobs);
  }
};

// How busy each node was while jobs ran: the latest few hundred samples by the present coordinator.
struct LoadHistory {
  struct Sample {
    double at = 0;                       // seconds since 1970, at the end of the interval
    std::vector<std::uint8_t> stepping;  // by NodeId: percent of its threads' time

    void serialize(auto& archive) { archive(at, stepping); }
  };
  std::vector<Sample> samples;

  void serialize(auto& archive) { archive(samples); }
};

// Where a job's chunks lie, on living nodes. A hint: a holder may have died since.
struct Locations {
  struct Copy {
    std::uint32_t shard = 0;
    std::uint32_t first_leg = 0, end_leg = 0;
    NodeId node = no_node;
    bool synced = true;  // or else it can be read, but does not count

    void serialize(auto& archive) { archive(shard, first_leg, end_leg, node, synced); }
  };
  std::vector<Copy> copies;                    // by shard
  std::map<NodeId, membership::Member> nodes;  // every node named above
  store::Spread spread;                        // by which copies are counted
  std::optional<std::uint32_t> more_from;      // this shard and later ones must be asked for again
  // The nodes that have the job's deed, and those that have yet to tell all that they hold. A coordinator
  // names them with the seeds; and the latter too if they may have chunks of a job that has been stopped.
  std::map<NodeId, membership::Member> deeds, checking;
  bool may_be_done = false;    // in a node's own answer: its deed has the job's end
  bool may_have_more = false;  // than its mark says, on nodes that are behind, or disks out of sight
  bool is_hearsay = false;     // a client has gathered it from the nodes that answered

  // Leaves out the last shards, though never the first, if a frame would not hold them.
  void cut_to_page(std::size_t copies_max = 200'000);
  void serialize(auto& archive) {
    archive(copies, nodes, spread, more_from, deeds, checking, may_be_done, may_have_more);
  }
};

}  // namespace tidewright::control
