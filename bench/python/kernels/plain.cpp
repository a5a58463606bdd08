#include <tidewright/physics.hpp>
namespace tw = tidewright;

struct Plain {
  void step(tw::Batch<>& batch, const tw::Field& field, double dt) const { tw::rk4(batch, field, dt); }
};
TIDEWRIGHT_PHYSICS(Plain)
