"""A user corrects values in a Zarr export, with zarr's mode "r+" or xarray's `region=`. The next export to that name silently replaces the store,
and the edits are gone. A store to which a variable was added is refused. The edited chunks are newer than the rest of the store, and no longer
have its `tidewright_digest`.

Promises: P272 ("It replaces no folder but an unchanged earlier export"), P63. It is the rest of science-23.
Cause: src/export/zarr_store.cpp, is_as_exported(), looks at no chunk's bytes or time.
"""

import time

import zarr
from user_lib import command, job_file, judge, tw, wind

JOB = job_file(wind(), particles={"count": 5, "region": [[2, 4], [-1, 1]]})


def survives(out, edit, is_there):
    command("reference", JOB, "-o", out)
    time.sleep(2)
    edit(zarr.open_group(out, mode="r+", use_consolidated=False))
    try:
        command("reference", JOB, "-o", out)
    except tw.BadInput:
        pass
    return (
        None
        if is_there(zarr.open_group(out, mode="r", use_consolidated=False))
        else "the store was replaced, and the edit is gone"
    )


def overwrite(store):
    store["z"][:] = 42.0


judge(
    {
        "a new variable": lambda: survives(
            "a.zarr", lambda store: store.create_array("mine", shape=(5,), dtype="f8"), lambda store: "mine" in store
        )
    },
    {"new values": lambda: survives("b.zarr", overwrite, lambda store: store["z"][0, 0] == 42)},
)
