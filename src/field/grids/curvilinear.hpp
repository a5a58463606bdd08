// What the grids that have a mesh share: where positions lie, and how a batch keeps track of its cells.
#pragma once

#include "field/grids/grid.hpp"
#include "field/grids/locator.hpp"
#include "field/kernels/kernels.hpp"
#include "field/sphere.hpp"

namespace tidewright::field {

std::unique_ptr<const Grid> make_a_grid(const Description& field);
std::unique_ptr<const Grid> make_c_grid(const Description& field);

class Curvilinear : public Grid {
 public:
  bool has_axes() const final { return false; }
  std::shared_ptr<const SharedMemory> tables() const final { return locator().tables(); }
  void use_tables(ByteView tables) const final;
  std::array<std::int32_t, 2> cell_at(const Ruler*, double x, double y) const final;
  Across places_at(const Ruler* rulers, Vec position) const final;
  Pair extent(int axis) const final { return locator().extent(axis); }
  bool has_cell_at(double x, double y) const final { return locator().locate(x, y).is_inside; }
  void prepare(Focus& focus, InstructionSet set) const override;
  Vec wind(Sampler& sampler, const Vec& position, double time) const final;
  double scalar(Sampler& sampler, std::size_t variable, const Vec& position, double time) const final;

 protected:
  using Grid::Grid;

  const Locator& locator() const { return Locator::of(field_); }
  Summary summary_as(std::string kind) const;
  virtual Vec wind_at(Sampler& sampler, const Location& place, const Vec& position, double time) const = 0;
  virtual double scalar_at(Sampler& sampler, std::size_t variable, const Location& place, double z,
                           double time) const = 0;
};

#include "field/grids/curvilinear_formulas.hpp"

// The cell of the vertical axis that holds a z, or the nearest.
struct Layer {
  static Layer at(const Ruler& levels, double z);
  [[gnu::always_inline]] double part(double z) const { return part_of_layer(z, start, per_thickness); }

  std::int32_t cell;
  double low, high;  // it is the layer of every z from `low`, and below `high`
  double start, per_thickness;
};

struct alignas(64) InCells {
  Vecs positions{};
  std::array<Lanes<double>, 2> parts{};
};

// The cell in which each lane of a batch was last seen. Most often it is still there, and needs no search.
struct alignas(64) MeshCells {
  [[gnu::always_inline]] Quad quad(int n) const {
    return {{corners[0][n], corners[1][n]},
            {corners[2][n], corners[3][n]},
            {corners[4][n], corners[5][n]},
            {corners[6][n], corners[7][n]}};
  }
  [[gnu::always_inline]] Layer layer(int n) const { return {0, low[n], high[n], start[n], per_thickness[n]}; }

  // Puts a lane in a cell, whose column may be counted on round a periodic mesh. False unless it is plain.
  bool enter(const Focus& focus, int lane, std::int32_t i, std::int32_t j, double x, double z);
  // Brings the lanes to their cells. Returns those that are in no plain one, or are near a pole.
  LaneMask find(const Focus& focus, int count, const Vecs& at);

  std::array<Lanes<double>, 8> corners{};  // x and y of each
  std::array<Lanes<double>, 2> origins{};  // i and j
  Lanes<double> low{}, high{}, start{}, stop{}, per_thickness{};
  std::array<Lanes<double>, 16> values{};  // for the grid's own use
  InCells counted;                         // by an A-grid
  Lanes<Index> cells{}, in_brick{};
  LaneMask entered = 0;  // since the focus changed
  LaneMask sure = 0;     // a position inside its corners is in no other cell
  LaneMask at_hand = 0;  // the brick has its values
  LaneMask own = 0;      // it is not in the halo

  InstructionSet set = InstructionSet::plain;
  const Locator* locator = nullptr;
  const Description* field = nullptr;
  const Kernels* along_axes = nullptr;  // for positions that are counted in cells
  double handedness = 1, radius = 0;
  void (*load)(MeshCells& cells, const Focus& focus, int lane,
               double z) = nullptr;  // on entering one at hand
};

inline LaneMask bit_if(bool condition, int lane) { return LaneMask{condition} << lane; }

// Kernels::advect, in longitudes and latitudes, along any Kernels::wind.
LaneMask advect_along(InstructionSet set, decltype(Kernels::wind) wind, Focus& focus, const Scheme& scheme,
                      int count, Vecs& positions, const Lanes<double>& times, double dt);

// The plain kernels, with these three in place of theirs. Single particles are left to the definition.
Kernels mesh_kernels(decltype(Kernels::wind) wind, decltype(Kernels::advect) advect,
                     decltype(Kernels::scalar) scalar);

}  // namespace tidewright::field
