#include "physics/reference.hpp"

#include <condition_variable>
#include <deque>
#include <map>
#include <set>

#include "base/arithmetic.hpp"
#include "base/threads.hpp"
#include "job/bricks.hpp"
#include "job/windows.hpp"
#include "physics/local_bricks.hpp"
#include "physics/seed_sample.hpp"

namespace tidewright::physics {
namespace {

using Excuse = dataset::Source::Excuse;

constexpr std::size_t cohort_bytes_max = 128 * MiB;  // of particles and their records, for each thread
constexpr std::size_t field_bytes_max = 960 * MiB;   // two snapshots of 256^3 cells; taken only as needed
constexpr std::size_t visit_size_max = 8192;

std::size_t records_max(const job::Job& job) { return job.timeline.steps / job.timeline.record_every + 2; }

// A cohort's records, with a row of one size for each trajectory. Memory is taken only as it is written.
// A row is for the thread that has its particle.
class Rows {
 public:
  Rows(const job::Job& job, job::TrajectoryRange range)
      : range_(range),
        records_max_(records_max(job)),
        record_bytes_(job.record_bytes()),
        heads_(range.size()),
        entries_(std::make_unique_for_overwrite<std::byte[]>(range.size() * records_max_ *
                                                             (sizeof(Step) + record_bytes_))) {}

  void add(Trajectory trajectory, Step step, ByteView values) {
    const std::size_t row = trajectory - range_.first, nth = heads_[row].records++;
    TW_CHECK(nth < records_max_);
    std::memcpy(entry(row, nth), &step, sizeof step);
    copy_small(values, entry(row, nth) + sizeof step);
  }
  void end(Trajectory trajectory, job::Ending ending) { heads_[trajectory - range_.first].ending = ending; }

  Result<> give(const job::TrackSink& sink) const {
    std::vector<job::Track> tracks(std::clamp<std::size_t>(MiB / (records_max_ * record_bytes_), 1, 1024));
    for (std::size_t first = 0; first < heads_.size(); first += tracks.size()) {
      tracks.resize(std::min(tracks.size(), heads_.size() - first));
      for (std::size_t row = first; job::Track & track : tracks) copy(row++, track);
      TW_TRY(sink(tracks));
    }
    return {};
  }

 private:
  struct Head {
    std::uint32_t records = 0;
    job::Ending ending = job::Ending::not_yet;
  };

  std::byte* entry(std::size_t row, std::size_t nth) const {
    return &entries_[(row * records_max_ + nth) * (sizeof(Step) + record_bytes_)];
  }

  void copy(std::size_t row, job::Track& track) const {
    track.trajectory = range_.first + row;
    track.ending = heads_[row].ending;
    track.steps.resize(heads_[row].records);
    track.values.resize(track.steps.size() * record_bytes_);
    for (std::size_t nth = 0; nth < track.steps.size(); ++nth) {
      track.steps[nth] = load<Step>(entry(row, nth));
      copy_small({entry(row, nth) + sizeof(Step), record_bytes_}, &track.values[nth * record_bytes_]);
    }
  }

  const job::TrajectoryRange range_;
  const std::size_t records_max_, record_bytes_;
  std::vector<Head> heads_;
  const std::unique_ptr<std::byte[]> entries_;
};

// Some trajectories of one member, traced together from the first window to the last.
class Cohort final : public Outlet {
 public:
  Cohort(const job::Job& job, job::TrajectoryRange range, sums::SharedTable* sums, Effort effort)
      : job_(job),
        sums_(sums),
        range_(range),
        effort_(effort),
        rows_(job, range),
        visit_bytes_max_(job.particle_bytes() *
                         (effort.threads == 1
                              ? visit_size_max
                              : std::clamp<std::size_t>(range.size() / effort.threads / 8 / 64 * 64, 64,
                                                        visit_size_max))) {
    member_ = static_cast<std::uint32_t>(range.first / job.seeding.count);
  }

