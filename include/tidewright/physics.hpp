// All that a physics file sees. docs/physics.md has the rules, and examples/ has whole files.
//
//   struct Mine {
//     struct State { ... };                        // optional: travels with the particle
//     explicit Mine(const tw::Parameters&);        // optional
//     void seed(tw::Particle<State>&, tw::Random&) const;                                // optional; or
//     with: void seed(tw::Particle<State>&, const tw::Field&, tw::Random&, const tw::Parameters& start)
//     const; void step(tw::Particle<State>&, const tw::Field&, double dt, tw::Random&) const;   // or: void
//     step(tw::Batch<State>&, const tw::Field&, double dt) const; void record(const tw::Particle<State>&,
//     const tw::Field&, tw::Recorder&) const;    // optional
//   };
//   TIDEWRIGHT_PHYSICS(Mine)
//
// Any call may be made more than once, on any machine, and must then give the same result.
#pragma once

#include <array>
#include <cmath>
#include <cstdint>
#include <new>
#include <optional>
#include <span>
#include <stdexcept>
#include <string_view>
#include <type_traits>

#include "detail/forward.hpp"
#include "detail/random.hpp"
#include "detail/same_name.hpp"

namespace tidewright {

// In a physics file these have the same bits on every machine, under either name.
using std::abs, std::ceil, std::copysign, std::fabs, std::floor, std::fmax, std::fmin, std::fmod, std::round;
using std::acos, std::asin, std::atan, std::atan2, std::cos, std::sin, std::tan;
using std::acosh, std::asinh, std::atanh, std::cosh, std::sinh, std::tanh;
using std::cbrt, std::erf, std::erfc, std::hypot, std::lgamma, std::pow, std::sqrt, std::tgamma, std::trunc;
using std::exp, std::exp2, std::expm1, std::log, std::log10, std::log1p, std::log2;

// x, y and z in the units of the field's axes. On a sphere: degrees east, degrees north and the level.
using Vec = std::array<double, 3>;

constexpr int batch_size_max = 64;
template <class T>
using Lanes = std::array<T, batch_size_max>;  // a value for each particle of a batch
using Vecs = std::array<Lanes<double>, 3>;    // [axis][particle]
using LaneMask = std::uint64_t;               // a bit for each particle

// The job file's `parameters`. One that is missing, or of another type, is refused at submission.
class Parameters {
 public:
  virtual bool has(std::string_view name) const = 0;
  virtual double number(std::string_view name) const = 0;
  virtual std::span<const double> numbers(std::string_view name) const = 0;
  virtual bool flag(std::string_view name) const = 0;
  virtual std::string_view text(std::string_view name) const = 0;
  virtual bool is_text(std::string_view name) const = 0;
  double number(std::string_view name, double otherwise) const {
    return has(name) ? number(name) : otherwise;
  }

 protected:
  ~Parameters() = default;
};

struct NoState {};

// For TIDEWRIGHT_PHYSICS(Mine, tw::NoSeed): the physics lacks that function, and any member of its name is a
// helper. A `final` type must say so, since C++ cannot tell whether it has a mistaken one.
struct NoSeed {};
struct NoRecord {};

template <class State = NoState>
struct Particle {
  Vec position;
  double time;  // seed() may put off the release. After a step, the engine sets it.
  std::uint64_t id;
  std::uint32_t member;
  bool stopped;
  State state;
  detail::Guard guard_{};  // these two are the engine's own
  detail::Ahead ahead_{};

  void stop() { stopped = true; }  // the end of this step is its last record
};

// Particles 0 to size - 1, all of one member, each at its own time.
// What happens to one of them must not depend on the others, nor on its place among them.
template <class State = NoState>
class Batch {
 public:
  const int size;
  Vecs& position;
  const Lanes<double>& time;
  const Lanes<std::uint64_t>& id;
  const std::uint32_t member;
  State* const state;

  Vec position_of(int i) const { return {position[0][i], position[1][i], position[2][i]}; }
  void set_position(int i, const Vec& to) {
    for (int axis = 0; axis < 3; ++axis) position[axis][i] = to[axis];
  }
  void stop(int i);
  Random& random(int i);  // the same numbers as a one-particle step() would get
  Batch(const Batch&) = delete;

 private:
  friend detail::Engine;
  explicit Batch(detail::Bunch& bunch);

  detail::Bunch& bunch_;
};

// The particle's own member of the field. It may be read anywhere, at any time.
//
// A sample of a fill value is NaN, and a scheme that meets one leaves the position as it was. If that
// happens in step(), the step is undone once it returns, and the particle ends as missing_data.
class Field {
 public:
  // In axis units a second. On a sphere the first two are in m/s, east and north.
  [[gnu::always_inline]] Vec wind(const Vec& position, double time) const {
    return ask(detail::Question::wind, position, time, 0);
  }
  // For every particle of the batch at once, which is several times faster.
  void wind(const Vecs& positions, const Lanes<double>& times, Vecs& winds) const {
    wind(~LaneMask{0}, positions, times, winds);
  }
  virtual double scalar(std::string_view name, const Vec& position, double time) const = 0;
  // `distance` is in axis units. On a sphere its first two are in metres, along a great circle.
  [[gnu::always_inline]] Vec moved(const Vec& position, const Vec& distance) const {
    const auto [x, y] = detail::moved(position[0], position[1], distance[0], distance[1], degrees_per_metre_);
    return {x, y, position[2] + distance[2]};
  }

