// The horizontal part of a field's grid. Each kind is one class behind this interface: rectilinear.cpp,
// a_grid.cpp and c_grid.cpp. Positions are longitude and latitude on a sphere, whatever the kind.
#pragma once

#include <memory>

#include "base/instruction_set.hpp"
#include "base/shared_memory.hpp"
#include "field/ruler.hpp"
#include "field/scheme.hpp"

namespace tidewright::field {

class Sampler;
using tidewright::best_instruction_set;
using tidewright::InstructionSet;
struct Focus;
struct Kernels;
using Pair = std::array<double, 2>;
using Across = std::array<Place, 2>;  // a place along x, and one along y

// It refers to the description, costs nothing to make, and is safe on any thread.
class Grid {
 public:
  static std::unique_ptr<const Grid> of(const Description& field);
  virtual ~Grid() = default;

  // Whether x alone gives a position's column, and y its row. Only then is a box of cells a box of positions.
  virtual bool has_axes() const = 0;
  // The tables that a worker process needs beside the description, or null; and their use there.
  virtual std::shared_ptr<const SharedMemory> tables() const { return nullptr; }
  virtual void use_tables(ByteView) const {}

  // What follows needs the tables. On a node they are there once the job's supply is ready.

  // The column and row of the cell that holds a position, or of one near it. Any position will do, even NaN.
  virtual std::array<std::int32_t, 2> cell_at(const Ruler* rulers, double x, double y) const = 0;
  virtual Across places_at(const Ruler* rulers, Vec position) const = 0;  // of a finite one
  virtual Pair extent(int axis) const = 0;                                // longitudes may run past 180
  // A position is on the grid if it passes both of these.
  virtual bool spans(int /*axis*/, Pair /*from_and_to*/) const { return true; }
  virtual bool has_cell_at(double /*x*/, double /*y*/) const { return true; }

  struct Summary {
    std::string kind;
    std::array<Pair, 2> ends;                                  // of x and y
    std::vector<std::pair<std::string, std::string>> details;  // each with its label
    std::string levels, land;  // what the levels and a fill value mean, if the kind of grid says
  };
  virtual Summary summary() const = 0;

  // For Sampler, whose contracts these have. The wind is east and north.

  virtual const Kernels& kernels(InstructionSet set) const = 0;
  virtual void prepare(Focus&, InstructionSet) const {}  // each time that it has changed
  virtual Vec wind(Sampler& sampler, const Vec& position, double time) const = 0;
  virtual double scalar(Sampler& sampler, std::size_t variable, const Vec& position, double time) const = 0;
  // A grid may take a step in coordinates of its own. If it gives nothing, the step follows wind().
  virtual bool has_own_steps() const { return false; }
  virtual std::optional<Vec> advect(Sampler&, const Scheme&, const Vec& /*from*/, double /*time*/,
                                    double /*dt*/) const {
    return std::nullopt;
  }

 protected:
  explicit Grid(const Description& field) : field_(field) {}

  const Description& field_;
};

}  // namespace tidewright::field
