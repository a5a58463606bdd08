// Interpolation and advection for a batch at a time, inside one brick and one window.
//
// The kernels are a short cut, and Sampler is the definition. A kernel gives exactly the Sampler's
// bits, or leaves that lane undone: if a sample falls outside the brick or the window, meets a fill
// value, or needs a pole's care. So no result depends on bricks, batches or the processor.
#pragma once

#include "field/levels.hpp"
#include "field/ruler.hpp"
#include "field/scheme.hpp"

namespace tidewright::field {

constexpr int lanes_max = 64;
template <class T>
using Lanes = std::array<T, lanes_max>;
using Vecs = std::array<Lanes<double>, 3>;
using LaneMask = std::uint64_t;

constexpr LaneMask first_lanes(int count) {
  return count < lanes_max ? (LaneMask{1} << count) - 1 : ~LaneMask{0};
}

// The cell of an uneven axis in which each lane was last seen. Most often it is still there.
struct alignas(64) RecentCells {
  Lanes<double> low{}, high{}, per_width{};
  Lanes<std::int32_t> cell{};

  RecentCells();  // in which no lane is
  void find(const Ruler& ruler, int lane, double x);
};

// The column in which each lane was last seen, and on hybrid levels its cell there.
struct alignas(64) Columns {
  static constexpr std::uint32_t nowhere = ~0u;
  Lanes<std::uint32_t> offsets{};  // of the column's first corner, within a level of the brick
  std::array<Lanes<float>, 8>
      grounds{};  // the surface pressure there: x fastest, then y; and its rises in time
  std::array<Lanes<float>, 2> ap{}, b{};  // of the cell's two levels
  Lanes<std::int32_t> cell{};

  void begin(const Levels& levels);  // with every lane in the first cell
};

// Where a variable that is not the wind lies in a brick.
struct ScalarSlot {
  std::size_t start;
  bool on_surface;
};

// The cell in which each lane last sampled the wind, as cells.hpp lays it out.
struct alignas(64) KeptCells {
  Lanes<std::uint32_t> offsets{};  // of its first corner in the brick, or Columns::nowhere
  std::array<float, 48 * std::size_t{lanes_max}> quads{};
};

// The same for a scalar.
struct alignas(64) KeptScalar {
  static constexpr std::size_t none = 0;  // which is a wind's

  Lanes<std::uint32_t> offsets{};  // as for the wind
  std::array<float, 16 * std::size_t{lanes_max}> quads{};
  std::size_t variable = none;
};

// The brick's box along one axis, with each number in every lane of a register.
struct alignas(64) Span {
  using Copies = std::array<std::uint32_t, 16>;
  Copies origin;  // what the ruler gives for its first cell
  Copies last;    // its last cell, counted from there
  Copies stride, period;
  // Its cells and its stride, as floats. It has no cells if a float cannot hold each offset in the brick.
  std::array<float, 16> float_cells, float_stride;
};

// For a crowd, the brick is brought into the processor's cache, a little ahead of the particles.
struct Warming {
  std::size_t floats = 0, floats_due = 0, floats_done = 0;  // of each snapshot's wind
};

// The numbers of step_on_axes() that depend only on the scheme and on dt, for the last of those.
struct StepFactors {
  struct Stage {
    double seconds;
    float units[3], cells[3], weight;
  };
  const Scheme* scheme = nullptr;
  double dt = 0;
  Stage stages[4]{};
  double whole[3]{}, shared[3]{};
  float plain_square = 0;  // a latitude whose square_for_cosine() is less is plain
};

// A time weight this far beyond 0 or 1 is rounding, and stays with the window's own snapshots.
constexpr float time_weight_slack = 1e-6f;

struct MeshCells;
class KeptHeights;

// One brick's wind, at the two snapshots of a window.
struct Focus {
  const Ruler* rulers = nullptr;
  int components = 0;
  Vec to_grid_units{};
  Vec units_per_wind{}, cells_per_wind{};   // along each axis in a second, on a sphere at the equator
  double float_step_max = 0;                // a step as long as this is not for step_on_axes(); 0 if none is
  double degrees_per_metre = 0;             // 0 unless on a sphere
  std::array<double, 2> plain_latitudes{};  // beyond these, a step is taken on the polar plane
  std::array<double, 2> grid_latitudes{};   // beyond these, a sample reaches across the pole
  const Levels* hybrid = nullptr;           // if the levels follow the ground
  std::size_t ground_variable = 0;
  float ground_to_z = 0;  // 0 if there is no ground

