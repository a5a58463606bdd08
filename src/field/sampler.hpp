// The field's value anywhere, and a step along it: the definition that the kernels must match.
// Weights come from the whole grid's coordinates, so no bit depends on which brick served a read.
#pragma once

#include <functional>

#include "field/brick.hpp"
#include "field/kernels/kernels.hpp"
#include "field/sphere.hpp"

namespace tidewright::field {

// A compiler copies a Vec with a wide load, which stalls if x and y were stored one at a time.
inline Vec stored_together(double x, double y, double z) {
  using Doubles = double __attribute__((vector_size(16), aligned(8)));
  Vec vec;
  *reinterpret_cast<Doubles*>(vec.data()) = Doubles{x, y};
  vec[2] = z;
  return vec;
}

// A corner with no weight is not sampled, so a particle on a grid line may have a fill value beside it.
Corners without_weightless(Corners corners);

// For one thread. Positions and times must be finite. A result that sampled a fill value has a NaN.
class Sampler {
 public:
  using Fetch = std::function<BrickValues(BrickKey)>;  // may throw, which passes through

  Sampler(const Bricks& bricks, InstructionSet set, Fetch fetch);

  // Reads are fast in this brick, between these snapshots. A time at either snapshot counts as
  // between them, so a step that ends on one does not sample the next.
  void focus_on(std::uint32_t member, BrickIndex brick, std::array<std::uint32_t, 2> snapshots);
  // Says how many particles will use the focus. For a crowd, the whole brick is brought into the cache.
  void expect(std::size_t particles);
  void let_go();  // of every brick

  Vec wind(const Vec& position, double time);                             // in grid units
  double scalar(std::size_t variable, const Vec& position, double time);  // any variable, in its own units
  // The surface pressure in z's units, which the field must have. The position's z does not matter.
  double ground(const Vec& position, double time);
  // The bottom and the top of the air there, if the field has_uneven_walls(). Both are NaN at a fill value.
  Walls walls(const Vec& position, double time);
  const Bricks& bricks() const { return bricks_; }
  InstructionSet set() const { return set_; }
  std::uint64_t focus_serial() const { return focus_serial_; }  // no other focus of any Sampler has it
  std::array<BrickKey, 2> focus_keys() const {
    return {BrickKey{member_, snapshots_[0], brick_}, BrickKey{member_, snapshots_[1], brick_}};
  }
  const Grid& grid() const { return grid_; }
  const Levels& levels() const { return levels_; }
  float raw(std::size_t variable, const Index& point, std::uint32_t snapshot);
  Vec advect(const Scheme& scheme, const Vec& from, double time, double dt);

  // For the end of a step, if the field has_uneven_walls(): applies top_and_bottom to these lanes.
  // A position that is not finite is left alone.
  struct Grounded {
    LaneMask left = 0;     // the domain
    LaneMask missing = 0;  // the ground there is a fill value
  };
  Grounded meet_ground(int count, LaneMask lanes, Vecs& positions, const Lanes<double>& times);

  // The same, as far as the kernels can. These fetch nothing, and take any position or time.
  bool try_wind(const Vec& position, double time, Vec& wind) {
    return kernels_.wind_of_one(focus_, position, time, wind);
  }
  bool try_advect(const Scheme& scheme, Vec& position, double time, double dt) {
    return kernels_.advect_one(focus_, scheme, position, time, dt);
  }
  // What these leave undone is not finite.
  float try_scalar(std::size_t variable, const Vec& position, double time) const {
    return kernels_.scalar_of_one(focus_, variable, position, time);
  }
  void try_scalar(std::size_t variable, int count, const Vecs& at, const Lanes<double>& times,
                  Lanes<double>& values) {
    kernels_.scalar(focus_, variable, count, at, times, values);
  }
  void try_ground(int count, const Vecs& at, const Lanes<double>& times, Lanes<double>& grounds) {
    kernels_.ground(focus_, levels_, count, at, times, grounds);
  }
  // These return the lanes left undone.
  LaneMask try_wind(int count, const Vecs& at, const Lanes<double>& times, Vecs& winds) {
    return kernels_.wind(focus_, count, at, times, winds);
  }
  LaneMask try_advect(const Scheme& scheme, int count, Vecs& positions, const Lanes<double>& times,
                      double dt) {
    const LaneMask undone = kernels_.advect(focus_, scheme, count, positions, times, dt);
    return undone != 0 && field_.radius > 0 && !grid_.has_own_steps()
               ? advect_near_poles(scheme, undone, positions, times, dt)
               : undone;
  }
  // The lanes that may be beyond a box of Edges', or in need of Edges::settle().
  LaneMask outside(int count, const Vecs& at, const Vec& low, const Vec& high) {
    return kernels_.outside(focus_, count, at, low, high);
  }

