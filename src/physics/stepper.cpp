#include "physics/stepper.hpp"

#include <emmintrin.h>
#include <fmt/format.h>

#include <bit>

#include "job/windows.hpp"
#include "physics/fingerprint.hpp"
#include "physics/line_up.hpp"
#include "physics/seeding.hpp"

namespace tidewright::physics {
namespace {

using field::LaneMask;
using job::Ending;
using job::ParticleHeader;

// All that the steppers of one job share.
struct Stage {
  job::SharedJob job;
  std::unique_ptr<Library> library;
  field::InstructionSet set;
  field::Bricks bricks{job->field, job->plan.bricks};
  field::Edges edges{bricks};
  job::Windows windows{*job};
};

// Moves every lane's clock on a step. Returns the lanes that have stopped, or reached their `until`.
[[gnu::target_clones("avx512f", "avx2", "default")]] LaneMask tick(detail::Bunch& __restrict bunch,
                                                                   const Lanes<Step>& __restrict until,
                                                                   double start, double dt) {
  LaneMask due = 0;
  for (int first = 0; first < bunch.size; first += 16) {
    alignas(16) signed char reached[16];
    for (int i = 0; i < 16; ++i) {
      const Step step = ++bunch.step[first + i];
      bunch.time[first + i] = start + static_cast<std::int32_t>(step) * dt;
      reached[i] = step == until[first + i] ? -1 : 0;
    }
    const __m128i stopped =
        _mm_slli_epi16(_mm_loadu_si128(reinterpret_cast<__m128i*>(&bunch.stopped[first])), 7);
    const auto lanes = _mm_movemask_epi8(stopped | _mm_load_si128(reinterpret_cast<__m128i*>(reached)));
    due |= static_cast<LaneMask>(lanes) << first;
  }
  return due & field::first_lanes(bunch.size);
}

// A visit's time. While rounds are quick, the clock is read only now and then.
class Stint {
 public:
  explicit Stint(std::chrono::nanoseconds limit) : limit_(limit) {
    if (limit == std::chrono::nanoseconds::max())
      next_look_ = 0;
    else
      began_ = Clock::now();
  }

  // Called after each round.
  bool is_over() {
    if (++rounds_ != next_look_) return false;
    const Clock::duration spent = Clock::now() - began_;
    next_look_ += spent * 128 < limit_ * rounds_ ? 16 : 1;
    return spent >= limit_;
  }

 private:
  using Clock = std::chrono::steady_clock;
  std::chrono::nanoseconds limit_;
  Clock::time_point began_;
  std::int64_t rounds_ = 0, next_look_ = 1;
};

// Steps a visit's particles a batch at a time. Each lane has its own step number, and when its
// particle leaves, the next one takes its place. Most steps need nothing done for a single lane.
class BatchStepper final : public Stepper {
 public:
  explicit BatchStepper(const Stage& stage)
      : stage_(stage),
        job_(*stage.job),
        kernels_(field::kernels_for(stage.set)),
        runner_(job_, stage.bricks, *stage.library, stage.set),
        bunch_(stage.library->entry().state_size, batch_size_max),
        packed_(job_.particle_bytes()),
        waiting_(job_.particle_bytes()) {}

  Result<> seed(job::TrajectoryRange range, std::span<const job::Seed> rows, Bytes& particles) override {
    TW_CHECK(rows.size() == (job_.seeding.listed ? range.size() : 0));
    TW_TRY(start());
    for (std::uint64_t i = 0; i < range.size(); ++i) {
      const job::Seed* row = rows.empty() ? nullptr : &rows[i];
      const Result<ParticleHeader> header =
          seed_particle(job_, range.first + i, row, stage_.edges, runner_, bunch_);
      TW_TRY(header);
      append(particles, pack(*header, 0));
    }
    return {};
  }

  Result<std::uint64_t> advance(const Visit& visit, field::BrickProvider& bricks, Outlet& outlet) override {
    TW_CHECK(visit.window < stage_.windows.count() && visit.brick < stage_.bricks.count() &&
             visit.member < job_.field.members && visit.particles.size() % packed_.size() == 0);
    TW_TRY(start());
    visit_ = visit;
    outlet_ = &outlet;
    window_end_ = stage_.windows.end(visit.window);
    bunch_.size = 0;
    bunch_.seed = job_.seeding.seed;
    bunch_.member = visit.member;
    bunch_.first_trajectory = visit.member * job_.seeding.count;
    const Result<std::uint64_t> steps =
        runner_.focus_on(bricks, visit.member, visit.brick, stage_.windows.snapshots(visit.window))
            .and_then([&] { return step_until_empty(); });
    runner_.let_go();
    return steps;
  }

 private:
  // What a lane's particle needs, beyond what the physics sees.
  struct Ticket {
    NodeId home;
    std::uint8_t journey;  // its flags of that kind
    Step release;          // if it had taken no step when it came here
    Step leg_end;
    Step next_record;
  };
  static constexpr Step never = ~Step{0};

