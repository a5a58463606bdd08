#!/usr/bin/env python3
"""An export to a bucket is paused (Ctrl-Z, a closed lid) while its chunks appear. Its user removes what it has left, `a.zarr*`, and
exports another job to that name, which succeeds. The first then wakes, and completes its uploads over the second's chunks. The store
opens with tidewright_complete = 1, the second job's digest and the first job's values. Or the user removes only the half store, and
copies a store of their own there. The first export, which has no --overwrite, writes over that too.

Promises: P375, P61, P5, P452.
Cause: Publication::write_chunks (src/export/bucket_store.cpp) completes every chunk with no condition, and with no look at its turn."""

import signal, warnings

import xarray as xr
from freight_lib import *

warnings.simplefilter("ignore")


def opened(store):
    try:
        return xr.open_dataset(store, engine="zarr", decode_times=False, chunks=None).load()
    except Exception:
        return None


def story(folder):
    cluster_up(folder)
    bucket = Bucket()
    first_job, second_job = (done(GRID, f"particles.seed={seed}") for seed in (1, 2))
    must("export", second_job, "--grid", "a", "-o", "second.zarr")
    truth = opened("second.zarr")

    def attempt(name, ending, copies=False):
        first = begin("export", first_job, "--grid", "a", "-o", f"s3://lab/{name}")
        need(until(lambda: bucket.keys(f"{name}/a/"), 30, 0.005), "no chunk")
        first.send_signal(signal.SIGSTOP)
        time.sleep(1.5)
        need(len(bucket.keys(f"{name}/")) < len(files_of("second.zarr")) * 0.8, "the pause came too late")
        if copies:
            bucket.remove(f"{name}/")
            bucket.upload("second.zarr", name)
        else:
            bucket.remove(name)
            must("export", second_job, "--grid", "a", "-o", f"s3://lab/{name}")
        first.send_signal(ending)
        said = first.communicate(timeout=100)[1].strip()
        store = opened(bucket.download(name))
        if store is not None and store.equals(truth):
            return None
        say(f"the first export exits {first.returncode}: {said}")
        if store is None:
            return "it no longer opens"
        wrong = {name: int((store[name] != truth[name]).sum()) for name in ("a", "a_mean")}
        whose = "its own" if store.tidewright_digest == truth.tidewright_digest else "the first job's"
        return (
            f"it opens with tidewright_complete = {store.tidewright_complete}, {whose} digest and wrong cells {wrong}"
        )

    need(not attempt("a.zarr", signal.SIGKILL), "the control: if the first is killed, the later store should be right")
    found = {"a later export": attempt("b.zarr", signal.SIGCONT), "a copy": attempt("c.zarr", signal.SIGCONT, True)}
    return "; ".join(f"{what} is written over: {how}" for what, how in found.items() if how)


run(story)
