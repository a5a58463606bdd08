"""A job is done, and then the file system of its wind hangs: here a FUSE mount that never answers. `read`, and an export to a new name, work.
An export over an earlier export, on a sound disk, never ends and says nothing. 0.11.0 does not touch the wind, and exports.

Promise: P29 (a read of a done job is whole, or fails), P98 (a hung file system pauses only the job that is traced from it).
Cause: src/job/inputs.cpp, input_at calls fs::equivalent on every input, with no limit on time, whenever OUT exists.
"""

import os
import ctypes

import numpy as np
import xarray as xr
from ops_lib import Cluster, brief, need, run, say


def story(folder):
    (winds := folder / "winds").mkdir()
    axis = np.linspace(0, 1e6, 8)
    xr.Dataset(
        {name: (("time", "y", "x"), np.ones((3, 8, 8), "f4"), {"units": "m/s"}) for name in "uv"},
        {
            "time": ("time", [0.0, 1, 2], {"units": "hours since 2020-01-01"}),
            "y": ("y", axis, {"units": "m"}),
            "x": ("x", axis, {"units": "m"}),
        },
    ).to_netcdf(winds / "w.nc")
    (file := folder / "job.toml").write_text(
        '[field]\nfiles = ["winds/w.nc"]\nwind = ["u", "v"]\n[time]\nruntime = "2h"\nstep = 60\n'
        '[particles]\ncount = 100\n[physics]\nname = "rk4"\n'
    )
    cluster = Cluster(folder / "c", etcd=(0,)).start(range(2)).settle()
    job = cluster.finish(file)
    device = os.open("/dev/fuse", os.O_RDWR)
    try:
        options = f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()
        need(ctypes.CDLL(None).mount(b"hung", bytes(winds), b"fuse", 0, options) == 0, "FUSE cannot be mounted here")
        first, second = (cluster.call("export", job, "-o", folder / "out.nc", timeout=45) for _ in range(2))
    finally:
        os.close(device)
    say("to a new name:", brief(first), "| over it:", brief(second))
    need(first.returncode == 0, "the control failed")
    if second.returncode == 124:
        return "an export of a done job hangs on the wind's file system"


run(story)
