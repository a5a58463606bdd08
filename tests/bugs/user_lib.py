"""Shared by the user-NN scripts: small winds with closed forms, the two interfaces, and a judge.

Scripts are run as `python SCRIPT build/bin/tidewright`. Each runs its controls first.
"""

import atexit
import functools
import itertools
import os
import shutil
import subprocess
import sys
import tempfile
import traceback
import warnings
from pathlib import Path


def unfit(why):
    print(f"NO VERDICT: {why}")
    sys.exit(2)


if len(sys.argv) < 2 or not Path(sys.argv[1]).is_file():
    unfit(f"usage: {sys.argv[0]} build/bin/tidewright")
PROGRAM = str(Path(sys.argv[1]).absolute())
FOLDER = tempfile.mkdtemp(prefix="user-repro-")
atexit.register(shutil.rmtree, FOLDER, ignore_errors=True)
sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(PROGRAM).parents[2] / "python"))
os.environ.update(
    TIDEWRIGHT_BIN=PROGRAM,
    TIDEWRIGHT_PYTHON=sys.executable,
    PYTHONDONTWRITEBYTECODE="1",
    OPENBLAS_NUM_THREADS="1",
    TMPDIR=FOLDER,
    XDG_CACHE_HOME=f"{FOLDER}/cache",
)
os.chdir(FOLDER)


def _crashed(kind, error, trace):
    """A mistake in a script must not pass for the bug."""
    traceback.print_exception(kind, error, trace, file=sys.stdout)
    print(f"NO VERDICT: {kind.__name__}: {error}".splitlines()[0], flush=True)
    shutil.rmtree(FOLDER, ignore_errors=True)
    os._exit(2)


sys.excepthook = _crashed

import numpy as np  # noqa: E402
import pandas as pd  # noqa: E402,F401
import tidewright as tw  # noqa: E402
import tomli_w  # noqa: E402
import xarray as xr  # noqa: E402

warnings.simplefilter("ignore")
DEGREE = 6371229.0 * np.pi / 180
A_DAY = {"runtime": "1d", "step": "10min"}
trace = functools.partial(tw.trace, progress=False, threads=1)
_numbers = itertools.count()


def wind(levels=None, level_attributes=None, u=1.0):
    """A steady westerly over 0 to 20 east and 5 south to 5 north, from 1 to 6 January 2020."""
    axes = {"time": xr.date_range("2020-01-01", periods=6)}
    if levels is not None:
        axes["lev"] = ("lev", np.array(levels, float), level_attributes)
    axes["lat"] = ("lat", np.arange(-5.0, 6), {"units": "degrees_north"})
    axes["lon"] = ("lon", np.arange(0.0, 21), {"units": "degrees_east"})
    data = xr.Dataset(coords=axes)
    for name, speed in (("u", u), ("v", 0.0)):
        data[name] = (list(axes), np.full([data.sizes[each] for each in axes], speed), {"units": "m/s"})
    return data


def air():
    """The same on pressure levels, over a ground `sp`."""
    data = wind([1000, 925, 850, 700, 500, 200], {"units": "hPa"})
    data["sp"] = (0 * data.u.isel(lev=0, drop=True) + 1e5).assign_attrs(units="Pa")
    return data


def saved(content, ending):
    path = Path(f"f{next(_numbers):03}{ending}")
    if isinstance(content, xr.Dataset):
        content.to_netcdf(path)
    else:
        path.write_bytes(content if isinstance(content, bytes) else content.encode())
    return str(path)


def job_file(data, **sections):
    files = {"files": [data if isinstance(data, str) else saved(data, ".nc")]} | sections.pop("field", {})
    return saved(tomli_w.dumps({"field": files, "time": A_DAY, "physics": {"name": "rk4"}} | sections), ".toml")


def command(*words):
    done = subprocess.run([PROGRAM, *words], capture_output=True, text=True, errors="replace", timeout=150)
    if done.returncode == 2:
        raise tw.BadInput(done.stderr)
    if done.returncode != 0:
        raise RuntimeError(f"exit {done.returncode}: {done.stderr}")
    return done


def run(job, *words):
    """On a cluster of two nodes."""
    return command(
        "run", job, "--nodes", "2", "--threads", "1", "--field-memory", "256MiB", "--particle-memory", "256MiB", *words
    )


def traced(data, *words, **sections):
    """By the command line."""
    command("reference", job_file(data, **sections), "-o", out := f"out{next(_numbers)}.nc", *words)
    return tw.open_dataset(out).load()


def releases_of(result):
    return [str(each)[:16] for each in result.time.values[:, 0]]


def differs(what, got, wanted, tolerance=0.0):
    """None if they agree."""
    same = np.allclose(got, wanted, rtol=0, atol=tolerance) if tolerance else got == wanted
    return None if same else f"{what}: {got}, and not {wanted}"


def judge(controls, cases, may_refuse=True):
    """Each is a function that returns None if all is well, or else what is wrong."""
    for name, control in controls.items():
        if wrong := control():
            unfit(f"the control '{name}' failed: {wrong}")
        print(f"control, {name}: right")
    failures = []
    for name, case in cases.items():
        try:
            wrong = case()
            print(f"{name}: {wrong or 'right'}")
        except tw.BadInput as error:
            refusal = "refused: " + " ".join(str(error).replace(f"{FOLDER}/", "").split())
            print(f"{name}: {refusal}")
            wrong = None if may_refuse else refusal
        if wrong:
            failures.append(f"{name}: {wrong}")
    print(
        f"BUG in {len(failures)} of {len(cases)}: {failures[0]}" if failures else f"OK: all {len(cases)} cases behave"
    )
    sys.exit(1 if failures else 0)