  // The grid itself, with indices in the order that the files store their coordinates.
  // A raw value is in the files' units, and NaN for a fill value, which does not end the particle.
  virtual double at(std::string_view variable, std::int64_t i, std::int64_t j, std::int64_t k,
                    std::int64_t snapshot) const = 0;
  virtual std::array<int, 3> shape() const = 0;  // points along x, y and z
  virtual double coordinate(int axis, std::int64_t index) const = 0;
  virtual int snapshots() const = 0;
  virtual double snapshot_time(std::int64_t snapshot) const = 0;
  double radius() const { return radius_; }  // in metres; 0 unless the grid is on a sphere

  // Where z is a pressure, or the job has field.level_pressures. Without a field.temperature, the air is the
  // standard atmosphere.
  virtual bool has_air() const = 0;
  virtual double pascals_per_unit() const = 0;  // of z; 0 unless it is a pressure
  virtual double air_temperature(const Vec& position, double time) const = 0;  // K
  virtual double air_density(const Vec& position, double time) const = 0;      // kg/m3
  // Where there is a ground. Heights are in metres above it. Only height() looks at the position's z.
  virtual bool has_ground() const = 0;
  virtual double surface_pressure(const Vec& position, double time) const = 0;  // in z's units
  virtual double height(const Vec& position, double time) const = 0;
  virtual double z_at_height(const Vec& position, double time, double height) const = 0;

  // What the mixing in atmosphere.hpp rests on. Each fails the job if a length that it needs is not in
  // metres. A random jump, in metres along a great circle. One that would end under the ground or above the
  // top level is not made.
  virtual Vec jumped(const Vec& position, double time, double east, double north) const = 0;
  // Where a random jump to the level z ends: the top and the bottom mirror it, unless particles leave there.
  virtual double rebounded(const Vec& position, double time, double z) const = 0;
  // Where a random walk through the air ends, along z, if it would spread by `metres` without any walls.
  virtual double wandered(const Vec& position, double time, double metres, Random& random) const = 0;
  virtual double top_level(const Vec& position, double time) const = 0;  // its z, where there is a ground
  virtual void check_metres(std::string_view variable) const = 0;
  virtual void check_cape(std::string_view variable) const = 0;

  // For some particles of a batch. The others cannot meet a fill value, and their results mean nothing.
  virtual void wind(LaneMask lanes, const Vecs& positions, const Lanes<double>& times, Vecs& winds) const = 0;
  virtual void scalar(LaneMask lanes, std::string_view name, const Vecs& positions,
                      const Lanes<double>& times, Lanes<double>& values) const = 0;
  void air_temperature(LaneMask lanes, const Vecs& at, const Lanes<double>& times,
                       Lanes<double>& kelvins) const {
    air(detail::OfAir::temperature, lanes, at, times, kelvins);
  }
  void air_density(LaneMask lanes, const Vecs& at, const Lanes<double>& times,
                   Lanes<double>& densities) const {
    air(detail::OfAir::density, lanes, at, times, densities);
  }
  void surface_pressure(LaneMask lanes, const Vecs& at, const Lanes<double>& times, Lanes<double>& zs) const {
    air(detail::OfAir::surface_pressure, lanes, at, times, zs);
  }
  void height(LaneMask lanes, const Vecs& at, const Lanes<double>& times, Lanes<double>& heights) const {
    air(detail::OfAir::height, lanes, at, times, heights);
  }
  void z_at_height(LaneMask lanes, const Vecs& at, const Lanes<double>& times, const Lanes<double>& heights,
                   Lanes<double>& zs) const {
    zs = heights;
    air(detail::OfAir::z_at_height, lanes, at, times, zs);
  }
  // What those call. For z_at_height, `values` first holds the heights.
  virtual void air(detail::OfAir, LaneMask lanes, const Vecs& positions, const Lanes<double>& times,
                   Lanes<double>& values) const = 0;
  // A short cut for tw::Diffusion, with its bits. It returns the lanes that it has left as they were.
  virtual LaneMask try_diffuse(LaneMask lanes, Vecs& positions, const Lanes<double>& times,
                               const Lanes<double>& dt, const Lanes<double>& horizontal,
                               const Lanes<double>& vertical, Random* randoms) const = 0;
  // Each of these lanes draws a uniform number. It returns those whose number is below the chance.
  virtual LaneMask drawing_below(LaneMask lanes, double chance, Random* randoms) const = 0;
  // A short cut: some of the lanes that are well above these heights, with no fill value below them.
  virtual LaneMask surely_above(LaneMask lanes, const Vecs& positions, const Lanes<double>& times,
                                const Lanes<double>& heights) const = 0;
  virtual void disperse(const Dispersion&, detail::Parcels&) const = 0;  // see dispersion.hpp
  virtual LaneMask missing() const = 0;  // those for which a read of the batch has met one, in this step

