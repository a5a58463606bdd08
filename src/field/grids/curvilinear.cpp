#include "field/grids/curvilinear.hpp"

#include <fmt/format.h>

#include <limits>

#include "base/vectors.hpp"
#include "field/heights.hpp"
#include "field/scheme.hpp"

namespace tidewright::field {
namespace {

constexpr double far = std::numeric_limits<double>::max();

// The lanes that have left their cells or layers.
struct Moves {
  LaneMask any = 0;
  LaneMask near = 0;                     // and seem to be in the next cell
  std::array<LaneMask, 2> back{}, on{};  // along x and y
};

#define TW_VECTOR_LOOPS "field/grids/move_loops.hpp"
#include "base/vectors/for_each_set.hpp"

LaneMask outside(Focus& focus, int count, const Vecs& at, const Vec&, const Vec&) {
  MeshCells& cells = *focus.mesh;
  const Ruler& levels = focus.rulers[2];
  const double x = cells.radius > 0 ? 180 : far;
  const Vec low = {-x, -far, levels.cells > 0 ? levels.low : -far},
            high = {x * (1 - 1e-15), far, levels.cells > 0 ? levels.high : far};
  const LaneMask lost = cells.find(focus, count, at);
  return lost | (first_lanes(count) & ~cells.own) | cells.along_axes->outside(focus, count, at, low, high);
}

}  // namespace

Layer Layer::at(const Ruler& levels, double z) {
  if (levels.cells == 0) return {0, -far, far, 0, 0};
  const double* const above = std::upper_bound(levels.points + 1, levels.points + levels.cells, z);
  const auto cell = static_cast<std::int32_t>(above - levels.points - 1);
  return {cell, cell == 0 ? -far : above[-1], cell + 1 == levels.cells ? far : above[0], above[-1],
          1 / (above[0] - above[-1])};
}

[[gnu::flatten]] bool MeshCells::enter(const Focus& focus, int lane, std::int32_t i, std::int32_t j, double x,
                                       double z) {
  const auto mark = [bit = LaneMask{1} << lane](LaneMask& mask, bool is) {
    mask = (mask & ~bit) | (is ? bit : 0);
  };
  Index& cell = cells[lane];
  const std::int32_t column = locator->wrapped(i);
  if (!locator->is_plain(column, j)) return false;
  if (!(entered >> lane & 1 && z >= low[lane] && z < high[lane])) {
    // Unless a lane keeps a layer's values, its layer only says which brick it is in.
    const bool has_one_layer =
        load == nullptr && focus.own_first[2] == 0 && focus.own_end[2] >= focus.rulers[2].cells;
    const Layer found = has_one_layer ? Layer{0, -far, far, 0, 0} : Layer::at(focus.rulers[2], z);
    cell[2] = found.cell;
    low[lane] = found.low;
    high[lane] = found.high;
    start[lane] = found.start;
    stop[lane] = focus.rulers[2].point(std::min(found.cell + 1, focus.rulers[2].cells));
    per_thickness[lane] = found.per_thickness;
  }
  cell[0] = column;
  cell[1] = j;
  origins[0][lane] = i;
  origins[1][lane] = j;
  const auto [a, b, c, d] = locator->corners(column, j, x);
  for (int k = 0; k < 2; ++k) {
    corners[k][lane] = a[k];
    corners[2 + k][lane] = b[k];
    corners[4 + k][lane] = c[k];
    corners[6 + k][lane] = d[k];
  }
  bool is_at_hand = true, is_own = true;
  for (int axis = 0; axis < 3; ++axis) {
    const Ruler& ruler = focus.rulers[axis];
    std::int32_t local = cell[axis] - focus.first[axis];
    if (ruler.periodic) local += local < 0 ? ruler.cells : local >= focus.cells[axis] ? -ruler.cells : 0;
    in_brick[lane][axis] = local;
    is_at_hand &= local >= 0 && local < std::max(focus.cells[axis], 1);
    is_own &= cell[axis] >= focus.own_first[axis] && cell[axis] < focus.own_end[axis];
  }
  locator->warm_round(column, j);
  mark(entered, true);
  mark(sure, column == i && locator->is_sure(column, j));
  mark(at_hand, is_at_hand);
  mark(own, is_own);
  if (is_at_hand && load != nullptr) load(*this, focus, lane, z);
  return true;
}

LaneMask MeshCells::find(const Focus& focus, int count, const Vecs& at) {
  // Near a pole even a plain cell is seen on the tangent plane, and many turns away its corners are rounded.
  const auto is_plain = [&](int lane) {
    const double x = at[0][lane], y = at[1][lane];
    return are_finite(x, y, at[2][lane]) && !locator->is_polar(y) && (radius == 0 || std::abs(x) < 720);
  };
  const LaneMask all = first_lanes(count);
  const Moves moves = TW_IN_VECTORS(set, find_moves(*this, all & sure, at));
  LaneMask searching = all & (moves.any | ~sure);

  // Most have gone to the next cell, so they enter it first, and are then checked together.
  LaneMask guessed = 0;
  for (LaneMask rest = moves.near; rest != 0; rest &= rest - 1) {
    const int lane = std::countr_zero(rest);
    const auto next = [&](int a) {
      return cells[lane][a] +
             static_cast<std::int32_t>((moves.on[a] >> lane & 1) - (moves.back[a] >> lane & 1));
    };
    guessed |= bit_if(
        is_plain(lane) && enter(focus, lane, locator->wrapped(next(0)), next(1), at[0][lane], at[2][lane]),
        lane);
  }
  if ((guessed &= sure) != 0) searching ^= guessed & ~TW_IN_VECTORS(set, find_moves(*this, guessed, at)).any;

  LaneMask lost = 0;
  for (; searching != 0; searching &= searching - 1) {
    const int lane = std::countr_zero(searching);
    const double x = at[0][lane], y = at[1][lane], z = at[2][lane];
    auto [i, j, layer] = cells[lane];
    if (!is_plain(lane) || !locator->move_to(x, y, i, j) || !enter(focus, lane, i, j, x, z))
      lost |= LaneMask{1} << lane;
  }
  return lost;
}

Kernels mesh_kernels(decltype(Kernels::wind) wind, decltype(Kernels::advect) advect,
                     decltype(Kernels::scalar) scalar) {
  Kernels kernels = kernels_for(InstructionSet::plain);
  kernels.wind = wind;
  kernels.advect = advect;
  kernels.scalar = scalar;
  kernels.outside = outside;
  return kernels;
}

void Curvilinear::use_tables(ByteView tables) const {
  *field_.mesh->locator = std::make_shared<Locator>(tables);
}

std::array<std::int32_t, 2> Curvilinear::cell_at(const Ruler*, double x, double y) const {
  std::array<std::int32_t, 2> cell{};
  locator().find({x, y}, cell[0], cell[1]);
  return cell;
}

Across Curvilinear::places_at(const Ruler* rulers, Vec position) const {
  if (field_.radius > 0 && std::abs(position[1]) > 90) fold_over_pole(position);
  const Location place = locator().locate(position[0], position[1]);
  return {rulers[0].locate(place.i + place.parts[0]), rulers[1].locate(place.j + place.parts[1])};
}

void Curvilinear::prepare(Focus& focus, InstructionSet set) const {
  if (!focus.mesh) focus.mesh = std::make_shared<MeshCells>();
  MeshCells& cells = *focus.mesh;
  cells.entered = cells.sure = 0;
  cells.set = set;
  focus.in_cells = &cells.counted.positions;
  cells.locator = &locator();
  cells.field = &field_;
  cells.along_axes = field_.vertical.heights ? &kernels_by_heights(set) : &kernels_for(set);
  cells.handedness = locator().handedness();
  cells.radius = field_.radius;
  if (field_.vertical.heights) prepare_heights(focus, set);
  focus.grid_latitudes = {-far, far};  // those kernels are given rows
}

Vec Curvilinear::wind(Sampler& sampler, const Vec& position, double time) const {
  Vec at = position;
  const bool folded = field_.radius > 0 && std::abs(at[1]) > 90 && fold_over_pole(at);
  const Vec found = wind_at(sampler, locator().locate(at[0], at[1]), at, time);
  return folded ? Vec{-found[0], -found[1], found[2]} : found;
}

double Curvilinear::scalar(Sampler& sampler, std::size_t variable, const Vec& position, double time) const {
  if (variable < field_.wind_components) {  // it stays east and north
    const double factor = field_.variables[variable].to_grid_units;
    return wind(sampler, position, time)[variable] / (variable < 2 ? std::abs(factor) : factor);
  }
  Vec at = position;
  if (field_.radius > 0 && std::abs(at[1]) > 90) fold_over_pole(at);
  return scalar_at(sampler, variable, locator().locate(at[0], at[1]), at[2], time);
}

Grid::Summary Curvilinear::summary_as(std::string kind) const {
  const std::size_t cells = std::size_t{1} * field_.mesh_cells(0) * field_.mesh_cells(1);
  const auto [width, height] = locator().usual_widths();
  return {std::move(kind),
          {extent(0), extent(1)},
          {{"mesh", field_.mesh->origin},
           {"cells", fmt::format("about {:.4g} by {:.4g} {}; {} of {} are missing or twisted", width, height,
                                 field_.radius > 0 ? "m" : field_.axes[0].units,
                                 cells - locator().usable_cells(), cells)}}};
}

}  // namespace tidewright::field
