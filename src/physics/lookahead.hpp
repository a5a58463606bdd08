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

#include <utility>
#include "base/bytes.hpp"
#include "field/sampler.hpp"
#include "physics/bunch.hpp"
#include "physics/strands.hpp"

namespace tidewright::physics {

const field::Scheme& scheme_of(detail::Question question);

class Lookahead {
 public:
  Lookahead(field::Sampler& sampler, detail::Cue& cue) : sampler_(sampler), cue_(cue) { forget(); }

  // Memory that the physics can write. While it differs from what it is now, no step is cut short.
  void watch(ByteView memory) {
    for (std::size_t at = 0; at < memory.size(); at += 8)
      watched_.push_back({memory.data() + at, load<std::uint64_t>(memory.data() + at)});
  }
  void begin(detail::Bunch& bunch, double dt, int restarts);
  void forget();
  // Calls `step`, which takes the bunch's waiting particles, until none waits or it is interrupted.
  void take_steps(auto step) {
    if (restarts_left_ == 0) return step();
    step_ = [](void* s) { (*static_cast<decltype(step)*>(s))(); };
    argument_ = &step;
    if (const Strand* next = next_strand()) switch_strands(&main_, next);
    if (thrown_) std::rethrow_exception(std::exchange(thrown_, nullptr));
  }
  bool is_collecting(detail::Question question, double dt) const {
    const detail::Answers& next = answers_[answered_];
    return cut_short_ != 0 && cue_.next == &next && question == collecting_ && dt == next.dt;
  }
  [[gnu::always_inline]] bool wait(double x, double y, double z, double time) {
    if (!is_tidy()) return false;
    const int lane = cue_.lane;
    set_lane(answers_[answered_].position, lane, {x, y, z});
    answers_[answered_].time[lane] = time;
    cut_short_ |= 1U << lane;
    switch_strands(&strands_[lane], next_strand());
    return true;
  }
  bool is_tidy() const {
    std::uint64_t change = 0;
    for (const auto& [at, was] : watched_) change |= load<std::uint64_t>(at) ^ was;
    return change == 0;
  }
  [[gnu::always_inline]] const Strand* next_strand() {
    if (ready_ == 0) {
      if (bunch_->waiting != 0) {
        fresh_.strand = stacks_.fresh(__builtin_ctz(bunch_->waiting), run);
        return &fresh_.strand;
      }
      if (!recall_those_cut_short()) return nullptr;
    }
    const int lane = __builtin_ctz(ready_);
    ready_ &= ready_ - 1;
    bunch_->current = lane;
    cue_.lane = lane;
    cue_.next = resume_at_;
    return &strands_[lane];
  }
  static void run(Strand*, Strand* fresh);
  // If the question is a new one, this may give the cue its answer.
  bool consider(detail::Question question, const Vec& position, double time, double dt);

 private:
  static constexpr int questions_max = 8;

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
  std::vector<std::pair<const std::byte*, std::uint64_t>> watched_;
  Stacks stacks_;
  std::uint32_t ready_ = 0;
  const detail::Answers* resume_at_ = nullptr;
  struct Fresh {
    Strand strand;
    Lookahead* self;
  } fresh_{{}, this};
  Strand main_;
  Lanes<Strand> strands_;
  void (*step_)(void*);
  void* argument_;
  std::exception_ptr thrown_;
};

}  // namespace tidewright::physics