  // What rk4() and its like call.
  [[gnu::always_inline]] void advect(detail::Question scheme, Vec& position, double time, double dt) const {
    position = ask(scheme, position, time, dt);
  }
  void advect(detail::Question scheme, Vecs& positions, const Lanes<double>& times, double dt) const {
    advect(~LaneMask{0}, scheme, positions, times, dt);
  }
  virtual void advect(LaneMask lanes, detail::Question scheme, Vecs& positions, const Lanes<double>& times,
                      double dt) const = 0;

 protected:
  explicit Field(double radius)
      : radius_(radius), degrees_per_metre_(radius > 0 ? 180 / (radius * M_PI) : 0) {}
  ~Field() = default;
  double degrees_per_metre() const { return degrees_per_metre_; }
  // This takes no Vec, so that the caller's can stay in registers.
  virtual Vec work_out(detail::Question, double x, double y, double z, double time, double dt) const = 0;

 private:
  friend detail::Engine;
  [[gnu::always_inline]] inline Vec ask(detail::Question question, const Vec& at, double time,
                                        double dt) const;

  const double radius_, degrees_per_metre_;
  mutable detail::Cue cue_{};
};

// Each moves a Particle or a Batch with the wind for dt, and leaves its time alone.
[[gnu::always_inline]] inline void rk4(auto& particles, const Field& field, double dt) {
  if constexpr (requires { particles.ahead_; })
    if (particles.ahead_.take(particles.position, particles.time, dt)) return;
  field.advect(detail::Question::rk4, particles.position, particles.time, dt);
}
void midpoint(auto& particles, const Field& field, double dt) {
  field.advect(detail::Question::midpoint, particles.position, particles.time, dt);
}
void euler(auto& particles, const Field& field, double dt) {
  field.advect(detail::Question::euler, particles.position, particles.time, dt);
}

// Every record must have the same columns, in the same order.
class Recorder {
 public:
  // A float is stored in 4 bytes, a double in 8, and a whole number in 4 or 8.
  template <class T>
  [[gnu::always_inline]] void operator()(std::string_view name, T value, std::string_view units = "") {
    static_assert(std::is_arithmetic_v<T> || std::is_enum_v<T>, "only numbers can be recorded");
    if constexpr (std::is_floating_point_v<T>) {
      put(name, static_cast<std::conditional_t<sizeof(T) == 4, float, double>>(value), units);
    } else if constexpr (sizeof(T) < 4 || (sizeof(T) == 4 && !std::is_unsigned_v<T>)) {
      put(name, whole<std::int32_t>(value), units);
    } else {
      put(name, whole<std::int64_t>(value), units);
    }
  }
  // As x, y and z, or on a sphere lon, lat and z. position<float>(p) takes half the room.
  template <class Real = double>
  [[gnu::always_inline]] void position(const auto& particle) {
    put_position(particle.position, std::is_same_v<Real, float>);
  }

 protected:
  ~Recorder() = default;
  virtual void put(std::string_view name, double value, std::string_view units) = 0;
  virtual void put(std::string_view name, float value, std::string_view units) = 0;
  virtual void put(std::string_view name, std::int64_t value, std::string_view units) = 0;
  virtual void put(std::string_view name, std::int32_t value, std::string_view units) = 0;
  virtual void put_position(const Vec& position, bool as_floats) = 0;

 private:
  template <class Stored, class T>
  [[gnu::always_inline]] static Stored whole(T value) {
    if constexpr (std::is_enum_v<T>) {
      return whole<Stored>(static_cast<std::underlying_type_t<T>>(value));
    } else {
      if (std::is_unsigned_v<T> && static_cast<Stored>(value) < 0) refuse_as_too_large();
      return static_cast<Stored>(value);
    }
  }
  [[noreturn, gnu::noinline]] static void refuse_as_too_large() {
    throw std::out_of_range(
        "an unsigned value is too large to record, since whole numbers are stored with a sign; cast it to "
        "std::int64_t or double");
  }
};

}  // namespace tidewright

#include "detail/bunch.hpp"
#include "detail/members.hpp"
#include "detail/packer.hpp"
// It needs all of those.
#include "detail/entry.hpp"

// The physics' type; and then NoSeed or NoRecord, if it needs them.
#define TIDEWRIGHT_PHYSICS(...)                                                                       \
  extern "C" [[gnu::visibility("default")]] const ::tidewright::detail::Entry* tidewright_physics() { \
    static constexpr auto entry = ::tidewright::detail::entry_of<__VA_ARGS__>();                      \
    return &entry;                                                                                    \
  }
