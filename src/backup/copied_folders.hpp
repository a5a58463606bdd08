// A back-up that is a copy of nodes' data folders, perhaps taken while they ran. It is only read.
#pragma once

#include <filesystem>
#include <set>

#include "backup/archive.hpp"
#include "store/paper_files.hpp"

namespace tidewright::backup {

// The place itself, those in it, or those of `up`'s folder. None in a bucket.
Result<std::vector<std::filesystem::path>> data_folders_in(const Place& place);

struct CopiedJob {
  JobId id = 0;
  Result<bool> is_deleted = false;  // by the notes of some folder; or why that cannot be told
  bool may_be_done = true;          // unless its deeds say otherwise
  // The error completes "job ID: ", and says why it is not done, or cannot be read.
  Result<Entry> entry = failure("");
};

class CopiedFolders {
 public:
  static Result<CopiedFolders> open(const std::vector<std::filesystem::path>& folders);

  std::set<JobId> jobs() const;  // that have a deed or results
  CopiedJob job(JobId id) const;

  // Where the copies of a job's results or seeds lie. It reads only their headers.
  class Chunks {
   public:
    Result<> check_has_all() const;
    // The source of a walk, on any thread.
    Result<SharedView> take(std::uint64_t number, const Proof& proof) const;

   private:
    friend class CopiedFolders;
    struct Copy {
      std::uint64_t number = 0, offset = 0;
      std::uint32_t file = 0, bytes = 0;
    };
    void add_file(const std::filesystem::path& file);
    tl::unexpected<Error> lacking(const std::string& trouble) const;

    Shards all_;
    std::vector<std::filesystem::path> files_;
    std::vector<Copy> copies_;  // by number
    std::string trouble_;       // with a file that could not be read
  };
  Chunks chunks_of(const Shards& all) const;

 private:
  store::Affirmations deleted_;
  std::set<store::ClusterId> clusters_;  // whose notes were looked for
  Result<> all_notes_read_;
  std::multimap<JobId, std::filesystem::path> deeds_, results_, seeds_;
};

}  // namespace tidewright::backup
