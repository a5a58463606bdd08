#include <fmt/format.h>

#include <bit>

#include "base/vectors.hpp"
#include "physics/visits/grid_adder.hpp"
#include "physics/visits/line_up.hpp"
#include "physics/visits/record_queue.hpp"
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

#define TW_VECTOR_LOOPS "physics/visits/clock_loops.hpp"
#include "base/vectors/for_each_set.hpp"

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

// What follows a header's position and trajectory, which a lane keeps as it came.
struct Tail {
  Step step;
  NodeId home;
  Ending ending;
  std::uint8_t flags;
};
constexpr std::size_t tail_offset = offsetof(ParticleHeader, step);
static_assert(tail_offset + sizeof(Tail) == sizeof(ParticleHeader) &&
              tail_offset + offsetof(Tail, home) == offsetof(ParticleHeader, home) &&
              tail_offset + offsetof(Tail, flags) == offsetof(ParticleHeader, flags));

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
        line_up_(particle_bytes_) {}

  Result<Visited> visit(const Task& task, const Visit& visit, field::BrickProvider& bricks,
                        const Outcomes& outcomes) override {
    TW_CHECK(visit.window < stage_.windows.count() && visit.brick < stage_.bricks.count() &&
             task.member < job_.field.members && visit.particles.size() % particle_bytes_ == 0);
    visit_ = visit;
    places_ = {outcomes.particles, outcomes.destinations, bunch_.state(0),
               particle_bytes_,    bunch_.state_size(),   outcomes.first};
    window_begin_ = stage_.windows.begin(visit.window);
    window_end_ = std::min(stage_.windows.end(visit.window), visit.until);
    window_after_ = visit.window + (window_end_ == stage_.windows.end(visit.window) ? 1 : 0);
    grids_.begin(task.member);
    boarding_ = Stint(task.visit_time_max);
    start_.step = never;
    while (left_ > 4096) left_ /= 2, left_early_ /= 2;
    bunch_.seed = job_.seeding.seed;
    bunch_.member = task.member;
    bunch_.first_trajectory = task.member * job_.seeding.count;
    records_.begin(outcomes.records);
    const Result<std::uint64_t> steps =
        runner_.focus_on(bricks, task.member, visit.brick, stage_.windows.snapshots(visit.window))
            .and_then([&] { return step_until_empty(task); });
    runner_.let_go();
    TW_TRY(steps);
    grids_.take(outcomes.records.sums);
    return Visited{*steps, runner_.has_strayed()};
  }

 private:
  // What a lane's particle needs, beyond what the physics sees.
  struct Ticket : Tail {
    Step leg_end, next_record;
    std::uint32_t number;  // among the outcomes

    // If it had taken no step when it came here.
    Step release() const { return flags & ParticleHeader::at_release ? step : never; }
  };
  // A tight loop takes a copy of these. Any byte that it stores might change the members, for all that the
  // compiler knows.
  struct Places {
    std::byte* particles;  // of the outcomes
    Destination* destinations;
    std::byte* states;  // of the lanes
    std::size_t particle_bytes, state_bytes;
    std::uint32_t first;  // the number of the visit's first particle

    std::uint32_t number_of_next(const LineUp::Queue& waiting) const { return first + waiting.taken(); }
  };
  // What all particles share that board at one step.
  struct Start {
    Step step, leg_end, next_record, until;
    double time;
  };
  static constexpr int boarding_min = 12;
  static constexpr Step never = ~Step{0};

  Result<std::uint64_t> step_until_empty(const Task& task) {
    Stint stint(task.visit_time_max);
    interior_ = stage_.edges.interior(visit_.brick);
    vicinity_.is_known = false;
    if (visit_.may_linger) vicinity_ = stage_.edges.vicinity(visit_.brick, leeway_);
    const auto [low, high] = visit_.may_linger ? vicinity_.interior : interior_;
    const bool is_in_place = places_.particles + places_.first * particle_bytes_ == visit_.particles.data();
    waiting_ =
        is_in_place ? line_up_.as_they_lie(visit_.particles) : line_up_.of(visit_.particles, interior_);
    if (task.is_overdue) put_off_those_waiting();
    runner_.expect(waiting_.size());

    bunch_.size = 0;
    TW_TRY(refill(0));
    std::uint64_t steps = 0;
    while (bunch_.size > 0) {
      const Result<LaneMask> missing = runner_.step(bunch_);
      TW_TRY(missing);
      steps += bunch_.size - (*missing != 0 ? std::popcount(*missing) : 0);
      const LaneMask timed =
          TW_IN_VECTORS(stage_.set, tick(bunch_, until_, job_.timeline.start, job_.timeline.dt));
      if (job_.field.vertical.has_uneven_walls())
        TW_TRY(runner_.meet_ground(bunch_, ~*missing).map([&](auto grounded) { grounded_ = grounded; }));
      const LaneMask outside = runner_.outside(bunch_, low, high);
      const LaneMask due = *missing | outside | timed | grounded_.left | grounded_.missing;
      TW_TRY(due != 0 ? attend(timed, *missing, outside)
                      : grids_.add(bunch_, field::first_lanes(bunch_.size)));
      if (stint.is_over()) put_off_the_rest();
    }
    TW_TRY(records_.flush());
    return steps;
  }

  // Gives these lanes, and those beyond the batch, to the next of the visit's particles. Lanes that board
  // together are due together, so that most steps have none to attend to. So if few leave early, the batch
  // closes up over their gaps, and waits for more.
  Result<> refill(LaneMask gaps) {
    LaneMask free = gaps | ~field::first_lanes(bunch_.size);
    if (8 * left_early_ > left_ || std::popcount(free) >= boarding_min) {
      LaneMask unrecorded = 0;
      for (free = board_usual(free, unrecorded); free != 0 && !waiting_.empty();
           free = board_usual(free, unrecorded))
        TW_TRY(see_to_next(std::countr_zero(free)));
      bunch_.size = std::bit_width(~free);
      gaps = free & field::first_lanes(bunch_.size);
      if (unrecorded != 0) TW_TRY(record(unrecorded));
    }
    while (gaps != 0) {  // from the last lane down, since the last may move into a gap
      const int lane = std::bit_width(gaps) - 1, last = --bunch_.size;
      gaps ^= LaneMask{1} << lane;
      if (lane == last) continue;
      bunch_.copy_identity(bunch_, last, lane);
      bunch_.copy_outcome(bunch_, last, lane);
      tickets_[lane] = tickets_[last];
      until_[lane] = until_[last];
    }
    return {};
  }

  // Fills gaps for as long as the next particle is sound, and has steps to take from start_. Returns the
  // rest.
  [[gnu::noinline]] LaneMask board_usual(LaneMask gaps, LaneMask& unrecorded) {
    if (start_.step >= job_.timeline.steps) return gaps;
    const Places places = places_;
    const Start start = start_;
    const std::uint64_t first = bunch_.first_trajectory, count = job_.seeding.count;
    constexpr auto tested =
        std::bit_cast<std::uint64_t>(Tail{never, 0, Ending{0xff}, ParticleHeader::placeless});
    LineUp::Queue waiting = waiting_;
    LaneMask setting_out = 0;
    for (; gaps != 0 && !waiting.empty(); gaps &= gaps - 1) {
      const std::byte* const bytes = waiting.particle(waiting.next());
      const job::ParticleView particle(bytes);
      if ((load<std::uint64_t>(bytes + tail_offset) & tested) != start.step ||
          particle.trajectory() - first >= count ||
          std::isnan(0 * particle.coordinate(0) * particle.coordinate(1) * particle.coordinate(2)))
          [[unlikely]]
        break;
      if (particle.flags() & ParticleHeader::unrecorded) [[unlikely]]
        setting_out |= gaps & -gaps;
      board(std::countr_zero(gaps), waiting, start, places);
    }
    waiting_ = waiting;
    unrecorded |= setting_out;
    return gaps;
  }
  static_assert((ParticleHeader::stopped_by_seed & ParticleHeader::placeless) != 0);

  // Makes the next particle a usual one, or is done with it. It may use this lane.
  Result<> see_to_next(int lane) {
    const ParticleHeader header = load<ParticleHeader>(waiting_.particle(waiting_.next()));
    const job::Timeline& timeline = job_.timeline;
    if (header.trajectory - bunch_.first_trajectory >= job_.seeding.count || !is_finite(header.position) ||
        header.step > timeline.steps || header.ending != Ending::not_yet) {
      return failure(fmt::format("trajectory {} cannot be at step {} of member {}", header.trajectory,
                                 header.step, bunch_.member));
    }
    const Step begins = std::min(header.step, timeline.steps - 1);
    if (begins < window_begin_ || begins >= window_end_) {
      pass_on({stage_.windows.containing(begins), stage_.bricks.containing(header.position)});
      return {};
    }
    start_ = {.step = header.step,
              .leg_end = job_.leg_end(begins / job_.plan.leg_steps),
              .next_record = (header.step / timeline.record_every + 1) * timeline.record_every,
              .time = timeline.time_at(header.step)};
    start_.until = std::min({start_.next_record, start_.leg_end, window_end_});

    Ending ending = header.ending_at_release();
    if (ending == Ending::not_yet && header.step == timeline.steps) ending = Ending::reached_end;
    if (ending == Ending::not_yet) return {};
    board(lane, waiting_, start_, places_);
    tickets_[lane].ending = ending;
    if (header.flags & ParticleHeader::unrecorded) TW_TRY(record(LaneMask{1} << lane));
    TW_TRY(records_.flush());
    leave(lane, Destination::home());
    if (boarding_.is_over()) put_off_those_waiting();
    return {};
  }

  // Takes the next particle.
  [[gnu::always_inline]] void board(std::size_t lane, LineUp::Queue& waiting, const Start& start,
                                    const Places& places) {
    const std::uint32_t number = places.number_of_next(waiting), taken = waiting.take();
    const std::byte* const bytes = waiting.particle(taken);
    const job::ParticleView particle(bytes);
    __builtin_prefetch(&places.destinations[number], 1, 2);
    __builtin_prefetch(places.particles + number * places.particle_bytes, 1, 2);
    const Vec position = {particle.coordinate(0), particle.coordinate(1), particle.coordinate(2)};
    bunch_.id[lane] = particle.trajectory() - bunch_.first_trajectory;
#pragma GCC unroll 3
    for (int a = 0; a < 3; ++a) bunch_.position[a][lane] = position[a];
    bunch_.time[lane] = start.time;
    bunch_.step[lane] = start.step;
    bunch_.stopped[lane] = false;
    Ticket& ticket = tickets_[lane];
    static_cast<Tail&>(ticket) = load<Tail>(bytes + tail_offset);
    ticket.leg_end = start.leg_end, ticket.next_record = start.next_record, ticket.number = number;
    until_[lane] = start.until;
    copy_state(bytes + sizeof(ParticleHeader), places.state_bytes, places.states + lane * places.state_bytes);
  }

  // After a step that may have ended at a record or at some edge. Those that are not `outside` need no
  // settling, and may stay until their window ends. Often all lanes are due at once, so each pass takes them
  // all.
  Result<> attend(LaneMask timed, LaneMask missing, LaneMask outside) {
    LaneMask recorded = 0, ended = 0, astray = 0;
    Lanes<field::BrickIndex> bricks;
    for (const int lane : EachLane((outside | grounded_.left | grounded_.missing) & ~missing)) {
      const LaneMask bit = LaneMask{1} << lane;
      if (outside & bit && !is_finite(lane_of(bunch_.position, lane))) return blame_position(lane);
      if (settle(lane, outside & bit)) {
        ended |= bit;
      } else if (outside & bit && !lingers(lane)) {
        bricks[lane] = stage_.bricks.containing(lane_of(bunch_.position, lane));
        astray |= bricks[lane] != visit_.brick ? bit : 0;
      }
    }
    for (const int lane : EachLane(missing)) {
      recorded |= LaneMask{end_as_missing(lane)} << lane;
      leave(lane, Destination::home());
    }
    TW_TRY(grids_.add(bunch_, field::first_lanes(bunch_.size) & ~missing, grounded_.left));

    const Turnover turnover = see_off((timed & ~missing) | ended | astray, ended, astray);
    const auto send_to = [&](int lane, field::BrickIndex brick) {
      places_.destinations[tickets_[lane].number].brick = brick;
    };
    for (const int lane : EachLane(turnover.going_on & astray)) send_to(lane, bricks[lane]);
    if (const LaneMask near = turnover.going_on & ~astray; near != 0 && vicinity_.is_known) {
      for (const int lane : EachLane(near & runner_.outside(bunch_, interior_.low, interior_.high)))
        send_to(lane, stage_.bricks.containing(lane_of(bunch_.position, lane)));
    }
    if (recorded |= turnover.recorded; recorded != 0) TW_TRY(record(recorded));
    return (turnover.left | missing) != 0 ? refill(turnover.left | missing) : Result<>();
  }

  struct Turnover {
    LaneMask recorded = 0, left = 0;
    LaneMask going_on = 0;  // those that left, and not for home
  };
  // Lets those of these settled lanes leave that must, as if none had changed brick.
  [[gnu::noinline]] Turnover see_off(LaneMask lanes, LaneMask ended, LaneMask astray) {
    const Places places = places_;
    Turnover turnover;
    while (lanes != 0) {
      // What becomes of the first becomes of all that follow it at the same step, if nothing has befallen
      // any.
      const int first = std::countr_zero(lanes);
      const Step step = bunch_.step[first];
      Ticket& ticket = tickets_[first];
      if ((bunch_.stopped[first] || step == job_.timeline.steps) && ticket.ending != Ending::left_domain)
        ticket.ending = bunch_.stopped[first] ? Ending::stopped : Ending::reached_end;
      const LaneMask alike = bunch_.stopped[first] || (ended | astray) >> first & 1
                                 ? lanes & -lanes
                                 : going_on_at(step, lanes & ~(ended | astray));
      lanes ^= alike;
      const Ending ending = ticket.ending;
      if (ending != Ending::not_yet || step == ticket.next_record) turnover.recorded |= alike;
      Destination to = Destination::home();
      if (ending == Ending::not_yet && step != ticket.leg_end) {
        if (step < window_end_ && (astray & alike) == 0) {
          const Step next_record =
                         ticket.next_record + (step == ticket.next_record ? job_.timeline.record_every : 0),
                     until = std::min({next_record, ticket.leg_end, window_end_});
          for (const int lane : EachLane(alike))
            tickets_[lane].next_record = next_record, until_[lane] = until;
          continue;
        }
        to = {step < window_end_ ? visit_.window : window_after_, visit_.brick};
        turnover.going_on |= alike;
      }
      turnover.left |= alike;
      left_ += std::popcount(alike), left_early_ += step != until_[first] ? 1 : 0;
      for (const int lane : EachLane(alike)) leave(lane, to, ending, places);
    }
    return turnover;
  }

  // Those of these lanes that are at this step and have not stopped, as far as the first that is otherwise.
  LaneMask going_on_at(Step step, LaneMask lanes) const {
    LaneMask rest = lanes;
    while (rest != 0 && bunch_.step[std::countr_zero(rest)] == step &&
           !bunch_.stopped[std::countr_zero(rest)])
      rest &= rest - 1;
    return lanes ^ rest;
  }

  bool lingers(int lane) const {
    return vicinity_.is_known && stage_.edges.includes(vicinity_, lane_of(bunch_.position, lane));
  }

  Result<> blame_position(int lane) {
    --bunch_.step[lane];
    return tl::unexpected(runner_.blame_position(bunch_, lane, Function::step));
  }

  // Says whether an edge or the ground has ended the particle.
  bool settle(int lane, bool outside) {
    bool in_domain = (grounded_.left >> lane & 1) == 0;
    if (outside) {
      Vec position = lane_of(bunch_.position, lane);
      in_domain &= stage_.edges.settle(position);
      set_lane(bunch_.position, lane, position);
    }
    tickets_[lane].ending = !in_domain                      ? Ending::left_domain
                            : grounded_.missing >> lane & 1 ? Ending::missing_data
                                                            : Ending::not_yet;
    return tickets_[lane].ending != Ending::not_yet;
  }

  // The runner has put back its position and State, and here its clock is put back.
  // Says whether it is to be recorded.
  bool end_as_missing(int lane) {
    const Step step = --bunch_.step[lane];
    bunch_.time[lane] = job_.timeline.time_at(step);
    tickets_[lane].ending = Ending::missing_data;
    return step != tickets_[lane].release() && step % job_.timeline.record_every != 0;
  }

  void put_off_the_rest() {
    for (int lane = 0; lane < bunch_.size; ++lane) leave(lane, {visit_.window, visit_.brick});
    bunch_.size = 0;
    put_off_those_waiting();
  }

  void put_off_those_waiting() {
    while (!waiting_.empty()) pass_on({visit_.window, visit_.brick});
  }

  Result<> record(LaneMask lanes) {
    return records_.add(bunch_, lanes, [&](int lane) { return tickets_[lane].number; });
  }

  // For the next particle, which takes no lane.
  void pass_on(Destination to) {
    const std::size_t number = places_.number_of_next(waiting_), taken = waiting_.take();
    std::memmove(places_.particles + number * particle_bytes_, waiting_.particle(taken), particle_bytes_);
    places_.destinations[number] = to;
  }

  // For a particle that may have taken no step.
  void leave(int lane, Destination to) {
    const Ticket& ticket = tickets_[lane];
    leave(lane, to, ticket.ending, places_,
          bunch_.step[lane] == ticket.step ? ParticleHeader::at_release : 0);
  }

  // Writes the particle's travelling form. Of its flags it keeps these, and those of its journey.
  [[gnu::always_inline]] void leave(std::size_t lane, Destination to, Ending ending, const Places& places,
                                    std::uint8_t flags = 0) {
    const Ticket& ticket = tickets_[lane];
    const std::size_t number = ticket.number;
    std::byte* const place = places.particles + number * places.particle_bytes;
    // Word by word: a copy of the whole would be put together on the stack first, and stall.
    const auto put = [&](std::size_t offset, auto value) {
      std::memcpy(place + offset, &value, sizeof value);
    };
#pragma GCC unroll 3
    for (int a = 0; a < 3; ++a)
      put(offsetof(ParticleHeader, position) + a * sizeof(double), bunch_.position[a][lane]);
    put(offsetof(ParticleHeader, trajectory), bunch_.first_trajectory + bunch_.id[lane]);
    const Tail kept = {.home = static_cast<NodeId>(~0),
                       .flags = static_cast<std::uint8_t>(ParticleHeader::journey | flags)};
    put(tail_offset, (std::bit_cast<std::uint64_t, Tail>(ticket) & std::bit_cast<std::uint64_t>(kept)) |
                         static_cast<std::uint64_t>(ending) << 8 * offsetof(Tail, ending) |
                         bunch_.step[lane]);
    if (places.state_bytes > 0) {
      // A State may end short of the last word, and the place has been used before.
      put(places.particle_bytes - 8, std::uint64_t{0});
      copy_state(places.states + lane * places.state_bytes, places.state_bytes,
                 place + sizeof(ParticleHeader));
    }
    places.destinations[number] = to;
  }

  const Stage& stage_;
  const job::Job& job_;
  Runner& runner_;
  Bunch bunch_;
  alignas(64) Lanes<Step> until_{};  // the next step at which a lane needs attention, wherever it is
  Lanes<Ticket> tickets_{};
  const std::size_t particle_bytes_;
  const Vec leeway_;

  GridAdder grids_{job_, runner_};
  RecordQueue records_{runner_};
  field::Sampler::Grounded grounded_;  // by the last step
  Visit visit_;
  field::Edges::Interior interior_{};
  field::Edges::Vicinity vicinity_{};
  LineUp line_up_;
  LineUp::Queue waiting_;
  Stint boarding_{
      std::chrono::nanoseconds::max()};  // particles that end at release take no step, but a record
  Places places_{};
  Step window_begin_ = 0, window_end_ = 0;   // or the visit's `until`, if that comes first
  std::uint32_t window_after_ = 0;           // which contains that end
  std::uint64_t left_ = 0, left_early_ = 0;  // of the last few thousand
  Start start_{};                            // most particles of a visit board at the same step
};

}  // namespace

std::unique_ptr<Visitor> make_batch_visitor(const Stage& stage, Runner& runner) {
  return std::make_unique<BatchVisitor>(stage, runner);
}

}  // namespace tidewright::physics
