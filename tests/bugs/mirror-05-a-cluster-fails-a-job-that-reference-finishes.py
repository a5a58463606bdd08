"""Two nodes with default settings fail a job that `reference` finishes, for a marker 120 degrees from its only particle.

Promises: P2 (a cluster matches the single-machine run), P80. It is noted-16 the other way round, with no `[tuning]`, and on the very
cluster that `reference` imitates. The wind is NetCDF-4 in chunks of 40 by 60 points. The control has no marker.

Cause: src/physics/reference.cpp tries a cluster's bricks only once its own have met refused values. But for a few particles
its own are the smaller ones.
"""

from mirror_lib import *


def trial(folder, fault):
    axes = (
        ("time", "hours since 2020-01-01", np.arange(7) / 2),
        ("height", "m", np.arange(12) * 500.0),
        ("lat", "degrees_north", np.arange(-80.0, 81)),
        ("lon", "degrees_east", np.arange(360.0)),
    )
    with netCDF4.Dataset(folder / "w.nc", "w") as data:
        for axis, units, values in axes:
            data.createDimension(axis, len(values))
            variable = data.createVariable(axis, "f8", (axis,))
            variable.units, variable[:] = units, values
        data["height"].standard_name, data["height"].positive = "height", "up"
        for part in "uv":
            variable = data.createVariable(part, "f4", [axis[0] for axis in axes], chunksizes=[1, 1, 40, 60])
            variable.units, variable[:] = "m/s", 3
        if fault:
            data["u"][3, 3, 97:99, 127:129] = -999
    (folder / "seeds.csv").write_text("lon,lat,z\n5.5,0.5,600\n")
    file = job_on(folder, "w.nc")
    file.write_text(file.read_text().replace("count = 5000", 'file = "seeds.csv"'))
    alone = tw("reference", file)
    lab = Lab(folder, etcd=(0,)).start(range(2)).settle()
    status = outcome(lab, lab.submit(file))
    need(status["state"] in ("done", "failed") and alone.returncode in (0, 1), "the job did not end")
    if (alone.returncode == 0) != (status["state"] == "done"):
        return f"`reference` exits {alone.returncode}, but on the cluster the job is {status['state']}"


judge(trial)
