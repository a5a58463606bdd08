// The formulas of stages.hpp, for a number or a register (field/real.hpp).

// What one stage does with its slope.
struct Stride {
  Stride(const Scheme& scheme, int stage, double dt)
      : stages_left(scheme.stages - stage - 1),
        weight(scheme.weight[stage]),
        reach(stages_left == 0 ? dt / scheme.divisor : dt * scheme.when[stage + 1]) {}

  // Adds it to the sum. Returns where the next stage samples, or after the last, where the step ends.
  [[gnu::always_inline]] Real take(Real from, Real slope, Real& sum) const {
    const Real total = sum + weight * slope;
    sum = total;
    return from + reach * (stages_left == 0 ? total : slope);
  }

  static constexpr double empty_sum = -0.0;  // adding to it changes no number, not even a zero's sign
  double stages_left, weight, reach;
};
