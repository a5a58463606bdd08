// step_on_axes(), for one instruction set (base/vectors.hpp). It has no vectors, but each of its fused
// products is then an instruction, and no call.

template <class WindAt>
[[gnu::flatten]] bool take_step(const Focus& focus, const Scheme& scheme, const Vec& from, double time,
                                double dt, WindAt wind_at, Vec& to) {
  return step_on_axes(focus, scheme, from, time, dt, wind_at, to);
}
