// Beside each large log lies a list of where its chunks are, so that a node that starts can serve them long
// before it has read them all. It is only a hint: any part of it may be missing, and nothing in it counts as
// a copy.
#pragma once

#include "store/log.hpp"
#include "store/scan.hpp"

namespace tidewright::store {

class IndexFiles {
 public:
  IndexFiles(platform::Disk& disk, const Log& log, const Inventory& inventory)
      : disk_(disk), log_(log), inventory_(inventory) {}

  // Once, with the first listing. `found` is given the chunks that they list, a page at a time.
  void load(const Log::Listing& listing, std::function<void(Findings::Chunks)> found,
            std::function<void()> done);
  // Whether it reaches to the end of that log.
  bool covers(const std::string& log) const;

  // Every few seconds, while no log is being scanned: extends them, and removes the orphans.
  void update(const Log::Listing& listing);
  void erase(JobId job);

 private:
  struct Index {
    std::uint64_t covered = 0;    // bytes of the log
    std::uint64_t last_size = 0;  // of the log, at the last update
    bool exists = false, is_sound = true;
  };

  void load_page(std::uint64_t offset);
  void take_page(std::uint64_t end, const Result<Bytes>& bytes);
  void write_next();
  void write_page(const std::string& log, std::uint64_t size, ChunkKey from);
  void remove(const std::string& log, Index& index);

  platform::Disk& disk_;
  const Log& log_;
  const Inventory& inventory_;
  std::map<std::string, Index> indexes_;  // by the name of the log

  Log::Listing unloaded_;  // the name of a log, and the size of its index
  std::function<void(Findings::Chunks)> found_;
  std::function<void()> loaded_;
  Log::Listing unwritten_;  // logs, and how far they are to be covered
  bool writing_ = false;
};

}  // namespace tidewright::store
