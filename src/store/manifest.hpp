// The files of chunks that this disk has had, and how long they were, so that a node misses them even if they
// went while it was stopped. The list is the content of the disk's identity, and cannot be parted from it.
#pragma once

#include "store/log.hpp"

namespace tidewright::store {

class Manifest {
 public:
  // The files of `buried` jobs are not missed.
  Manifest(platform::Disk& disk, const Log& log, const std::set<JobId>& buried)
      : disk_(disk), log_(log), buried_(buried) {}

  // Or else any file may be missing.
  bool is_whole() const;
  // The ids of those that are gone, or shorter than they were.
  const std::set<JobId>& missed() const;

  // Before the log hears of it. What could not be read or written is tried again at each.
  void on_listing(const Log::Listing& listing);
  // Notes the job's files at once, though they are synced only at the next listing.
  void note(JobId job);
  void erase(JobId job);

 private:
  struct File {
    JobId job = 0;
    std::uint64_t size = 0, written = 0;     // the most that it has had, and that the list says
    std::uint32_t lines = 0, still_for = 0;  // the latter in listings
  };

  bool is_void(const File& file) const;
  void load(std::uint64_t size);
  void flush();
  void take(ByteView list);
  void follow(const std::string& name, const Log::File& file);
  void write(const std::function<bool(const File&)>& is_due);

  platform::Disk& disk_;
  const Log& log_;
  const std::set<JobId>& buried_;
  std::map<std::string, File> files_;
  mutable std::optional<std::set<JobId>> missed_;
  std::optional<std::uint64_t> size_;  // of the list, once it has been read
  std::size_t calls_ = 0;
  bool is_unsynced_ = false;
};

}  // namespace tidewright::store
