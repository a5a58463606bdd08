// A node's side of the jobs: it carries out what pulses say, and describes the results.
#pragma once

#include <deque>
#include <set>

#include "control/messages.hpp"
#include "control/seed_fetcher.hpp"
#include "control/tracer.hpp"
#include "platform/platform.hpp"

namespace tidewright::control {

class Worker {
 public:
  Worker(spdlog::logger& log, const Bulletin& bulletin, store::Store& store, Tracer& tracer)
      : log_(log), bulletin_(bulletin), store_(store), tracer_(tracer) {}

  // For a pulse whose news is in the bulletin, once the store and the tracer have its view.
  void obey(const Pulse& pulse, const Directive& directive);
  // For every pulse, and so before any report to the coordinator of a new epoch.
  void acknowledge_inventory(const Beat& beat, std::uint64_t change);
  // Returns whether the coordinator should hear at once, because a shard's last leg, a new deed or a job's
  // end has arrived.
  bool on_store_change();
  void describe_store(Report& report);
  std::vector<job::Activity> activities();

  bool remembers(JobId job) const { return std::ranges::count(remembered_, job, &Remembered::id) > 0; }
  // What this node can tell a client by itself.
  Answer answer(const Question& question, NodeId self, bool knows_jobs) const;

 private:
  void remember(JobId id, ByteView definition);
  void start_and_stop(const Beat& beat, const Directive& directive);
  void trace(ledger::TraceOrder order);
  bool is_deleted_here(JobId job) const;
  void erase_deleted();
  void count_noted();
  bool has_ended_here(JobId id) const;
  void feed_chunks();
  std::uint32_t turns_of(JobId id) const;
  void release_inventory(const Beat& beat);
  void feed_deeds();
  Answer locate(const ask::Locate& question, NodeId self) const;

  spdlog::logger& log_;
  const Bulletin& bulletin_;
  store::Store& store_;
  Tracer& tracer_;

  std::map<JobId, job::SharedJob> started_;
  std::vector<JobId> repairs_;                  // of those
  std::map<JobId, SeedFetcher> seed_fetchers_;  // for those that have stored seeds
  // Kept after a job ends, so that its results can be read while etcd is down.
  struct Remembered {
    JobId id;
    job::SharedJob job;
    std::size_t bytes;
  };
  std::deque<Remembered> remembered_;  // oldest first

  InventoryFeed feed_;
  Epoch reader_ = 0;              // of the feed
  bool is_handing_over_ = false;  // to a reader that is not this process's first, and is not yet informed
  Duration last_round_{};
  std::pair<std::uint64_t, std::uint64_t> fed_as_of_;  // a version of the bulletin, and the store's changes
  std::map<JobId, store::Holding> deeds_fed_;
  bool has_fed_all_ = false;       // the store may be older than this
  bool was_checked_ = false;       // the store, when the feed last had its changes
  bool last_leg_came_ = false;     // of a started job
  std::size_t endings_filed_ = 0;  // likewise
  std::size_t deeds_filed_ = 0;
  std::uint64_t erased_as_of_ = 0, buried_as_of_ = 0, noted_as_of_ = 0;  // versions of the bulletin
  // Deleted jobs that the coordinator does not know of, as of a version and of a number of burials.
  std::vector<JobId> untold_;
  std::pair<std::uint64_t, std::size_t> untold_as_of_;
  store::DiskList::Version list_synced_;
};

}  // namespace tidewright::control
