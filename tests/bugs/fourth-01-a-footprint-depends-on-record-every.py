"""A grid's class says whether a particle is over land. Of two releases, one stays over land. The other begins and ends at
sea, and crosses an island between two records. The classes are then taken for receptors, so the time that all 100 particles
spent over land is divided by 10 of them: 13.8, where a receptor that never left the layer gives 2.45. Hourly records give 1.38,
as 0.11.0 does either way. Footprint jobs commonly record only the ends.

Promises: P66, P285. A regression.
Cause: src/export/footprint.cpp, Receptors::add(), judges by the records alone, but the grid sums every step.
"""

from user_lib import *

PHYSICS = """import tidewright as tw
@tw.physics()
def f(p, field, dt):
    tw.rk4(p, field, dt)
@f.record
def _(p, field):
    return {"land": int(p.x < 6 or 9.4 < p.x < 9.8)}
"""
RELEASES = [{"name": "inland", "place": [5, 0, 950], "count": 10}, {"name": "ship", "place": [10, 0, 950], "count": 90}]
GRID = {"name": "g", "x": [0, 20, 1], "y": [-5, 5, 1], "z": [900, 1000], "class": "land", "classes": 2}


def footprints(every):
    job = job_file(
        air(),
        grid=[GRID],
        time={"runtime": "-24h", "step": "10min", "record_every": every},
        release=RELEASES,
        physics={"source": saved(PHYSICS, ".py")},
    )
    run(job, "--grid", "g", "--as", "footprint", "-o", job + ".nc")
    got = tw.open_dataset(job + ".nc").footprint.values.ravel().round(3).tolist()
    return differs("sea and land", got, [1.074, 1.38], 2e-3)


judge({"hourly records": lambda: footprints("1h")}, {"only the ends": lambda: footprints("24h")})
