// What clients ask, on Channel::control. Any request may be repeated, and any may go unanswered.
// A large one is repeated as an Offer, which leaves out its payload.
//
// Only the coordinator changes anything or gives a `confirmed` answer. Any other node answers with
// the coordinator's address and whatever it last heard, which a client falls back on when it can get
// nothing better. Or, for a client that is cut off from the coordinator, it passes the request on.
#pragma once

#include <variant>

#include "control/keys.hpp"
#include "control/seed_pieces.hpp"
#include "control/status.hpp"

namespace tidewright::control {

constexpr std::size_t definition_bytes_max = 6 * MiB;

namespace ask {

// Answer: job::ClusterShape.
struct Shape {
  void serialize(auto&) {}
};
// Answer: DiskRoom.
struct Room {
  std::uint32_t copies = 2;

  void serialize(auto& archive) { archive(copies); }
};
// Before Submit, for a job with a seed file: its rows, in pieces, in order. Answer: Accepted, once two disks
// have it.
struct UploadSeeds {
  JobId job = 0;
  std::uint32_t piece = 0;
  Bytes rows;                // seeds_per_piece() of them, packed; or fewer in the last piece
  std::uint32_t pieces = 1;  // in all
  std::uint32_t copies = 2;  // that the job asks for

  void serialize(auto& archive) { archive(job, piece, rows, pieces, copies); }
};
// Instead of Submit, if the client gives up. Answer: Accepted.
struct DropSeeds {
  JobId job = 0;

  void serialize(auto& archive) { archive(job); }
};
// Answer: Accepted, once the registry has the job, and its deed and its seeds are safe.
// Its plan must be complete. If another job has its key, it is not taken, and is answered as Find is.
struct Submit {
  JobId job = 0;
  job::Job definition;
  // Its client gives up, and sends no definition. Unless the job has ended, it is deleted, or barred from
  // coming, and the answer is no_such_job().
  bool is_withdrawn = false;
  std::optional<JobKey> key;
  // The job was done with this status, perhaps in another cluster. It is not traced: its client brings the
  // seeds and chunks from a back-up, and the usual rule makes it done. The answer is a JobStatus with only an
  // id: that of a copy which the cluster has or is getting, or else `job`, once the registry has it.
  std::optional<JobStatus> backed_up;

  void serialize(auto& archive) { archive(job, definition, is_withdrawn, key, backed_up); }
};
// Answer: a JobStatus with only the id of the job that has this key, or Accepted if none has. It is bad input
// if that job has another fingerprint.
struct Find {
  JobKey key;

  void serialize(auto& archive) { archive(key); }
};
// Answer: JobStatus.
struct Status {
  JobId job = 0;
  bool linger = false;  // answer when the job ends, or else in a quarter of a second
  bool exact = false;   // confirm that it is unfinished only if no successor can have finished it
  bool seen = false;    // the asker has seen the job, so a registry without a record of it has lost that

  void serialize(auto& archive) { archive(job, linger, exact, seen); }
};
// Answer: ClusterStatus.
struct Cluster {
  JobId first_job = 0;

  void serialize(auto& archive) { archive(first_job); }
};
// Answer: LoadHistory.
struct Load {
  void serialize(auto&) {}
};
// Answer: job::Job.
struct Definition {
  JobId job = 0;

  void serialize(auto& archive) { archive(job); }
};
// Answer: Confirmed. A node answers from its deed, if that is for the same results.
struct Outcomes {
  JobId job = 0;
  std::uint64_t results = 0;  // as its status has them

  void serialize(auto& archive) { archive(job, results); }
};
// Answer: Locations. A node that is not the coordinator lists its own copies, and only if `own`.
struct Locate {
  static constexpr std::uint32_t shards_max = 32768;  // to ask for at once

  JobId job = 0;
  std::uint32_t first_shard = 0, end_shard = 0;
  bool own = false;
  bool seeds = false;  // instead of its results: each piece is a shard of one leg

  void serialize(auto& archive) { archive(job, first_shard, end_shard, own, seeds); }
};
// Answer: Accepted, once a note of it would outlast etcd's disks.
struct Cancel {
  JobId job = 0;

  void serialize(auto& archive) { archive(job); }
};
// Answer: Accepted, once the living nodes have erased it or have had a few seconds to.
struct Delete {
  JobId job = 0;
  bool repeated = false;  // an earlier attempt may have worked, so "already deleted" is success

  void serialize(auto& archive) { archive(job, repeated); }
};
// From a node as it dies. Answer: Accepted.
struct Crashed {
  job::Crash crash;

  void serialize(auto& archive) { archive(crash); }
};
// Answer: Accepted, once the registry has it.
struct SetService {
  std::vector<std::string> addresses;
  membership::Service service = membership::Service::serving;
  // It is obeyed only while those nodes' serials are lower, so a copy that comes late undoes no later change.
  std::uint64_t before = ~std::uint64_t{0};

  void serialize(auto& archive) { archive(addresses, service, before); }
};
// Of nodes that are draining. Answer: Departure.
struct Drained {
  std::vector<std::string> addresses;

  void serialize(auto& archive) { archive(addresses); }
};
// Founds a cluster of which no disk that is here has been part. Answer: Accepted, also if it had begun.
struct Begin {
  void serialize(auto&) {}
};
// A new registry is to go on without these. Answer: Accepted, once it has that.
struct ForgetDisks {
  std::vector<DiskId> disks;
  bool unlisted = false;  // and without all others, if no disk that is here has a list

