#include "physics/reference.hpp"

#include <condition_variable>
#include <map>

#include "base/threads.hpp"
#include "job/windows.hpp"
#include "physics/local_bricks.hpp"

namespace tidewright::physics {
namespace {

constexpr std::size_t cohort_bytes_max = 128 * MiB;  // of particles and their records, for each thread
constexpr std::size_t field_bytes_max = 960 * MiB;   // two snapshots of 256^3 cells; taken only as needed

// Some trajectories of one member, traced together from the first window to the last.
class Cohort final : public Outlet {
 public:
  Cohort(const job::Job& job, job::TrajectoryRange range, sums::Table* sums, Effort effort)
      : job_(job),
        sums_(sums),
        range_(range),
        effort_(effort),
        tracks_(range.size()),
        visit_bytes_max_(job.particle_bytes() *
                         std::clamp<std::size_t>(range.size() / effort.threads / 8 / 64 * 64, 64, 8192)) {
    for (std::size_t i = 0; i < tracks_.size(); ++i) tracks_[i].trajectory = range.first + i;
    member_ = static_cast<std::uint32_t>(range.first / job.seeding.count);
  }

  Result<> trace(const job::Job& job, const job::Submission& given,
                 std::span<const std::unique_ptr<Stepper>> steppers) {
    const field::Bricks bricks(job.field, job.plan.bricks);
    const job::Windows windows(job);
    LocalBricks provider(bricks, field_bytes_max);

    Bytes seeded;
    TW_TRY(steppers[0]->seed(range_, given.rows_of(range_), provider, seeded));
    for (std::size_t at = 0; at < seeded.size(); at += job.particle_bytes()) {
      const auto header = load<job::ParticleHeader>(&seeded[at]);
      count(header.step);
      depart(windows.containing(header.step), bricks.containing(header.position),
             ByteView(seeded).subspan(at, job.particle_bytes()));
    }
    seeded = {};

    {
      std::vector<std::jthread> others;
      for (const auto& each : steppers.subspan(1))
        others.push_back(try_thread([&] { work(*each, provider, windows); }));
      work(*steppers[0], provider, windows);
    }
    return outcome_;
  }

  std::span<const job::Track> tracks() const { return tracks_; }

 private:
  using Place = std::pair<std::uint32_t, field::BrickIndex>;  // a window, and a brick

  // Window by window. Within one, in sweeps, so that a brick's particles gather before its next turn.
  void work(Stepper& stepper, LocalBricks& provider, const job::Windows& windows) {
    std::unique_lock lock(mutex_);
    while (outcome_ && (busy_ > 0 || !waiting_.empty())) {
      auto next = waiting_.lower_bound(swept_to_);
      if (next == waiting_.end() || next->first.first != swept_to_.first) next = waiting_.begin();
      if (next == waiting_.end() || next->first.first != swept_to_.first) {
        if (busy_ > 0) {
          changed_.wait(lock);
          continue;
        }
        provider.keep_only(member_, windows.snapshots(next->first.first));
      }
      const auto [window, brick] = swept_to_ = next->first;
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

  Bytes take_some(std::map<Place, Bytes>::iterator from) {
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
    for (std::size_t i = 0; i < keys.size(); ++i) {
      job::Track& track = tracks_[keys[i].trajectory - range_.first];
      track.steps.push_back(keys[i].step);
      append(track.values, values.subspan(i * bytes, bytes));
    }
  }
  void add(std::span<const sums::Entry> entries) override {
    const std::scoped_lock lock(mutex_);
    if (sums_) sums_->add(entries);
  }
  void depart(std::uint32_t window, field::BrickIndex brick, ByteView particles) override {
    const std::scoped_lock lock(mutex_);
    append(waiting_[{window, brick}], particles);
  }
  void arrive(ByteView particles) override {  // the run is a single leg, so they have ended
    for (std::size_t at = 0; at < particles.size(); at += job_.particle_bytes()) {
      const auto header = load<job::ParticleHeader>(&particles[at]);
      tracks_[header.trajectory - range_.first].ending = header.ending;
      count(job_.timeline.steps - header.step);
    }
  }

  const job::Job& job_;
  sums::Table* sums_;
  job::TrajectoryRange range_;
  const Effort effort_;
  std::uint32_t member_;
  std::vector<job::Track> tracks_;  // each is written by the thread that has its particle
  const std::size_t visit_bytes_max_;

  std::mutex mutex_;  // for all that follows
  std::condition_variable changed_;
  std::map<Place, Bytes> waiting_;
  Place swept_to_;
  int busy_ = 0;
  Result<> outcome_;
};

std::uint64_t cohort_size(const job::Job& job, unsigned threads) {
  const std::uint64_t records = job.timeline.steps / job.timeline.record_every + 2;
  const std::uint64_t bytes =
      records * (job.record_bytes() + sizeof(Step)) + 2 * job.particle_bytes() + sizeof(job::Track);
  return std::max<std::uint64_t>(cohort_bytes_max * std::min(threads, 8U) / bytes, 1);
}

}  // namespace

Result<job::TrackSource> reference(job::Submission submission, Pace pace, sums::Table* sums, Effort effort) {
  const auto given = std::make_shared<const job::Submission>(std::move(submission));
  return [given, pace, sums, effort](job::TrajectoryRange range, const job::TrackSink& sink) -> Result<> {
    TW_CHECK(range.first <= range.end && range.end <= given->job.trajectories());
    const auto job = std::make_shared<job::Job>(given->job);
    const std::uint64_t together =
        std::min({range.size(), job->seeding.count, cohort_size(*job, effort.threads)});
    job->plan = {.bricks = local_shape(job->field, job->timeline.dt, together),
                 .shard_size = 1,
                 .leg_steps = job->timeline.steps};
    const Result<std::shared_ptr<const Program>> program =
        Program::load(job, {.pace = pace, .confinement = Confinement::none});
    TW_TRY(program);
    std::vector<std::unique_ptr<Stepper>> steppers(
        std::clamp<std::uint64_t>(together / 64, 1, effort.threads));
    for (std::unique_ptr<Stepper>& stepper : steppers) stepper = (*program)->stepper();
    for (Trajectory first = range.first; first < range.end;) {
      const Trajectory member_end = (first / job->seeding.count + 1) * job->seeding.count;
      const Trajectory end = std::min({range.end, member_end, first + together});
      Cohort cohort(*job, {first, end}, sums, effort);
      TW_TRY(cohort.trace(*job, *given, steppers));
      TW_TRY(sink(cohort.tracks()));
      first = end;
    }
    return {};
  };
}

}  // namespace tidewright::physics
