// Reads wanted slabs into the cache, many at once and away from the event loop. Jobs take turns, and a slab
// that several want is read once. A read that hangs is reported, and does not hold up other jobs. One
// that is only slow is waited for.
#pragma once

#include <set>

#include "supply/read_window.hpp"
#include "supply/readers.hpp"
#include "supply/shelf.hpp"
#include "supply/slab_cache.hpp"

namespace tidewright::supply {

class SlabLoader {
 public:
  // Hears what became of each slab, wanted or not. Never from inside a call to the loader but work().
  using Listener = std::function<void(const SlabId&, const Result<field::SharedSlab>&)>;

  SlabLoader(platform::Platform platform, SlabCache& cache, unsigned threads, Listener listener);

  void open(const std::shared_ptr<Shelf>& shelf);
  void close(JobId job);
  // The slab is not in the cache. Within a job, those that are due first are read first.
  void want(JobId job, field::SlabKey key, const SlabId& id, platform::Instant due);
  bool is_reading(const SlabId& id) const { return being_read_.contains(id); }
  bool reads_whole_strips(JobId job, std::uint32_t snapshot) const;  // around there
  // Of every part that is asked for, whether or not its slab is in the cache.
  void note_demand(JobId job, field::SlabKey key, const field::Box& part);
  // Starts reads. Call it after `want`, and on letting go of slabs: a read may be waiting for their room.
  void work();

 private:
  struct Wanted {
    SlabId id;
    platform::Instant due;
  };
  struct Queue {
    std::shared_ptr<Shelf> shelf;
    Readers readers{*shelf->job};
    std::map<field::SlabKey, Wanted> wanted;
    std::set<std::pair<platform::Instant, field::SlabKey>> order;
    std::size_t reads_max = 0, reads = 0, hung_reads = 0;
    std::uint32_t first_snapshot = 0, last_snapshot = 0;  // of the run
    int ticks_since_progress = 0;
    std::uint64_t turn = 0;                             // when it last began a read
    std::pair<std::uint32_t, std::uint32_t> last_read;  // its member and snapshot
    ReadWindow window;
    // By member, variable and slab: the furthest snapshot at which a good part of it was asked for.
    boost::unordered_flat_map<std::array<std::uint32_t, 3>, std::uint32_t> in_demand_at;
    // By a strip's first slab, likewise: the furthest at which it was read whole. Negative in a backward run.
    boost::unordered_flat_map<std::array<std::uint32_t, 3>, std::int64_t> filled_to;
    std::optional<std::int64_t> last_filled;  // a snapshot

    void erase(field::SlabKey key);
    bool is_expected(field::SlabKey key) const;
    // As Readers::strip_around() gives it.
    std::array<std::uint32_t, 2> strip_to_fill(field::SlabKey key, const SlabCache& cache);
  };
  struct Read {
    std::shared_ptr<Shelf> shelf;
    std::vector<field::SlabKey> keys;
    std::vector<SlabId> ids;
    std::size_t bytes = 0;  // with the scratch
    Headway headway;
    int ticks = 0;  // since its store last gave it anything
    bool hung = false;
    Result<dataset::JudgedSlabs> slabs;
  };

  bool may_begin(const Queue& queue) const;
  bool begin_read(Queue& queue);
  void add_neighbours(Read& read, Queue& queue, field::SlabKey first);
  bool add_piece(Read& read, Queue& queue, field::SlabKey key, const SlabId& id);
  void finish_read(const std::shared_ptr<Read>& read);
  Queue* queue_of(const Read& read);
  void set_hung(Read& read, bool hung);
  void report_hung(const Shelf& shelf, field::SlabKey key, const SlabId& id);
  void on_tick();

  platform::Platform platform_;
  SlabCache& cache_;
  const unsigned threads_;
  Listener listener_;
  std::shared_ptr<dataset::Pages> pages_ = std::make_shared<dataset::Pages>();
  std::map<JobId, Queue> queues_;
  std::list<std::shared_ptr<Read>> reads_;
  boost::unordered_flat_map<SlabId, const Read*, SlabIdHash> being_read_;
  std::size_t reading_bytes_ = 0, reading_slabs_ = 0;  // of the reads that have not hung
  std::size_t cache_bytes_peak_ = 0;                   // of its bound, since the pages were trimmed
  std::uint64_t turns_ = 0;
  std::unique_ptr<platform::Alarm> ticker_;
  std::shared_ptr<char> alive_ = std::make_shared<char>();
};

}  // namespace tidewright::supply
