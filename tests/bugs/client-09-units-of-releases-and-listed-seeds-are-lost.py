"""A value whose `units` differ from its key's is refused, but not in these cases, where it is silently taken in the key's units:
a release's height in km, if a later release's is in m; a rate in kg/day; and a list of arrays as the seeds' z.

Promises: P70, P86, P312.
Cause: python/tidewright/job_file.py, _note_attributes() notes all releases under one key, so the last wins; units_of_keys in src/job/attributes.cpp
lacks release.rate; python/tidewright/seeds.py, SeedTable does not look into a list.
"""

from client_lib import *

data = box(levels=("level", [1000.0, 850, 500, 200], {"units": "hPa"}))
data["sp"] = ("time", "lat", "lon"), np.full((3, 71, 61), 1e5), {"units": "Pa"}
file = save(data)


def amount(number, units):
    return xr.DataArray(number, attrs={"units": units})


def case(name, wanted, **arguments):
    def run():
        found = in_python(file, "atmosphere", surface_pressure="sp", **arguments)[name].iloc[0]
        return None if abs(found / wanted - 1) < 0.02 else f"starts with {name} = {found:g}, not {wanted:g}"

    return run


def towers(first):
    return [
        {"name": name, "place": [10, 0], "count": 1, "height": height}
        for name, height in (("a", first), ("b", amount(300.0, "m")))
    ]


def stack(rate):
    return [{"name": "a", "place": [10, 0, 500], "count": 1, "rate": rate}]


judge(
    {
        "heights in m": case("height", 1500, releases=towers(amount(1500.0, "m"))),
        "kg/s": case("mass", DAY, releases=stack(amount(1.0, "kg s-1"))),
        "a list in hPa": case("z", 850, lon=10, lat=0, z=[amount(850.0, "hPa")]),
    },
    {
        "km alone": case("height", 1500, releases=towers(amount(1.5, "km"))[:1]),
        "km, then m": case("height", 1500, releases=towers(amount(1.5, "km"))),
        "kg/day": case("mass", 1, releases=stack(amount(1.0, "kg/day"))),
        "a list in m": case("z", 965, lon=10, lat=0, z=[amount(300.0, "m")]),
    },
)
