"""What the step-NN scripts share: a scratch folder, a small local cluster, and small jobs."""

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
PACKAGE = str(Path(sys.argv[1]).absolute().parents[2] / "python")
os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [PACKAGE, os.environ.get("PYTHONPATH")]))

GYRE = 'source = "double-gyre"\ncells = [64, 32]\ninterval = 0.25'
CPP_HEAD = "#include <tidewright/physics.hpp>\nnamespace tw = tidewright;\n"
PY_HEAD = "import math\nimport numpy as np\nimport tidewright as tw\n"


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


def write_job(folder, file, physics, count=200, end=0.1, step=0.01, field=GYRE, particles="", time=None, more=""):
    """`file` is NAME.cpp or NAME.py."""
    (folder / file).write_text((PY_HEAD if file.endswith(".py") else CPP_HEAD) + physics)
    job = folder / (file.replace(".", "_") + ".toml")
    time = time or f"start = 0.0\nend = {end}\nstep = {step}"
    job.write_text(
        f"[field]\n{field}\n[time]\n{time}\n[particles]\n"
        + (f"count = {count}\n" if count else "")
        + f'seed = 1\n{particles}\n[physics]\nsource = "{file}"\n{more}\n'
    )
    return job


def has(flag):
    return f" {flag} " in Path("/proc/cpuinfo").read_text().replace("\n", " ")


def said(result):
    return " ".join(result.stderr[max(result.stderr.rfind("tidewright: "), 0) :].split())[:230]


def troubles_of(cluster, job, expected):
    """What is wrong with a sound job. `expected` gives a record's right values, from its other ones."""
    found, texts = [], {}
    for who, result in (("reference", run("reference", job)), ("the cluster", cluster.trace(job))):
        if result.returncode != 0:
            found.append(f"{who} fails a sound job ({said(result)})")
            continue
        texts[who], wrong = result.stdout, []
        records = [{name: float(x) for name, x in row.items()} for row in rows(result.stdout)]
        for record in records:
            wrong += [
                f"{name} = {record[name]!r} for {float(x)!r}"
                for name, x in expected(record).items()
                if repr(record[name]) != repr(float(x))
            ][:1]
        if wrong or not records:
            found.append(f"{who} ends well with {len(wrong)} of {len(records)} records wrong, such as {wrong[:1]}")
    if len(set(texts.values())) > 1:
        found.insert(0, "a done job differs from `reference`")
    return found


def judge_cpp(control, trigger, expected, needs=None, **job):
    """Two spellings of one physics. Each must give the expected values, on a cluster and in `reference`."""
    with scratch() as folder, Cluster(folder) as cluster:
        if found := troubles_of(cluster, write_job(folder, "control.cpp", control, **job), expected):
            verdict(2, "the control: " + "; ".join(found))
        print("the control is right")
        if found := troubles_of(cluster, write_job(folder, "trigger.cpp", trigger, **job), expected):
            verdict(1, "; ".join(found))
    if needs and not has(needs):
        verdict(2, f"this processor has no {needs}")
    verdict(0, "the cluster and `reference` both give the right bits")


def plain_python(before, body, record):
    """The keyword `a` after one step, in Python itself. The step may not move the particle."""
    import math
    import textwrap
    import types

    import numpy as np

    names = {"math": math, "np": np}
    exec(f"{before}\ndef step(p, field, dt):\n{textwrap.indent(body, '    ')}", names)
    p = types.SimpleNamespace(id=int(record["trajectory"]), x=float(record["x"]), y=float(record["y"]), a=0.0)
    names["step"](p, None, 0.01)
    return float(p.a)


def judge_python(control, trigger, before=""):
    """Bodies of a step that sets p.a. A refusal or a failure that names the line is right too."""
    import math
    import textwrap

    with scratch() as folder, Cluster(folder) as cluster:
        for name, body in (("control", control), ("trigger", trigger)):
            code = 2 if name == "control" else 1
            physics = f"{before}\n@tw.physics(a=0.0)\ndef step(p, field, dt):\n{textwrap.indent(body, '    ')}\n"
            got = cluster.trace(write_job(folder, f"{name}.py", physics, end=0.01))
            if got.returncode != 0:
                if name == "trigger" and "line " in got.stderr:
                    verdict(0, "it is refused, with its line: " + said(got))
                verdict(code, f"the {name}, which plain Python runs, fails: {said(got)}")
            records = last_rows(got.stdout)
            pairs = [(float(record["a"]), plain_python(before, body, record)) for record in records]
            wrong = [pair for pair in pairs if not math.isclose(*pair, rel_tol=1e-12)]
            if wrong:
                verdict(
                    code,
                    f"the {name} is done, but {len(wrong)} of {len(records)} particles differ from plain "
                    f"Python, such as {wrong[0][0]!r} for {wrong[0][1]!r}",
                )
            print(f"the {name} is right")
    verdict(0, "the results are those of plain Python")


def write_air(folder, name="air.nc", omega=0.0, change=None):
    """Two days of a gentle global wind on pressure levels, with a ground. Returns the lines for [field]."""
    import netCDF4
    import numpy as np

    axes = (
        ("time", np.arange(3) * 24.0, "hours since 2020-01-01"),
        ("level", [50, 100, 200, 300, 500, 700, 850, 925, 1000], "hPa"),
        ("lat", np.arange(-90, 91, 5.0), "degrees_north"),
        ("lon", np.arange(0, 360, 5.0), "degrees_east"),
    )
    time, level, lat, lon = np.meshgrid(*(np.asarray(axis[1], float) for axis in axes), indexing="ij")
    east, north = np.radians(lon), np.radians(lat)
    variables = {
        "u": (10 * np.cos(north) * (1 + time / 100), "m/s"),
        "v": (3 * np.sin(2 * east) * np.cos(north), "m/s"),
        "w": (omega + 0.05 * np.sin(3 * east) * np.cos(north), "Pa/s"),
        "t": (210 + level / 13, "K"),
        "sp": ((97000 + 3000 * np.sin(east) * np.cos(north))[:, 0], "Pa"),
        "blh": ((1000 + 500 * np.cos(east) * np.cos(north))[:, 0], "m"),
        "cape": ((300 + 300 * np.sin(5 * east) * np.cos(north))[:, 0], "J/kg"),
    }
    if change:
        change(variables)
    with netCDF4.Dataset(folder / name, "w") as out:
        for axis, values, units in axes:
            out.createDimension(axis, len(values))
            out.createVariable(axis, "f8", (axis,))[:] = values
            out[axis].units = units
        for variable, (values, units) in variables.items():
            dimensions = ("time", "level", "lat", "lon") if values.ndim == 4 else ("time", "lat", "lon")
            out.createVariable(variable, "f4", dimensions)[:] = values
            out[variable].units = units
    return f'files = ["{name}"]\nwind = ["u", "v", "w"]\nsurface_pressure = "sp"\ntemperature = "t"'
