#include <fmt/format.h>

#include <bit>

#include "field/kernels/in_vectors.hpp"
#include "physics/visits/grid_adder.hpp"
#include "physics/visits/line_up.hpp"
#include "physics/visits/stint.hpp"
#include "physics/visits/visitor.hpp"

namespace tidewright::physics {
namespace {

using job::Ending;
using job::ParticleHeader;

// How many cells into the halo a particle may go. The speed is only a guess, so some more is left.
Vec leeway_of(const job::Job& job, const field::Bricks& bricks) {
  Vec cells;
  for (int a = 0; a < 3; ++a) {
    const double reach = job.field.speed_max[a] * std::abs(job.timeline.dt);
    cells[a] = std::fmax(bricks.shape().halo[a] - 1.25 * reach - 0.05, 0);
  }
  return cells;
}

// Moves every lane's clock on a step. Returns the lanes that have stopped, or reached their `until`.
LaneMask tick(detail::Bunch& __restrict bunch, const Lanes<Step>& __restrict until, double start, double dt) {
  LaneMask due = 0;
  for (std::uint64_t i = 0; i < batch_size_max; ++i) {
    const Step step = ++bunch.step[i];
    bunch.time[i] = start + static_cast<std::int32_t>(step) * dt;
    due |= (bunch.stopped[i] | LaneMask{step == until[i]}) << i;
  }
  return due & field::first_lanes(bunch.size);
}

// The lanes of a mask, from the first up.
class EachLane {
 public:
  explicit EachLane(LaneMask lanes) : rest_(lanes) {}
  EachLane begin() const { return *this; }
  static EachLane end() { return EachLane(0); }
  int operator*() const { return std::countr_zero(rest_); }
  void operator++() { rest_ &= rest_ - 1; }
  bool operator==(const EachLane&) const = default;

 private:
  LaneMask rest_;
};

// Steps a visit's particles a batch at a time. Each lane has its own step number, and when its
// particle leaves, the next one takes its place. Most steps need nothing done for a single lane.
class BatchVisitor final : public Visitor {
 public:
  BatchVisitor(const Stage& stage, Runner& runner)
      : stage_(stage),
        job_(*stage.job),
        runner_(runner),
        bunch_(runner.state_size(), batch_size_max),
        particle_bytes_(job_.particle_bytes()),
        leeway_(leeway_of(job_, stage.bricks)),
        waiting_(particle_bytes_) {}

  Result<Visited> visit(const Task& task, const Visit& visit, field::BrickProvider& bricks,
                        const Outcomes& outcomes) override {
    TW_CHECK(visit.window < stage_.windows.count() && visit.brick < stage_.bricks.count() &&
             task.member < job_.field.members && visit.particles.size() % particle_bytes_ == 0);
    visit_ = visit;
    outcomes_ = &outcomes;
    window_begin_ = stage_.windows.begin(visit.window);
    window_end_ = stage_.windows.end(visit.window);
    grids_.begin(task.member);
    boarding_ = Stint(task.visit_time_max);
    bunch_.size = 0;
    bunch_.seed = job_.seeding.seed;
    bunch_.member = task.member;
    bunch_.first_trajectory = task.member * job_.seeding.count;
    const Result<std::uint64_t> steps =
        runner_.focus_on(bricks, task.member, visit.brick, stage_.windows.snapshots(visit.window))
            .and_then([&] { return step_until_empty(Stint(task.visit_time_max)); });
    runner_.let_go();
    TW_TRY(steps);
    grids_.take(outcomes.records.sums);
    return Visited{*steps, runner_.has_strayed()};
  }

 private:
  // What a lane's particle needs, beyond what the physics sees.
  struct Ticket {
    std::uint32_t number;  // among the outcomes
    NodeId home;
    std::uint8_t journey;  // its flags of that kind
    Step release;          // if it had taken no step when it came here
    Step leg_end;
    Step next_record;
  };
  struct Stops {
    Step after, leg_end, next_record;
  };
  static constexpr Step never = ~Step{0};

