#include "physics/result_size.hpp"

#include <cmath>
#include <random>

#include "job/continuation.hpp"
#include "job/windows.hpp"
#include "physics/local_bricks.hpp"
#include "physics/stepper.hpp"

namespace tidewright::physics {
namespace {

using Clock = std::chrono::steady_clock;

// The small one gets further where wind is dear to read, and the large one gives a closer bound.
constexpr std::array<std::uint64_t, 2> sample_sizes{512, 32};
constexpr std::uint64_t screened_size = 128;
// So many particles may have gone another way than all of the sample, with a chance of one in 20,000.
constexpr double unseen_particles = 10, standard_errors = 4;
constexpr std::size_t kept_bytes_max = 64 * MiB;

// A particle's State is stored at the end of each leg that it outlives.
double bytes_of(const job::Job& job, std::uint64_t records, std::uint64_t legs_outlived) {
  return static_cast<double>(records * job.record_bytes() + legs_outlived * job.physics.state_bytes);
}

class Sample final : public Outlet {
 public:
  using Place = std::tuple<std::uint32_t, std::uint32_t, field::BrickIndex>;  // window, member, brick

  Sample(const job::Job& job, bool keeps_tracks) : job_(job), keeps_tracks_(keeps_tracks) {}

  void take(std::uint32_t member, std::uint32_t window, field::BrickIndex brick, ByteView particle) {
    member_ = member;
    lives_.try_emplace(job::ParticleView(particle.data()).trajectory());
    depart(window, brick, particle);
  }

  // Of the oldest particles. False if there are none, or it fails.
  bool make_a_visit(Stepper& stepper, field::BrickProvider& bricks) {
    if (waiting_.empty() || kept_bytes_ > kept_bytes_max) return false;
    const auto next = waiting_.extract(waiting_.begin());
    const auto [window, member, brick] = next.key();
    member_ = member;
    const Visit visit{window, brick, next.mapped()};
    return stepper.advance({member, {&visit, 1}, std::chrono::milliseconds(20)}, bricks, *this).has_value();
  }

  bool have_all_ended() const { return ended_ == lives_.size(); }

  std::map<Trajectory, job::Track> tracks() && { return std::move(tracks_); }

  double share_of_records() const {
    double records = 0, all = 0;
    for (const auto& [trajectory, life] : lives_)
      records += bytes_of(job_, life.records, 0), all += bytes_in(life);
    return all > 0 ? records / all : 1;
  }

  double bytes_min() const {
    const auto count = static_cast<double>(lives_.size()), all = static_cast<double>(job_.trajectories());
    double sum = 0, squares = 0;
    for (const auto& [trajectory, life] : lives_) {
      const double bytes = bytes_in(life);
      sum += bytes;
      squares += bytes * bytes;
    }
    const double one_record_each = all * bytes_of(job_, 1, 0);
    if (count == all || count <= unseen_particles) return std::max(sum, one_record_each);
    const double mean = sum / count,
                 error = std::sqrt(std::max(squares / count - mean * mean, 0.0) / (count - 1));
    return std::max(
        {all * (mean - standard_errors * error) * (1 - unseen_particles / count), sum, one_record_each});
  }

  // Of the whole job, if it is like the sample: what it has made so far, and that if all who are left last.
  std::pair<double, double> bytes_so_far_and_at_most() const {
    const auto all = static_cast<double>(job_.trajectories());
    const double lasting = result_bytes_if_all_last(job_) / all,
                 scale = all / static_cast<double>(lives_.size());
    double so_far = 0, at_most = 0;
    for (const auto& [trajectory, life] : lives_) {
      so_far += bytes_in(life);
      at_most += life.has_ended ? bytes_in(life) : lasting;
    }
    return {scale * so_far, scale * at_most};
  }

  SampledSize size() const { return {.bytes_min = bytes_min(), .share_of_records = share_of_records()}; }

 private:
  struct Life {
    std::uint64_t records = 0;
    Step first = 0, last = 0;  // of those
    bool has_ended = false;
  };

  double bytes_in(const Life& life) const {
    const Step last = std::max(life.last, life.first + 1) - 1;
    return bytes_of(job_, life.records, job_.leg_of(last) - job_.leg_of(life.first));
  }

  void record(std::span<const RecordKey> keys, ByteView values) override {
    const std::size_t size = job_.record_bytes();
    for (const RecordKey& key : keys) {
      Life& life = lives_[key.trajectory];
      if (life.records++ == 0) life.first = key.step;
      life.last = key.step;
      if (!keeps_tracks_) continue;
      job::Track& track = tracks_.try_emplace(key.trajectory, job::Track{key.trajectory}).first->second;
      track.steps.push_back(key.step);
      append(track.values, std::exchange(values, values.subspan(size)).first(size));
      kept_bytes_ += size + sizeof(Step);
    }
  }
  void depart(std::uint32_t window, field::BrickIndex brick, ByteView particles) override {
    append(waiting_[{window, member_, brick}], particles);
  }
  void arrive(ByteView particles) override {
    for (; !particles.empty(); particles = particles.subspan(job_.particle_bytes()), ++ended_)
      lives_[job::ParticleView(particles.data()).trajectory()].has_ended = true;
  }
  void add(std::span<const sums::Entry>) override {}