  // Unless it is given bricks that are `kept` for the whole run, it has its own, and drops them as it goes.
  Result<> trace(const job::Submission& given, const field::Bricks& bricks,
                 std::span<const std::unique_ptr<Stepper>> steppers, const Excuse& excuse,
                 LocalBricks* kept = nullptr) {
    const job::Windows windows(job_);
    std::optional<LocalBricks> own;
    owns_bricks_ = kept == nullptr;
    LocalBricks& provider = kept ? *kept : own.emplace(bricks, field_bytes_max, steppers.size());
    if (own) own->spare_unneeded(excuse);

    std::vector<std::future<Result<Waiting>>> shares;
    for (std::size_t nth = 0; nth < steppers.size(); ++nth) {
      const auto first_of = [&](std::size_t share) {
        return range_.first + range_.size() * share / steppers.size();
      };
      const job::TrajectoryRange share{first_of(nth), first_of(nth + 1)};
      const auto work = [&, share, nth] {
        return seed(*steppers[nth], share, given.rows_of(share), provider, bricks, windows);
      };
      shares.push_back(nth == 0 ? std::async(std::launch::deferred, work) : try_async(work));
    }
    for (auto& share : shares) {
      Result<Waiting> seeded = share.get();
      TW_TRY(seeded);
      waiting_.merge(*seeded);
      for (const auto& [place, particles] : *seeded) append(waiting_[place], particles);
    }
    does_window_fit_ =
        2 * std::size_t{bricks.count()} * bricks.floats_max() * sizeof(float) <= field_bytes_max;
    // With room for a third snapshot, one thread reads it while the others step.
    reads_ahead_ = steppers.size() > 1 &&
                   3 * std::size_t{bricks.count()} * bricks.floats_max() * sizeof(float) <= field_bytes_max;

    {
      std::vector<std::jthread> others;
      for (const auto& each : steppers.subspan(1))
        others.push_back(try_thread([&] { work(*each, provider, windows); }));
      work(*steppers[0], provider, windows);
    }
    return outcome_;
  }

  const Rows& rows() const { return rows_; }

 private:
  using Place = std::pair<std::uint32_t, field::BrickIndex>;  // a window, and a brick

  using Waiting = std::map<Place, Bytes>;

  Result<Waiting> seed(Stepper& stepper, job::TrajectoryRange share, std::span<const job::Seed> rows,
                       LocalBricks& provider, const field::Bricks& bricks,
                       const job::Windows& windows) const {
    Bytes seeded;
    TW_TRY(stepper.seed(share, rows, provider, seeded));
    Waiting waiting;
    std::uint64_t steps_skipped = 0;
    for (std::size_t at = 0; at < seeded.size(); at += job_.particle_bytes()) {
      const auto header = load<job::ParticleHeader>(&seeded[at]);
      steps_skipped += header.step;
      append(waiting[{windows.containing(header.step), bricks.containing(header.position)}],
             ByteView(seeded).subspan(at, job_.particle_bytes()));
    }
    count(steps_skipped);
    return waiting;
  }

  // If a window's bricks do not all fit, another sweep would load them all again. So particles that have
  // fallen behind go on while their brick is still here.
  Waiting::iterator next_in_sweep(LocalBricks& provider, const job::Windows& windows) {
    const auto ahead = waiting_.lower_bound(swept_to_);
    return std::find_if(does_window_fit_ ? ahead : waiting_.begin(), ahead, [&](const auto& behind) {
      return std::ranges::all_of(windows.snapshots(behind.first.first), [&](std::uint32_t snapshot) {
        return provider.has({member_, snapshot, behind.first.second});
      });
    });
  }

