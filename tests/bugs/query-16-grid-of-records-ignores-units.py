"""A grid `--from-records` takes whatever was recorded as `z` for the position, though its units say that it is not.

The field has pressure levels in hPa, and the physics records `out("z", p.position[2] * 100, "Pa")`. All particles are
at 500 hPa. The job's own grid has them in the layer from 400 to 600. The same grid from the records labels its layers
hPa too, but bins the numbers in Pa, so it is empty, and the command exits 0. A trajectory export does notice the units.

Promise: P189 (grids of stored records are as defined), P281; docs/queries.md: the position "must have been recorded".
Cause: src/job/grid_of_records.cpp with_grid_of_records and placing_columns go by the column's name alone, without the
test of src/export/layout.cpp position_attributes_of.
"""

from query_lib import *

PHYSICS = """#include <tidewright/physics.hpp>
namespace tw = tidewright;
struct Drift {
  void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random&) const { tw::rk4(p, field, dt); }
  void record(const tw::Particle<>& p, const tw::Field&, tw::Recorder& out) const {
    out("lon", p.position[0]);
    out("lat", p.position[1]);
    out("z", p.position[2] * %d, "%s");
  }
};
TIDEWRIGHT_PHYSICS(Drift)
"""
spec = dated()
xr.load_dataset("wind.nc").expand_dims(level=3, axis=1).assign_coords(
    level=("level", [300.0, 500, 850], {"units": "hPa"})
).to_netcdf("levels.nc")
keys = {"x": [-180, 180, 1], "y": [-90, 90, 1], "z": [200, 400, 600, 900]}
spec |= {
    "field": {"files": ["levels.nc"]},
    "particles": {"count": 4, "region": [[0, 100], [-10, 10], [499, 501]]},
    "physics": {"source": "drift.cpp"},
    "grid": [keys | {"name": "g"}],
}


def layers(grid):
    if grid.z.units != "hPa":
        raise tw.BadInput(f"the file says that its layers are in {grid.z.units}")
    return grid.g.values.ravel()


with cluster() as lab:
    for factor, units in [(1, "hPa"), (100, "Pa")]:
        Path("drift.cpp").write_text(PHYSICS % (factor, units))
        job = done(lab, spec)
        case(
            f"z recorded in {units}",
            layers(job.grid("g")),
            lambda: layers(job.grid("g", from_records=keys)),
            control=factor == 1,
        )
verdict("a grid of records bins z in Pa into layers that it labels hPa")
