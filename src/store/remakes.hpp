// Chunks of a done job that are being made again. They may differ from those that were confirmed, and only a
// shard's last chunk can tell, by its tally. So they wait in a file that nothing serves or counts, and are
// stored only once an unbroken run of them has ended as the shard did before.
#pragma once

#include <deque>

#include "store/shelf.hpp"

namespace tidewright::store {

class Remakes {
 public:
  using Keep = std::function<void(SharedBytes, std::function<void()>)>;

  Remakes(platform::Platform platform, const Log& log, Keep keep, std::function<void()> changed);

  // Until the job is stopped. `outcome` is outcome_of() the shard.
  void expect(ChunkKey last, std::uint64_t outcome);
  bool expects(ChunkKey key) const { return shards_.contains({key.job, key.shard}); }
  // `done` follows once the chunk is put by; for the last one, once all are stored or have been discarded.
  void keep(ChunkKey key, SharedBytes chunk, std::function<void()> done);
  // A home is about to begin the shard from a stored chunk, so what came before is no part of its run.
  void break_off(JobId job, std::uint32_t shard);
  void stop(JobId job);
  // Removes what an earlier process left.
  void on_listing(const Log::Listing& listing);

  std::map<JobId, Error> troubles(platform::Duration disk_stalled_for) const;

 private:
  struct Spool {
    std::string name;
    std::uint64_t size = 0;
  };
  struct Piece {
    std::shared_ptr<Spool> spool;
    std::uint64_t offset = 0, fingerprint = 0;
    std::uint32_t bytes = 0;
  };
  struct Run {
    JobId job = 0;
    std::uint32_t next_leg = 0;
    std::deque<Piece> pieces;
    std::function<void()> done;  // of the last chunk
    bool dropped = false;
  };
  using SharedRun = std::shared_ptr<Run>;
  struct Shard {
    std::uint32_t last_leg = 0;
    std::uint64_t outcome = 0;
    SharedRun run;
  };
  struct Arrival {
    SharedRun run;
    SharedBytes chunk;
    std::function<void()> done;
  };

  void write_next();
  void stumble(const std::string& why);
  void release_more();
  void release_next(const SharedRun& run);
  void sweep();

  platform::Platform platform_;
  const Log& log_;
  Keep keep_;
  std::function<void()> changed_;
  Later later_;

  std::map<std::pair<JobId, std::uint32_t>, Shard> shards_;
  std::map<JobId, platform::Instant> begun_at_;
  std::deque<Arrival> arrivals_;  // homes bound what they have outstanding
  bool writing_ = false;
  std::shared_ptr<Spool> spool_;
  std::vector<std::shared_ptr<Spool>> spools_;
  std::deque<SharedRun> proven_;
  std::vector<SharedRun> releasing_, refuted_;
  std::map<JobId, Error> troubles_;
  std::unique_ptr<platform::Alarm> retry_, try_again_;
};

}  // namespace tidewright::store
