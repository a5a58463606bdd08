// Gives a one-particle step() most of the speed of a batch.
//
// Alone, a particle waits on each load in turn. So when one particle of a batch asks something of the
// field, the answer is worked out for them all. The others' arguments are guessed: most physics ask
// from where the step began, or at the textbook stages after that. For the rest there is turns.hpp.
//
// An answer is used only for exactly the arguments that it was worked out for, and has the Sampler's
// own bits. So a wrong guess costs time and nothing else.
#pragma once

#include "field/sampler.hpp"
#include "physics/bunch.hpp"

namespace tidewright::physics {

const field::Scheme& scheme_of(detail::Question question);

class Lookahead {
 public:
  Lookahead(field::Sampler& sampler, detail::Cue& cue) : sampler_(sampler), cue_(cue) { forget(); }

  void begin(const detail::Bunch& bunch, double dt);
  void forget();
  // For a question that the cue has no answer to. If it is a new one, this may give the cue its answer.
  void consider(detail::Question question, const Vec& position, double time, double dt);
  // How many questions have come with arguments that could not be guessed.
  std::uint64_t surprises() const { return surprises_; }

 private:
  static constexpr int questions_max = 8;

  bool guess(const Vec& position, double time);
  void work_out(detail::Question question);

  field::Sampler& sampler_;
  detail::Cue& cue_;
  const detail::Bunch* bunch_ = nullptr;
  double dt_ = 0;
  std::uint64_t surprises_ = 0;

  std::array<detail::Answers, questions_max + 1> answers_{};  // those from `answered_` on know nothing
  int answered_ = 0;
  int origin_ = 0;  // the last whose arguments were not a stage, and from which stages look ahead
};

}  // namespace tidewright::physics