  Result<> start() {
    if (started_) return {};
    const std::optional<std::uint64_t> submitted = job_.physics.fingerprint;
    if (submitted && fingerprint(job_, *stage_.library).value_or(*submitted) != *submitted) {
      return failure(
          "particle 0, step 0: the physics is not deterministic: its results differ between processes. "
          "Use tw::Random, and nothing from the clock or the machine");
    }
    TW_TRY(runner_.construct());
    started_ = true;
    return {};
  }

  Result<std::uint64_t> step_until_empty() {
    Stint stint(visit_.time_limit);
    const auto [low, high] = stage_.edges.interior(visit_.brick);
    waiting_.begin(visit_.particles, {low, high});
    runner_.expect(waiting_.size());

    while (bunch_.size < batch_size_max && !waiting_.empty()) {
      const Result<bool> boarded = board(bunch_.size);
      TW_TRY(boarded);
      bunch_.size += *boarded ? 1 : 0;
    }
    std::uint64_t steps = 0;
    while (bunch_.size > 0) {
      const Result<LaneMask> missing = runner_.step(bunch_);
      TW_TRY(missing);
      steps += bunch_.size - (*missing != 0 ? std::popcount(*missing) : 0);
      const LaneMask outside = kernels_.outside(bunch_.size, bunch_.position, low, high);
      LaneMask due = *missing | outside | tick(bunch_, until_, job_.timeline.start, job_.timeline.dt);
      while (due != 0) {  // from the last lane down, since the last may move into a gap
        const int lane = std::bit_width(due) - 1;
        due ^= LaneMask{1} << lane;
        const Result<bool> stays =
            *missing >> lane & 1 ? end_as_missing(lane) : attend(lane, outside >> lane & 1);
        TW_TRY(stays);
        if (!*stays) TW_TRY(refill(lane));
      }
      if (stint.is_over()) put_off_the_rest();
    }
    return steps;
  }

  // Takes the next of the visit's particles. Says whether it has a step to take in this lane.
  Result<bool> board(int lane) {
    const ByteView particle = waiting_.take();
    const auto header = load<ParticleHeader>(particle.data());
    const job::Timeline& timeline = job_.timeline;
    const std::uint64_t id = header.trajectory - bunch_.first_trajectory;
    if (id >= job_.seeding.count || !is_finite(header.position) || header.step > timeline.steps ||
        header.ending != Ending::not_yet) {
      return failure(fmt::format("trajectory {} cannot be at step {} of member {}", header.trajectory,
                                 header.step, visit_.member));
    }
    const Step begins = std::min(header.step, timeline.steps - 1);
    if (begins < stage_.windows.begin(visit_.window) || begins >= window_end_) {
      outlet_->depart(stage_.windows.containing(begins), stage_.bricks.containing(header.position), particle);
      return false;
    }

    set_lane(bunch_.position, lane, header.position);
    bunch_.time[lane] = timeline.time_at(header.step);
    bunch_.id[lane] = id;
    bunch_.step[lane] = header.step;
    bunch_.stopped[lane] = false;
    if (bunch_.state_size() > 0)
      std::memcpy(bunch_.state(lane), &particle[sizeof header], bunch_.state_size());
    tickets_[lane] = {.home = header.home,
                      .journey = static_cast<std::uint8_t>(header.flags & ParticleHeader::journey),
                      .release = header.flags & ParticleHeader::at_release ? header.step : never,
                      .leg_end = job_.leg_end(begins / job_.plan.leg_steps),
                      .next_record = (header.step / timeline.record_every + 1) * timeline.record_every};
    plan_ahead(lane);

    const Ending ending = header.flags & ParticleHeader::stopped_by_seed ? Ending::stopped
                          : header.step == timeline.steps                ? Ending::reached_end
                                                                         : Ending::not_yet;
    if (header.flags & ParticleHeader::unrecorded) TW_TRY(record(lane, ending));
    if (ending != Ending::not_yet) outlet_->arrive(pack(header_of(lane, ending), lane));
    return ending == Ending::not_yet;
  }

  void plan_ahead(int lane) {
    until_[lane] = std::min({tickets_[lane].next_record, tickets_[lane].leg_end, window_end_});
  }

