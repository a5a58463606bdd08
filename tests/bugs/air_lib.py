"""What the air-NN scripts share: a small local cluster, made-up air, and measures of how well it stays mixed."""

import contextlib
import csv
import io
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

if len(sys.argv) < 2:
    sys.exit(f"usage: {sys.argv[0]} PATH/TO/build/bin/tidewright")
BINARY = str(Path(sys.argv[1]).resolve())
os.environ["PATH"] = f"{Path(sys.executable).parent}:{os.environ['PATH']}"  # the Python that compiles a physics
os.environ["PYTHONDONTWRITEBYTECODE"] = "1"
PACKAGE = str(Path(__file__).resolve().parents[2] / "python")
os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [PACKAGE, os.environ.get("PYTHONPATH")]))


def verdict(code, line):
    print({0: "PASS: ", 1: "BUG: ", 2: "SET-UP DID NOT BITE: "}[code] + " ".join(line.split()))
    sys.exit(code)


def run(*words, timeout=100, **more):
    """Runs the program. A timeout gives the exit code 124."""
    try:
        return subprocess.run(
            [BINARY, *map(str, words)], capture_output=True, text=True, errors="replace", timeout=timeout, **more
        )
    except subprocess.TimeoutExpired:
        return subprocess.CompletedProcess(words, 124, "", "timed out")


@contextlib.contextmanager
def scratch():
    folder = Path(tempfile.mkdtemp(prefix="tw-step-"))
    os.environ["XDG_CACHE_HOME"] = str(folder / "cache")
    try:
        yield folder
    finally:
        shutil.rmtree(folder, ignore_errors=True)


class Cluster:
    def __init__(self, folder, nodes=2):
        self.folder, self.nodes = Path(folder) / "cluster", nodes
        self.file = self.folder / "cluster.toml"

    def __enter__(self):
        up = run("up", "--dir", self.folder, "--nodes", self.nodes, "--threads", 1)
        if up.returncode != 0:
            self.__exit__()
            verdict(2, "no cluster: " + up.stderr)
        return self

    def __exit__(self, *_):
        run("down", "--dir", self.folder)

    def run(self, *words, **more):
        return run(*words, "--cluster", self.file, **more)

    def trace(self, job, seconds=60):
        """The last command's result: that of `read` if the job was done. Its id is left in `last`."""
        self.last = None
        submitted = self.run("submit", job)
        if submitted.returncode != 0:
            return submitted
        self.last = submitted.stdout.strip()
        waited = self.run("wait", self.last, "--timeout", seconds, timeout=seconds + 20)
        return waited if waited.returncode != 0 else self.run("read", self.last)


def rows(text):
    return list(csv.DictReader(io.StringIO(text)))


def last_rows(text):
    """Each trajectory's last record."""
    return list({row["trajectory"]: row for row in rows(text)}.values())


def said(result):
    return " ".join(result.stderr[max(result.stderr.rfind("tidewright: "), 0) :].split())[:230]


def write_air(folder, name="air.nc", west=0, east=20, u=0.0, omega=0.0, spacing=2.0, blh=1000.0, sp=1e5):
    """Three days of an even wind on pressure levels, from 40 to 60 N. Returns the lines for [field].

    `blh` and `sp` are one value, or one for each longitude.
    """
    import numpy as np
    import xarray as xr

    axes = {
        "time": (np.arange(4) * 24.0, "hours since 2020-01-01"),
        "level": ([100, 300, 500, 700, 850, 1000.0], "hPa"),
        "lat": (np.arange(40, 61, 2.0), "degrees_north"),
        "lon": (np.arange(west, east + spacing / 2, spacing), "degrees_east"),
    }
    air = xr.Dataset(coords={axis: (axis, values, {"units": units}) for axis, (values, units) in axes.items()})
    for variable, value, units in (
        ("u", u, "m s-1"),
        ("v", 0, "m s-1"),
        ("w", omega, "Pa s-1"),
        ("t", 280, "K"),
        ("sp", sp, "Pa"),
        ("blh", blh, "m"),
    ):
        along = [axis for axis in axes if variable not in ("sp", "blh") or axis != "level"]
        air[variable] = (along, np.full([air.sizes[axis] for axis in along], value, "f4"), {"units": units})
    air.to_netcdf(folder / name)
    return f'[field]\nfiles = ["{name}"]\nwind = ["u", "v", "w"]\nsurface_pressure = "sp"\ntemperature = "t"\n'