  Result<std::uint64_t> step_until_empty(Stint stint) {
    interior_ = stage_.edges.interior(visit_.brick);
    vicinity_.is_known = false;
    if (visit_.may_linger) vicinity_ = stage_.edges.vicinity(visit_.brick, leeway_);
    const auto [low, high] = visit_.may_linger ? vicinity_.interior : interior_;
    waiting_.begin(visit_.particles, interior_);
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
      const LaneMask timed = field::in_vectors(
          stage_.set, [&] { return tick(bunch_, until_, job_.timeline.start, job_.timeline.dt); });
      if (job_.field.vertical.surface_pressure)
        TW_TRY(runner_.meet_ground(bunch_, ~*missing).map([&](auto grounded) { grounded_ = grounded; }));
      const LaneMask outside = runner_.outside(bunch_, low, high);
      const LaneMask due = *missing | outside | timed | grounded_.left | grounded_.missing;
      TW_TRY(due != 0 ? attend(due, *missing, outside) : grids_.add(bunch_, field::first_lanes(bunch_.size)));
      if (stint.is_over()) put_off_the_rest();
    }
    return steps;
  }

  // Takes the next of the visit's particles. Says whether it has a step to take in this lane.
  Result<bool> board(int lane) {
    const std::uint32_t taken = waiting_.take();
    const ByteView particle = waiting_.particle(taken);
    const auto header = load<ParticleHeader>(particle.data());
    const job::Timeline& timeline = job_.timeline;
    const std::uint64_t id = header.trajectory - bunch_.first_trajectory;
    if (id >= job_.seeding.count || !is_finite(header.position) || header.step > timeline.steps ||
        header.ending != Ending::not_yet) {
      return failure(fmt::format("trajectory {} cannot be at step {} of member {}", header.trajectory,
                                 header.step, bunch_.member));
    }
    const Step begins = std::min(header.step, timeline.steps - 1);
    if (begins < window_begin_ || begins >= window_end_) {
      pass_on(taken, {stage_.windows.containing(begins), stage_.bricks.containing(header.position)});
      return false;
    }

    set_lane(bunch_.position, lane, header.position);
    bunch_.time[lane] = timeline.time_at(header.step);
    bunch_.id[lane] = id;
    bunch_.step[lane] = header.step;
    bunch_.stopped[lane] = false;
    copy_small(particle.subspan(sizeof header, bunch_.state_size()), bunch_.state(lane));
    if (last_stops_.after != header.step) {
      last_stops_ = {header.step, job_.leg_end(begins / job_.plan.leg_steps),
                     (header.step / timeline.record_every + 1) * timeline.record_every};
    }
    tickets_[lane] = {.number = outcomes_->first + taken,
                      .home = header.home,
                      .journey = static_cast<std::uint8_t>(header.flags & ParticleHeader::journey),
                      .release = header.flags & ParticleHeader::at_release ? header.step : never,
                      .leg_end = last_stops_.leg_end,
                      .next_record = last_stops_.next_record};
    plan_ahead(lane);

    Ending ending = header.ending_at_release();
    if (ending == Ending::not_yet && header.step == timeline.steps) ending = Ending::reached_end;
    endings_[lane] = ending;
    if (header.flags & ParticleHeader::unrecorded) TW_TRY(record(LaneMask{1} << lane));
    if (ending == Ending::not_yet) return true;
    leave(lane, Destination::home());
    if (boarding_.is_over()) put_off_those_waiting();
    return false;
  }

  void plan_ahead(int lane) {
    until_[lane] = std::min({tickets_[lane].next_record, tickets_[lane].leg_end, window_end_});
  }

