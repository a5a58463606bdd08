"""A Python physics records its receptor as `p.id // 25`, which no step can change. If `record` has two `return`s, one inside the
surface layer and one above it, the four receptors are taken for parts, and each footprint is a quarter of what it should be.
So it is for `int(p.site)` of a keyword that only `seed` sets.

Promises: P66; grids.md: "Classes of any name are receptors if no step can change a particle's class", and "A Python physics shows whether
a class can change".
Cause: varying_columns() (python/tidewright/language/constancy.py) calls a column varying if the way to its `return` varies, though both
give the same expression. kind_of_steady_classes() (src/export/footprint.cpp) then says `part` without asking, though no record changes.
"""

from client_lib import *

air = box(levels=("level", [500.0, 700, 850, 1000], {"units": "hPa"}), u=1.0, v=0.0)
air["sp"] = air.u.dims[:1] + air.u.dims[2:], np.full((3, 71, 61), 1e5), {"units": "Pa"}
wind = save(air)


def place(p, field):
    p.site = p.id // 25


def one_return(p, field):
    return {"receptor": p.id // 25, "low": 1.0 if field.height(p) < 500 else 0.0}


def two_returns(p, field):
    if field.height(p) < 500:
        return {"receptor": p.id // 25, "low": 1.0}
    return {"receptor": p.id // 25, "low": 0.0}


def of_a_keyword(p, field):
    if field.height(p) < 500:
        return {"receptor": int(p.site), "low": 1.0}
    return {"receptor": int(p.site), "low": 0.0}


def footprint(record, **keys):
    physics = tw.physics(tw.rk4, site=0.0)
    physics.seed(place)
    physics.record(record)
    grid = {"x": [0, 60, 3], "y": [0, 60, 3], "z": [0, 500], "vertical": "height", "class": "receptor", "classes": 4}
    grid |= {"weight": "low", "weight_is": "factor", "quantity": "footprint"} | keys
    seeding = {"count": 100, "region": [[20, 21], [20, 21]], "height": 100, "surface_pressure": "sp"}
    try:
        found = tw.trace(physics, wind, runtime="-6h", step="10min", grid=grid, progress=False, **seeding)
    except tw.BadInput as error:
        raise Refused(str(error)) from None
    return float(found.footprint.sum())


right = footprint(one_return, class_is="receptor")


def case(record, **keys):
    def run():
        share = footprint(record, **keys) / right
        return None if abs(share - 1) < 1e-9 else f"the footprints are {share:.2f} of the right ones"

    return run


judge(
    {"one return": case(one_return), "two, with class_is": case(two_returns, class_is="receptor")},
    {"two returns": case(two_returns), "two, of a keyword": case(of_a_keyword)},
)
