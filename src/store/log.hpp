// The files of a data folder, and the writing of them. Each job's chunks are appended to a file of its
// own, and all that arrive during one sync share the next.
//
// After each sync that succeeds, a Mark is appended. After any failure the file is left for good. So a
// chunk with a Mark somewhere behind it was synced; one without may be only in the page cache.
#pragma once

#include <set>

#include "platform/platform.hpp"
#include "store/inventory.hpp"

namespace tidewright::store {

// The disk's identity and format are in a file's name, where no torn write or flipped bit can reach them.
std::string identity_name(DiskId disk, std::uint32_t format);
// The format of a data folder, if this is the name of the file that tells it.
std::optional<std::uint32_t> format_named_by(const std::string& name);

std::string log_name(JobId id, std::uint64_t number, bool of_seeds);
// The job whose chunks a file holds, if it is such a file.
std::optional<JobId> job_named_by(const std::string& name);

struct Mark {
  static constexpr std::uint64_t signature = 0x316465636e795354;  // "TSynced1"

  std::uint64_t magic = signature;
  std::uint64_t offset = 0;  // its own
};

class Log {
 public:
  struct File {
    JobId job = 0;
    std::uint64_t number = 0;  // later files have higher ones
    std::uint64_t size = 0;    // as found, or as last synced
    bool barren = false;       // this process made it, and has never synced it
  };

  using Listing = std::vector<platform::Disk::File>;

  // `changed` follows a change of disk(), fault() or the names in files().
  Log(platform::Platform platform, std::function<void()> changed);

  // Lists the folder, for as long as that takes, and then calls `opened`.
  void open(std::function<void(const Listing&)> opened);
  std::optional<DiskId> disk() const { return disk_; }
  std::string identity() const;  // the name of the file that tells that
  const std::map<std::string, File>& files() const { return files_; }
  // `begun` is called when a file's first chunks have been synced, and before they are answered.
  void on_new_file(std::function<void(JobId)> begun) { begun_ = std::move(begun); }

  // Why a chunk of this size cannot be written now; empty if it can.
  std::string fault(std::size_t bytes) const;
  std::uint64_t reserve_bytes() const { return reserve_bytes_; }
  bool failing() const { return !failure_.empty(); }
  std::size_t unsynced_bytes() const { return unsynced_bytes_; }
  platform::Duration busy_for() const;

  // Once open. `done` comes when the chunk is synced, or cannot be.
  void write(JobId job, SharedView chunk, platform::Disk::Done<Place> done);
  // The job's files leave files() at once, and its waiting writes fail.
  void erase(JobId job);
  // The file takes no more chunks. Only a barren one is removed.
  void leave(const std::string& name);
  // A listing shows a file that was not known, or another size than was expected. It takes no more chunks.
  // Returns false if that is not the name of a file of chunks.
  bool note_size(const std::string& name, std::uint64_t size);
  // A listing does not show the file. It may yet come back.
  void note_missing(const std::string& name);
  bool takes_chunks(const std::string& name) const;
  // Until a probe succeeds, the disk takes no chunks.
  void fail(const Error& error);

 private:
  struct Write {
    JobId job = 0;
    SharedView chunk;
    platform::Disk::Done<Place> done;
    Place place;
  };

  void adopt(const std::vector<platform::Disk::File>& found);
  void probe();
  void next();
  void append_group();
  void finish_group();
  std::string file_for(const Write& write);
  void start_step(std::function<void()> then);
  platform::Disk::Done<> part_of_step(const std::string& name);

  platform::Platform platform_;
  std::function<void()> changed_;
  std::function<void(const Listing&)> opened_;
  std::function<void(JobId)> begun_ = [](JobId) {};
  std::unique_ptr<platform::Alarm> retry_;
  std::optional<DiskId> disk_;
  std::uint64_t reserve_bytes_ = 0;
  std::string failure_;  // until a probe succeeds

  std::map<std::string, File> files_;
  std::map<JobId, std::string> current_;
  std::uint64_t next_number_ = 0;
  std::set<std::string> unwanted_;  // removed between groups, or a Mark would make them again

  std::vector<Write> waiting_, group_;
  std::size_t unsynced_bytes_ = 0;

  // The disk does one step at a time: a probe, a group's chunks and syncs, or its marks.
  std::function<void()> after_step_;
  std::size_t step_parts_ = 0;
  std::map<std::string, Error> step_errors_;  // by file
  platform::Instant step_began_;
};

}  // namespace tidewright::store
