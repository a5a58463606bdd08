#include "supply/slab_loader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>

namespace tidewright::supply {
namespace {

// For each job. A store far away gives little on each stream. Files need only keep the decoders busy.
constexpr std::size_t url_reads_max = 128, file_reads_min = 4;
// Each has a thread, and one that hangs keeps it. Beyond the first bound a job gets only a few, so that those
// that hang do not shut out the others.
constexpr std::size_t all_reads_wanted = 512, all_reads_max = 1024, crowded_reads_max = 2;
constexpr std::size_t batch_bytes_wanted = 2 * MiB, scattered_batch_bytes_max = 384 * KiB;
// Each slab takes the event loop some microseconds, however small it is.
constexpr std::size_t mates_min = 256, bytes_for_each_mate = 16, batch_slabs_wanted = 1024,
                      all_slabs_max = 16'384;

// Askers are seldom further apart than so many snapshots.
constexpr std::int64_t demand_life = 4, askers_apart_max = 24;
// In a cache that holds fewer, rows that nobody wants would take the room for reading ahead.
constexpr std::int64_t filled_snapshots_min = 6;

// Time is counted in ticks, so that our own pause is not held against the source. A read has hung when
// nothing has come for any read of its job for a while, or for itself for much longer. A large one is given
// more ticks.
constexpr platform::Duration tick = std::chrono::seconds(1);
constexpr int ticks_without_progress = 8, ticks_max = 120;

// Between snapshots, on average.
double interval_of(const field::Description& field) {
  const std::vector<double>& times = field.times;
  return times.size() < 2 ? 0 : (times.back() - times.front()) / static_cast<double>(times.size() - 1);
}

}  // namespace

void SlabLoader::Queue::erase(field::SlabKey key) {
  if (const auto found = wanted.extract(key)) order.erase({found.mapped().due, key});
}

bool SlabLoader::Queue::is_expected(field::SlabKey key) const {
  const auto found = in_demand_at.find({key.member, key.variable, key.slab});
  if (found == in_demand_at.end()) return false;
  const std::int64_t since = (std::int64_t{key.snapshot} - found->second) * (shelf->backward() ? -1 : 1);
  return since > 0 && since <= demand_life;
}

// A whole strip is one request, and a part of it is one for each level. So all of it is read if most of it is
// in demand, and the rest would come in less time than a request takes to begin. A store that is short of
// bandwidth never gives that much. Nor is it done beside a warm disk cache, which may lack the rest; nor
// twice, since what was evicted unused would be so again.
std::array<std::uint32_t, 2> SlabLoader::Queue::strip_to_fill(field::SlabKey key, const SlabCache& cache) {
  const auto [first, end] = readers.strip_around(key);
  if (first == end || shelf->line.borrows()) return {};
  const field::Slabs slabs(shelf->field(), key);
  std::size_t needed = 0, spare = 0;
  for (key.slab = first; key.slab < end; ++key.slab) {
    const auto found = in_demand_at.find({key.member, key.variable, key.slab});
    const bool is_needed = found != in_demand_at.end() &&
                           std::abs(std::int64_t{key.snapshot} - found->second) <= askers_apart_max;
    (is_needed ? needed : spare) += slabs.box(key.slab).points() * sizeof(float);
  }
  const StoreGauge gauge = shelf->line.gauge();
  if (spare > needed || !gauge.is_far() || std::max(spare, needed / 4) > gauge.request_bytes() / 2) return {};
  if (cache.snapshots_that_fit(Moment::of(shelf->field(), key.member, key.snapshot).member) <
      filled_snapshots_min)
    return {};
  const std::int64_t at = std::int64_t{key.snapshot} * (shelf->backward() ? -1 : 1);
  const auto [furthest, is_new] = filled_to.try_emplace({key.member, key.variable, first}, at);
  if (!is_new && furthest->second >= at) return {};
  furthest->second = at;
  last_filled = key.snapshot;
  return {first, end};
}

SlabLoader::SlabLoader(platform::Platform platform, SlabCache& cache, unsigned threads, Listener listener)
    : platform_(platform),
      cache_(cache),
      threads_(threads),
      listener_(std::move(listener)),
      ticker_(platform.clock.alarm([this] { on_tick(); })) {}

void SlabLoader::open(const std::shared_ptr<Shelf>& shelf) {
  const bool is_far = platform::is_url(field::Slabs(shelf->field(), {}).file().path);
  const std::vector<double>& times = shelf->field().times;
  const job::Timeline& run = shelf->job->timeline;
  const auto [early, late] = std::minmax({run.start, run.time_at(run.steps)});
  const auto snapshot_from = [&](double time) {
    return static_cast<std::uint32_t>(std::ranges::lower_bound(times, time) - times.begin());
  };
  queues_.emplace(shelf->id, Queue{.shelf = shelf,
                                   .reads_max = is_far ? url_reads_max
                                                       : std::max<std::size_t>(2 * threads_, file_reads_min),
                                   .first_snapshot = std::max(snapshot_from(early), 1U) - 1,
                                   .last_snapshot = snapshot_from(late) + 1});
}

void SlabLoader::close(JobId job) {
  queues_.erase(job);
  if (!queues_.empty()) return;
  // Giving back a GB would stall the event loop for half a second. So the pages wait for the slabs, which are
  // dropped in this turn, and then go on another thread.
  auto release = [&background = platform_.background,
                  old = std::exchange(pages_, std::make_shared<dataset::Pages>())]() mutable {
    background.run([pages = std::move(old)] {}, [] {});
  };
  platform_.background.run([] {}, std::move(release));
}

void SlabLoader::want(JobId job, field::SlabKey key, const SlabId& id, platform::Instant due) {
  if (const auto read = being_read_.find(id); read != being_read_.end() && !read->second->hung) return;
  Queue& queue = queues_.at(job);
  if (const auto known = queue.wanted.find(key); known != queue.wanted.end() && known->second.due <= due)
    return;
  queue.erase(key);
  queue.wanted[key] = {id, due};
  queue.order.emplace(due, key);
}

bool SlabLoader::reads_whole_strips(JobId job, std::uint32_t snapshot) const {
  const std::optional<std::int64_t> last = queues_.at(job).last_filled;
  return last && std::abs(*last - snapshot) <= askers_apart_max;
}

// Only plain rows are cheap enough to read on a guess. A lone particle's part is short, and may not last.
void SlabLoader::note_demand(JobId job, field::SlabKey key, const field::Box& part) {
  Queue& queue = queues_.at(job);
  const field::Files& files = queue.shelf->field().files;
  const field::Layout& layout = files.layouts[files.stretch(key.member, key.variable, key.snapshot).layout];
  if (!layout.seams || 4 * part.size[0] < layout.slab[0]) return;
  std::uint32_t& furthest =
      queue.in_demand_at.try_emplace({key.member, key.variable, key.slab}, key.snapshot).first->second;
  furthest = queue.shelf->backward() ? std::min(furthest, key.snapshot) : std::max(furthest, key.snapshot);
}

void SlabLoader::work() {
  pages_->allow(cache_.bytes_max() + cache_.bytes_max() / 32);  // a full cache needs a few spares too
  // Spare pages go back once the cache has lost much of its room, as to a mesh.
  cache_bytes_peak_ = std::max(cache_bytes_peak_, cache_.bytes_max());
  if (!queues_.empty() && cache_.bytes_max() < cache_bytes_peak_ / 5 * 3) {
    cache_bytes_peak_ = cache_.bytes_max();
    platform_.background.run([pages = pages_] { pages->trim(); }, [] {});
  }
  for (bool began = true; began;) {
    Queue* next = nullptr;
    for (auto& [id, queue] : queues_)
      if (!queue.order.empty() && may_begin(queue) && (next == nullptr || queue.turn < next->turn))
        next = &queue;
    began = next != nullptr && begin_read(*next);
  }
}

// Or else must wait for its own reads to end, or to hang.
bool SlabLoader::may_begin(const Queue& queue) const {
  if (reads_.size() >= all_reads_max) return queue.reads == 0;
  if (reads_.size() >= all_reads_wanted) return queue.reads < crowded_reads_max;
  return queue.reads < queue.window.size(threads_, queue.reads_max);
}

// False if it must wait for room.
bool SlabLoader::begin_read(Queue& queue) {
  const field::SlabKey first = queue.order.begin()->second;
  const SlabId id = queue.wanted.at(first).id;
  const auto other = being_read_.find(id);
  const std::size_t hung_max = reads_.size() < all_reads_wanted ? queue.reads_max : crowded_reads_max;
  const bool is_hung = other != being_read_.end() ? other->second->hung : queue.hung_reads >= hung_max;
  if (is_hung || other != being_read_.end() || cache_.contains(id)) {
    queue.erase(first);
    if (is_hung) report_hung(*queue.shelf, first, id);
    return true;
  }
  if (reads_.size() >= all_reads_max) {
    if (reading_slabs_ > 0) return false;
    queue.erase(first);
    listener_(id,
              unavailable(fmt::format("{} cannot be read: too many reads of other files hang on this node",
                                      field::Slabs(queue.shelf->field(), first).file().path)));
    return true;
  }
  if (reading_slabs_ >= all_slabs_max) return false;

  // Lost particles begin again at the start of their leg. Jobs that run together may be any way apart.
  const job::Job& job = *queue.shelf->job;
  const std::pair moment{first.member, first.snapshot};
  if (queues_.size() == 1 && std::exchange(queue.last_read, moment) != moment)
    cache_.drop_passed(Moment::of(job.field, first.member, first.snapshot).member, interval_of(job.field),
                       std::abs(job.timeline.dt) * job.plan.leg_steps + 2 * interval_of(job.field));

  const auto read = std::make_shared<Read>();
  read->shelf = queue.shelf;
  read->bytes = queue.shelf->dataset->scratch_bytes(first);
  if (!add_piece(*read, queue, first, id)) return false;
  add_neighbours(*read, queue, first);

  if (queue.reads++ == 0 && queue.hung_reads == 0) queue.ticks_since_progress = 0;
  queue.turn = ++turns_;
  reading_bytes_ += read->bytes;
  reading_slabs_ += read->keys.size();
  reads_.push_back(read);
  if (!ticker_->is_set()) ticker_->set(tick);
  platform_.background.run(
      [read, pages = pages_] { read->slabs = read->shelf->read(read->keys, *pages, read->headway); },
      [this, read, alive = std::weak_ptr(alive_)] {
        if (!alive.expired()) finish_read(read);
      });
  return true;
}

// Neighbours may lie next to it in the file, and then cost no request of their own. So those that are wanted
// come along, and those that soon will be. So do a few other wanted slabs, to be worth a thread's waking.
void SlabLoader::add_neighbours(Read& read, Queue& queue, field::SlabKey first) {
  const field::Slabs slabs(queue.shelf->field(), first);
  const std::size_t other_bytes = read.bytes - slabs.bytes();
  field::SlabKey beside = first;  // was asked for
  const std::array<std::uint32_t, 2> filled = queue.strip_to_fill(first, cache_);
  const auto add = [&](std::uint32_t slab, std::size_t bytes_max) {
    const field::SlabKey key{first.member, first.snapshot, first.variable, slab};
    const auto wanted = queue.wanted.find(key);
    if (wanted == queue.wanted.end() && (slab < filled[0] || slab >= filled[1]) &&
        !(queue.is_expected(key) && queue.readers.share_reader(key, beside)))
      return false;
    const SlabId id = wanted != queue.wanted.end() ? wanted->second.id : queue.shelf->identity_of(key);
    return !being_read_.contains(id) && !cache_.contains(id) && read.keys.size() < batch_slabs_wanted &&
           read.bytes + slabs.box(slab).points() * sizeof(float) <= other_bytes + bytes_max &&
           add_piece(read, queue, key, id);
  };
  for (field::SlabKey key = first;;) {
    for (std::uint32_t slab = key.slab; slab > 0 && add(slab - 1, batch_bytes_wanted);) --slab;
    while (add(key.slab + 1, batch_bytes_wanted)) ++key.slab;
    const auto next = queue.wanted.upper_bound(key);
    if (next == queue.wanted.end() ||
        next->first >= field::SlabKey{first.member, first.snapshot, first.variable + 1})
      return;
    beside = key = next->first;
    if (!add(key.slab, scattered_batch_bytes_max)) return;
  }
}

// Adds a wanted slab, and as many of those that are decoded with it as are worth their room. False if the
// slab should wait until other reads have ended, or slabs in use are let go.
bool SlabLoader::add_piece(Read& read, Queue& queue, field::SlabKey key, const SlabId& id) {
  struct Candidate {
    double distance;
    field::SlabKey key;
    SlabId id;
    std::size_t bytes;
  };
  const field::Description& field = queue.shelf->field();
  const field::Slabs slabs(field, key);
  std::size_t piece_bytes = slabs.bytes();
  boost::container::small_vector<Candidate, 1> candidates{{-2, key, id, piece_bytes}};
  if (const field::Layout& layout = slabs.layout();
      layout.piece_slabs != field::Index{1, 1, 1} || layout.slab_snapshots > 1 || layout.slab_members > 1) {
    const std::size_t mates_max = std::clamp(piece_bytes / bytes_for_each_mate, mates_min, all_slabs_max);
    for (const field::SlabKey mate : slabs.together(mates_max, queue.first_snapshot, queue.last_snapshot)) {
      const SlabId its_id = queue.shelf->identity_of(mate);
      if (mate == key || being_read_.contains(its_id) || cache_.contains(its_id)) continue;
      const double distance =
          queue.wanted.contains(mate) ? -1 : cache_.distance(Moment::of(field, mate.member, mate.snapshot));
      candidates.push_back({distance, mate, its_id, field::Slabs(field, mate).bytes()});
      piece_bytes += candidates.back().bytes;
    }
    std::ranges::stable_sort(candidates, {}, &Candidate::distance);
  }
  const bool is_alone = reading_bytes_ == 0 && read.keys.empty();
  if (!is_alone && reading_bytes_ + read.bytes + piece_bytes > cache_.bytes_max() / 2) return false;

  for (const Candidate& candidate : candidates) {
    const std::size_t bytes = reading_bytes_ + read.bytes + candidate.bytes;
    // Scratch is not worth the room of slabs that would then be read again. It is part of a node's overhead.
    const std::size_t excused = is_alone ? queue.shelf->dataset->scratch_bytes(key) : 0;
    if (!cache_.make_room(bytes - excused, candidate.distance)) {
      if (candidate.key != key) break;
      // One slab that is larger than the cache is read all the same, once nothing else is in memory.
      if (!is_alone || !cache_.make_room(std::min(candidate.bytes, cache_.bytes_max()))) return false;
    }
    read.keys.push_back(candidate.key);
    read.ids.push_back(candidate.id);
    read.bytes += candidate.bytes;
    being_read_[candidate.id] = &read;
    queue.erase(candidate.key);
  }
  return true;
}

SlabLoader::Queue* SlabLoader::queue_of(const Read& read) {
  const auto found = queues_.find(read.shelf->id);
  return found != queues_.end() && found->second.shelf == read.shelf ? &found->second : nullptr;
}

void SlabLoader::finish_read(const std::shared_ptr<Read>& read) {
  reads_.remove(read);
  set_hung(*read, false);
  reading_bytes_ -= read->bytes;
  reading_slabs_ -= read->keys.size();
  if (Queue* queue = queue_of(*read)) {
    --queue->reads;
    if (read->headway.streams) queue->window.note(*read->headway.streams);
    queue->ticks_since_progress = 0;
  }
  for (std::size_t i = 0; i < read->keys.size(); ++i) {
    being_read_.erase(read->ids[i]);
    const Result<field::SharedSlab> slab =
        read->slabs ? std::move((*read->slabs)[i]) : tl::unexpected(read->slabs.error());
    const field::SlabKey key = read->keys[i];
    if (slab) cache_.add(read->ids[i], Moment::of(read->shelf->field(), key.member, key.snapshot), *slab);
    listener_(read->ids[i], slab);
  }
  work();
}

// One that has hung takes none of the room for reads.
void SlabLoader::set_hung(Read& read, bool hung) {
  if (std::exchange(read.hung, hung) == hung) return;
  reading_bytes_ = hung ? reading_bytes_ - read.bytes : reading_bytes_ + read.bytes;
  reading_slabs_ = hung ? reading_slabs_ - read.keys.size() : reading_slabs_ + read.keys.size();
  if (Queue* queue = queue_of(read)) {
    --(hung ? queue->reads : queue->hung_reads);
    ++(hung ? queue->hung_reads : queue->reads);
  }
}

void SlabLoader::report_hung(const Shelf& shelf, field::SlabKey key, const SlabId& id) {
  listener_(id, unavailable(fmt::format("{} cannot be read: its filesystem or store does not answer",
                                        field::Slabs(shelf.field(), key).file().path)));
}

void SlabLoader::on_tick() {
  for (auto& [id, queue] : queues_) {
    ++queue.ticks_since_progress;
    queue.window.tick();
  }
  for (const std::shared_ptr<Read>& read : reads_) {
    if (read->headway.pulse.exchange(0) == 0) continue;
    read->ticks = 0;
    set_hung(*read, false);
    if (Queue* queue = queue_of(*read)) queue->ticks_since_progress = 0;
  }
  for (const std::shared_ptr<Read>& read : reads_) {
    const Queue* queue = queue_of(*read);
    if ((!read->hung || queue != nullptr) && !ticker_->is_set()) ticker_->set(tick);
    if (read->hung) continue;
    const int ticks = ++read->ticks - static_cast<int>(read->bytes / (4 * MiB));
    const bool is_still = queue == nullptr || queue->ticks_since_progress >= ticks_without_progress;
    if (ticks < (is_still ? ticks_without_progress : ticks_max)) continue;
    set_hung(*read, true);
    for (std::size_t i = 0; i < read->keys.size(); ++i)
      report_hung(*read->shelf, read->keys[i], read->ids[i]);
  }
  work();
}

}  // namespace tidewright::supply
