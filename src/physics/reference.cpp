#include "physics/reference.hpp"

#include <map>

#include "job/windows.hpp"
#include "physics/local_bricks.hpp"

namespace tidewright::physics {
namespace {

constexpr std::size_t cohort_bytes_max = 128 * MiB;  // of particles and their records
constexpr std::size_t field_bytes_max = 960 * MiB;   // two snapshots of 256^3 cells; taken only as needed

// Some trajectories of one member, traced together from the first window to the last.
class Cohort final : public Outlet {
 public:
  Cohort(const job::Job& job, job::TrajectoryRange range, sums::Table* sums)
      : job_(job), sums_(sums), range_(range), tracks_(range.size()) {
    for (std::size_t i = 0; i < tracks_.size(); ++i) tracks_[i].trajectory = range.first + i;
    member_ = static_cast<std::uint32_t>(range.first / job.seeding.count);
  }

  Result<> trace(const job::Job& job, std::span<const job::Seed> seeds, Stepper& stepper) {
    const field::Bricks bricks(job.field, job.plan.bricks);
    const job::Windows windows(job);
    LocalBricks provider(bricks, field_bytes_max);

    Bytes seeded;
    if (job.seeding.listed) seeds = seeds.subspan(range_.first % job.seeding.count, range_.size());
    TW_TRY(stepper.seed(range_, seeds, seeded));
    for (std::size_t at = 0; at < seeded.size(); at += job.particle_bytes()) {
      const auto header = load<job::ParticleHeader>(&seeded[at]);
      depart(windows.containing(header.step), bricks.containing(header.position),
             ByteView(seeded).subspan(at, job.particle_bytes()));
    }
    seeded = {};

    while (!waiting_.empty()) {
      const std::uint32_t window = waiting_.begin()->first.first;
      provider.keep_only(member_, windows.snapshots(window));
      while (!waiting_.empty() && waiting_.begin()->first.first == window) {
        // In sweeps, so that a brick's particles gather before its next turn.
        for (auto next = waiting_.begin(); next != waiting_.end() && next->first.first == window;) {
          const auto taken = waiting_.extract(next);
          const Visit visit{window, taken.key().second, taken.mapped()};
          TW_TRY(stepper.advance({member_, {&visit, 1}}, provider, *this));
          next = waiting_.upper_bound(taken.key());
        }
      }
    }
    return {};
  }

  std::span<const job::Track> tracks() const { return tracks_; }

 private:
  void record(std::span<const RecordKey> keys, ByteView values) override {
    const std::size_t bytes = values.size() / keys.size();
    for (std::size_t i = 0; i < keys.size(); ++i) {
      job::Track& track = tracks_[keys[i].trajectory - range_.first];
      track.steps.push_back(keys[i].step);
      append(track.values, values.subspan(i * bytes, bytes));
    }
  }
  void add(std::span<const sums::Entry> entries) override {
    if (sums_) sums_->add(entries);
  }
  void depart(std::uint32_t window, field::BrickIndex brick, ByteView particles) override {
    append(waiting_[{window, brick}], particles);
  }
  void arrive(ByteView particles) override {  // the run is a single leg, so they have ended
    for (std::size_t at = 0; at < particles.size(); at += job_.particle_bytes()) {
      const auto header = load<job::ParticleHeader>(&particles[at]);
      tracks_[header.trajectory - range_.first].ending = header.ending;
    }
  }

  const job::Job& job_;
  sums::Table* sums_;
  job::TrajectoryRange range_;
  std::uint32_t member_;
  std::vector<job::Track> tracks_;
  std::map<std::pair<std::uint32_t, field::BrickIndex>, Bytes> waiting_;  // by window and brick
};

std::uint64_t cohort_size(const job::Job& job) {
  const std::uint64_t records = job.timeline.steps / job.timeline.record_every + 2;
  const std::uint64_t bytes =
      records * (job.record_bytes() + sizeof(Step)) + 2 * job.particle_bytes() + sizeof(job::Track);
  return std::max<std::uint64_t>(cohort_bytes_max / bytes, 1);
}

}  // namespace

Result<job::TrackSource> reference(job::Submission submission, Pace pace, sums::Table* sums) {
  const auto given = std::make_shared<const job::Submission>(std::move(submission));
  return [given, pace, sums](job::TrajectoryRange range, const job::TrackSink& sink) -> Result<> {
    TW_CHECK(range.first <= range.end && range.end <= given->job.trajectories());
    const auto job = std::make_shared<job::Job>(given->job);
    const std::uint64_t together = std::min({range.size(), job->seeding.count, cohort_size(*job)});
    job->plan = {.bricks = local_shape(job->field, job->timeline.dt, together),
                 .shard_size = 1,
                 .leg_steps = job->timeline.steps};
    const Result<std::shared_ptr<const Program>> program =
        Program::load(job, {.pace = pace, .confinement = Confinement::none});
    TW_TRY(program);
    const std::unique_ptr<Stepper> stepper = (*program)->stepper();
    for (Trajectory first = range.first; first < range.end;) {
      const Trajectory member_end = (first / job->seeding.count + 1) * job->seeding.count;
      const Trajectory end = std::min({range.end, member_end, first + together});
      Cohort cohort(*job, {first, end}, sums);
      TW_TRY(cohort.trace(*job, given->seeds, *stepper));
      TW_TRY(sink(cohort.tracks()));
      first = end;
    }
    return {};
  };
}

}  // namespace tidewright::physics
