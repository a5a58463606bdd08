// Keeps a reader's askers within as many snapshots of each other as its cache can hold. A slab that is read
// further ahead would push out one that a slower asker has yet to come to, and both would be read twice.
//
// It only ever costs time, and that is bounded: an asker that does not move is soon passed over, and a job
// waits for another only if that one has about as much work, and for a limited share of its life.
#pragma once

#include "supply/messages.hpp"
#include "supply/shelf.hpp"
#include "supply/slab_cache.hpp"

namespace tidewright::supply {

class Pacer {
 public:
  // Asks an asker to say when it moves.
  using Watcher = std::function<void(platform::Peer asker, const Watch& watch)>;

  Pacer(const platform::Clock& clock, Cursors& cursors, const SlabCache& cache, Watcher watcher)
      : clock_(clock), cursors_(cursors), cache_(cache), watcher_(std::move(watcher)) {}

  void open(const Shelf& shelf);
  void close(JobId job) { jobs_.erase(job); }
  // Whether reading for this request should wait. Ask again when a cursor has moved, and now and then.
  bool is_early(const Shelf& shelf, const Ask& ask, bool reads_whole_strips);

 private:
  struct Job {
    double work;  // particles' steps for each unit of the field's time
    double end;   // its last time, multiplied by its direction
    platform::Instant opened_at, waited_until;
    platform::Duration waited{};  // for other jobs
  };

  bool may_wait_for(const Job& job, const Job& other, double at) const;

  const platform::Clock& clock_;
  Cursors& cursors_;
  const SlabCache& cache_;
  Watcher watcher_;
  std::map<JobId, Job> jobs_;
};

}  // namespace tidewright::supply