  // Window by window. Within one, in sweeps, so that a brick's particles gather before its next turn.
  void work(Stepper& stepper, LocalBricks& provider, const job::Windows& windows) {
    std::unique_lock lock(mutex_);
    while (outcome_ && (busy_ > 0 || !waiting_.empty())) {
      auto next = next_in_sweep(provider, windows);
      if (next == waiting_.end() || next->first.first != swept_to_.first) next = waiting_.begin();
      if (next == waiting_.end() || next->first.first != swept_to_.first) {
        if (busy_ > 0) {
          changed_.wait(lock);
          continue;
        }
        read_ahead_.clear();
        if (owns_bricks_) provider.keep_only(member_, windows.snapshots(next->first.first));
      }
      const auto [window, brick] = swept_to_ = next->first;
      // An error is kept, for whoever comes to need that brick.
      if (reads_ahead_ && window + 1 < windows.count() && next->second.size() > visit_bytes_max_ &&
          read_ahead_.insert(swept_to_).second) {
        lock.unlock();
        static_cast<void>(provider.get({member_, windows.snapshots(window + 1)[1], brick}));
        lock.lock();
        continue;
      }
      const Bytes particles = take_some(next);
      const Visit visit{window, brick, particles};
      ++busy_;
      lock.unlock();
      const Result<std::vector<Visited>> visited = stepper.advance({member_, {&visit, 1}}, provider, *this);
      lock.lock();
      --busy_;
      if (visited) count(visited->front().steps);
      if (!visited && outcome_) outcome_ = tl::unexpected(visited.error());
      changed_.notify_all();
    }
  }

  Bytes take_some(Waiting::iterator from) {
    Bytes& all = from->second;
    if (all.size() <= visit_bytes_max_) {
      ++swept_to_.second;
      return std::move(waiting_.extract(from).mapped());
    }
    Bytes some(all.end() - static_cast<std::ptrdiff_t>(visit_bytes_max_), all.end());
    all.resize(all.size() - some.size());
    return some;
  }

  void count(std::uint64_t steps) const {
    if (effort_.steps_done) *effort_.steps_done += steps;
  }

  void record(std::span<const RecordKey> keys, ByteView values) override {
    const std::size_t bytes = values.size() / keys.size();
    for (std::size_t i = 0; i < keys.size(); ++i)
      rows_.add(keys[i].trajectory, keys[i].step, values.subspan(i * bytes, bytes));
  }
  void add(std::span<const sums::Entry> entries) override {
    if (sums_) sums_->add(entries);
  }
  void depart(std::uint32_t window, field::BrickIndex brick, ByteView particles) override {
    const std::scoped_lock lock(mutex_);
    append(waiting_[{window, brick}], particles);
  }
  void arrive(ByteView particles) override {  // the run is a single leg, so they have ended
    std::uint64_t steps_skipped = 0;
    for (std::size_t at = 0; at < particles.size(); at += job_.particle_bytes()) {
      const auto header = load<job::ParticleHeader>(&particles[at]);
      rows_.end(header.trajectory, header.ending);
      steps_skipped += job_.timeline.steps - header.step;
    }
    count(steps_skipped);
  }

  const job::Job& job_;
  sums::SharedTable* sums_;
  job::TrajectoryRange range_;
  const Effort effort_;
  std::uint32_t member_;
  Rows rows_;
  const std::size_t visit_bytes_max_;

  bool does_window_fit_ = true, reads_ahead_ = false, owns_bricks_ = true;

