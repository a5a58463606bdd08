// A grid with the wind on the faces of its cells, as in Delandmeter and van Sebille (2019). Each flux is
// linear between a cell's two faces, and nothing is interpolated across the flow. So what enters a cell
// leaves it.
#include "field/grids/c_cell.hpp"
#include "field/sampler.hpp"

namespace tidewright::field {
namespace {

using namespace c_grid;

class CGrid final : public Curvilinear {
 public:
  explicit CGrid(const Description& field) : Curvilinear(field) {}

  Summary summary() const override {
    Summary words = summary_as("C-grid");
    if (field_.wind_components == 3) words.levels = "the tops and bottoms of the layers";
    words.land = "a fill value is a closed face";
    return words;
  }

  const Kernels& kernels(InstructionSet set) const override {
    return set == InstructionSet::plain ? kernels_for(set) : c_grid::kernels();
  }

  void prepare(Focus& focus, InstructionSet set) const override {
    Curvilinear::prepare(focus, set);
    focus.mesh->load = load_faces;
  }

  bool has_own_steps() const override { return true; }
  std::optional<Vec> advect(Sampler& sampler, const Scheme& scheme, const Vec& from, double time,
                            double dt) const override {
    return take_step(field_, sampler, scheme, from, time, dt);
  }

 private:
  Vec wind_at(Sampler& sampler, const Location& place, const Vec& position, double time) const override {
    const auto [faces, part, weight] = Reading::at(sampler, locator(), place.i, place.j, position[2], time);
    return wind_of(faces.at({place.parts[0], place.parts[1], part}, weight), place.along_x, place.along_y,
                   metres_at(place.is_tangent ? 0 : position[1], field_.radius));
  }

  double scalar_at(Sampler& sampler, std::size_t variable, const Location& place, double z,
                   double time) const override {
    const Layer layer = Layer::at(sampler.focus().rulers[2], z);
    return scalar_in(sampler.corners_at(variable, {{{place.i}, {place.j}, {layer.cell}}}, time),
                     layer.part(z), sampler.focus());
  }
};

}  // namespace

std::unique_ptr<const Grid> make_c_grid(const Description& field) { return std::make_unique<CGrid>(field); }

}  // namespace tidewright::field
