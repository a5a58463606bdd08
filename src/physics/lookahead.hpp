// Gives a one-particle step() most of the speed of a batch.
//
// Alone, a particle waits on each load in turn. But most physics ask for the same things: tw::rk4 from
// where the step began, or the wind at the textbook stages. When one particle of a batch does, the
// answer is worked out for them all. An answer is used only for exactly the arguments that it was
// worked out for, and has the Sampler's own bits, so a wrong guess costs time and nothing else.
#pragma once

#include <bit>

#include "field/sampler.hpp"
#include "physics/crowd.hpp"

namespace tidewright::physics {

class Lookahead {
 public:
  using Numbers = field::Lanes<double>;

  explicit Lookahead(field::Sampler& sampler) : sampler_(sampler) {}

  // The lanes as the step begins. They must stay so until it ends.
  void begin(int count, const field::Vecs& positions, const Numbers& times, double dt) {
    count_ = count;
    positions_ = &positions;
    times_ = &times;
    dt_ = dt;
    scheme_ = nullptr;
    stages_known_ = 0;
    lane_ = -1;
  }

  // These say whether they had the answer.
  bool advect(int lane, const field::Scheme& scheme, field::Vec& position, double time, double dt) {
    if (dt != dt_ || time != (*times_)[lane] || !same(*positions_, lane, position)) return false;
    if (!scheme_) {
      scheme_ = &scheme;
      copy_lanes(*positions_, advected_.values);
      advected_.undone = sampler_.try_advect(scheme, count_, advected_.values, *times_, dt);
    }
    return scheme_ == &scheme && advected_.get(lane, position);
  }

  bool wind(int lane, const field::Vec& position, double time, field::Vec& wind) {
    if (lane != lane_) stage_ = 0;
    lane_ = lane;
    if (stage_ == stages || time != (*times_)[lane] + dt_ * field::rk4_scheme.when[stage_]) return false;
    if (!same(probes(stage_), lane, position)) return false;
    if (stage_ == stages_known_) sample_next_stage();
    return winds_[stage_++].get(lane, wind);
  }

 private:
  static constexpr int stages = field::rk4_scheme.stages;  // Euler and midpoint begin as RK4 does

  struct alignas(64) Answers {
    field::Vecs values{};
    field::LaneMask undone = 0;

    bool get(int lane, field::Vec& answer) const {
      if (undone >> lane & 1) return false;
      answer = field::stored_together(values[0][lane], values[1][lane], values[2][lane]);
      return true;
    }
  };

  static bool same(const field::Vecs& lanes, int lane, const field::Vec& position) {
    const auto differs = [&](int a) {
      return std::bit_cast<std::uint64_t>(lanes[a][lane]) ^ std::bit_cast<std::uint64_t>(position[a]);
    };
    return (differs(0) | differs(1) | differs(2)) == 0;
  }
  const field::Vecs& probes(int stage) const { return stage == 0 ? *positions_ : probes_[stage - 1]; }
  void sample_next_stage();

  field::Sampler& sampler_;
  int count_ = 0;
  const field::Vecs* positions_ = nullptr;
  const Numbers* times_ = nullptr;
  double dt_ = 0;

  const field::Scheme* scheme_ = nullptr;  // of advected_, once that is known
  Answers advected_;

  int stages_known_ = 0;
  int lane_ = -1, stage_ = 0;  // what is expected next
  std::array<Answers, stages> winds_;
  alignas(64) std::array<field::Vecs, stages - 1> probes_{};
  alignas(64) Numbers stage_times_{};
};

}  // namespace tidewright::physics
