// What the FieldView does for the mixing in atmosphere.hpp. Air stays well mixed if a jump is as likely as
// the jump back, so each follows a great circle, and none crosses a wall.
#include <fmt/format.h>

#include <boost/algorithm/string.hpp>

#include <tidewright/atmosphere.hpp>

#include "base/vectors.hpp"
#include "field/maths/randoms.hpp"
#include "job/atmosphere.hpp"
#include "job/grids.hpp"
#include "physics/calls/float_mode.hpp"
#include "physics/view/field_view.hpp"

namespace tidewright::physics {
namespace {

namespace maths = field::maths;

// A long walk is taken in hops of at most this many metres, unless that would need too many.
constexpr double hop_max = 300, hops_max = 256;
constexpr double wander_max = 100'000;  // metres; it mixes any column through

// If these are metres, the words after them, which say from where they count: "agl" for "m (A.G.L.)". Without
// any units, metres are all that they could be taken for.
std::optional<std::string> datum_of_metres(std::string units) {
  if (units.empty() || job::metres_in(units) == 1) return "";
  if (units.find_first_of("0123456789/^*") != units.npos) return std::nullopt;
  boost::to_lower(units, std::locale::classic());
  boost::erase_all(units, ".");
  boost::erase_first(units, "geopotential");
  const auto is_no_letter = [](char c) { return c >= ' ' && (c < 'a' || c > 'z'); };
  boost::trim_if(units, is_no_letter);
  if (units == "magl" || units == "masl" || units == "mamsl") return units.substr(1);
  const auto end = std::ranges::find_if(units, is_no_letter);
  if (job::metres_in({units.begin(), end}) != 1) return std::nullopt;
  std::string datum(end, units.end());
  std::ranges::replace_if(datum, is_no_letter, ' ');
  // Some words make another unit of them.
  const auto says = [&](const char* words) { return boost::contains(datum + ' ', words); };
  if (datum == " s" ||
      std::ranges::any_of(std::array{" per ", " sec ", " second", " squared", " equiv", " of water", " we "},
                          says))
    return std::nullopt;
  return datum;
}

bool are_metres_above_ground(const std::string& units) {
  const std::optional<std::string> datum = datum_of_metres(units);
  const auto says = [&](const char* word) { return boost::contains(*datum, word); };
  return datum && (says("ground") ||
                   std::ranges::none_of(std::array{"sea", "asl", "msl", "geoid", "ellipsoid"}, says));
}

// Where a jump to z ends that began between the walls.
double rebound(double z, field::Walls walls, const field::Vertical& vertical) {
  if (vertical.top_and_bottom != field::Boundary::leave)
    return field::confined(z, walls, field::Boundary::reflect);
  if (vertical.heights && vertical.has_ground() && z < walls.low) return 2 * walls.low - z;
  return vertical.surface_pressure && z > walls.high ? 2 * walls.high - z : z;
}

// What a batch diffuses through.
struct Medium {
  const field::Vertical& vertical;
  const field::Levels& levels;
  field::AirLanes& air;
  double degrees_per_metre;
  bool may_jump, may_rise;  // their axes need no check, or have had it
};

#define TW_VECTOR_LOOPS "physics/view/mixing_loops.hpp"
#include "base/vectors/for_each_set.hpp"

}  // namespace

void FieldView::check_axis(int axis) const {
  if (axes_checked_[axis]) return;
  const field::Axis& along = field_.axes[axis];
  if (along.points.size() > 1 && !datum_of_metres(along.units))
    complaint_.misuse(
        fmt::format("diffused along an axis in {:.200}, but diffusivities need axes in metres, degrees or a "
                    "pressure; convert "
                    "it, or write a random walk of your own",
                    along.units));
  axes_checked_[axis] = true;
}

void FieldView::check_metres(std::string_view variable) const {
  if (std::ranges::count(variables_checked_, variable) > 0) return;
  const std::string& units = field_.variables[variable_named(variable)].units;
  if (!are_metres_above_ground(units))
    complaint_.misuse(
        fmt::format("took '{:.200}' for metres above the ground, but it is in {:.200}; name another "
                    "variable, or give its "
                    "units under [field.units]",
                    variable, units));
  if (const std::string why = job::why_not_above_ground(field_.variables[variable_named(variable)]);
      !why.empty())
    complaint_.misuse("cannot mix: " + why);
  variables_checked_.emplace_back(variable);
}

void FieldView::check_cape(std::string_view variable) const {
  if (std::ranges::count(capes_checked_, variable) > 0) return;
  if (const std::string why = job::why_not_cape(field_.variables[variable_named(variable)], field_);
      !why.empty())
    complaint_.misuse("cannot mix: " + why);
  capes_checked_.emplace_back(variable);
}

field::Walls FieldView::walls_at(const Vec& position, double time) const {
  if (field_.vertical.heights) return read_walls(position, time);
  const field::Levels& levels = sampler_.levels();
  return has_ground() ? levels.walls(surface_pressure(position, time))
                      : field::Walls{levels.z_of(0, 0), levels.z_of(levels.cells, 0)};
}

double FieldView::top_level(const Vec& position, double time) const {
  if (field_.vertical.heights) return walls_at(position, time).high;
  return sampler_.levels().cells == 0 ? 0 : walls_at(position, time).low;  // a single level stands for any z
}

Vec FieldView::jumped(const Vec& position, double time, double east, double north) const {
  for (int axis = 0; radius() == 0 && axis < 2; ++axis) check_axis(axis);
  const Vec to = moved(position, {east, north, 0});
  if (!field_.vertical.has_uneven_walls() || sampler_.levels().cells == 0) return to;
  const field::Walls there = walls_at(to, time);
  const auto fits = [&](double z) { return !(z < there.low || z > there.high); };
  // The wind may have carried it beyond a wall, from which the end of the step will bring it back.
  return fits(position[2]) ||
                 fits(field::confined(position[2], walls_at(position, time), field_.vertical.top_and_bottom))
             ? to
             : position;
}

double FieldView::rebounded(const Vec& position, double time, double z) const {
  if (pascals_per_unit() == 0) check_axis(2);
  if (field_.axes[2].period > 0) return z;
  const field::Walls walls = walls_at(position, time);
  if (!(position[2] >= walls.low && position[2] <= walls.high) || !std::isfinite(z)) return z;
  return rebound(z, walls, field_.vertical);
}

// Axes are checked by the first particle that goes alone.
LaneMask FieldView::try_diffuse(LaneMask lanes, Vecs& positions, const Lanes<double>& times,
                                const Lanes<double>& dt, const Lanes<double>& horizontal,
                                const Lanes<double>& vertical, Random* randoms) const {
  lanes = in_batch(lanes);
  if (std::popcount(lanes) < 3 || field_.axes[2].period > 0 || !FloatMode::is_usual()) return lanes;
  const Medium medium{field_.vertical,
                      sampler_.levels(),
                      *air_lanes_,
                      degrees_per_metre(),
                      radius() != 0 || (axes_checked_[0] && axes_checked_[1]),
                      pascals_per_unit() != 0 || axes_checked_[2]};
  return TW_IN_VECTORS(sampler_.set(),
                       diffuse(medium, lanes, positions, times, dt, horizontal, vertical, randoms));
}

LaneMask FieldView::drawing_below(LaneMask lanes, double chance, Random* randoms) const {
  return TW_IN_VECTORS(sampler_.set(), draw_below(in_batch(lanes), chance, randoms));
}

LaneMask FieldView::surely_above(LaneMask lanes, const Vecs& positions, const Lanes<double>& times,
                                 const Lanes<double>& heights) const {
  if (lanes == 0 || !FloatMode::is_usual()) return 0;
  return air_lanes_->surely_above(in_batch(lanes), positions, times, heights);
}

double hops_in(double metres) { return std::min(std::ceil(metres * metres / (hop_max * hop_max)), hops_max); }

// It hops along the logarithm of the pressure, in which the air's scale height varies least. Each hop is
// taken with the chance of Metropolis and Hastings, which keeps well-mixed air exactly so.
double FieldView::wandered(const Vec& position, double time, double metres, Random& random) const {
  const field::Walls walls = walls_at(position, time);
  const field::Boundary rule = field_.vertical.top_and_bottom;
  const double start = field::confined(position[2], walls, rule);
  if (!(start > 0 && start >= walls.low && start <= walls.high && walls.low < walls.high)) return position[2];
  const double low = maths::log(std::max(walls.low, 1e-12 * start)), high = maths::log(walls.high);
  metres = std::min(metres, wander_max);
  const double hops = hops_in(metres);
  const double kelvins = metres / std::sqrt(hops) * field::gravity / field::dry_air_constant;
  const auto spread_at = [&](double level) {
    return kelvins / air_temperature({position[0], position[1], maths::exp(level)}, time);
  };

  double here = maths::log(start), spread = spread_at(here);
  for (int hop = 0; hop < hops; ++hop) {
    const double forth = random.normal(), to = here + spread * (spread / 2 + forth);
    if (!std::isfinite(to)) return position[2];  // a fill value, which ends the particle
    if (rule == field::Boundary::leave && (to < low || (to > high && !has_ground()))) return maths::exp(to);
    // Beyond a wall lies the column's mirror image, in which the drift is the other way.
    const double folded = std::remainder(to - low, 2 * (high - low)), there = low + std::abs(folded);
    const double spread_there = spread_at(there);
    const double back = (here - to) / spread_there - std::copysign(spread_there / 2, folded);
    const double odds = spread / spread_there * maths::exp(there - here + (forth * forth - back * back) / 2);
    if (random.uniform() < odds) here = there, spread = spread_there;
  }
  return std::clamp(maths::exp(here), walls.low, walls.high);
}

}  // namespace tidewright::physics