def exported(cluster, file, text, *options):
    """Traces this job file on the cluster. Returns its export, or None if that is refused, and what `export` said."""
    import xarray as xr

    file.write_text(text)
    traced = cluster.trace(file)
    if traced.returncode != 0:
        return None, traced.stderr
    out = file.with_suffix(".out.nc")
    result = cluster.run("export", cluster.last, *options, "-o", out, "--overwrite")
    return xr.load_dataset(out) if result.returncode == 0 else None, result.stderr


def mixing_ratios(cluster, folder, spacing, depths, parameters, count=100_000):
    """Air that starts well mixed, in calm, under a boundary layer whose depths repeat along x.

    Returns its mixing ratio in the twelfth hour, over the even one, by layer (0 to 500 and 500 to 1500 m) and strip.
    """
    import numpy as np

    field = write_air(
        folder, f"air{max(depths)}.nc", -20 * spacing, 20 * spacing, spacing=spacing, blh=np.resize(depths, 41)
    )
    got, words = exported(
        cluster,
        folder / "job.toml",
        field
        + f"""top_and_bottom = "reflect"
[time]
runtime = "12h"
step = "10min"
[[release]]
name = "air"
region = [[{-16 * spacing}, {16 * spacing}], [50, 50]]
height = [0, 3000]
uniform = "air mass"
mass = 1.0
count = {count}
[physics]
name = "atmosphere"
parameters = {{ boundary_layer = "blh", {parameters} }}
[[grid]]
name = "g"
x = [{-8 * spacing}, {8 * spacing}, 16]
y = [40, 60, 1]
z = [0, 500, 1500]
vertical = "height"
weight = "mass"
every = "1h"
""",
        "--grid",
        "g",
        "--as",
        "mixing-ratio",
    )
    if got is None:
        verdict(2, words)
    area = 6371229.0**2 * np.radians(32 * spacing) * (np.sin(np.radians(60)) - np.sin(np.radians(40)))
    air = area * 1e5 * (1 - np.exp(-3000 * 9.80665 / (287.05 * 280))) / 9.80665
    return air * got.mixing_ratio.isel(member=0, time=-1, y=0).values.reshape(2, 4, 4).mean(axis=1)


def judge_mixing(cases):
    """Each case is a name and the arguments of mixing_ratios(). The last is the trigger, and the others are controls."""
    with scratch() as folder, Cluster(folder) as cluster:
        for nth, (name, *arguments) in enumerate(cases, 1):
            ratios = mixing_ratios(cluster, folder, *arguments)
            line = f"{name}, well-mixed air ends at {ratios.min():.2f} to {ratios.max():.2f} of its mixing ratio"
            if abs(ratios - 1).max() > 0.1:
                verdict(1 if nth == len(cases) else 2, line)
            print(line)
    verdict(0, "the air stays well mixed")


def judge_hills(spacing, cases):
    """Well-mixed calm air over ridges, just above a layer of 500 m. Each case has a name, the ridges' height and parameters."""
    import numpy as np

    with scratch() as folder, Cluster(folder) as cluster:
        for nth, (name, metres, parameters) in enumerate(cases, 1):
            grounds = 1e5 * np.exp(-np.resize([metres, metres, 0, 0], 41) * 9.80665 / (287.05 * 280))
            field = write_air(folder, f"air{nth}.nc", -20 * spacing, 20 * spacing, spacing=spacing, sp=grounds)
            got, words = exported(
                cluster,
                folder / "job.toml",
                field
                + f"""top_and_bottom = "reflect"
[time]
runtime = "12h"
step = "10min"
[[release]]
name = "air"
region = [[{-16 * spacing}, {16 * spacing}], [50, 50], [600, 1000]]
uniform = "air mass"
mass = 1.0
count = 300_000
[physics]
name = "atmosphere"
parameters = {{ boundary_layer_height = 500{parameters} }}
[[grid]]
name = "g"
x = [{-8 * spacing}, {8 * spacing}, 16]
y = [40, 60, 1]
z = [500, 800]
vertical = "height"
weight = "mass"
every = "1h"
""",
                "--grid",
                "g",
                "--as",
                "mixing-ratio",
            )
            if got is None:
                verdict(2, words)
            area = 6371229.0**2 * np.radians(32 * spacing) * (np.sin(np.radians(60)) - np.sin(np.radians(40)))
            air = area * (grounds[:40].mean() - 6e4) / 9.80665
            ridge, _, valley, _ = air * got.mixing_ratio.isel(time=-1).values.reshape(4, 4).mean(axis=0)
            line = f"{name}, well-mixed air ends at {ridge:.2f} of its mixing ratio over the ridges, and {valley:.2f} over the valleys"
            if max(abs(ridge - 1), abs(valley - 1)) > 0.1:
                verdict(1 if nth == len(cases) else 2, line)
            print(line)
    verdict(0, "the air stays well mixed")