  std::mutex mutex_;  // for all that follows
  std::condition_variable changed_;
  Waiting waiting_;
  std::set<Place> read_ahead_;  // of this window
  Place swept_to_;
  int busy_ = 0;
  Result<> outcome_;
};

std::uint64_t cohort_size(const job::Job& job, unsigned threads) {
  const std::uint64_t bytes =
      records_max(job) * (job.record_bytes() + sizeof(Step)) + 3 * job.particle_bytes();
  return std::max<std::uint64_t>(cohort_bytes_max * std::min(threads, 8U) / bytes, 1);
}

// In the order of their use.
std::vector<std::uint32_t> snapshots_of(const job::Job& job) {
  const job::Windows windows(job);
  std::vector<std::uint32_t> snapshots = {windows.snapshots(0)[0]};
  for (std::uint32_t window = 0; window < windows.count(); ++window)
    snapshots.push_back(windows.snapshots(window)[1]);
  return snapshots;
}

// The first cohort of those that are left.
job::TrajectoryRange take_cohort(const job::Job& job, job::TrajectoryRange& left, std::uint64_t size) {
  const Trajectory member_end = (left.first / job.seeding.count + 1) * job.seeding.count;
  const Trajectory end = std::min({left.end, member_end, left.first + size});
  return {std::exchange(left.first, end), end};
}

// Where all of the run's wind fits in memory, each thread takes small cohorts of its own from start to end.
// No thread then waits for another's window, the records are written while others are made, and their memory
// is used again.
class Procession {
 public:
  // 0 if the wind does not fit, or if such cohorts would leave a brick's batches half empty.
  static std::uint64_t size_for(const job::Job& job, const field::Bricks& bricks, job::TrajectoryRange range,
                                unsigned threads) {
    const std::uint64_t count = job.seeding.count,
                        members = (range.end - 1) / count - range.first / count + 1;
    const std::uint64_t size = std::min({visit_size_max * bricks.count(), count, range.size() / threads / 8,
                                         cohort_size(job, threads) / threads / 2});
    if (size < std::uint64_t{1024} * bricks.count()) return 0;
    const std::uint64_t snapshots =
        (job::Windows(job).count() + 1) * std::min(members, 2 + threads * size / count);
    return snapshots <= field_bytes_max / sizeof(float) / bricks.floats_max() / bricks.end() ? size : 0;
  }

  Procession(const job::Job& job, job::TrajectoryRange range, std::uint64_t size, std::size_t threads)
      : job_(job), size_(size), ahead_max_(2 * threads), left_(range) {}

  using Traced = Result<std::unique_ptr<Cohort>>;

  // For each thread that steps.
  void work(const std::stop_token& stop, const std::function<Traced(job::TrajectoryRange)>& trace) {
    std::unique_lock lock(mutex_);
    while (changed_.wait(lock, stop, [&] { return begun_.size() < ahead_max_; }) && left_.size() > 0 &&
           !stop.stop_requested()) {
      std::packaged_task<Traced(job::TrajectoryRange)> task(trace);
      const job::TrajectoryRange range = take_cohort(job_, left_, size_);
      begun_.push_back(task.get_future());
      changed_.notify_all();
      lock.unlock();
      task(range);
      lock.lock();
    }
  }

  Result<> give(const job::TrackSink& sink) {
    for (std::unique_lock lock(mutex_); left_.size() > 0 || !begun_.empty(); lock.lock()) {
      changed_.wait(lock, [&] { return !begun_.empty(); });
      std::future<Traced> next = std::move(begun_.front());
      begun_.pop_front();
      changed_.notify_all();
      lock.unlock();
      const Traced cohort = next.get();
      TW_TRY(cohort);
      TW_TRY((*cohort)->rows().give(sink));
    }
    return {};
  }

