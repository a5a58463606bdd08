"""An "atmosphere" job releases 1,000 t. It is exported with `--variables lon,lat,z,source`, and the next day goes on from that export with the same
physics. Each particle silently has 1 kg, so any concentration is a million times too small. The export's own attributes name the physics, which
always records `mass`, and the release. A mass that was reshaped, or lost with a chunk, is refused.

Promises: P87, P312. docs/atmosphere.md says only that unrecorded state is lost. A refusal or a warning would do.
Cause: src/job/continuation.cpp, read_continuation(), checks the variables that the export has, and never those that its job recorded.
"""

from user_lib import A_DAY, air, command, differs, job_file, judge, saved, tw

AIR = saved(air(), ".nc")
PHYSICS = {"name": "atmosphere"}


def goes_on(export):
    job = job_file(AIR, physics=PHYSICS, particles={"from": str(export)}, time=A_DAY | {"start": "2020-01-02"})
    if "mass" in command("reference", job, "-o", out := f"after-{export}").stderr:
        return None
    return differs("the mass in kg", tw.open_dataset(out).mass.values[0, -1].item(), 1e6)


with tw.Cluster.start("cluster", nodes=2, threads=1, field_memory="128MiB") as cluster:
    first = cluster.submit(
        job_file(AIR, physics=PHYSICS, release=[{"name": "stack", "place": [5, 0, 850], "mass": 1e6, "count": 1}])
    )
    WHOLE, SOME = (
        first.wait(progress=False).export("whole.nc"),
        first.export("some.nc", variables=["lon", "lat", "z", "source"]),
    )
judge({"the whole export": lambda: goes_on(WHOLE)}, {"some variables": lambda: goes_on(SOME)})
