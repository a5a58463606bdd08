"""`tw.trace(tw.rk4, xarray.open_mfdataset(files), ...)` while dask computes in processes: scheduler="processes", or any distributed.Client.
With HDF5_USE_FILE_LOCKING=FALSE, as many HPC sites set it, the call succeeds and traces another wind than the Dataset's.
Without that variable it raises a bare OSError. Needs dask.

Promises: P292 ("A Dataset is traced with its present values"), P91, P70.
Cause: python/tidewright/netcdf.py, write(): `writer.sync()` stores the chunks with the session's scheduler, under a lock that holds in one
process only, while this process still has the file open. So several processes write one HDF5 file at once.
"""

import os
import subprocess

from user_lib import judge, np, saved, sys, trace, tw, unfit, xr

try:
    import dask  # noqa: F401
except ImportError:
    unfit("dask is not installed")

SESSION = saved(
    """
import sys, dask, tidewright as tw, xarray as xr
if __name__ == "__main__":
    scheduler, out, *files = sys.argv[1:]
    dask.config.set(scheduler=scheduler, num_workers=2)
    try:
        tw.trace(tw.rk4, xr.open_mfdataset(files), count=500, runtime="5d", step="1h", progress=False, threads=1, out=out)
    except tw.BadInput as error:
        print(error, file=sys.stderr)
        sys.exit(2)
""",
    ".py",
)
RANDOM = np.random.default_rng(0)
AXES = {
    "lat": ("lat", np.arange(-89.0, 90, 2), {"units": "degrees_north"}),
    "lon": ("lon", np.arange(0.0, 360, 2), {"units": "degrees_east"}),
}
FILES = [
    saved(
        xr.Dataset(
            {
                name: (("time", *AXES), RANDOM.normal(5, size=(4, 90, 180)).astype("f4"), {"units": "m/s"})
                for name in "uv"
            },
            AXES | {"time": xr.date_range(f"2020-01-0{day}", periods=4, freq="6h")},
        ),
        ".nc",
    )
    for day in range(1, 7)
]
TRUE = trace(tw.rk4, FILES, count=500, runtime="5d", step="1h")


def session(scheduler, tries=1, **variables):
    others = {key: value for key, value in os.environ.items() if key != "HDF5_USE_FILE_LOCKING"}
    for _ in range(tries):
        done = subprocess.run(
            [sys.executable, SESSION, scheduler, "out.nc", *FILES],
            capture_output=True,
            text=True,
            timeout=60,
            env=others | variables | {"PYTHONPATH": os.pathsep.join(sys.path)},
        )
        if done.returncode == 2:
            continue
        if done.returncode != 0:
            return "raises " + done.stderr.strip().splitlines()[-1]
        with tw.open_dataset("out.nc") as result:
            if wrong := int((result.lat.values[:, -1] != TRUE.lat.values[:, -1]).sum()):
                return f"succeeds, but {wrong} of 500 end elsewhere; {int((result.status == 4).sum())} say missing_data, though nothing is missing"
    return None


judge(
    {
        "threads": lambda: session("threads"),
        "threads, no locking": lambda: session("threads", HDF5_USE_FILE_LOCKING="FALSE"),
    },
    {
        "processes, no locking": lambda: session("processes", 3, HDF5_USE_FILE_LOCKING="FALSE"),
        "processes": lambda: session("processes"),
    },
)
