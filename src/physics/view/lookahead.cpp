#include "physics/view/lookahead.hpp"

#include "base/vectors.hpp"

namespace tidewright::physics {
namespace {

using detail::Answers;
using detail::Question;

#define TW_VECTOR_LOOPS "physics/view/lookahead_loops.hpp"
#include "base/vectors/for_each_set.hpp"

}  // namespace

const field::Scheme& scheme_of(Question question) {
  if (question == Question::rk4) return field::rk4_scheme;
  return question == Question::midpoint ? field::midpoint_scheme : field::euler_scheme;
}

void Lookahead::forget() {
  for (; answered_ > 0; --answered_) answers_[answered_ - 1].known = {};
  cue_ = {.first = answers_.data(), .next = answers_.data()};
  bunch_ = nullptr;
}

void Lookahead::begin(const detail::Bunch& bunch, double dt) {
  forget();
  if (bunch.size > 1) bunch_ = &bunch;
  dt_ = dt;
}

void Lookahead::consider(Question question, const Vec& position, double time, double dt) {
  Answers& next = answers_[answered_];
  if (!bunch_ || cue_.next != &next) return;
  next.dt = dt;
  if (answered_ < questions_max && guess(position, time)) work_out(question);
}

// If this particle asks where one of the guesses says, takes it that the others will too.
bool Lookahead::guess(const Vec& position, double time) {
  const int lane = cue_.lane;
  Answers& next = answers_[answered_];
  if (time == bunch_->time[lane] && position == lane_of(bunch_->position, lane)) {
    copy_lanes(bunch_->position, next.position);
    next.time = bunch_->time;
    origin_ = answered_;
    return true;
  }
  if (answered_ == 0) return false;
  if (const Answers& last = answers_[answered_ - 1];
      position == last.of(lane)) {  // a substep, or a read after one
    copy_lanes(last.values, next.position);
    const double own = bunch_->time[lane], by = time - own;
    for (int i = 0; i < batch_size_max; ++i)
      next.time[i] = bunch_->time[i] == own ? time : bunch_->time[i] + by;
    origin_ = answered_;
    return true;
  }
  const Answers& origin = answers_[origin_];
  const Vecs& winds = answers_[answered_ - 1].values;
  for (const double by : {dt_ / 2, dt_}) {
    const auto fits = [&](int a) { return position[a] == origin.position[a][lane] + by * winds[a][lane]; };
    if (time != origin.time[lane] + by || !fits(0) || !fits(1) || !fits(2)) continue;
    TW_IN_VECTORS(sampler_.set(), look_ahead(origin, winds, by, next));
    return true;
  }
  return false;
}

void Lookahead::work_out(Question question) {
  Answers& next = answers_[answered_++];
  const int count = bunch_->size;
  if (question != Question::wind) copy_lanes(next.position, next.values);
  const field::LaneMask undone =
      question == Question::wind
          ? sampler_.try_wind(count, next.position, next.time, next.values)
          : sampler_.try_advect(scheme_of(question), count, next.values, next.time, next.dt);
  next.known[static_cast<int>(question)] = field::first_lanes(count) & ~undone;
}

// The next answers, with their arguments, if this particle asks where one of the guesses says.
Answers* ScalarLookahead::guess(const Vec& position, double time, const Answers* last_given) {
  if (!may_guess(time)) return nullptr;
  const int lane = *lane_;
  const double by = time == bunch_->time[lane] ? 0 : dt_;
  const Vecs* guess = &bunch_->position;
  field::LaneMask finite = field::first_lanes(bunch_->size);
  if (position != lane_of(*guess, lane)) {
    if (!last_given || position != lane_of(last_given->values, lane)) return nullptr;
    guess = &last_given->values;
    finite = 0;
    for (const LaneMask known : last_given->known) finite |= known;
  }
  Answers& next = answers_[answered_];
  copy_lanes(*guess, next.position);
  for (int i = 0; i < batch_size_max; ++i) next.time[i] = bunch_->time[i] + by;
  next.known[static_cast<int>(Question::wind)] = finite;
  return &next;
}

void ScalarLookahead::consider(std::size_t variable, const Vec& position, double time,
                               const Answers* last_given) {
  Answers* const next = guess(position, time, last_given);
  if (!next) return;
  of_air_[answered_].reset();
  names_[answered_++] = field_.variables[variable].name;
  sampler_.try_scalar(variable, bunch_->size, next->position, next->time, next->values[0]);
}

}  // namespace tidewright::physics