  const job::Job& job_;
  const bool keeps_tracks_;
  std::map<Trajectory, job::Track> tracks_;
  std::size_t kept_bytes_ = 0;
  std::uint32_t member_ = 0;
  std::size_t ended_ = 0;
  std::map<Trajectory, Life> lives_;
  std::map<Place, Bytes> waiting_;
};

// One from each of equal ranges, since seeds often follow a pattern in their ids.
std::vector<Trajectory> draw_sample(const job::Submission& submission, std::uint64_t sample_size) {
  const std::uint64_t all = submission.job.trajectories(), size = std::min(all, sample_size);
  const auto first_of = [&](std::uint64_t range) { return all / size * range + all % size * range / size; };
  std::mt19937_64 random(all);
  std::vector<Trajectory> drawn(size);
  for (std::uint64_t nth = 0; nth < size; ++nth) {
    drawn[nth] = std::max(
        first_of(nth),
        job::nearest_at_hand(submission, first_of(nth) + random() % (first_of(nth + 1) - first_of(nth))));
  }
  return drawn;
}

// Until `time_max`, or until `grace` after its start if the sample `has_told` enough. Returns whether they
// have all ended.
bool trace_sample(const job::Submission& submission, std::span<const Trajectory> trajectories,
                  const std::function<bool()>& has_told, std::chrono::duration<double> grace,
                  std::chrono::duration<double> time_max, Sample& sample) {
  const auto deadline = Clock::now() + time_max;
  const std::uint64_t size = trajectories.size();
  auto job = std::make_shared<job::Job>(submission.job);
  job->plan = {
      .bricks = local_shape(job->field, job->timeline.dt, job->field.flow == field::Flow::files ? 1 : size),
      .shard_size = 1,
      .leg_steps = job->timeline.steps};
  job->physics.step_seconds_max = std::min(job->physics.step_seconds_max, time_max.count());
  const auto program = Program::load(job);
  if (!program) return false;
  const std::unique_ptr<Stepper> stepper = (*program)->stepper();
  const field::Bricks bricks(job->field, job->plan.bricks);
  const job::Windows windows(*job);
  LocalBricks provider(bricks, 256 * MiB);

  for (const Trajectory id : trajectories) {
    Bytes particle;
    if (!stepper->seed({id, id + 1}, submission.rows_of({id, id + 1}), provider, particle) ||
        Clock::now() > deadline)
      return false;
    const auto header = load<job::ParticleHeader>(particle.data());
    sample.take(static_cast<std::uint32_t>(id / job->seeding.count), windows.containing(header.step),
                bricks.containing(header.position), particle);
  }
  const auto soon = Clock::now() + grace;
  while (Clock::now() < (has_told() ? soon : deadline) && sample.make_a_visit(*stepper, provider)) {
  }
  return sample.have_all_ended();
}

}  // namespace

double result_bytes_if_all_last(const job::Job& job) {
  const std::uint64_t records = divide_up(std::uint64_t{job.timeline.steps}, job.timeline.record_every) + 1;
  return static_cast<double>(job.trajectories()) * bytes_of(job, records, job.legs() - 1);
}

SampledSize sample_result_bytes(const job::Submission& submission, const IsEnough& is_enough,
                                std::chrono::duration<double> time_max) {
  SampledSize best;
  for (const std::uint64_t size : sample_sizes) {
    Sample sample(submission.job, false);
    // A quick sample goes on to its end, so that a refusal can give the whole figure.
    const auto its_time = time_max / sample_sizes.size();
    const bool is_whole = trace_sample(
        submission, draw_sample(submission, size), [&] { return is_enough(sample.size()); }, its_time / 8,
        its_time, sample);
    if (sample.bytes_min() > best.bytes_min) best = sample.size();
    best.is_whole = is_whole;
    if (is_enough(best) || best.is_whole) break;
  }
  return best;
}

bool sample_stays_within(const job::Submission& submission, double bytes_max,
                         std::chrono::duration<double> time_max) {
  Sample sample(submission.job, false);
  bool stays_within = false;
  const auto has_told = [&] {
    const auto [so_far, at_most] = sample.bytes_so_far_and_at_most();
    stays_within = at_most <= bytes_max;
    return stays_within || so_far > bytes_max;
  };
  trace_sample(submission, draw_sample(submission, screened_size), has_told, {}, time_max, sample);
  return stays_within;
}

SampledTracks sample_tracks(const job::Submission& submission, std::span<const Trajectory> trajectories,
                            std::chrono::duration<double> time_max) {
  Sample sample(submission.job, true);
  const bool is_whole = trace_sample(
      submission, trajectories, [] { return false; }, {}, time_max, sample);
  return {std::move(sample).tracks(), is_whole};
}

}  // namespace tidewright::physics