  // What each kind of Grid builds on. Values are in their own units.
  static constexpr std::size_t the_wind = 0;  // as a variable: all its components at once
  const Focus& focus() const { return focus_; }
  Corners corners_at(std::size_t variable, const std::array<Place, 3>& places, double time) {
    return aim(variable, places, time).corners;  // for use at once, with no other read between
  }
  Vec blend(std::size_t variable, const Corners& corners) const;
  Vec sample_on_axes(std::size_t variable, const Vec& position, double time);
  Vec sample_in_column(std::size_t variable, const Across& across, double z, double time);
  // The step that advect() takes if the grid has none of its own, but along this wind.
  Vec advect_along(const std::function<Vec(const Vec&, double)>& wind, const Scheme& scheme, const Vec& from,
                   double time, double dt) const;

 private:
  struct Held {
    BrickKey key;
    BrickValues values;
    std::uint64_t used = 0;
  };
  struct Spot {
    BrickIndex brick;
    std::size_t offset;
    Index strides;
  };

  struct Aim {
    Corners corners;
    Index cell;
    std::array<std::uint32_t, 2> snapshots;
  };

  Aim aim(std::size_t variable, const Vec& position, Place level, double time);
  Aim aim(std::size_t variable, const std::array<Place, 3>& places, double time);
  Vec sample_level(std::size_t variable, const Vec& position, Place level, double time);
  Vec sample_near_pole(std::size_t variable, Vec position, Place level, double time);
  Vec sample_grid(std::size_t variable, const Vec& position, Place level, double time);
  Vec sample_grid(std::size_t variable, const std::array<Place, 3>& places, double time);
  Vec sample_by_heights(std::size_t variable, const Across& across, double z, double time);
  Walls walls_by_heights(const Vec& position, double time);
  std::optional<Vec> advect_on_axes(const Scheme& scheme, const Vec& from, double time, double dt);
  Vec blend_above_ground(std::size_t variable, const Index& cell, std::array<std::uint32_t, 2> snapshots,
                         Corners corners);
  Vec follow(const Scheme& scheme, const Vec& from, double time, double dt, const auto& wind) const;
  LaneMask advect_near_poles(const Scheme& scheme, LaneMask undone, Vecs& positions,
                             const Lanes<double>& times, double dt);
  Spot spot_of(std::size_t variable, Index cell) const;
  const float* values_of(BrickIndex brick, std::uint32_t snapshot);
  bool is_plain(double latitude) const {
    return latitude >= focus_.plain_latitudes[0] && latitude <= focus_.plain_latitudes[1];
  }

  const Bricks& bricks_;
  const Description& field_;
  const Grid& grid_;
  const InstructionSet set_;
  const Kernels& kernels_;
  const Levels levels_;
  Fetch fetch_;
  std::array<double, 2> latitudes_covered_{};

  Focus focus_;
  std::vector<ScalarSlot> slots_;  // by variable
  std::uint32_t member_ = 0;
  BrickIndex brick_ = 0;
  Box box_;
  std::array<std::uint32_t, 2> snapshots_{};  // ascending
  std::array<BrickValues, 2> focused_;
  std::array<Held, 4> others_;  // the least recently used makes room
  std::uint64_t uses_ = 0, focus_serial_ = 0;
  const float* last_expected_ = nullptr;  // only compared
};

}  // namespace tidewright::field
