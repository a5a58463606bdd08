// Gives a one-particle step() most of the speed of a batch.
//
// Alone, a particle waits on each load in turn. So when one particle of a batch asks something of the
// field, the answer is worked out for them all. The others' arguments are guessed: most physics ask
// from where the step began or a scheme has taken them, or at the textbook stages after that. The rest are
// taken alone.
//
// An answer is used only for exactly the arguments that it was worked out for, and has the Sampler's
// own bits. So a wrong guess costs time and nothing else.
#pragma once

#include "field/sampler.hpp"
#include "physics/calls/bunch.hpp"

namespace tidewright::physics {

const field::Scheme& scheme_of(detail::Question question);

class Lookahead {
 public:
  Lookahead(field::Sampler& sampler, detail::Cue& cue) : sampler_(sampler), cue_(cue) { forget(); }

  void begin(const detail::Bunch& bunch, double dt);
  void forget();
  // Whether all that was worked out is the whole batch's RK4 step.
  bool has_only_rk4() const {
    return bunch_ && answered_ == 1 && answers_[0].dt == dt_ &&
           answers_[0].known[static_cast<int>(detail::Question::rk4)] == field::first_lanes(bunch_->size);
  }
  // For a question that the cue has no answer to. If it is a new one, this may give the cue its answer.
  void consider(detail::Question question, const Vec& position, double time, double dt);
  // The last answers that the current particle was given, if there are any.
  const detail::Answers* last_given() const { return cue_.next == cue_.first ? nullptr : cue_.next - 1; }

 private:
  static constexpr int questions_max = 16;

  bool guess(const Vec& position, double time);
  void work_out(detail::Question question);

  field::Sampler& sampler_;
  detail::Cue& cue_;
  const detail::Bunch* bunch_ = nullptr;
  double dt_ = 0;

  std::array<detail::Answers, questions_max + 1> answers_{};  // those from `answered_` on know nothing
  int answered_ = 0;
  int origin_ = 0;  // the last whose arguments were not a stage, and from which stages look ahead
};

// The same for scalars, and for what is asked of the air. Most are read where the particle is, or where a
// scheme has just taken it.
class ScalarLookahead {
 public:
  ScalarLookahead(const field::Description& field, field::Sampler& sampler)
      : field_(field), sampler_(sampler) {}

  // `lane` will say which particle asks. The time is guessed to be its own, or `dt` later.
  void begin(const detail::Bunch& bunch, const int& lane, double dt) {
    bunch_ = &bunch, lane_ = &lane, dt_ = dt, answered_ = 0;
  }
  void forget() { bunch_ = nullptr, answered_ = 0; }
  bool is_empty() const { return answered_ == 0; }
  // Null, if it was not guessed. Not finite, if the kernels left it undone.
  const double* find(std::string_view name, const Vec& position, double time) const {
    for (int i = 0; i < answered_; ++i) {
      if (!of_air_[i] && detail::same_name(names_[i], name) &&
          answers_[i].has(*lane_, detail::Question::wind, position, time, 0))
        return &answers_[i].values[0][*lane_];
    }
    return nullptr;
  }
  const double* find(detail::OfAir question, const Vec& position, double time) const {
    for (int i = 0; i < answered_; ++i) {
      if (of_air_[i] == question && answers_[i].has(*lane_, detail::Question::wind, position, time, 0))
        return &answers_[i].values[0][*lane_];
    }
    return nullptr;
  }
  // For one that was not found. If the others may ask the like, works it out for them all.
  void consider(std::size_t variable, const Vec& position, double time, const detail::Answers* last_given);
  // `work_out` is given the lanes that are still to come, and fills in the first of their values.
  const double* consider(detail::OfAir question, const Vec& position, double time,
                         const detail::Answers* last_given, auto work_out) {
    detail::Answers* const next = guess(position, time, last_given);
    if (!next) return nullptr;
    LaneMask& known = next->known[static_cast<int>(detail::Question::wind)];
    known &= ~field::first_lanes(*lane_);
    work_out(known, *next);
    of_air_[answered_++] = question;
    return find(question, position, time);
  }
  bool may_guess(double time) const {
    constexpr int lanes_min = 4;  // still to come; fewer are quicker by themselves
    return bunch_ && answered_ < questions_max && bunch_->size - *lane_ >= lanes_min &&
           (time == bunch_->time[*lane_] || time == bunch_->time[*lane_] + dt_);
  }

 private:
  static constexpr int questions_max = 16;

  detail::Answers* guess(const Vec& position, double time, const detail::Answers* last_given);

  const field::Description& field_;
  field::Sampler& sampler_;
  const detail::Bunch* bunch_ = nullptr;
  const int* lane_ = nullptr;
  double dt_ = 0;
  int answered_ = 0;
  std::array<std::string_view, questions_max> names_;
  std::array<std::optional<detail::OfAir>, questions_max> of_air_;
  std::array<detail::Answers, questions_max> answers_{};  // each as the first component of a wind
};

}  // namespace tidewright::physics