  const float *earlier = nullptr, *later = nullptr;
  double earlier_time = 0, per_duration = 0;
  Index first{}, cells{};             // of the box
  Index own_first{}, own_end{};       // its cells that are not halo
  Index strides{};                    // in floats; 0 along an axis with a single point
  Index scalar_strides{};             // the same, for a variable that is not the wind
  const ScalarSlot* slots = nullptr;  // by variable
  std::array<bool, 3> at_wall{};
  Warming warming;
  StepFactors factors;
  std::array<Span, 3> spans;
  std::array<RecentCells, 3> recent;
  KeptCells kept;
  std::array<KeptScalar, 8> kept_scalars;  // by variable, modulo their number
  Columns columns;
  std::int32_t last_level = 0;      // a guess for a single particle's cell on hybrid levels
  std::shared_ptr<MeshCells> mesh;  // if the grid has one
  const Vecs* in_cells = nullptr;   // there: the positions that a kernel was last given, counted in cells
  const Description* field = nullptr;
  std::int32_t last_height = 0;          // the last level that has one, if the field has Heights
  std::shared_ptr<KeptHeights> heights;  // likewise
};

Vec in_grid_units(const Vec& wind, const Focus& focus);

// The corners of one cell at two snapshots, and a place among them.
struct Corners {
  const float *earlier, *later;
  Index strides;
  std::array<float, 3> parts;
  float later_weight;
};
using Blend = std::array<float, 4>;  // of the four floats that begin at each corner

// `winds` is not `at`, and may be written beyond `count`. A position left undone is left as it was.
struct Kernels {
  // Linear in time, y, z and then x, each as fma(weight, b - a, a).
  Blend (*blend)(const Corners& corners);
  // These say whether they could. Any position or time will do.
  bool (*wind_of_one)(Focus& focus, const Vec& at, double time, Vec& wind);
  bool (*advect_one)(Focus& focus, const Scheme& scheme, Vec& position, double time, double dt);
  // A variable in its own units; NaN, if it could not. Any position or time will do.
  float (*scalar_of_one)(const Focus& focus, std::size_t variable, const Vec& at, double time);
  // These return the lanes left undone.
  LaneMask (*wind)(Focus& focus, int count, const Vecs& at, const Lanes<double>& times, Vecs& winds);
  LaneMask (*advect)(Focus& focus, const Scheme& scheme, int count, Vecs& positions,
                     const Lanes<double>& times, double dt);
  // A lane left undone is not finite.
  void (*scalar)(Focus& focus, std::size_t variable, int count, const Vecs& at, const Lanes<double>& times,
                 Lanes<double>& values);
  // The surface pressure in z's units, or NaN for a lane left undone. Returns those lanes, and the ones that
  // are not between the top and the ground.
  LaneMask (*ground)(Focus& focus, const Levels& levels, int count, const Vecs& at,
                     const Lanes<double>& times, Lanes<double>& grounds);
  // The lanes that are not from low to high on every axis. With no axes, those that may not be settled in the
  // brick's own cells.
  LaneMask (*outside)(Focus& focus, int count, const Vecs& at, const Vec& low, const Vec& high);
};

const Kernels& kernels_for(InstructionSet set);

extern const Kernels avx2_kernels, avx512_kernels;

}  // namespace tidewright::field
