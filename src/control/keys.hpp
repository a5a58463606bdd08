// What control keeps in the registry. Only the coordinator writes anything but a join, the lead, a
// namesake or ferried seeds.
#pragma once

#include <cereal/types/set.hpp>

#include "control/pace.hpp"
#include "control/side.hpp"
#include "control/status.hpp"

namespace tidewright::control {

// Who coordinates. The key's revision is the epoch. A node that cannot read it takes the lead, so its
// layout must never change.
struct Lead {
  std::string address;
  std::uint64_t incarnation = 0;

  void serialize(auto& archive) { archive(address, incarnation); }
};

// Rewritten by the coordinator a few times a second, to show that it lives and can reach the registry.
struct Vigil {
  Duration period{};
  Side side;
  std::uint32_t nodes = 0;
  bool yielding = false;
  // All that can delay the next one: the Strain of the coordinator's own stalls, and how long writes take.
  Duration strain{}, write_time{};

  bool is_minority() const { return side.reached * 2 <= nodes; }
  void serialize(auto& archive) { archive(period, side, nodes, yielding, strain, write_time); }
};

// The user's name for a submission, by which a retry finds its job.
struct JobKey {
  std::string text;
  std::string fingerprint;  // of the job

  void fields(auto& visit) {
    visit(1, text);
    visit(2, fingerprint);
  }
  void serialize(auto& archive) { archive(text, fingerprint); }
};

using DiskSet = std::vector<DiskId>;

struct JobRecord {
  // Its state is `queued` until the job ends. A deleted job's record stays, for nodes that were away.
  JobStatus status;
  bool uploading = true;
  std::uint32_t seed_pieces = 0;  // up to 0.9.0, seeds lay under keys::data()
  std::uint64_t place = 0;        // in the order of submission
  job::Job outline;               // the engine, and what cuts the job into shards and legs
  // Its state is `deleted`, but only for an upload that seemed unfinished. No node erases anything for that.
  bool dropped = false;
  std::uint64_t definition_bytes = 0;  // 0.4.0 did not count them
  std::uint64_t seed_bytes = 0;        // nor did 0.5.0 count these
  bool restored = false;               // from the deeds, so the registry may have been without it for a while
  DiskSet uncounted;                   // of a cancelled or failed job: see coordinator/uncounted.hpp
  std::optional<JobKey> key;           // it goes when the job is deleted
  std::uint32_t legs_confirmed = 0;    // 0.15.0 and 0.16.0 kept `mark().legs` here, or all legs if unknown
  std::optional<JobStatus> backed_up;  // while it is open: see ask::Submit
  std::uint64_t affirmed = 0;          // as in store::Stamp

  bool is_open() const { return !uploading && status.state == JobState::queued; }
  // As it was when the job was stopped. The one under keys::mark() may be higher.
  HighWaterMark mark() const;
  void fields(auto& visit) {
    visit(1, status);
    visit(2, uploading);
    visit(3, seed_pieces);
    visit(4, place);
    visit(5, outline);
    visit(100, dropped);
    visit(101, definition_bytes);
    visit(110, seed_bytes);
    visit(111, restored);
    visit(112, uncounted);
    visit(113, key);
    visit(114, legs_confirmed);
    visit(130, backed_up);
    visit(150, affirmed);
  }
};

// What nodes keep as the record in a job's deed.
struct KeptRecord {
  JobRecord record;
  Bytes outcomes;  // of a done job, as Catalog::outcomes() gives them

  // Whether the outcomes are surely those of the run that the deed's stamp names. Up to 0.11.0 a stamp left
  // out the sums, so a run that was never confirmed may have the same one.
  bool is_true_to(store::Stamp stamp) const {
    return stamp.rank == store::Rank::done || record.outline.plan.sum_parts == 0 || record.status.sums;
  }
  void fields(auto& visit) {
    visit(1, record);
    visit(2, outcomes);
  }
};

// See DiskTracker. As it is made, it is that of a registry which has heard of no disk.
struct DiskRecord {
  store::DiskList list;
  bool is_settled = false;
  std::set<DiskId> newcomers;  // in the list, but perhaps on no disk's that was listed before
  std::set<DiskId> forgotten;  // in the list, until every other disk has reported

  void serialize(auto& archive) { archive(list, is_settled, newcomers, forgotten); }
};

namespace keys {

inline const std::string leadership = "lead/";
inline const std::string lead = "lead/holder";
inline const std::string lead_disk = "lead/disk";  // written with the lead
inline const std::string vigil = "lead/vigil";
inline const std::string namesake = "lead/namesake";  // an incarnation that took a living node's address
// Written with the lead, if a node takes that from its own earlier process: how many times running it has.
inline const std::string comebacks = "lead/comebacks";
inline const std::string roster = "roster";             // addresses, by NodeId
inline const std::string services = "roster/services";  // by address, of nodes that are not serving
inline const std::string disks = "roster/list";         // a DiskRecord
inline const std::string joins = "join/";               // a Member for each process that waits to be let in
inline const std::string jobs = "jobs/";                // a JobRecord each
inline const std::string marks = "marks/";              // a HighWaterMark each: see MarkBook
inline const std::string marks_guard = "marks/guard";
inline const std::string ferry = "ferry/";  // see SeedFerry
inline const std::string seeds_wanted = "ferry/wanted", seeds_sent = "ferry/sent";

inline std::string join(const std::string& address) { return joins + address + "/"; }
inline std::string record(JobId id) { return jobs + job_id_text(id); }
inline std::string mark(JobId id) { return marks + job_id_text(id); }
inline std::string data(JobId id) { return "data/" + job_id_text(id) + "/"; }
inline std::string definition(JobId id) { return data(id) + "job/"; }
// Numbers are of one width, so that pieces sort in order and no key is a prefix of another.
inline std::string definition(JobId id, std::uint32_t piece) { return definition(id) + job_id_text(piece); }
// 0.5.0 had one key, "outcomes", with no checksum. It is passed over, and these are written from a deed.
inline std::string outcomes(JobId id) { return data(id) + "ends/"; }
inline std::string outcomes(JobId id, std::uint32_t piece) { return outcomes(id) + job_id_text(piece); }

}  // namespace keys
}  // namespace tidewright::control