  void serialize(auto& archive) { archive(disks, unlisted); }
};
// Each node answers for itself: Accepted, or an Error that is `bad_input` if one of these paths leads it to
// another file or folder than the client's, such as a copy.
struct SameFiles {
  static constexpr std::size_t files_max = 256;

  std::vector<std::pair<std::string, std::uint64_t>> files;  // each with its Objects::identity_of()

  void serialize(auto& archive) { archive(files); }
};
// Stands for a large Submit, or with `piece` for an UploadSeeds. Answer: Wanted, if the coordinator lacks
// that request and has room for it now; or else the answer to that request.
struct Offer {
  JobId job = 0;
  std::optional<std::uint32_t> piece;
  std::optional<JobKey> key;  // these two, as in Submit
  std::optional<JobStatus> backed_up;

  void serialize(auto& archive) { archive(job, piece, key, backed_up); }
};

}  // namespace ask

using Question = std::variant<ask::Shape, ask::UploadSeeds, ask::Submit, ask::Status, ask::Cluster, ask::Load,
                              ask::Definition, ask::Locate, ask::Cancel, ask::Delete, ask::Crashed,
                              ask::Outcomes, ask::SetService, ask::Drained, ask::DropSeeds, ask::Room,
                              ask::Find, ask::Begin, ask::ForgetDisks, ask::SameFiles, ask::Offer>;

struct Accepted {
  void serialize(auto&) {}
};

struct Wanted {
  void serialize(auto&) {}
};

struct Confirmed {
  Bytes outcomes;  // as store::Outcomes reads them

  void serialize(auto& archive) { archive(outcomes); }
};

// All that is stored of a job, and the copies that it should have.
struct Estate {
  JobId job = 0;
  std::uint32_t shards = 0, legs = 0, seed_pieces = 0, copies = 0;
  store::Stamp stamp;  // its deed must say this much

  void serialize(auto& archive) { archive(job, shards, legs, seed_pieces, copies, stamp); }
};

struct Departure {
  std::string hindrance;  // empty if the nodes are safe to stop, as long as what the others claim is true
  std::vector<Estate> estates;  // of the jobs of which the nodes hold anything, once there is no hindrance
  // It changes whenever the coordinator may have lost sight of what the nodes hold, however briefly.
  std::uint64_t basis = 0;

  void serialize(auto& archive) { archive(hindrance, estates, basis); }
};

// A change of service was not made, and may be asked for again with this `before`.
struct Outdated {
  std::uint64_t before = 0;

  void serialize(auto& archive) { archive(before); }
};

// In bytes of one copy, for a job that asks for so many.
struct DiskRoom {
  // Nothing that is refused for lack of room may take these, so they are left for small jobs.
  static constexpr std::uint64_t kept_bytes = 16 * MiB;

  std::uint64_t free_bytes = 0;
  std::uint64_t owed_bytes = 0;  // to the jobs that are running

  std::uint64_t usable_bytes() const { return free_bytes - std::min(free_bytes, owed_bytes + kept_bytes); }
  Error lacks_room_for_seeds(std::uint64_t bytes, std::uint32_t copies) const;
  void serialize(auto& archive) { archive(free_bytes, owed_bytes); }
};

// An Error that is `unavailable` means "ask again". Any other is final.
using Answer = std::variant<Error, Accepted, job::ClusterShape, JobStatus, ClusterStatus, LoadHistory,
                            job::Job, Locations, Confirmed, Departure, DiskRoom, Outdated, Wanted>;

struct Request {
  std::uint64_t number = 0;  // repeated in the reply
  Question question;

  void serialize(auto& archive) { archive(number, question); }
};

struct Reply {
  std::uint64_t number = 0;
  bool confirmed = false;
  std::uint64_t version = 0;  // of two unconfirmed answers, the one with the higher version is newer
  std::string coordinator;    // its address, as far as this node knows; or empty
  Answer answer;
  bool crowded = false;    // this node still hears the coordinator, which is too crowded to answer in time
  bool advancing = false;  // the answer is "not yet", but the work goes on, so the client should not give up

  void serialize(auto& archive) {
    archive(number, confirmed, version, coordinator, answer, crowded, advancing);
  }
};

constexpr const char* no_quorum =
    "etcd has no quorum, or the coordinator cannot reach it: restart the machines or processes that run etcd";

inline std::string too_few_nodes_for(std::uint32_t copies, std::size_t nodes) {
  return "the job asks for " + std::to_string(copies) + " copies, and only " + std::to_string(nodes) +
         " nodes can take them: start more";
}

inline Error no_such_job(JobId id) {
  return {Error::Kind::bad_input,
          "there is no job " + job_id_text(id) + " in this cluster: `tidewright status` lists its jobs"};
}

inline Error definition_too_large() {
  return {
      Error::Kind::bad_input,
      "the job's list of files, its releases, its grids' layers and its compiled physics come to over 6 MiB: "
      "split the job by member or by grid, or cut out a region"};
}

inline Error may_only_read() {
  return {Error::Kind::bad_input,
          "this cluster file can only read results and status: ask the cluster's owner"};
}

Bytes encode_definition(const job::Job& job);
job::SharedJob decode_definition(ByteView bytes);  // null if it is malformed

// What the front of a request tells. The rest is not decoded, since its sender is not trusted.
struct Glimpse {
  std::uint64_t number = 0;
  bool only_reads = false;
};
std::optional<Glimpse> glimpse_request(ByteView frame);

Bytes frame_of(Request request);
std::optional<Reply> reply_in(ByteView frame);

}  // namespace tidewright::control
