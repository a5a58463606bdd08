// Particles and answers as the engine lays them out. physics.hpp includes this.
#pragma once

namespace tidewright {
namespace detail {

// One question, worked out for a whole batch on behalf of a one-particle step().
struct alignas(64) Answers {
  Vecs position;
  Lanes<double> time;
  Vecs values;
  double dt;
  std::array<LaneMask, 4> known;  // by Question

  bool has(int lane, Question question, const Vec& at, double when, double step) const {
    return (known[static_cast<int>(question)] >> lane & 1) != 0 && same_bits(position[0][lane], at[0]) &&
           same_bits(position[1][lane], at[1]) && same_bits(position[2][lane], at[2]) &&
           same_bits(time[lane], when) && (question == Question::wind || same_bits(dt, step));
  }
  Vec of(int lane) const { return {values[0][lane], values[1][lane], values[2][lane]}; }
};

// How far a call has got. Another process may be watching.
struct Cursor {
  int lane;          // the particle that a one-particle function has, or begins with
  LaneMask missing;  // those whose step has sampled a fill value

  void move_to(int next) {
    __atomic_store_n(&lane, next, __ATOMIC_RELAXED);
    asm volatile("" ::: "memory");  // nothing of that particle's call may come before the store
  }
};

struct alignas(64) Bunch {
  Vecs position;
  Lanes<double> time;
  Lanes<std::uint64_t> id;
  Lanes<std::uint32_t> step;
  Lanes<std::uint64_t> stopped;  // 0 or 1; as wide as a position, so that a loop which sets it is vectorised
  Lanes<Random> randoms;         // begun for this step, if the physics may draw
  void* states;
  std::uint64_t seed, first_trajectory;
  std::uint32_t member;
  int size;
  std::span<const double> starting_values;  // from the seed file, while a particle is seeded
};

// The way to what a physics does not see.
struct Engine {
  static Cue& cue_of(const Field& field) { return field.cue_; }
  static double degrees_per_metre(const Field& field) { return field.degrees_per_metre_; }
  template <class State>
  static Batch<State> batch_of(Bunch& bunch) {
    return Batch<State>(bunch);
  }
};

}  // namespace detail

template <class State>
Batch<State>::Batch(detail::Bunch& bunch)
    : size(bunch.size),
      position(bunch.position),
      time(bunch.time),
      id(bunch.id),
      member(bunch.member),
      state(static_cast<State*>(bunch.states)),
      bunch_(bunch) {
  // Then an index below `size` needs no check, which would keep its loop from being vectorised.
  if (size < 0 || size > batch_size_max) __builtin_unreachable();
}

template <class State>
void Batch<State>::stop(int i) {
  bunch_.stopped[i] = true;
}

template <class State>
Random& Batch<State>::random(int i) {
  return bunch_.randoms[i];
}

inline Vec Field::ask(detail::Question question, const Vec& at, double time, double dt) const {
  if (cue_.next->has(cue_.lane, question, at, time, dt)) [[likely]]
    return cue_.next++->of(cue_.lane);
  const Vec answer = work_out(question, at[0], at[1], at[2], time, dt);
  return {answer[0], answer[1], answer[2]};
}

}  // namespace tidewright
