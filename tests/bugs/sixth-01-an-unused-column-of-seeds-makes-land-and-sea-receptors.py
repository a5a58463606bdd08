"""A C++ physics records `land`, which it works out from the position, and a footprint has that class. One of ten particles stays
over land. The footprints are 0.9 and 0.1 of the whole, as they must be. Give the seeds any further column of numbers, even one that the
physics never reads, and they silently become 1 and 1: land's is ten times too large. 0.11.0 gives 0.9 and 0.1.
So do two releases, if the one at sea happens to be listed first.

Promises: P66, P285; grids.md: "land and sea are parts", and in C++ only "the seeds' own values can be receptors by themselves".
Cause: src/export/footprint.cpp, kind_of_steady_classes(): may_be_given holds for any column of the seeds, whatever its values, and with
a record at every step that decides for receptors without asking.
"""

from sixth_lib import *

WHOLE = 3600 / (2e4 / 9.80665 / 0.0289644)
GRID = {"x": [0, 60, 1], "y": [-9, 9, 1], "z": [400, 600], "class": "land", "classes": 2, "quantity": "footprint"}
SEEDS = {"lon": [20.0] + [50.0] * 9, "lat": 0, "z": 500}
wind = save(box(levels=PRESSURES))
physics = cpp("""struct State { double diameter; };
  void seed(tw::Particle<State>& p, tw::Random&, const tw::Parameters& start) const { p.state.diameter = start.number("diameter", 1); }
  void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random&) const { tw::rk4(p, field, dt); }
  void record(const tw::Particle<State>& p, const tw::Field&, tw::Recorder& out) const { out("land", int(p.position[0] < 35)); }""")


def case(**columns):
    def run():
        result = traced(
            physics, wind, SEEDS | columns, grid=GRID, start="2020-01-02", runtime="-1h", record_every="10min"
        )
        found = result.footprint.values.ravel() / WHOLE
        return (
            None
            if np.allclose(found, [0.9, 0.1])
            else f"sea and land have {found.round(3)} of the whole, not [0.9 0.1]"
        )

    return run


judge(
    {"places only": case()},
    {"with diameters": case(diameter=np.full(10, 2.5)), "with an unused column": case(co2=np.full(10, 412.5))},
)
