// What a node keeps beside the chunks, so that a job outlives the registry: each job's definition and record,
// which together are its deed, and the ids of the jobs that were deleted. docs/storage.md has the formats.
#pragma once

#include <set>

#include "store/paper_files.hpp"
#include "store/shelf.hpp"

namespace tidewright::store {

class Papers {
 public:
  // Papers of another cluster are left alone, and count for nothing.
  Papers(platform::Platform platform, Shelf& shelf, ClusterId cluster, Opening opening,
         std::function<void()> changed);

  // Until then, more may be on the disk than filed() and buried() say.
  bool loaded() const { return loaded_; }
  // A buried job that a restore had confirmed stays here, with its note's stamp: see Stamp::affirmed.
  const std::map<JobId, Filed>& filed() const { return filed_; }
  const std::set<JobId>& buried() const { return buried_; }
  bool has_noted_burials() const { return unrecorded_.empty(); }
  bool has_unread_burials() const { return burials_flawed_; }
  bool has_lost_burials() const { return burials_lost_ && !unrecorded_.empty(); }
  bool may_have(JobId job) const { return filed_.contains(job) || flawed_.contains(job); }
  // While it does not, every deed is doubted. Each stays so until it has been read again.
  void set_disk_counts(bool counts);

  // Best effort: it has worked when filed() says so. A record never replaces one of a higher rank.
  // One of a restore that came after the job's deletion takes back the note.
  void file(JobId job, Deed deed);
  // Gives whatever is intact. If too many are waiting it does not call back.
  void read(JobId job, std::function<void(Deed)> done);
  // Reads the job's file again, from the device.
  void check(JobId job);
  // Notes for good that the job was deleted, and then removes its deed. See Store::bury().
  void bury(JobId job, std::uint64_t affirmed);
  // Finds the files that are new, changed or gone.
  void on_listing(const Log::Listing& listing);

 private:
  void next();
  void finish();
  void pardon(JobId job);  // the job leaves buried() once that is synced
  std::uint64_t ended(JobId job) const { return ended_.contains(job) ? ended_.at(job) : 0; }
  void load_burials();
  void write_burials();
  void write_pardons();
  void load(JobId job);
  void write(JobId job, Deed deed);
  void add_pages(JobId job, Deed deed, Filed filed);
  void check_all();
  void remove(JobId job);
  void append(const std::string& name, Bytes bytes, std::function<void(bool)> done);
  void set(JobId job, Filed filed);
  bool has_room(std::size_t bytes) const;

  platform::Platform platform_;
  Shelf& shelf_;
  const ClusterId cluster_;
  const std::uint64_t seal_;  // of the notes of deletions
  std::function<void()> changed_;
  Later later_;

  // One thing is done at a time, reads for others apart.
  bool listed_ = false, loaded_ = false, busy_ = false, checking_all_ = false, disk_counts_ = true;
  std::map<JobId, Filed> filed_;
  std::map<JobId, std::uint64_t> sizes_;  // of the files, as last read or written
  std::set<JobId> unread_, unwanted_;
  std::set<JobId> unsure_;  // a write failed, so what can be read of these may yet not be durable
  std::set<JobId> flawed_;  // a read failed, so what is written to these counts only once it is read back
  std::map<JobId, Deed> unwritten_;
  JobId scrubbed_ = 0;
  std::size_t reads_ = 0;

  std::set<JobId> buried_, unrecorded_;  // the latter are not yet on the disk
  std::set<JobId> pardons_;              // of buried_: those to be taken back
  Affirmations ended_;
  std::optional<std::uint64_t> burials_size_;
  std::uint64_t burials_credit_bytes_ = 0;  // for rereading them
  bool burials_flawed_ = false;             // the last read failed, at least in part
  bool burials_lost_ = false;               // some were no longer in the file
  std::uint64_t burials_listed_size_ = 0;
  bool burials_unread_ = false, burials_due_ = false, has_synced_burials_ = false;
  bool burials_unsure_ = false;  // the last write failed, so what can be read may yet not be durable
};

}  // namespace tidewright::store