  // After a step that, for the `due` lanes, may have ended at a record or at some edge. Those that are not
  // `outside` need no settling, and may stay until their window ends. Often all lanes are due at once, so
  // each pass takes them all: the physics is called once, and no bytes are read back just after they were
  // written, which would stall.
  Result<> attend(LaneMask due, LaneMask missing, LaneMask outside) {
    LaneMask recorded = 0, leaving = 0;
    for (const int lane : EachLane(due)) {
      const LaneMask bit = LaneMask{1} << lane;
      if (outside & ~missing & bit && !is_finite(lane_of(bunch_.position, lane))) return blame_position(lane);
      if (missing & bit ? end_as_missing(lane) : settle(lane, outside & bit)) recorded |= bit;
    }
    TW_TRY(grids_.add(bunch_, field::first_lanes(bunch_.size) & ~missing));
    if (recorded != 0) TW_TRY(record(recorded));

    Lanes<field::BrickIndex> bricks;
    for (const int lane : EachLane(due)) {
      const bool goes_on = !goes_home(lane), in_window = bunch_.step[lane] < window_end_;
      const bool may_have_left =
          in_window || !vicinity_.is_known ? outside >> lane & 1 && !lingers(lane) : !is_in_interior(lane);
      bricks[lane] =
          goes_on && may_have_left ? stage_.bricks.containing(lane_of(bunch_.position, lane)) : visit_.brick;
      if (goes_on && bricks[lane] == visit_.brick && in_window) continue;
      leaving |= LaneMask{1} << lane;
    }
    for (const int lane : EachLane(leaving)) {
      const std::uint32_t window = visit_.window + (bunch_.step[lane] < window_end_ ? 0 : 1);
      leave(lane, goes_home(lane) ? Destination::home() : Destination{window, bricks[lane]});
    }
    while (leaving != 0) {  // from the last lane down, since the last may move into a gap
      const int lane = std::bit_width(leaving) - 1;
      leaving ^= LaneMask{1} << lane;
      TW_TRY(refill(lane));
    }
    return {};
  }

  bool lingers(int lane) const {
    return vicinity_.is_known && stage_.edges.includes(vicinity_, lane_of(bunch_.position, lane));
  }

  bool is_in_interior(int lane) const {
    bool inside = true;
    for (int a = 0; a < 3; ++a)
      inside &=
          (bunch_.position[a][lane] >= interior_.low[a]) & (bunch_.position[a][lane] <= interior_.high[a]);
    return inside;
  }

  Result<> blame_position(int lane) {
    --bunch_.step[lane];
    return tl::unexpected(runner_.blame_position(bunch_, lane, Function::step));
  }

  // Finds whether the particle has ended. Says whether it is to be recorded.
  bool settle(int lane, bool outside) {
    bool in_domain = (grounded_.left >> lane & 1) == 0;
    if (outside) {
      Vec position = lane_of(bunch_.position, lane);
      in_domain &= stage_.edges.settle(position);
      set_lane(bunch_.position, lane, position);
    }
    const Step step = bunch_.step[lane];
    endings_[lane] = !in_domain                      ? Ending::left_domain
                     : bunch_.stopped[lane]          ? Ending::stopped
                     : step == job_.timeline.steps   ? Ending::reached_end
                     : grounded_.missing >> lane & 1 ? Ending::missing_data
                                                     : Ending::not_yet;
    if (endings_[lane] == Ending::not_yet && step != tickets_[lane].next_record) return false;
    tickets_[lane].next_record += job_.timeline.record_every;
    plan_ahead(lane);
    return true;
  }

  // The runner has put back its position and State, and here its clock is put back.
  // Says whether it is to be recorded.
  bool end_as_missing(int lane) {
    const Step step = --bunch_.step[lane];
    bunch_.time[lane] = job_.timeline.time_at(step);
    endings_[lane] = Ending::missing_data;
    return step != tickets_[lane].release && step % job_.timeline.record_every != 0;
  }

  bool goes_home(int lane) const {
    return endings_[lane] != Ending::not_yet || bunch_.step[lane] == tickets_[lane].leg_end;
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
    endings_[lane] = endings_[last];
    return {};
  }

