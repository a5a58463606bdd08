// The jobs in the registry. A definition is written in pieces, each together with the
// job's record; the job exists for clients once its record is no longer `uploading`.
#pragma once

#include <deque>
#include <set>

#include "control/coordinator/census.hpp"
#include "control/coordinator/tenure.hpp"
#include "control/requests.hpp"

namespace tidewright::control {

class JobBook {
 public:
  using Done = std::function<void(Result<>)>;

  // `on_change` is called for each record that is loaded or becomes durable, unless it is uploading,
  // and `on_data` when something that was asked for has been fetched.
  JobBook(platform::Platform platform, Tenure& tenure, Watch& watch,
          std::function<void(const JobRecord&)> on_change, std::function<void()> on_data);

  void tick();
  bool loaded() const { return loaded_; }
  // It has been trying for a while, and in vain.
  bool cannot_load() const { return !loaded_ && failed_loads_ >= 2 && watch_.now() - first_failed_at_ > 3s; }
  // Its writes to one job keep being lost, though that job's record alone gets through.
  bool cannot_write() const;
  const JobRecord* find(JobId id) const;  // null while it is uploading, or if its record is damaged
  bool has(JobId id) const { return entries_.contains(id) && !was_dropped(id); }  // in any form
  bool is_damaged(JobId id) const { return entries_.contains(id) && entries_.at(id).damaged; }
  std::set<JobId> damaged() const;
  std::vector<JobId> deleted(JobId first) const;
  // The job that has this key, or null. It is `unavailable` while one with that key is being written.
  Result<const JobRecord*> find_by_key(const std::string& key) const;
  // Likewise the job that is a copy of this one, or is being restored as one.
  Result<const JobRecord*> find_copy(const JobStatus& done) const;
  // The job that was restored from a back-up with this id. Nothing if several were, and their results differ.
  std::optional<JobId> restored_from(JobId former) const;
  bool was_dropped(JobId id) const { return find(id) != nullptr && find(id)->dropped; }
  bool is_busy(JobId id) const { return entries_.at(id).busy || entries_.at(id).doubtful; }
  Duration written_at(JobId id) const { return entries_.at(id).written_at; }  // or first read

  // Each of these is `unavailable` while another write to the same job is under way.
  void submit(const ask::Submit& submission, const Census& census, Done done);
  // Cancels or fails a job.
  void stop(const JobStatus& status, DiskSet uncounted, Done done);
  // With the outcomes, if it is done. Any job can be deleted, even one that the registry lacks.
  void end(const JobStatus& status, Done done, const Bytes& outcomes = {});
  // A restore has found this job to be a copy of `backed_up`. Records that one's ids, and raises
  // store::Stamp::affirmed, once for each `restore_id`.
  void affirm(JobId id, const JobStatus& backed_up, JobId restore_id, Done done);
  // Gives a job that no restore has confirmed the lowest such number, which voids all notes that have none.
  void outrank_plain_notes(JobId id);
  // Writes what nodes have kept. The definition may be null if the registry has the job.
  void restore(const KeptRecord& kept, SharedBytes definition, Done done);

  // Fails if the members' disks have no room for a job of so many bytes.
  static Result<> check_disks(const Census& census, std::uint64_t bytes);

  // These return nothing at first, and fetch it.
  SharedBytes definition(JobId id);
  SharedBytes outcomes(JobId id);

  // Jobs whose definition or outcomes are being asked for in vain; and a way to give those from elsewhere.
  std::set<JobId> lacking() const;
  void supply(JobId id, SharedBytes definition, const Bytes& outcomes);
  // Whether something under this prefix was lately asked for, and is damaged or absent in the registry.
  bool has_lost(const std::string& prefix) const;

 private:
  struct Entry {
    JobRecord record;
    Tenure::Revision revision = 0;
    bool busy = false;      // being written or read
    bool doubtful = false;  // a write failed, so the registry may differ
    Duration written_at{};
    bool damaged = false;
  };
  struct Miss {
    JobId job = 0;
    Duration since{}, asked_at{};
    std::optional<Duration> lost_at;
  };
  using Transaction = platform::Registry::Transaction;

  Result<const JobRecord*> find_if(const std::function<bool(const JobRecord&)>& is_sought) const;
  Result<> check_count(JobId id) const;                          // of unfinished jobs, with this one
  Result<> check_room(JobId id, const JobRecord& record) const;  // in etcd, if the job had this record
  // Whether the members' disks can take so many bytes. If so, those count as written.
  Result<> claim_disks(const Census& census, std::uint64_t bytes);
  void load_records();
  void take(const platform::Registry::Entry& stored);
  void read_again(JobId id);
  void shut_out_late_write(JobId id);
  void write(const JobRecord& record, Transaction transaction, Done done);
  void write_definition(const KeptRecord& kept, SharedBytes definition, std::uint32_t piece, Done done);
  void write_with_outcomes(const KeptRecord& kept, Done done);
  void write_outcomes(const JobRecord& record, SharedBytes sealed, std::uint32_t piece, Done done);
  void cache_outcomes(JobId id, ByteView sealed);
  SharedBytes fetch(JobId id, const std::string& prefix);
  void cache(const std::string& prefix, SharedBytes bytes);

  platform::Platform platform_;
  Tenure& tenure_;
  Watch& watch_;
  std::function<void(const JobRecord&)> on_change_;
  std::function<void()> on_data_;

  bool loaded_ = false, loading_ = false;
  std::uint64_t failed_loads_ = 0;
  Duration first_failed_at_{};
  std::map<JobId, Entry> entries_;
  std::map<JobId, unsigned> lost_writes_;  // in a row
  std::uint64_t last_place_ = 0;
  std::deque<std::pair<Duration, std::uint64_t>> lately_written_;  // bytes that reports may not yet show

  std::deque<std::pair<std::string, SharedBytes>> cache_;  // oldest first
  std::set<std::string> fetching_;
  std::map<std::string, Miss> misses_;  // by prefix, while it is being asked for
};

}  // namespace tidewright::control
