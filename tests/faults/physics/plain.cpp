// The built-in rk4, at a pace. Follows pace.hpp.
struct Plain {
  Pace pace;

  explicit Plain(const tw::Parameters& p) : pace(p) {}

  void step(tw::Batch<>& batch, const tw::Field& field, double dt) const {
    tw::rk4(batch, field, dt);
    pace.pay(batch.size, batch.time[0]);
  }
};
TIDEWRIGHT_PHYSICS(Plain)
