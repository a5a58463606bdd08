// The rules of docs/physics.md, written out as plainly as they can be, to judge the batch visitor by.
#include "physics/visits/grid_adder.hpp"
#include "physics/visits/visitor.hpp"

namespace tidewright::physics {
namespace {

using job::Ending;
using job::ParticleHeader;

class PlainVisitor final : public Visitor {
 public:
  PlainVisitor(const Stage& stage, Runner& runner)
      : stage_(stage), job_(*stage.job), runner_(runner), one_(runner.state_size(), 1) {}

  Result<Visited> visit(const Task& task, const Visit& visit, field::BrickProvider& bricks,
                        const Outcomes& outcomes) override {
    one_.size = 1;
    one_.seed = job_.seeding.seed;
    one_.member = task.member;
    one_.first_trajectory = task.member * job_.seeding.count;
    bricks_ = &bricks;
    records_ = &outcomes.records;
    window_ = visit.window;
    until_ = visit.until;
    focus_.reset();
    grids_.begin(task.member);
    Visited visited;
    const std::size_t bytes = job_.particle_bytes();
    for (std::size_t i = 0; i * bytes < visit.particles.size(); ++i) {
      number_ = outcomes.first + i;
      std::byte* const place = outcomes.particles + number_ * bytes;
      std::memmove(place, &visit.particles[i * bytes], bytes);
      auto particle = load<ParticleHeader>(place);
      std::memcpy(one_.state(0), place + sizeof particle, one_.state_size());

      visited.steps -= particle.step;
      const Result<Destination> destination = trace(particle);
      if (!destination) runner_.let_go();
      TW_TRY(destination);
      visited.steps += particle.step;

      std::memcpy(place, &particle, sizeof particle);
      std::memcpy(place + sizeof particle, one_.state(0), one_.state_size());
      outcomes.destinations[number_] = *destination;
    }
    runner_.let_go();
    grids_.take(records_->sums);
    return visited;
  }

 private:
  // To the end of the window, or of the leg.
  Result<Destination> trace(ParticleHeader& particle) {
    const job::Timeline& timeline = job_.timeline;
    const Step leg_end = job_.leg_end(job_.leg_of(particle.step));
    while (stage_.windows.containing(particle.step) == window_ && particle.step < until_) {
      if (particle.flags & ParticleHeader::unrecorded) {
        TW_TRY(record(particle));
        particle.ending = particle.ending_at_release();
        if (particle.ending == Ending::not_yet && particle.step == timeline.steps)
          particle.ending = Ending::reached_end;
        particle.flags &= ParticleHeader::journey | ParticleHeader::at_release;
      }
      if (particle.ending == Ending::not_yet) TW_TRY(step(particle));
      if (particle.ending != Ending::not_yet || particle.step == leg_end) return Destination::home();
    }
    return Destination{stage_.windows.containing(particle.step), stage_.bricks.containing(particle.position)};
  }

  Result<> step(ParticleHeader& particle) {
    const job::Timeline& timeline = job_.timeline;
    TW_TRY(show(particle));
    const Result<LaneMask> missing = runner_.step(one_);
    TW_TRY(missing);
    if (*missing != 0) {
      particle.ending = Ending::missing_data;
      const bool was_recorded =
          particle.flags & ParticleHeader::at_release || particle.step % timeline.record_every == 0;
      return was_recorded ? Result<>() : record(particle);
    }
    if (!is_finite(lane_of(one_.position, 0)))
      return tl::unexpected(runner_.blame_position(one_, 0, Function::step));
    one_.time[0] = timeline.time_at(++particle.step);
    Result<field::Sampler::Grounded> grounded;
    if (job_.field.vertical.has_uneven_walls()) grounded = runner_.meet_ground(one_, 1);
    TW_TRY(grounded);
    particle.position = lane_of(one_.position, 0);
    particle.flags &= ParticleHeader::journey;

    // Of two endings at once, the later one here is given.
    if (grounded->missing != 0) particle.ending = Ending::missing_data;
    if (particle.step == timeline.steps) particle.ending = Ending::reached_end;
    if (one_.stopped[0]) particle.ending = Ending::stopped;
    if (!stage_.edges.settle(particle.position) || grounded->left != 0) particle.ending = Ending::left_domain;
    set_lane(one_.position, 0, particle.position);
    one_.step[0] = particle.step;
    TW_TRY(grids_.add(one_, 1, grounded->left));
    if (particle.ending != Ending::not_yet || particle.step % timeline.record_every == 0)
      return record(particle);
    return {};
  }

  Result<> record(const ParticleHeader& particle) {
    TW_TRY(show(particle));
    return runner_.record(one_, 1).map([&](ByteView values) {
      records_->places.push_back({number_, particle.step});
      append(records_->values, values);
    });
  }

  // Puts the particle where the physics sees it, and its brick in focus.
  Result<> show(const ParticleHeader& particle) {
    set_lane(one_.position, 0, particle.position);
    one_.id[0] = particle.trajectory - one_.first_trajectory;
    one_.step[0] = particle.step;
    one_.time[0] = job_.timeline.time_at(particle.step);
    one_.stopped[0] = false;
    const field::BrickIndex brick = stage_.bricks.containing(particle.position);
    if (std::exchange(focus_, brick) == brick) return {};
    return runner_.focus_on(*bricks_, one_.member, brick, stage_.windows.snapshots(window_));
  }

  const Stage& stage_;
  const job::Job& job_;
  Runner& runner_;
  Bunch one_;
  GridAdder grids_{job_, runner_};

  field::BrickProvider* bricks_ = nullptr;
  Records* records_ = nullptr;
  std::uint32_t window_ = 0, number_ = 0;
  Step until_ = 0;
  std::optional<field::BrickIndex> focus_;
};

}  // namespace

std::unique_ptr<Visitor> make_plain_visitor(const Stage& stage, Runner& runner) {
  return std::make_unique<PlainVisitor>(stage, runner);
}

}  // namespace tidewright::physics
