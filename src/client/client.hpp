// Jobs, from a client's side. Each call blocks, finds the coordinator, retries through a change of
// coordinator, and ends as `unavailable` after some seconds without an answer.
#pragma once

#include <set>

#include "client/connection.hpp"
#include "control/requests.hpp"

namespace tidewright::client {

class Enquirer;

class Client {
 public:
  static Result<std::unique_ptr<Client>> open(const std::filesystem::path& cluster_file);
  explicit Client(std::unique_ptr<Connection> connection);
  ~Client();

  Connection& connection() { return *connection_; }

  // Completes the plan to suit the cluster, and returns once the job is durable.
  // `drawn` is an unused id. If a job has the key already, that one's id is returned instead.
  Result<JobId> submit(job::Submission submission, std::optional<JobId> drawn = {},
                       const std::optional<control::JobKey>& key = {});

  // Begins to restore a job under the unused id `drawn`, unless the cluster has a copy of it, or part of one.
  // Returns the id that it has here.
  Result<JobId> submit_backed_up(JobId drawn, const job::Job& job, const control::JobStatus& done);
  // Returns once two disks have the piece.
  Result<> upload(control::ask::UploadSeeds piece);
  Result<control::DiskRoom> room(std::uint32_t copies);
  Result<membership::View> view();
  // The status without its jobs, and only from a coordinator that etcd confirms: for choosing nodes to act
  // on.
  Result<control::ClusterStatus> confirmed_nodes();
  // The answers of those nodes that reply within a moment.
  std::vector<control::Answer> ask_each(const std::vector<std::string>& addresses,
                                        const control::Question& question);

  // These five also answer when there is no coordinator, from what the other nodes last heard.
  // A job is then shown as done only if the nodes that answer still hold it twice, and else as repairing.
  // An unknown id is bad input. `status`, `snapshot` and `wait` also take a former id of a restored job.
  Result<control::JobStatus> status(JobId id);
  Result<control::ClusterStatus> cluster_status();
  // Without a coordinator, its standings are the last that one gave. This makes them tell who answers now.
  void refresh_standings(control::ClusterStatus& cluster);
  Result<job::Job> definition(JobId id);
  // Of a job that has been done: what its shards came to, as store::Outcomes reads it.
  Result<Bytes> outcomes(const control::JobStatus& done);
  // Of shards [first_shard, end_shard). To read a finished job, ask for its status first, and then
  // treat a leg with no copy as an error or as a reason to ask again.
  Result<control::Locations> locate(JobId id, std::uint32_t first_shard, std::uint32_t end_shard,
                                    bool seeds = false);

  // What a reader must know of a job. It takes more care than `status` not to miss that the job is done.
  struct Snapshot {
    control::JobStatus status;
    job::Job job;
    bool may_be_done = false;       // though the status denies it: those who could know are out of reach
    bool seems_unfinished = false;  // and then only by nodes of which those within reach have never heard
  };
  Result<Snapshot> snapshot(JobId id);

  Result<control::LoadHistory> load_history();

  // Calls `watch` a few times a second, with an error while the cluster cannot be reached, until the
  // job has ended or `watch` returns false. Returns the last status. It outlasts any outage that begins
  // after its first answer.
  using Watcher = std::function<bool(const Result<control::JobStatus>&)>;
  Result<control::JobStatus> wait(JobId id, const Watcher& watch);

  // Founds the cluster, unless it has begun. It fails while disks of an earlier beginning are awaited.
  Result<> begin();
  // Of those that a new registry awaits. With `unlisted`, also all others if no folder here has a list.
  Result<> forget_disks(const store::DiskAddresses& disks, bool unlisted);

  // Drains nodes, takes that back, or forgets them. Returns once that is durable.
  Result<> set_service(std::vector<std::string> addresses, membership::Service service);
  // Of nodes that are draining. There is no hindrance only once the copies that take the place of theirs have
  // been reread, which goes on for as long as `go_on` allows. A later call resumes with the jobs that are
  // left.
  Result<control::Departure> departure(
      const std::vector<std::string>& addresses, const std::function<bool()>& go_on = [] { return true; });

  Result<> cancel(JobId id);
  Result<> erase(JobId id);
  Result<> report(const job::Crash& crash);

 private:
  Result<control::ClusterStatus> cluster_as_told(JobId first_job = 0);
  void recount(std::span<control::JobStatus> jobs, std::vector<std::string> addresses);
  Result<std::vector<std::string>> node_addresses();
  std::optional<control::JobStatus> recorded_status(JobId id);
  void canvass(Snapshot& snapshot);

  std::unique_ptr<Connection> connection_;
  std::unique_ptr<Enquirer> enquirer_;
  std::vector<std::string> leaving_;
  std::set<JobId> reread_;  // the jobs that can do without those
};

}  // namespace tidewright::client