  // After a step that may have ended at a record or at some edge. Says whether the particle stays.
  // Unless it is `outside`, it is in the brick's interior.
  Result<bool> attend(int lane, bool outside) {
    Vec position = lane_of(bunch_.position, lane);
    if (!is_finite(position)) {
      --bunch_.step[lane];
      return tl::unexpected(
          runner_.blame(bunch_, lane, "step",
                        fmt::format("gave a NaN or infinite position: ({})", fmt::join(position, ", "))));
    }
    const bool in_domain = !outside || stage_.edges.settle(position);
    set_lane(bunch_.position, lane, position);
    Ticket& ticket = tickets_[lane];
    const Step step = bunch_.step[lane];
    const Ending ending = !in_domain                    ? Ending::left_domain
                          : bunch_.stopped[lane]        ? Ending::stopped
                          : step == job_.timeline.steps ? Ending::reached_end
                                                        : Ending::not_yet;
    if (ending != Ending::not_yet || step == ticket.next_record) {
      TW_TRY(record(lane, ending));
      ticket.next_record += job_.timeline.record_every;
      plan_ahead(lane);
    }
    if (ending != Ending::not_yet || step == ticket.leg_end) {
      outlet_->arrive(pack(header_of(lane, ending), lane));
      return false;
    }
    const field::BrickIndex brick = outside ? stage_.bricks.containing(position) : visit_.brick;
    if (brick == visit_.brick && step < window_end_) return true;
    outlet_->depart(visit_.window + (step < window_end_ ? 0 : 1), brick,
                    pack(header_of(lane, Ending::not_yet), lane));
    return false;
  }

  // The runner has put back its position and State, and here its clock is put back.
  Result<bool> end_as_missing(int lane) {
    const Step step = --bunch_.step[lane];
    bunch_.time[lane] = job_.timeline.time_at(step);
    const bool recorded = step == tickets_[lane].release || step % job_.timeline.record_every == 0;
    if (!recorded) TW_TRY(record(lane, Ending::missing_data));
    outlet_->arrive(pack(header_of(lane, Ending::missing_data), lane));
    return false;
  }

  Result<> refill(int lane) {
    while (!waiting_.empty()) {
      const Result<bool> boarded = board(lane);
      TW_TRY(boarded);
      if (*boarded) return {};
    }
    const int last = --bunch_.size;
    if (lane == last) return {};
    bunch_.copy_identity(bunch_, last, lane);
    bunch_.copy_outcome(bunch_, last, lane);
    tickets_[lane] = tickets_[last];
    until_[lane] = until_[last];
    return {};
  }

  void put_off_the_rest() {
    for (int lane = 0; lane < bunch_.size; ++lane) {
      outlet_->depart(visit_.window, visit_.brick, pack(header_of(lane, Ending::not_yet), lane));
    }
    bunch_.size = 0;
    while (!waiting_.empty()) outlet_->depart(visit_.window, visit_.brick, waiting_.take());
  }

  Result<> record(int lane, Ending ending) {
    return runner_.record(bunch_, lane).map([&](ByteView values) {
      outlet_->record(header_of(lane, ending), values);
    });
  }

  ParticleHeader header_of(int lane, Ending ending) const {
    const Step step = bunch_.step[lane];
    return {.position = lane_of(bunch_.position, lane),
            .trajectory = bunch_.first_trajectory + bunch_.id[lane],
            .step = step,
            .home = tickets_[lane].home,
            .ending = ending,
            .flags = static_cast<std::uint8_t>(
                tickets_[lane].journey | (step == tickets_[lane].release ? ParticleHeader::at_release : 0))};
  }

  // The travelling form. The view lasts until the next is packed.
  ByteView pack(const ParticleHeader& header, int lane) {
    std::memcpy(packed_.data(), &header, sizeof header);
    if (bunch_.state_size() > 0) {
      runner_.clear_padding(bunch_, lane);
      std::memcpy(&packed_[sizeof header], bunch_.state(lane), bunch_.state_size());
    }
    return packed_;
  }

  const Stage& stage_;
  const job::Job& job_;
  const field::Kernels& kernels_;
  Runner runner_;
  bool started_ = false;
  Bunch bunch_;
  alignas(64) Lanes<Step> until_{};  // the next step at which a lane needs attention, wherever it is
  Lanes<Ticket> tickets_{};
  Bytes packed_;

  Visit visit_;
  LineUp waiting_;
  Outlet* outlet_ = nullptr;
  Step window_end_ = 0;
};

class LoadedProgram final : public Program {
 public:
  LoadedProgram(job::SharedJob job, std::unique_ptr<Library> library, field::InstructionSet set)
      : stage_{std::move(job), std::move(library), set} {}

  std::unique_ptr<Stepper> stepper() const override { return std::make_unique<BatchStepper>(stage_); }

 private:
  Stage stage_;
};

}  // namespace

Result<std::shared_ptr<const Program>> Program::load(job::SharedJob job, field::InstructionSet set) {
  if (job->engine != TIDEWRIGHT_VERSION) {
    return failure(fmt::format("the job is for version {} and this is {}; submit it again", job->engine,
                               TIDEWRIGHT_VERSION));
  }
  Result<std::unique_ptr<Library>> library = Library::open(job->physics);
  TW_TRY(library);
  if ((*library)->state_bytes() != job->physics.state_bytes || job->physics.columns.empty()) {
    return failure("the job's physics was not prepared");
  }
  return std::make_shared<LoadedProgram>(std::move(job), std::move(*library), set);
}

}  // namespace tidewright::physics