  void put_off_the_rest() {
    for (int lane = 0; lane < bunch_.size; ++lane) leave(lane, {visit_.window, visit_.brick});
    bunch_.size = 0;
    put_off_those_waiting();
  }

  void put_off_those_waiting() {
    while (!waiting_.empty()) pass_on(waiting_.take(), {visit_.window, visit_.brick});
  }

  Result<> record(LaneMask lanes) {
    return runner_.record(bunch_, lanes).map([&](ByteView values) {
      Records& records = outcomes_->records;
      for (const int lane : EachLane(lanes))
        records.places.push_back({tickets_[lane].number, bunch_.step[lane]});
      append(records.values, values);
    });
  }

  // For a particle that took no lane.
  void pass_on(std::uint32_t taken, Destination to) {
    const std::size_t number = outcomes_->first + taken;
    std::memmove(outcomes_->particles + number * particle_bytes_, waiting_.particle(taken).data(),
                 particle_bytes_);
    outcomes_->destinations[number] = to;
  }

  [[gnu::always_inline]] void leave(int lane, Destination to) {
    const std::size_t number = tickets_[lane].number;
    pack(header_of(lane), lane, outcomes_->particles + number * particle_bytes_);
    outcomes_->destinations[number] = to;
  }

  [[gnu::always_inline]] ParticleHeader header_of(int lane) const {
    const Step step = bunch_.step[lane];
    return {.position = lane_of(bunch_.position, lane),
            .trajectory = bunch_.first_trajectory + bunch_.id[lane],
            .step = step,
            .home = tickets_[lane].home,
            .ending = endings_[lane],
            .flags = static_cast<std::uint8_t>(
                tickets_[lane].journey | (step == tickets_[lane].release ? ParticleHeader::at_release : 0))};
  }

  // Writes the particle's travelling form.
  [[gnu::always_inline]] void pack(const ParticleHeader& header, int lane, std::byte* place) {
    // Field by field: a copy of the whole would be put together on the stack first, and stall.
    const auto put = [&](std::size_t offset, auto value) {
      std::memcpy(place + offset, &value, sizeof value);
    };
    for (int a = 0; a < 3; ++a)
      put(offsetof(ParticleHeader, position) + a * sizeof(double), header.position[a]);
    put(offsetof(ParticleHeader, trajectory), header.trajectory);
    put(offsetof(ParticleHeader, step), header.step);
    put(offsetof(ParticleHeader, home), header.home);
    put(offsetof(ParticleHeader, ending), header.ending);
    put(offsetof(ParticleHeader, flags), header.flags);
    // A State may end short of the last word, and the place has been used before.
    if (particle_bytes_ > sizeof header) put(particle_bytes_ - 8, std::uint64_t{0});
    copy_small({bunch_.state(lane), bunch_.state_size()}, place + sizeof header);
  }

  const Stage& stage_;
  const job::Job& job_;
  Runner& runner_;
  Bunch bunch_;
  alignas(64) Lanes<Step> until_{};  // the next step at which a lane needs attention, wherever it is
  Lanes<Ticket> tickets_{};
  Lanes<Ending> endings_{};
  const std::size_t particle_bytes_;
  const Vec leeway_;

  GridAdder grids_{job_, runner_};
  field::Sampler::Grounded grounded_;  // by the last step
  Visit visit_;
  field::Edges::Interior interior_{};
  field::Edges::Vicinity vicinity_{};
  LineUp waiting_;
  Stint boarding_{
      std::chrono::nanoseconds::max()};  // particles that end at release take no step, but a record
  const Outcomes* outcomes_ = nullptr;
  Step window_begin_ = 0, window_end_ = 0;
  Stops last_stops_{.after = never};  // most particles of a visit board at the same step
};

}  // namespace

std::unique_ptr<Visitor> make_batch_visitor(const Stage& stage, Runner& runner) {
  return std::make_unique<BatchVisitor>(stage, runner);
}

}  // namespace tidewright::physics
