"""Shared by the query-NN scripts: a temporary folder, a small local cluster, and the judging of cases."""

import atexit
import contextlib
import io
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback
import warnings
from pathlib import Path


def unfit(why):
    print(f"SET-UP: {why}")
    sys.exit(2)


if len(sys.argv) < 2 or not Path(sys.argv[1]).is_file():
    unfit(f"usage: {sys.argv[0]} build/bin/tidewright")
BINARY = str(Path(sys.argv[1]).absolute())
PACKAGE = str(Path(BINARY).parents[2] / "python")
FOLDER = tempfile.mkdtemp(prefix="query-repro-")
atexit.register(shutil.rmtree, FOLDER, ignore_errors=True)
sys.dont_write_bytecode = True
sys.path.insert(0, PACKAGE)
os.environ.update(
    TIDEWRIGHT_BIN=BINARY,
    TIDEWRIGHT_PYTHON=sys.executable,
    PYTHONDONTWRITEBYTECODE="1",
    OPENBLAS_NUM_THREADS="1",
    TMPDIR=FOLDER,
    XDG_CACHE_HOME=f"{FOLDER}/cache",
    TIDEWRIGHT_CLUSTER=f"{FOLDER}/cluster/cluster.toml",
)
os.chdir(FOLDER)
warnings.simplefilter("ignore")


def _no_verdict(kind, error, trace):
    """A mistake in a script must not pass for the bug."""
    traceback.print_exception(kind, error, trace, file=sys.stdout)
    print(f"SET-UP: {kind.__name__}: {error}".splitlines()[0], flush=True)
    shutil.rmtree(FOLDER, ignore_errors=True)
    os._exit(2)


sys.excepthook = _no_verdict

import numpy as np
import pandas as pd
import psutil
import tidewright as tw
import xarray as xr

failed = []


def jet(count=5, members=1, **sections):
    """A job of 100 steps, with a record at every tenth."""
    return {
        "field": {"source": "jet", "cells": [16, 16, 16], "interval": 0.25, "members": members},
        "time": {"start": 0.0, "end": 1.0, "step": 0.01, "record_every": 0.1},
        "particles": {"count": count},
        "physics": {"name": "rk4"},
    } | sections


def dated(backward=False):
    """A job from 1 to 5 January 2020, with a record each day."""
    wind = xr.Dataset(
        coords={
            "time": pd.date_range("2020-01-01", periods=5),
            "lat": ("lat", np.linspace(-80, 80, 17), {"units": "degrees_north"}),
            "lon": ("lon", np.arange(0.0, 360, 20), {"units": "degrees_east"}),
        }
    )
    for name, value in {"u": 10.0, "v": 0.0}.items():
        wind[name] = (("time", "lat", "lon"), np.full((5, 17, 18), value), {"units": "m/s"})
    wind.to_netcdf("wind.nc")
    start, end = ["2020-01-01", "2020-01-05"][:: -1 if backward else 1]
    return {
        "field": {"files": ["wind.nc"]},
        "time": {"start": start, "end": end, "step": "1h", "record_every": "1d"},
        "particles": {"count": 4, "region": [[0, 100], [-10, 10]]},
        "physics": {"name": "rk4"},
    }


def attempt(*arguments, timeout=120):
    """The exit code, or None if it did not end in time, and what it printed."""
    child = subprocess.Popen(
        [BINARY, *map(str, arguments)],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
        errors="replace",
        start_new_session=True,
    )
    try:
        out, said = child.communicate(timeout=timeout)
        return child.returncode, out, said
    except subprocess.TimeoutExpired:
        os.killpg(child.pid, signal.SIGKILL)
        return None, *child.communicate()
    finally:
        if child.poll() is None:
            os.killpg(child.pid, signal.SIGKILL)


def command(*arguments):
    """What it printed. Exit 2 raises BadInput, as in the package."""
    code, out, said = attempt(*arguments)
    if code != 0:
        raise (tw.BadInput if code == 2 else tw.TidewrightError)(f"exit {code}: {said.strip()}")
    return out


def table(*arguments):
    return pd.read_csv(io.StringIO(command(*arguments)), float_precision="round_trip")


def exported(*arguments):
    command(*arguments, "-o", "out.nc")
    with tw.open_dataset("out.nc") as dataset:
        return dataset.load()


@contextlib.contextmanager
def cluster(nodes=2):
    try:
        command(
            "up",
            "--dir",
            "cluster",
            "--nodes",
            nodes,
            "--threads",
            1,
            "--field-memory",
            "128MiB",
            "--particle-memory",
            "128MiB",
        )
        yield tw.Cluster()
    finally:
        attempt("down", "--dir", "cluster")


def nodes(count):
    return [psutil.Process(int(Path(f"cluster/nodes/{n}/pid").read_text())) for n in range(count)]


def is_alive(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def done(on, job):
    return on.submit(job).wait(150, progress=False)


def case(name, expected, run, *, may_refuse=True, control=False):
    """It passes with the expected answer, or with a refusal as bad input. If `expected` is None, only with that."""
    try:
        got = np.asarray(run()).tolist()
        good = expected is not None and got == np.asarray(expected).tolist()
    except tw.TidewrightError as error:
        got = f"{type(error).__name__}: {' '.join(str(error).split())[:200]}"
        good = may_refuse and not control and isinstance(error, tw.BadInput)
    wanted = "a refusal" if expected is None else np.asarray(expected).tolist()
    print(f"{'ok ' if good else 'BAD'} {name}\n      expected {str(wanted)[:300]}\n      got      {str(got)[:300]}")
    if control and not good:
        unfit(f"the control failed: {name}")
    if not good:
        failed.append(name)


def verdict(bug):
    print(f"BUG: {bug} ({len(failed)} cases)" if failed else "FIXED: every case passes")
    sys.exit(1 if failed else 0)
