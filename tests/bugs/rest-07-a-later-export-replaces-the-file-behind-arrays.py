"""A job's seeds are arrays that came from a NetCDF file. An export of the job to that file's name replaces it, if the arrays had forgotten
their file, as after `.values` or arithmetic.

Promises: P63, and exports.md: "never one of the job's own inputs".
Cause: the job's `inputs` has only the files that xarray still names, and an export may replace any other file (fourth-02).
"""

import contextlib

from user_lib import *


def keeps(change):
    path = saved(xr.Dataset({"lon": ("n", [5.0, 6]), "lat": ("n", [0.0, 1])}), ".nc")
    before, seeds = Path(path).read_bytes(), xr.load_dataset(path)
    with tw.Cluster.start(path + ".cluster", nodes=2, threads=1) as cluster:
        job = cluster.submit(job_file(wind()), seeds={name: change(seeds[name]) for name in seeds}).wait(progress=False)
        job.export("other-" + path)
        with contextlib.suppress(tw.BadInput):
            job.export(path)
    return None if Path(path).read_bytes() == before else "the seeds' file was overwritten"


judge(
    {"arrays as opened": lambda: keeps(lambda array: array)},
    {
        "their values": lambda: keeps(lambda array: array.values),
        "after arithmetic": lambda: keeps(lambda array: array % 360),
    },
)
