"""A seed array whose standard_name is `altitude` gives 1,500 m, which is 500 m above a ground of 1,000 m. On levels that are `height` above
the ground, the particle starts 1,500 m above it. Both say what their z is, and going on between the two is refused.

Promises: P70, P85.
Cause: python/tidewright/seeds.py hands over an array's `units` and `positive`, but not its `standard_name` (client-15).
"""

from client_lib import *

LEVELS = ("z", np.array([10.0, 500, 1000, 4000]), {"units": "m", "standard_name": "height", "positive": "up"})
DATA = box(levels=LEVELS, u=lambda d: d.z / 100, v=0.0)
DATA["orog"] = ("lat", "lon"), np.full((71, 61), 1000.0), {"units": "m", "standard_name": "surface_altitude"}


def case(meaning, metres):
    z = xr.DataArray([metres], dims="n", attrs={"units": "m", "standard_name": meaning})
    return lambda: ends_at(in_python(save(DATA), lon=[10], lat=[0], z=z), *east_of(10, 0, 5 * DAY))


judge({"a height": case("height", 500.0)}, {"an altitude": case("altitude", 1500.0)})
