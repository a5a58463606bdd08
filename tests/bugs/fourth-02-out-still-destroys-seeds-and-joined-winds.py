"""`tw.trace(out=)` still replaces a job's own input: the NetCDF file from which its seeds were opened, though their
Dataset names that file. (So it does with any but the first file of a joined wind, which xarray does not name. That is not judged.)

Promises: P63, and docs/exports.md: "never one of the job's own inputs". As in 0.11.0.
Cause: python/tidewright/tracing.py, trace(), gives refuse_to_overwrite() only the field and `continue_from`.
"""

import contextlib

from user_lib import *


def keeps(as_arguments, prefix):
    path = saved(xr.Dataset({"lon": ("n", [5.0, 6]), "lat": ("n", [0.0, 1])}), ".nc")
    before, seeds = Path(path).read_bytes(), xr.load_dataset(path)
    given = {"lon": seeds.lon, "lat": seeds.lat} if as_arguments else {"seeds": seeds}
    with contextlib.suppress(*([] if prefix else [tw.BadInput])):
        trace(tw.rk4, saved(wind(), ".nc"), out=prefix + path, **given, **A_DAY)
    return None if Path(path).read_bytes() == before else "the seeds' file was overwritten"


judge(
    {"another name": lambda: keeps(False, "other-")},
    {"a Dataset": lambda: keeps(False, ""), "its arrays": lambda: keeps(True, "")},
)
