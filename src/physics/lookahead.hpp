// Gives a one-particle step() most of the speed of a batch.
//
// Alone, a particle waits on each load in turn. So when one particle of a batch asks something of the
// field, the answer is worked out for them all. That needs the others' arguments, found in two ways:
//
// - Guessed. Most physics ask from where the step began, or at the textbook stages after that.
// - Collected. The step is cut short at its question, and so is each other particle's. Then they all begin
// again.
//
// An answer is used only for exactly the arguments that it was worked out for, and has the Sampler's
// own bits. So a wrong guess costs time and nothing else.
#pragma once

#include "base/bytes.hpp"
#include "field/sampler.hpp"
#include "physics/bunch.hpp"

namespace tidewright::physics {

const field::Scheme& scheme_of(detail::Question question);

class Lookahead {
 public:
  Lookahead(field::Sampler& sampler, detail::Cue& cue) : sampler_(sampler), cue_(cue) { forget(); }

  // Memory that the physics can write. While it differs from what it is now, no step is cut short.
  void watch(ByteView memory) { watched_.emplace_back(memory, Bytes(memory.begin(), memory.end())); }
  // Each particle may be cut short `restarts` times, by a jump that runs no destructor.
  void begin(detail::Bunch& bunch, double dt, int restarts);
  void forget();
  // Calls `step`, which takes the bunch's waiting particles, until none waits or it is interrupted.
  void take_steps(auto step) {
    __builtin_setjmp(landing_);
    do step();
    while (!*bunch_->interrupted && recall_those_cut_short());
  }
  // These are for a question that the cue has no answer to. Either may cut the step short.
  void collect(detail::Question question, const Vec& position, double time, double dt) {
    const detail::Answers& next = answers_[answered_];
    if (cut_short_ != 0 && cue_.next == &next && question == collecting_ && dt == next.dt)
      try_to_cut_short(position, time);
  }
  // If the question is a new one, this may give the cue its answer.
  void consider(detail::Question question, const Vec& position, double time, double dt);

 private:
  static constexpr int questions_max = 8;

  void try_to_cut_short(const Vec& position, double time);
  bool guess(const Vec& position, double time);
  void work_out(detail::Question question);
  bool recall_those_cut_short();

  field::Sampler& sampler_;
  detail::Cue& cue_;
  detail::Bunch* bunch_ = nullptr;
  double dt_ = 0;
  int restarts_left_ = 0;

  std::array<detail::Answers, questions_max + 1> answers_{};  // those from `answered_` on know nothing
  int answered_ = 0;
  int origin_ = 0;  // the last whose arguments were not a stage, and from which stages look ahead

  std::uint32_t cut_short_ = 0;  // a bit for each lane whose arguments have been collected
  detail::Question collecting_{};
  std::vector<std::pair<ByteView, Bytes>> watched_;
  void* landing_[5]{};
};

}  // namespace tidewright::physics