 private:
  const job::Job& job_;
  const std::uint64_t size_;
  const std::size_t ahead_max_;
  std::mutex mutex_;  // for all that follows
  std::condition_variable_any changed_;
  job::TrajectoryRange left_;
  std::deque<std::future<Traced>> begun_;
};

struct Run {
  const job::Submission& given;
  Pace pace;
  sums::SharedTable* sums;
  Effort effort;
  std::optional<field::BrickShape> shape;  // or else one that suits this machine
  Excuse excuse;
};

field::BrickShape shape_on_a_cluster(const job::Submission& given) {
  job::Job job = given.job;
  job.seeding.filled_cells = find_filled_cells(given);
  return job::choose_bricks(job, {.nodes = 2, .threads = 2});
}

// Bricks that are cut down for a few particles could miss refused values that fail the job on a cluster. So
// such particles take the cluster's bricks, unless those are the smaller.
field::BrickShape shape_for(const job::Submission& given, std::uint64_t particles) {
  const job::Job& job = given.job;
  const field::BrickShape own = local_shape(job.field, job.timeline.dt, particles);
  if (job.field.flow != field::Flow::files ||
      own.cells == local_shape(job.field, job.timeline.dt, UINT64_MAX).cells)
    return own;
  const field::BrickShape theirs = shape_on_a_cluster(given);
  return std::ranges::equal(own.cells, theirs.cells, std::greater_equal()) ? own : theirs;
}

Result<> trace_range(const Run& run, job::TrajectoryRange range, const job::TrackSink& sink) {
  const job::Submission& given = run.given;
  TW_CHECK(range.first <= range.end && range.end <= given.job.trajectories());
  const auto job = std::make_shared<job::Job>(given.job);
  const std::uint64_t together =
      std::min({range.size(), job->seeding.count, cohort_size(*job, run.effort.threads)});
  job->plan = {.bricks = run.shape ? *run.shape : shape_for(given, together),
               .shard_size = 1,
               .leg_steps = job->timeline.steps};
  const Result<std::shared_ptr<const Program>> program =
      Program::load(job, {.pace = run.pace, .confinement = Confinement::none});
  TW_TRY(program);
  std::vector<std::unique_ptr<Stepper>> steppers(
      std::clamp<std::uint64_t>(together / 64, 1, run.effort.threads));
  for (std::unique_ptr<Stepper>& stepper : steppers) stepper = (*program)->stepper();
  const field::Bricks bricks(job->field, job->plan.bricks);
  if (const std::uint64_t size =
          run.pace == Pace::fast ? Procession::size_for(*job, bricks, range, run.effort.threads) : 0) {
    std::vector<std::uint32_t> snapshots = snapshots_of(*job);
    LocalBricks kept(bricks, field_bytes_max, divide_up(steppers.size(), snapshots.size()));
    kept.spare_unneeded(run.excuse);
    kept.read_ahead_through(std::move(snapshots));
    Procession procession(*job, range, size, steppers.size());
    std::vector<std::jthread> threads;
    for (const std::unique_ptr<Stepper>& stepper : steppers) {
      const auto trace = [&](job::TrajectoryRange some) {
        auto cohort = std::make_unique<Cohort>(*job, some, run.sums, Effort{1, run.effort.steps_done});
        return cohort->trace(given, bricks, {&stepper, 1}, run.excuse, &kept).map([&] {
          return std::move(cohort);
        });
      };
      threads.push_back(
          try_thread([&, trace](const std::stop_token& stop) { procession.work(stop, trace); }));
    }
    if (std::ranges::any_of(threads, &std::jthread::joinable)) {
      const Result<> outcome = procession.give(sink);
      for (std::jthread& thread : threads) thread.request_stop();
      if (!outcome) (*program)->interrupt();
      TW_TRY(outcome);
      range.first = range.end;
    }
  }
  while (range.size() > 0) {
    Cohort cohort(*job, take_cohort(*job, range, together), run.sums, run.effort);
    TW_TRY(cohort.trace(given, bricks, steppers, run.excuse));
    TW_TRY(cohort.rows().give(sink));
  }
  return {};
}

// A job fails for the values in the bricks that its steps use, and a cluster's bricks are far smaller than
// ours. So a refusal stands only if a run on those meets one too. That run keeps no results.
Result<> try_as_a_cluster(const job::Submission& given, Pace pace, unsigned threads,
                          job::TrajectoryRange range) {
  return trace_range({given, pace, nullptr, {threads}, shape_on_a_cluster(given), {}}, range,
                     [](const auto&) { return Result<>(); });
}

}  // namespace

Result<job::TrackSource> reference(job::Submission submission, Pace pace, sums::SharedTable* sums,
                                   Effort effort) {
  const auto given = std::make_shared<const job::Submission>(std::move(submission));
  return [given, pace, sums, effort](job::TrajectoryRange range, const job::TrackSink& sink) -> Result<> {
    std::once_flag tried;
    Result<> verdict;
    const auto excuse = [&] {
      // On a thread of its own, since the caller's is in the middle of a step.
      std::call_once(tried, [&] {
        verdict = try_async([&] { return try_as_a_cluster(*given, pace, effort.threads, range); }).get();
      });
      return verdict;
    };
    return trace_range({*given, pace, sums, effort, std::nullopt, excuse}, range, sink);
  };
}

}  // namespace tidewright::physics
