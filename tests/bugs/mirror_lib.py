"""What the mirror-NN scripts share: a wind too large for checksums by default, and nodes that have copies of it."""

import netCDF4
import numpy as np
from store_lib import *

HUGE = 2049 << 20


def write_wind(path, speed=10.0, size=HUGE, hours=(0, 1, 2, 3)):
    """Zeros that nothing reads, and that take no room, make it large."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with netCDF4.Dataset(path, "w", format="NETCDF3_64BIT_OFFSET") as data:
        for axis, units, values in (
            ("time", "hours since 2020-01-01", hours),
            ("lat", "degrees_north", np.arange(-60.0, 61)),
            ("lon", "degrees_east", np.arange(360.0)),
        ):
            data.createDimension(axis, len(values))
            variable = data.createVariable(axis, "f8", (axis,))
            variable.units, variable[:] = units, values
        for part, value in ("u", speed), ("v", 1.0):
            variable = data.createVariable(part, "f4", ("time", "lat", "lon"))
            variable.units, variable[:] = "m/s", value
    os.truncate(path, max(size, path.stat().st_size))


def job_on(folder, files="wind/w.nc"):
    path = folder / "job.toml"
    path.write_text(
        f'[field]\nfiles = ["{files}"]\n[time]\nruntime = "3h"\nstep = "10min"\n'
        '[particles]\ncount = 5000\n[physics]\nname = "rk4"\n'
    )
    return path


def seeing(folder, own):
    """For start_under(): the node has `own` under the name of the folder "wind"."""
    return ["unshare", "--mount", "sh", "-c", f'mount --rbind {folder}/{own} {folder}/wind && exec "$@"', "-"]


def outcome(lab, job, seconds=20):
    until(lambda: lab.state(job) in ("done", "failed"), seconds)
    status = lab.status(job)
    status["reason"] = (status["reason"] or "").replace(str(lab.folder), "")
    say(status["state"], status["reason"], status["digest"])
    return status
