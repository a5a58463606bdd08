// What the event loop and the stepping threads share of one job's wind. It outlives the job.
#pragma once

#include "dataset/dataset.hpp"
#include "dataset/mesh/tables.hpp"
#include "platform/pulse.hpp"
#include "supply/brick_cache.hpp"
#include "supply/store_line.hpp"
#include "supply/supply.hpp"

namespace tidewright::supply {

// A stepping thread that waits for a brick.
struct Waiter {
  Result<> result;
  std::atomic<bool> done = false;

  void wake(Result<> outcome) {
    result = std::move(outcome);
    done = true;
  }
};

// How one read is getting on with its store.
struct Headway {
  platform::Pulse::Count pulse;
  std::atomic<int> calls;         // that have not returned
  std::optional<double> streams;  // the least of its requests, as in ReadWindow. Look only once it has ended
};

class Shelf {
 public:
  Shelf(JobId job_id, job::SharedJob definition, platform::Platform platform)
      : id(job_id), job(std::move(definition)), clock(platform.clock), objects(platform.objects) {}

  const field::Description& field() const { return job->field; }
  bool backward() const { return job->timeline.dt < 0; }
  std::size_t brick_bytes() const { return brick_floats * sizeof(float); }
  dataset::Identity identity_of(field::SlabKey slab) const {
    return dataset::identity_of(field(), slab, sessions[field::Slabs(field(), slab).stretch().file]);
  }
  // Blocks, and counts what it reads.
  Result<dataset::JudgedSlabs> read(std::span<const field::SlabKey> slabs, dataset::Pages& pages,
                                    Headway& headway);
  Result<dataset::GridTables> read_grid_tables(Headway& headway);  // likewise
  // Makes a fetched brick's values, or a formula's, unless that has been done. Says whether this call did it.
  bool finish(field::BrickKey key, Slot& slot) const;

  const JobId id;
  const job::SharedJob job;
  const field::Bricks bricks{job->field, job->plan.bricks};
  const std::size_t brick_floats = bricks.floats_max();
  const platform::Clock& clock;
  platform::Objects& objects;
  StoreLine line{clock};
  job::Sector sector;  // only the event loop uses it

  // These are set before the shelf is shared.
  std::shared_ptr<BrickCache> cache;
  std::shared_ptr<const dataset::Dataset> dataset;  // null for a formula
  std::vector<std::uint64_t> sessions;              // by file, as in Sessions
  bool is_repair = false;
  AwaitLoop await_loop;
  std::int64_t pass = 0;  // as in platform::Objects

  std::optional<dataset::GridTables> grid_tables;  // held here, since every task holds the shelf
  // On the event loop only: fetches a brick, and then wakes the waiter. Empty once the job has stopped.
  std::function<void(field::BrickKey, std::shared_ptr<Slot>, std::shared_ptr<Waiter>)> fetch;

  std::uint64_t fetches_ended = 0;  // on the event loop only

  std::atomic<std::size_t> bricks_held = 0;
  std::atomic<std::uint64_t> bytes_loaded = 0, source_bytes_read = 0;
};

// All the leases of one brick share a pin, and so does its fetch.
struct Pin {
  Pin(std::shared_ptr<Shelf> its_shelf, std::shared_ptr<Slot> its_slot)
      : shelf(std::move(its_shelf)), slot(std::move(its_slot)) {
    ++shelf->bricks_held;
  }
  ~Pin() { --shelf->bricks_held; }
  Pin(const Pin&) = delete;

  const std::shared_ptr<Shelf> shelf;
  const std::shared_ptr<Slot> slot;
  // Its fetch failed before any step asked for it. A step that does ask has it fetched anew.
  mutable std::atomic<bool> is_given_up = false;
  mutable bool is_being_fetched = false;  // on the event loop only
  mutable bool is_awaited = false;        // likewise: particles wait for it
};

inline auto job_stopped() { return unavailable("the job has stopped"); }

}  // namespace tidewright::supply
